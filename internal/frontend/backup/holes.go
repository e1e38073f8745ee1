package backup

import (
	"bytes"
	"io"

	"tierstore.example/tierstore/internal/clientcore"
)

const (
	// A hole has at least minHoleLength bytes and 1/maxHoleCount of its object. That bounds
	// the segments of the commit, and in a large object a hole saves more extents than it adds.
	minHoleLength = 1 << 20
	maxHoleCount  = 1024
)

var zeroPage [4096]byte

// hole is a run of zeros that precedes the byte at dataOffset of the uploaded data.
type hole struct{ dataOffset, length int64 }

// holeFilter is an io.Writer that omits long runs of zeros, so that a sparse file stays sparse.
type holeFilter struct {
	output    io.Writer
	minLength int64
	// dataSize counts the bytes in output, and zeroCount the zeros that have been written after them.
	dataSize, zeroCount int64
	holes               []hole
}

func newHoleFilter(output io.Writer, objectSize int64) *holeFilter {
	return &holeFilter{output: output, minLength: max(minHoleLength, objectSize/maxHoleCount)}
}

// addRun implements runSink.
func (f *holeFilter) addRun(kind runKind, length int64, data []byte) error {
	if kind == runBase {
		return errNoBase
	}
	f.zeroCount += length - int64(len(data))
	_, err := f.Write(data)
	return err
}

// Write implements io.Writer.
func (f *holeFilter) Write(data []byte) (count int, _ error) {
	for count < len(data) {
		page := data[count:min(count+len(zeroPage), len(data))]
		if bytes.Equal(page, zeroPage[:len(page)]) {
			f.zeroCount += int64(len(page))
		} else if err := f.flushZeros(); err != nil {
			return count, err
		} else if err := f.writeData(page); err != nil {
			return count, err
		}
		count += len(page)
	}
	return count, nil
}

func (f *holeFilter) writeData(data []byte) error {
	count, err := f.output.Write(data)
	f.dataSize += int64(count)
	return err
}

// flushZeros turns the pending zeros into a hole, or writes them if they are too few.
func (f *holeFilter) flushZeros() (err error) {
	if f.zeroCount >= f.minLength {
		f.holes, f.zeroCount = append(f.holes, hole{f.dataSize, f.zeroCount}), 0
	}
	for f.zeroCount > 0 && err == nil {
		length := min(f.zeroCount, int64(len(zeroPage)))
		f.zeroCount -= length
		err = f.writeData(zeroPage[:length])
	}
	return err
}

// insertHoles returns the whole content. data is what output has received up to the last flushZeros.
func (f *holeFilter) insertHoles(data clientcore.Value) clientcore.Value {
	var parts []clientcore.Value
	var offset int64
	for _, next := range f.holes {
		parts = append(parts, data.Slice(offset, next.dataOffset-offset), clientcore.Zeros(next.length))
		offset = next.dataOffset
	}
	return clientcore.Concat(append(parts, data.Slice(offset, f.dataSize-offset))...)
}
