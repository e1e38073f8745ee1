package faulttest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
)

const (
	journalKey     = "journal"
	appendInterval = 250 * time.Millisecond
	// recordSize takes the journal past the size of an inline value within most tests.
	recordSize = 128
)

// journal is an object that the clients and mounts append to. A put that applies
// twice is usually invisible, but a repeated append remains.
type journal struct {
	recordCount atomic.Int64
	responses   sync.Map // record to response
}

func (o *observer) appendRecord(s *session) {
	record := fmt.Sprintf("%0*d\n", recordSize-1, o.journal.recordCount.Add(1))
	callTime := o.getTime()
	_, err := s.execute(o.ctx, request{Kind: kindAppend, Writes: []item{{Key: journalKey, Data: []byte(record)}}})
	if !errors.Is(err, errSkipped) {
		result := response{
			session: s, kind: kindAppend, isWrite: true, callTime: callTime, returnTime: o.getTime(), err: err,
		}
		o.addResponse(result)
		o.journal.responses.Store(record, result)
	}
}

// auditJournal checks that the journal has each acknowledged record once and in
// real-time order, and no refused one. The load must have stopped.
func (o *observer) auditJournal() {
	o.t.Helper()
	var content reply
	o.waitUntil(time.Now().Add(recoveryTimeout), func() (err error) {
		content, err = o.failover[0].execute(o.t.Context(), request{Kind: kindRead, ReadKeys: []string{journalKey}})
		return err
	})
	var problems []string
	var latestCall time.Duration
	for record := range slices.Chunk(content.Reads[0].Data, recordSize) {
		value, isPending := o.journal.responses.LoadAndDelete(string(record))
		r, _ := value.(response)
		number := bytes.TrimLeft(record, "0")
		switch {
		case !isPending:
			problems = append(problems, fmt.Sprintf("record %q is repeated or was never sent", number))
		case r.err != nil && !errors.Is(r.err, clientcore.ErrUnknownOutcome):
			problems = append(problems, fmt.Sprintf("record %q of %s is present after the error %v", number, r.session.name, r.err))
		case r.err == nil && r.returnTime < latestCall:
			problems = append(problems, fmt.Sprintf("record %q of %s returned at %v, but follows one sent at %v", number, r.session.name, r.returnTime, latestCall))
		}
		latestCall = max(latestCall, r.callTime)
	}
	for _, value := range o.journal.responses.Range {
		if r := value.(response); r.err == nil {
			problems = append(problems, fmt.Sprintf("the record that %s appended at %v is lost", r.session.name, r.returnTime))
		}
	}
	if len(problems) > 0 {
		o.t.Errorf("the journal has %d violations; the first is: %s", len(problems), problems[0])
	}
}
