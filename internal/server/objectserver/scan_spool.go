package objectserver

import (
	"context"
	"fmt"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
)

// recordPage is a page of a scan in the encoding of a spool file.
type recordPage []object.KeyedRecord

func (p *recordPage) Code(c *codec.Coder) { codec.Messages(c, (*[]object.KeyedRecord)(p)) }

// spooledPage has either records, or the location and the checksum of their encoding.
type spooledPage struct {
	records      recordPage
	offset, size int64
	checksum     uint64
}

// scanSpool is a FIFO queue of pages between one producer and one consumer. A page that
// cannot be consumed next goes to an unlinked file. Without disk space the producer waits.
type scanSpool struct {
	directory string
	// file and fileSize belong to the producer. The consumer reads the ranges that pages name.
	file     *os.File
	fileSize int64

	mutex sync.Mutex
	// pages includes the page that the consumer is reading.
	pages      []spooledPage
	isFinished bool
	// pushed and popped each hold at most one pending notification.
	pushed, popped chan struct{}
}

func newScanSpool(directory string) *scanSpool {
	if directory == "" {
		directory = os.TempDir()
	}
	return &scanSpool{directory: directory, pushed: make(chan struct{}, 1), popped: make(chan struct{}, 1)}
}

// updateQueue runs update under the mutex, and notifies the receiver of changed.
func (s *scanSpool) updateQueue(changed chan struct{}, update func()) {
	s.mutex.Lock()
	update()
	s.mutex.Unlock()
	select {
	case changed <- struct{}{}:
	default:
	}
}

// getQueue returns the pages, whose elements only the consumer may read.
func (s *scanSpool) getQueue() (pages []spooledPage, isFinished bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.pages, s.isFinished
}

func (s *scanSpool) pushPage(ctx context.Context, records []object.KeyedRecord) error {
	page := spooledPage{records: records}
	for hasTriedFile := false; ; hasTriedFile = true {
		if pages, _ := s.getQueue(); len(pages) == 0 {
			s.fileSize = 0
			break
		}
		if !hasTriedFile && s.tryWritePage(&page) {
			break
		}
		select {
		case <-s.popped:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	s.updateQueue(s.pushed, func() { s.pages = append(s.pages, page) })
	return nil
}

// tryWritePage moves the records of page to the file. All scans of a node together take
// at most half of the free space above the reserve.
func (s *scanSpool) tryWritePage(page *spooledPage) bool {
	encoded, space := codec.Append(nil, &page.records), diskio.GetSpace(vfs.Default, s.directory)
	size := int64(len(encoded))
	if s.fileSize+size > (space.FreeBytes-space.ReserveBytes)/maxScanCount {
		return false
	}
	if s.file == nil {
		file, err := diskio.CreateUnlinkedFile(s.directory)
		if err != nil {
			return false
		}
		s.file = file
	}
	if _, err := s.file.WriteAt(encoded, s.fileSize); err != nil {
		return false
	}
	*page = spooledPage{offset: s.fileSize, size: size, checksum: xxh3.Hash(encoded)}
	s.fileSize += size
	return true
}

func (s *scanSpool) finishInput() { s.updateQueue(s.pushed, func() { s.isFinished = true }) }

// visitPages calls visit for each page, and returns nil after finishInput and the last page.
func (s *scanSpool) visitPages(ctx context.Context, visit func([]object.KeyedRecord) error) error {
	for {
		pages, isFinished := s.getQueue()
		if len(pages) == 0 {
			if isFinished {
				return nil
			}
			select {
			case <-s.pushed:
				continue
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		records, err := s.readPage(&pages[0])
		if err != nil {
			return fmt.Errorf("read the scan's spool file in %s: %w", s.directory, err)
		}
		s.updateQueue(s.popped, func() { s.pages[0], s.pages = spooledPage{}, s.pages[1:] })
		if err := visit(records); err != nil {
			return err
		}
	}
}

func (s *scanSpool) readPage(page *spooledPage) (records recordPage, _ error) {
	if page.size == 0 {
		return page.records, nil
	}
	encoded := make([]byte, page.size)
	if _, err := s.file.ReadAt(encoded, page.offset); err != nil {
		return nil, fmt.Errorf("%s: %w", err.Error(), object.ErrUnavailable)
	}
	if actual := xxh3.Hash(encoded); actual != page.checksum {
		return nil, fmt.Errorf("checksum at offset %d is %016x, expected %016x: %w", page.offset, actual, page.checksum, object.ErrCorrupt)
	}
	err := codec.Decode(encoded, &records)
	return records, err
}

func (s *scanSpool) closeFile() {
	if s.file != nil {
		s.file.Close()
	}
}
