package audit

import (
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// maxQueuedBytes has room for the records of the largest transaction.
	maxQueuedBytes = 16 << 20
	// maxWriteSize is far below the smallest file, which a write therefore never overfills.
	maxWriteSize = 64 << 10
	// batchInterval separates the batches of a stream, and lossInterval its reports of lost records.
	batchInterval, lossInterval = 50 * time.Millisecond, time.Second
	// These bound the refusals of one second. The first leaves room for the other callers of a node that one floods.
	maxRefusalsPerCaller, maxRefusals = 10, 100
	// maxLossCount bounds the losses that name a caller. The others are summed.
	maxLossCount = 32
)

// The causes of a loss.
const (
	causeRateLimit   = "rate limit"
	causeFullQueue   = "full queue"
	causeFailedWrite = "failed write"
)

type loss struct {
	Caller
	cause string
}

// stream is the queue of one category.
type stream struct {
	node        string
	appendLines func(lines []byte, needsSync bool) error
	category    Category
	logger      *slog.Logger
	logLimiter  rate.Sometimes
	hasWork     chan struct{}
	lostTotal   atomic.Int64

	mutex       sync.Mutex
	queue       []Record
	queuedBytes int
	// windowCount and callerCounts count the records that were admitted since windowStart.
	windowStart  time.Time
	windowCount  int
	callerCounts map[Caller]int
	// Invariant: each record passed to addRecord is written, queued, in the writer's batch, or counted in
	// lostCounts or in a written record of a loss. Otherwise the log would look complete although it is not.
	lostCounts       map[loss]int64
	lossesReportedAt time.Time
}

func newStream(node string, appendLines func([]byte, bool) error, category Category, logger *slog.Logger) *stream {
	return &stream{
		node: node, appendLines: appendLines, category: category, logger: logger, logLimiter: rate.Sometimes{Interval: time.Minute},
		hasWork: make(chan struct{}, 1), callerCounts: make(map[Caller]int), lostCounts: make(map[loss]int64),
	}
}

func (s *stream) addRecord(now time.Time, record *Record) {
	record.time = now
	size := record.truncateTexts()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.category == Refusals && !s.admitCaller(now, record.Caller):
		s.countLoss(record, causeRateLimit)
	case s.queuedBytes+size > maxQueuedBytes:
		s.countLoss(record, causeFullQueue)
	default:
		s.queue, s.queuedBytes = append(s.queue, *record), s.queuedBytes+size
	}
	s.signalWriter()
}

func (s *stream) signalWriter() {
	select {
	case s.hasWork <- struct{}{}:
	default:
	}
}

// admitCaller applies the limits on refusals. The caller holds s.mutex.
func (s *stream) admitCaller(now time.Time, caller Caller) bool {
	if now.Sub(s.windowStart) >= time.Second {
		s.windowStart, s.windowCount = now, 0
		clear(s.callerCounts)
	}
	if s.windowCount == maxRefusals || s.callerCounts[caller] == maxRefusalsPerCaller {
		return false
	}
	s.windowCount++
	s.callerCounts[caller]++
	return true
}

// countLoss counts record, or again the records that it has counted. The caller holds s.mutex.
func (s *stream) countLoss(record *Record, cause string) {
	key, count := loss{record.Caller, cause}, record.lostCount
	if count == 0 {
		count = 1
		s.lostTotal.Add(1)
	} else {
		key.cause = record.Detail
	}
	if len(s.lostCounts) >= maxLossCount && s.lostCounts[key] == 0 {
		key.Caller = Caller{}
	}
	s.lostCounts[key] += count
}

// takeBatch empties the queue, and adds the records of the losses if they are due.
func (s *stream) takeBatch(now time.Time, isFinal bool) (batch []Record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	batch, s.queue, s.queuedBytes = s.queue, nil, 0
	switch {
	case len(s.lostCounts) == 0:
	case isFinal || now.Sub(s.lossesReportedAt) >= lossInterval:
		for key, count := range s.lostCounts {
			batch = append(batch, Record{Caller: key.Caller, Action: "lost", Detail: key.cause, time: now, lostCount: count})
		}
		clear(s.lostCounts)
		s.lossesReportedAt = now
	default:
		s.signalWriter()
	}
	return batch
}

func (s *stream) writeBatch(batch []Record) {
	// A sync of the other categories would compete with the node's log, and one of start or stop would delay a restart.
	needsSync := s.category == Administration && slices.ContainsFunc(batch, func(record Record) bool { return record.Result != "" })
	var lines []byte
	for len(batch) > 0 {
		count := 0
		for lines = lines[:0]; count < len(batch) && len(lines) < maxWriteSize; count++ {
			lines = batch[count].appendLine(lines, s.node)
		}
		if err := s.appendLines(lines, needsSync); err != nil {
			s.logLimiter.Do(func() { s.logger.Error("cannot write the audit log; its lost records are counted", "error", err) })
			s.mutex.Lock()
			defer s.mutex.Unlock()
			for index := range batch {
				s.countLoss(&batch[index], causeFailedWrite)
			}
			s.signalWriter()
			return
		}
		batch = batch[count:]
	}
}

func (s *stream) runWriter(stopped <-chan struct{}) {
	defer func() { s.writeBatch(s.takeBatch(time.Now(), true)) }()
	for {
		select {
		case <-s.hasWork:
			s.writeBatch(s.takeBatch(time.Now(), false))
		case <-stopped:
			return
		}
		select {
		case <-time.After(batchInterval):
		case <-stopped:
			return
		}
	}
}
