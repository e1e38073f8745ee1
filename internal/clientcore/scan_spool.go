package clientcore

import (
	"fmt"
	"os"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

const maxSpoolMemorySize, maxSpoolFileSize = 16 << 20, 1 << 30

// spooledPage has either the encoding of a page, or its range in the file.
type spooledPage struct {
	encoded      []byte
	offset, size int64
	checksum     uint64
}

// scanSpool holds the pages that a scan has fetched and not visited: in memory, and then in an unlinked temporary file.
type scanSpool struct {
	pages                           []spooledPage
	file                            *os.File
	memorySize, fileSize, fileLimit int64
}

// pushPage adds page. isFull says that drainEntries must precede the next call.
func (s *scanSpool) pushPage(page *clientwire.ScanReply) (isFull bool) {
	encoded := codec.AppendVersion(nil, page, protocol.Newest)
	spooled := spooledPage{offset: s.fileSize, size: int64(len(encoded)), checksum: xxh3.Hash(encoded)}
	if s.memorySize+spooled.size <= maxSpoolMemorySize || !s.tryAppend(encoded) {
		spooled.encoded, s.memorySize = encoded, s.memorySize+spooled.size
	}
	s.pages = append(s.pages, spooled)
	return s.memorySize > maxSpoolMemorySize
}

func (s *scanSpool) tryAppend(encoded []byte) bool {
	if s.file == nil {
		s.file, s.fileLimit = createSpoolFile()
	}
	if s.fileSize+int64(len(encoded)) > min(s.fileLimit, maxSpoolFileSize) {
		return false
	}
	count, err := s.file.WriteAt(encoded, s.fileSize)
	s.fileSize += int64(count)
	return err == nil
}

// drainEntries calls visit for each entry, and empties the spool.
func (s *scanSpool) drainEntries(visit func(*clientwire.ScanEntry) error) error {
	for index := range s.pages {
		page, err := s.readPage(s.pages[index])
		if err != nil {
			return fmt.Errorf("read the scan's spool in %s: %w", os.TempDir(), err)
		}
		for entryIndex := range page.Entries {
			if err := visit(&page.Entries[entryIndex]); err != nil {
				return err
			}
		}
	}
	s.pages, s.memorySize, s.fileSize = nil, 0, 0
	return nil
}

func (s *scanSpool) readPage(spooled spooledPage) (page clientwire.ScanReply, _ error) {
	if spooled.encoded == nil {
		spooled.encoded = make([]byte, spooled.size)
		if _, err := s.file.ReadAt(spooled.encoded, spooled.offset); err != nil {
			return page, err
		}
	}
	if actual := xxh3.Hash(spooled.encoded); actual != spooled.checksum {
		return page, fmt.Errorf("checksum at offset %d is %016x, expected %016x: %w", spooled.offset, actual, spooled.checksum, ErrCorrupt)
	}
	err := codec.Decode(spooled.encoded, &page)
	return page, err
}

func (s *scanSpool) closeFile() {
	if s.file != nil {
		s.file.Close()
	}
}
