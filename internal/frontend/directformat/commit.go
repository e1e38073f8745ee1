package directformat

import (
	"math"

	"golang.org/x/sys/unix"
)

const (
	// MaxRecordCount bounds the records of a commit.
	MaxRecordCount = 4096

	commitHeaderSize, recordHeaderSize = 32, 16
)

// RestrictedPrefix precedes the path of a segment's entry that only a thread with a capability to read any file may use.
// No valid path has it.
const RestrictedPrefix = "/"

// RecordKind identifies a condition or a change.
type RecordKind uint16

// The kinds of record.
const (
	IfVersion RecordKind = 1 + iota
	IfBytes
	Put
	Patch
	Append
	Remove
	IfRefused
	IfCounterAtLeast
	Add
	MakeDirectory
	RemoveDirectory
	Rename
	IfListed
	SetTTL
)

// These bits are flags in the operand of a record.
const (
	// MayExist lets MakeDirectory succeed if the directory exists.
	MayExist = 1 << 16
	// NoReplace makes Rename fail if its target exists.
	NoReplace = 1
)

// IsCondition reports whether a record of this kind changes nothing.
func (k RecordKind) IsCondition() bool {
	return k == IfVersion || k == IfBytes || k == IfRefused || k == IfCounterAtLeast || k == IfListed
}

// IsRefusal reports whether a get that fails with errno has observed something of its path, which IfRefused can require.
func IsRefusal(errno unix.Errno) bool {
	return errno == unix.EISDIR || errno == unix.ENOTDIR || errno == unix.EACCES || errno == unix.EXDEV
}

// Record is a condition or a change of one file.
type Record struct {
	Kind RecordKind
	Path string
	// Operand depends on Kind: a version, an offset, the permission bits of a new file and so on.
	Operand uint64
	Data    []byte
}

// EncodeDelta returns the Data of an Add.
func EncodeDelta(delta int64) []byte { return byteOrder.AppendUint64(nil, uint64(delta)) }

// GetDelta requires a valid Add.
func (r *Record) GetDelta() int64 { return int64(byteOrder.Uint64(r.Data)) }

func (r *Record) validate() error {
	var isValid bool
	switch r.Kind {
	case IfVersion, IfCounterAtLeast:
		isValid = len(r.Data) == 0
	case IfBytes, Patch:
		isValid = r.Operand <= math.MaxInt64
	case Put, Append:
		isValid = r.Operand <= 0o777
	case IfRefused:
		isValid = IsRefusal(unix.Errno(r.Operand)) && len(r.Data) == 0
	case Remove, RemoveDirectory:
		isValid = r.Operand == 0 && len(r.Data) == 0
	case SetTTL:
		isValid = r.Operand <= math.MaxInt64 && len(r.Data) == 0
	case Add:
		isValid = r.Operand <= 0o777 && len(r.Data) == 8
	case MakeDirectory:
		isValid = r.Operand&^MayExist <= 0o1777 && len(r.Data) == 0
	case Rename:
		if err := ValidatePath(string(r.Data)); err != nil {
			return err
		}
		isValid = r.Operand <= NoReplace
	case IfListed:
		isValid = len(r.Data) == 0
		if isValid && r.Path == "" {
			return nil
		}
	}
	if !isValid {
		return unix.EINVAL
	}
	return ValidatePath(r.Path)
}

// Commit is a whole transaction.
type Commit struct {
	Epoch   uint64
	ID      [16]byte
	Records []Record
}

// Encode returns the request, or the error that DecodeCommit would return for it.
func (c *Commit) Encode() ([]byte, error) {
	length := commitHeaderSize
	for _, record := range c.Records {
		err := record.validate()
		if err != nil {
			return nil, err
		}
		length += recordHeaderSize + len(record.Path) + len(record.Data)
	}
	if length > MaxTransferSize || len(c.Records) > MaxRecordCount {
		return nil, unix.E2BIG
	}
	request := byteOrder.AppendUint32(AppendKind(make([]byte, 0, length), KindCommit), uint32(length))
	request = append(byteOrder.AppendUint64(request, c.Epoch), c.ID[:]...)
	for _, record := range c.Records {
		request = byteOrder.AppendUint16(request, uint16(record.Kind))
		request = byteOrder.AppendUint16(request, uint16(len(record.Path)))
		request = byteOrder.AppendUint32(request, uint32(len(record.Data)))
		request = byteOrder.AppendUint64(request, record.Operand)
		request = append(append(request, record.Path...), record.Data...)
	}
	return request, nil
}

// DecodeCommit returns records whose Data shares the memory of request.
func DecodeCommit(request []byte) (Commit, error) {
	if len(request) > MaxTransferSize {
		return Commit{}, unix.E2BIG
	}
	if len(request) < commitHeaderSize || int(byteOrder.Uint32(request[4:])) != len(request) {
		return Commit{}, unix.EINVAL
	}
	commit := Commit{Epoch: byteOrder.Uint64(request[8:]), ID: [16]byte(request[16:])}
	for rest := request[commitHeaderSize:]; len(rest) > 0; {
		if len(commit.Records) == MaxRecordCount {
			return Commit{}, unix.E2BIG
		}
		if len(rest) < recordHeaderSize {
			return Commit{}, unix.EINVAL
		}
		pathEnd := recordHeaderSize + int(byteOrder.Uint16(rest[2:]))
		end := pathEnd + int(byteOrder.Uint32(rest[4:]))
		if end > len(rest) {
			return Commit{}, unix.EINVAL
		}
		record := Record{
			Kind:    RecordKind(byteOrder.Uint16(rest)),
			Path:    string(rest[recordHeaderSize:pathEnd]),
			Operand: byteOrder.Uint64(rest[8:]),
			Data:    rest[pathEnd:end:end],
		}
		err := record.validate()
		if err != nil {
			return Commit{}, err
		}
		commit.Records = append(commit.Records, record)
		rest = rest[end:]
	}
	return commit, nil
}
