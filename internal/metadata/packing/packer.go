// Package packing takes the values of puts out of the log while that is busy. It stores the values of
// many transactions in one block, a pack, and submits each transaction with references to it once it is
// durable (I1). It starts no goroutine and reads no clock. See journal/packs.md.
package packing

import (
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

const (
	// maxPendingSize bounds the values of the packs that are open or being written (I8). Their copies
	// share a link with the node's lease renewals, and take about 110 ms of it at 75 MB/s.
	maxPendingSize = 2 << 20
	// Values stay inline for failureBackoff once maxFailureCount successive packs have failed.
	// Fewer show only that some holder is slow, which in a large cluster one always is.
	failureBackoff, maxFailureCount = time.Second, 3
)

// Environment is everything outside a Packer. No method may block or call back before it returns.
type Environment interface {
	// Now returns a monotonic time.
	Now() time.Duration
	// RunAfter calls action after delay.
	RunAfter(delay time.Duration, action func())
	// WritePack stores data as a new block with deadline. It calls done once the block
	// satisfies I1, or with an error within timeouts.PackWrite.
	WritePack(data []byte, deadline object.Timestamp, done func(object.BlockID, error))
}

// SubmitFunc orders transaction and calls done with its outcome.
type SubmitFunc func(transaction *object.Transaction, done func(object.Outcome, error))

// Coordinator takes the transactions of a Packer.
type Coordinator struct {
	Submit SubmitFunc
	// Flush follows the transactions of each pack.
	Flush func()
	// AddUpcoming changes the number of transactions that are accepted and not yet submitted.
	AddUpcoming func(count int)
}

// Status holds a Packer's counters.
type Status struct {
	PackCount       int64 `json:"packs"`
	PackedBytes     int64 `json:"packed_bytes"`
	FailedPackCount int64 `json:"failed_packs"`
}

// Packer packs the transactions of one coordinator. It is safe for concurrent use.
type Packer struct {
	environment Environment
	coordinator Coordinator

	mutex     sync.Mutex
	meter     rateMeter
	burst     burstDetector
	inline    inlineBudget
	reduction rateReduction
	// open is the pack that takes the next value, or nil.
	open *pack
	// The next pack is written no earlier than interval after writtenAt.
	writtenAt, interval time.Duration
	failureCount        int
	resumeAt            time.Duration
	pendingSize         int64
	status              Status
}

type pack struct {
	members []member
	size    int64
	limits  Limits
}

type member struct {
	transaction *object.Transaction
	done        func(object.Outcome, error)
}

// NewPacker returns a Packer that passes the transactions that it accepts to coordinator.
func NewPacker(environment Environment, coordinator Coordinator) *Packer {
	return &Packer{environment: environment, coordinator: coordinator}
}

// TryAdd reports whether the Packer will submit transaction. Otherwise the caller does. isAdmitted
// is called before any value is accepted, and must bound the transaction's deadline.
func (p *Packer) TryAdd(
	limits Limits, transaction *object.Transaction, isAdmitted func() bool, done func(object.Outcome, error),
) bool {
	if limits.MaxLogRate == 0 {
		return false
	}
	now, logSize := p.environment.Now(), estimateLogSize(transaction)
	p.mutex.Lock()
	isActive := p.isExcess(now, logSize, limits) && now >= p.resumeAt
	p.mutex.Unlock()
	if !isActive {
		return false
	}
	size := getPackableSize(transaction)
	if size == 0 || !isAdmitted() {
		return false
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pendingSize+size > maxPendingSize {
		return false
	}
	if p.open == nil {
		writeAt := max(now, p.writtenAt+p.interval)
		p.open, p.writtenAt = &pack{limits: limits}, writeAt
		p.environment.RunAfter(writeAt-now, p.writeOpenPack)
	}
	p.open.members = append(p.open.members, member{transaction, done})
	p.open.size += size
	p.pendingSize += size
	p.coordinator.AddUpcoming(1)
	return true
}

// isExcess reports whether the log has no room for a transaction of logSize bytes. The caller holds mutex.
func (p *Packer) isExcess(now time.Duration, logSize int64, limits Limits) bool {
	// A log that is congested far below its guaranteed rate is not short of bandwidth, and packs would only add work.
	const minCongestingDivisor = 4
	isBurst := p.burst.addBytes(now, logSize, limits.MaxLogRate)
	isExceeded := p.meter.addBytes(now, logSize, limits.MaxLogRate) || isBurst
	if limits.GuaranteedLogRate == 0 {
		return isExceeded
	}
	isBusy := p.meter.exceedsRate(limits.GuaranteedLogRate / minCongestingDivisor)
	isCongested := limits.IsLogCongested && isBusy
	remainder := p.reduction.update(now, isCongested)
	inlineRate := remainder * float64(min(limits.MaxLogRate, limits.GuaranteedLogRate)*resumePercent/100)
	// A value would lengthen the queue, whereas a backlog of references drains at once.
	if isCongested {
		return true
	}
	// The budget also pays for the values before the limit was exceeded, so a step of the rate finds it empty.
	isWithinBudget := p.inline.trySpend(now, logSize, int64(inlineRate))
	return (isExceeded || isBusy && remainder < 1) && !isWithinBudget
}

func (p *Packer) writeOpenPack() {
	p.mutex.Lock()
	closed := p.open
	p.open, p.interval = nil, closed.limits.getNextInterval(p.interval, closed.size)
	p.mutex.Unlock()

	data := make([]byte, 0, closed.size)
	// With an earlier deadline, a delayed transaction would be recorded as StatusUploadExpired.
	var deadline object.Timestamp
	for _, m := range closed.members {
		data, deadline = appendValues(data, m.transaction), max(deadline, m.transaction.Deadline)
	}
	p.environment.WritePack(data, deadline, func(block object.BlockID, err error) { p.submitPack(closed, block, err) })
}

// submitPack submits the transactions of a written pack. After an error they keep their values.
func (p *Packer) submitPack(written *pack, block object.BlockID, err error) {
	p.mutex.Lock()
	p.pendingSize -= written.size
	if err == nil {
		p.failureCount = 0
		p.status.PackCount++
		p.status.PackedBytes += written.size
	} else {
		p.status.FailedPackCount++
		p.failureCount++
	}
	if p.failureCount >= maxFailureCount {
		p.resumeAt = p.environment.Now() + failureBackoff
	}
	p.mutex.Unlock()

	var offset int64
	for _, m := range written.members {
		if original := m.transaction; err == nil {
			m.transaction, offset = replaceValues(original, block, offset)
			m.transaction.Checksum = m.transaction.ComputeChecksum(nil)
			if original.IsDamaged() {
				m.done(object.Outcome{}, object.ErrDamagedTransaction)
				continue
			}
		}
		p.coordinator.Submit(m.transaction, m.done)
	}
	p.coordinator.AddUpcoming(-len(written.members))
	p.coordinator.Flush()
}

// GetStatus returns the counters.
func (p *Packer) GetStatus() Status {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.status
}
