package load

import (
	"errors"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/dev/bench/driver"
	"tierstore.example/tierstore/internal/dev/bench/report"
	"tierstore.example/tierstore/internal/dev/history"
	"tierstore.example/tierstore/internal/dev/workload"
)

const (
	// Conflicts are retried for smallRetryTimeout, or longer for an object above
	// maxSmallRetrySize.
	smallRetryTimeout = 5 * time.Second
	largeRetryTimeout = 30 * time.Second
	maxSmallRetrySize = 1 << 20
	// minBytesPerSecond extends the timeouts for huge objects.
	minBytesPerSecond = 8 << 20
	// maxRedrawCount bounds the draws for a key that differs from the others.
	maxRedrawCount = 16
)

var errRetryTimeout = errors.New("conflicts outlasted the retry timeout")

// transaction is one update, transaction or reserve operation.
type transaction struct {
	*worker
	// readKeys ends with the updatedCount keys that are also written.
	readKeys     []objectKey
	updatedCount int
	createdKeys  []objectKey
	// seatMap is the object of a reserve, and seatDraw selects its seat.
	seatMap  objectKey
	seatDraw float64

	// The rest describes the current attempt. accesses[:readCount] are its reads.
	accesses                            []history.Access
	readCount                           int
	writtenKeys                         []history.Key
	attemptStart, readsEnd, commitStart time.Duration
	// isSubmitted says that the attempt went on to its commit.
	isSubmitted bool
}

func (w *worker) planTransaction(operation *workload.Operation) *transaction {
	t := &transaction{worker: w}
	usedKeys := map[objectKey]bool{}
	addKeys := func(keySets []*workload.KeySet) {
		for _, keySet := range keySets {
			for range *keySet.Count {
				key := w.drawKey(keySet.Dataset, &keySet.Keys)
				for drawCount := 0; usedKeys[key]; drawCount++ {
					if drawCount < maxRedrawCount {
						key = w.drawKey(keySet.Dataset, &keySet.Keys)
					} else {
						key.index = (key.index + 1) % max(key.dataset.Count, int64(len(t.readKeys)+1))
					}
				}
				usedKeys[key], t.readKeys = true, append(t.readKeys, key)
			}
		}
	}
	switch operation.Type {
	case workload.Update:
		t.readKeys, t.updatedCount = []objectKey{w.drawKey(operation.Dataset, &operation.Keys)}, 1
	case workload.Reserve:
		t.seatMap, t.seatDraw = w.drawKey(operation.Dataset, &operation.Keys), w.client.Random.DrawFraction()
		usedKeys[t.seatMap] = true
	default:
		addKeys(operation.Reads)
		t.updatedCount = -len(t.readKeys)
		addKeys(operation.Updates)
		t.updatedCount += len(t.readKeys)
	}
	for _, keySet := range operation.Creates {
		for range *keySet.Count {
			key := w.generator.newKey(keySet.Dataset)
			for usedKeys[key] {
				key = w.generator.newKey(keySet.Dataset)
			}
			t.createdKeys = append(t.createdKeys, key)
		}
	}
	return t
}

func (t *transaction) getKind() driver.TransactionKind {
	switch {
	case t.seatMap.dataset != nil || len(t.createdKeys) > 0:
		return driver.ReadWrite
	case t.updatedCount == 0:
		return driver.ReadOnly
	case len(t.readKeys) == 1:
		return driver.SingleUpdate
	default:
		return driver.ReadWrite
	}
}

func (t *transaction) getRetryTimeout() time.Duration {
	for _, key := range append(slices.Clip(t.readKeys), t.seatMap) {
		if key.dataset != nil && key.dataset.Size.Max > maxSmallRetrySize {
			return t.generator.retryTimeout
		}
	}
	return smallRetryTimeout
}

func (w *worker) transact(operation *workload.Operation) {
	t := w.planTransaction(operation)
	attemptCount := 0
	// A snapshot may be chosen before the first attempt is called.
	t.attemptStart = w.generator.getTime()
	err := w.store.Transact(w.ctx, t.getKind(), func(attempt driver.Transaction) error {
		attemptCount++
		if attemptCount > 1 {
			if t.endAttempt(history.Failed)-w.client.Elapsed > t.getRetryTimeout() {
				return errRetryTimeout
			}
		}
		err := t.runAttempt(attempt)
		t.commitStart, t.isSubmitted = w.generator.getTime(), err == nil
		return err
	})
	end := t.endAttempt(getOutcome(err))
	w.finish(report.Sample{End: end, Key: history.Key(end), Flags: report.IsTransaction}, err)
	if attemptCount > 1 {
		w.generator.mutex.Lock()
		defer w.generator.mutex.Unlock()
		w.recording.ConflictCount += int64(attemptCount - 1)
	}
}

// endAttempt records the current attempt, and returns the time.
func (t *transaction) endAttempt(outcome history.Outcome) time.Duration {
	now := t.generator.getTime()
	// Each read is linearizable by itself, whatever becomes of the attempt.
	for _, read := range t.accesses[:t.readCount] {
		t.record(t.attemptStart, t.readsEnd, history.Succeeded, read)
	}
	switch {
	case !t.isSubmitted:
	case len(t.writtenKeys) == 0:
		t.record(t.attemptStart, now, outcome, t.accesses...)
	default:
		t.record(t.commitStart, now, outcome, t.accesses...)
		flags := report.IsWrite | report.IsCommit
		for _, key := range t.writtenKeys {
			t.addSample(report.Sample{Start: t.commitStart, End: now, Key: key, Flags: flags, Outcome: outcome})
			flags = report.IsWrite
		}
	}
	if t.isSubmitted && t.getKind() != driver.ReadOnly {
		t.attemptStart = t.commitStart
	}
	t.accesses, t.readCount, t.writtenKeys, t.isSubmitted = t.accesses[:0], 0, t.writtenKeys[:0], false
	return now
}

func (t *transaction) addRead(access history.Access) {
	t.accesses, t.readCount = append(t.accesses, access), t.readCount+1
}

func (t *transaction) runAttempt(attempt driver.Transaction) error {
	writer := t.generator.newWriter()
	if t.seatMap.dataset != nil {
		isReserved, err := t.reserveSeat(attempt, writer)
		if !isReserved {
			return err
		}
	} else if err := t.readObjects(attempt); err != nil {
		return err
	}
	for _, key := range slices.Concat(t.readKeys[len(t.readKeys)-t.updatedCount:], t.createdKeys) {
		if err := attempt.Write(t.ctx, t.newWrite(key, writer)); err != nil {
			return err
		}
		t.accesses = append(t.accesses, history.Access{Key: key.getHistoryKey(), Kind: history.Write, Value: history.Value(writer)})
		t.writtenKeys = append(t.writtenKeys, key.getHistoryKey())
	}
	return nil
}

var errTornValue = errors.New("a read of the transaction returned a torn value")

func (t *transaction) readObjects(attempt driver.Transaction) error {
	if len(t.readKeys) == 0 {
		return nil
	}
	answers, reads := make([]answer, len(t.readKeys)), make([]*driver.Read, len(t.readKeys))
	for index, key := range t.readKeys {
		reads[index] = answers[index].prepare(key, 0, 0)
	}
	if err := attempt.Read(t.ctx, reads); err != nil {
		return err
	}
	t.readsEnd = t.generator.getTime()
	for index := range answers {
		answer := &answers[index]
		if !t.interpret(answer, t.attemptStart, t.readsEnd) {
			return errTornValue
		}
		t.addRead(answer.access)
		t.addSample(report.Sample{Start: t.attemptStart, End: t.readsEnd, Key: answer.access.Key, Version: answer.version, Flags: report.IsRead})
	}
	return nil
}

// readSeatMapRange reads a few bytes of the seat map into t.answer.
func (t *transaction) readSeatMapRange(attempt driver.Transaction, offset, length int64) error {
	err := attempt.Read(t.ctx, []*driver.Read{t.answer.prepare(t.seatMap, offset, length)})
	t.readsEnd = t.generator.getTime()
	return err
}

// reserveSeat takes the drawn seat if it is free and releases it otherwise. It
// does nothing if the seat map does not exist.
func (t *transaction) reserveSeat(attempt driver.Transaction, writer uint64) (isReserved bool, err error) {
	dataset := t.seatMap.dataset
	value := dataset.GetValue(t.seatMap.index, workload.PreloadWriter)
	isReplaceable := dataset.IsRewritten || dataset.Count == 0
	if isReplaceable {
		// The first word says which seat map this is, and becomes a condition.
		if err := t.readSeatMapRange(attempt, 0, workload.WordSize); err != nil {
			return false, err
		}
		if !t.interpret(&t.answer, t.attemptStart, t.readsEnd) {
			return false, errTornValue
		}
		t.addRead(t.answer.access)
		if !t.answer.IsFound {
			return false, nil
		}
		value = t.answer.value
	}
	if value.Size > report.MaxSLOObjectSize {
		t.flags |= report.IsLarge
	}
	seat := uint32(1 + t.seatDraw*float64(value.GetSeatCount()))
	if err := t.readSeatMapRange(attempt, workload.GetSeatOffset(seat), workload.SeatSize); err != nil {
		return false, err
	}
	if len(t.answer.data) != workload.SeatSize {
		if isReplaceable {
			// The map was replaced between the reads, so the commit will conflict.
			return false, nil
		}
		t.recording.History.RecordViolation(history.TornValue, "%s at site %d at %v: seat %d has %d bytes", t.answer.Key, t.site, t.readsEnd, seat, len(t.answer.data))
		return false, errTornValue
	}
	token := value.DecodeSeat(seat, t.answer.data)
	access := history.Access{Key: t.seatMap.getSeatKey(value.Writer), Seat: seat, Value: history.Value(token)}
	if isReplaceable {
		// The bytes are known to be of this map only if the commit succeeds.
		t.accesses = append(t.accesses, access)
	} else {
		t.addRead(access)
	}
	token = uint32(writer)&^workload.SeatTakenBit | ^token&workload.SeatTakenBit
	access.Kind, access.Value = history.Write, history.Value(token)
	t.accesses, t.writtenKeys = append(t.accesses, access), append(t.writtenKeys, t.seatMap.getHistoryKey())
	err = attempt.Patch(t.ctx, t.answer.Key, workload.GetSeatOffset(seat), value.EncodeSeat(seat, token))
	return err == nil, err
}
