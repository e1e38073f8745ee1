package blockstore

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"tierstore.example/tierstore/internal/base/object"
)

// A block's file is SUBDIRECTORY/ID-LENGTH.vFORMAT, so the index is rebuilt from directory listings
// alone. SUBDIRECTORY is the last two digits of the ID. Below cluster version 5 there is none.
const (
	formatVersion   = 1
	temporarySuffix = ".tmp"
	// generationSeparator precedes a localBlock.generation above zero at the end of a file name.
	generationSeparator = "+"
	// subdirectoryCount divides cluster.GroupCount, so the blocks of a group share a subdirectory.
	subdirectoryCount = 256
	// idSize is the bytes of an ID, each of which takes two digits.
	idSize = 16
)

func getSubdirectory(id object.BlockID) int { return int(id.Random % subdirectoryCount) }

func formatSubdirectory(subdirectory int) string { return fmt.Sprintf("%02x", subdirectory) }

func appendFileName(name []byte, block localBlock, version int) []byte {
	var id [idSize]byte
	binary.BigEndian.PutUint64(id[:], uint64(block.ID.Deadline))
	binary.BigEndian.PutUint64(id[idSize/2:], block.ID.Random)
	name = hex.AppendEncode(name, id[:])
	name = strconv.AppendUint(append(name, '-'), uint64(block.Length), 10)
	name = strconv.AppendInt(append(name, ".v"...), int64(version), 10)
	if block.generation > 0 {
		name = strconv.AppendUint(append(name, generationSeparator...), uint64(block.generation), 10)
	}
	return name
}

func formatFileName(block localBlock) string {
	return string(appendFileName(nil, block, formatVersion))
}

// parseFileName accepts exactly the results of appendFileName. fmt.Sscanf would take ten times as long as the listing.
func parseFileName(name string) (block localBlock, version int, isBlock bool) {
	if len(name) <= 2*idSize {
		return block, 0, false
	}
	lengthText, suffix, _ := strings.Cut(name[2*idSize+1:], ".v")
	versionText, generationText, hasGeneration := strings.Cut(suffix, generationSeparator)
	// The comparison below rejects a part that does not parse.
	var id [idSize]byte
	_, _ = hex.Decode(id[:], []byte(name[:2*idSize]))
	deadline, random := binary.BigEndian.Uint64(id[:]), binary.BigEndian.Uint64(id[idSize/2:])
	length, _ := strconv.ParseUint(lengthText, 10, 32)
	version, _ = strconv.Atoi(versionText)
	block = localBlock{ID: object.BlockID{Deadline: object.Timestamp(deadline), Random: random}, Length: uint32(length)}
	if hasGeneration {
		generation, _ := strconv.ParseUint(generationText, 10, 8)
		block.generation = uint8(generation)
	}
	var buffer [64]byte
	return block, version, length <= MaxBlockSize && name == string(appendFileName(buffer[:0], block, version))
}
