package service

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/packing"
	"tierstore.example/tierstore/internal/metadata/replica"
)

// PackWriter stores data as a new block with deadline, and returns once that satisfies I1.
type PackWriter func(ctx context.Context, data []byte, deadline object.Timestamp) (object.Extent, error)

// SetPackWriter supplies the block store, which opens after the service. Until then values stay in the log.
func (s *Service) SetPackWriter(writer PackWriter) { s.packs.writer.Store(&writer) }

// packEnvironment implements packing.Environment.
type packEnvironment struct {
	writer       atomic.Pointer[PackWriter]
	observeStage func(replica.Stage, time.Duration)
}

var errNoPackWriter = fmt.Errorf("the block store is not open yet: %w", object.ErrUnavailable)

func (*packEnvironment) Now() time.Duration { return clock.GetUptime() }

func (*packEnvironment) RunAfter(delay time.Duration, action func()) { time.AfterFunc(delay, action) }

func (e *packEnvironment) WritePack(data []byte, deadline object.Timestamp, done func(object.BlockID, error)) {
	writer := e.writer.Load()
	if writer == nil {
		go done(object.BlockID{}, errNoPackWriter)
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), timeouts.PackWrite)
		defer cancel()
		startedAt := e.Now()
		extent, err := (*writer)(ctx, data, deadline)
		e.observeStage(replica.StagePack, e.Now()-startedAt)
		done(extent.Block, err)
	}()
}

func (s *Service) registerPackMetrics() {
	registerCounter := func(name, help string, getValue func(packing.Status) int64) {
		options := prometheus.CounterOpts{Name: "tierstore_metadata_" + name, Help: help}
		s.config.Registerer.MustRegister(prometheus.NewCounterFunc(options, func() float64 {
			return float64(getValue(s.GetStatus().Packing))
		}))
	}
	registerCounter("packs_total", "Packs that this node stored before it ordered their transactions.",
		func(status packing.Status) int64 { return status.PackCount })
	registerCounter("packed_bytes_total", "Bytes of values that packs kept out of the log.",
		func(status packing.Status) int64 { return status.PackedBytes })
	registerCounter("failed_packs_total", "Packs that failed or timed out, so that their values entered the log.",
		func(status packing.Status) int64 { return status.FailedPackCount })
}
