package load

import (
	"time"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/dev/bench/driver"
	"tierstore.example/tierstore/internal/dev/bench/report"
	"tierstore.example/tierstore/internal/dev/history"
	"tierstore.example/tierstore/internal/dev/workload"
)

// objectKey is one key of a dataset.
type objectKey struct {
	dataset *dataset
	index   int64
}

func (k objectKey) getName() string            { return k.dataset.FormatKey(k.dataset.keyPrefix, k.index) }
func (k objectKey) getHistoryKey() history.Key { return GetHistoryKey(k.dataset.Dataset, k.index) }

// getSeatKey returns the history key of the seats of the seat map that writer
// stored. Each replacement of a seat map has seats of its own.
func (k objectKey) getSeatKey(writer uint64) history.Key {
	if writer == workload.PreloadWriter {
		return k.getHistoryKey()
	}
	random := workload.NewRandom(int64(writer), uint64(k.getHistoryKey()))
	return 1<<63 | history.Key(random.DrawBelow(1<<63-1))
}

// answer is one read with the verification of its bytes. It is the read's sink.
type answer struct {
	driver.Read
	key      objectKey
	verifier workload.Verifier
	// data holds the bytes of a seat map, which the verifier cannot predict.
	data []byte

	// value, access and version are the result of interpret.
	value   workload.Value
	access  history.Access
	version uint32
}

// prepare makes a a read of a range of key. A zero length is the whole object.
func (a *answer) prepare(key objectKey, offset, length int64) *driver.Read {
	a.key, a.Read = key, driver.Read{Key: key.getName(), Offset: offset, Length: length, IsWhole: length == 0, Sink: a}
	if a.IsWhole {
		// One byte more than any value has shows a value that is too long.
		a.Length = int64(key.dataset.Size.Max) + 1
	}
	a.Reset()
	return &a.Read
}

func (a *answer) Reset() {
	a.verifier, a.data = a.key.dataset.NewVerifier(a.key.index, a.Offset, a.Length), a.data[:0]
}

func (a *answer) Write(data []byte) (int, error) {
	if !a.key.dataset.HasSeats {
		return a.verifier.Write(data)
	}
	a.data = append(a.data, data...)
	return len(data), nil
}

// interpret verifies the bytes that arrived between callTime and returnTime,
// and sets the result. If they are torn it records that and returns false.
func (w *worker) interpret(a *answer, callTime, returnTime time.Duration) bool {
	a.value, a.version, a.access = workload.Value{}, 0, history.Access{Key: a.key.getHistoryKey()}
	if !a.IsFound {
		return true
	}
	if a.Inconsistency != nil {
		w.recording.History.RecordViolation(history.TornValue, "%s at site %d: %v", a.Key, w.site, a.Inconsistency)
		return false
	}
	dataset := a.key.dataset
	isSeatMap := dataset.HasSeats && len(a.data) >= workload.WordSize
	if isSeatMap {
		// Unmasking leaves the tokens. The verifier sees the map without them.
		value := dataset.IdentifyValue(a.key.index, 0, a.data)
		w.tokens = append(w.tokens[:0], a.data[workload.WordSize:]...)
		value.Mask(w.tokens, workload.WordSize)
		seatBytes := a.data[workload.WordSize:][:min(int64(len(w.tokens)), value.GetSeatCount()*workload.SeatSize)]
		_, _ = value.ReadAt(seatBytes, workload.WordSize)
		_, _ = a.verifier.Write(a.data)
	}
	var err error
	a.value, err = a.verifier.GetResult()
	if err != nil {
		w.recording.History.RecordViolation(history.TornValue, "%s at site %d at %v: %v", a.Key, w.site, returnTime, err)
		return false
	}
	a.access.Value, a.version = history.Value(a.value.Writer), uint32(a.value.Writer)
	if a.value.Size == 0 {
		a.access.Kind = history.Exists
	}
	if a.value.Size > report.MaxSLOObjectSize {
		w.flags |= report.IsLarge
	}
	if isSeatMap && a.Length >= a.value.Size {
		a.version ^= uint32(xxh3.Hash(w.tokens))
		w.recording.History.RecordSeatMap(a.key.getSeatKey(a.value.Writer), w.site, callTime, returnTime, w.tokens)
	}
	return true
}
