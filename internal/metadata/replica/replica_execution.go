package replica

import (
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/metadata/executor"
)

// startRun runs a small batch of cached keys on the calling thread, because waking another
// thread costs more than the batch. Other work runs in parallel across partitions.
func (r *Replica) startRun(run executorRun) {
	output, ok, err := run.executor.TryRun()
	if ok {
		r.finishRun(run, output, err)
	} else {
		r.spawnRun(run)
	}
}

func (r *Replica) spawnRun(run executorRun) {
	r.environment.Spawn(func() {
		output, err := run.executor.Run()
		r.finishRun(run, output, err)
	})
}

// finishRun passes on the result of run. The caller holds no lock.
func (r *Replica) finishRun(run executorRun, output executor.Output, err error) {
	var carried []addressedVerdicts
	if err == nil {
		var routed []outgoingMessage
		routed, carried = r.verdictRouter.routeVerdicts(r.GetState(), r.environment.Now(), run.hosted.partition, output.Verdicts)
		for _, next := range routed {
			r.send(next.to, next.trafficClass, next.message)
		}
		r.coordinator.completeSubmissions(output.Completions)
	}
	defer r.unlock()
	if !r.lock() {
		return
	}
	// A further run gets its own thread, so that the caller's is not kept indefinitely.
	if r.partitions.endRun(run, output.HasMore, err) {
		r.spawnRun(run)
	}
	if r.tree.carryOwnVerdicts(carried) {
		r.advance()
	}
}

// acceptCarriedVerdicts delivers or passes on the verdicts in a packet from p.
func (r *Replica) acceptCarriedVerdicts(p *peer, carried []addressedVerdicts) {
	for _, addressed := range carried {
		if addressed.To != r.config.Self {
			r.tree.carryVerdicts(p, addressed)
			continue
		}
		var batch verdictBatch
		if err := codec.Decode(addressed.Batch, &batch); err != nil {
			r.config.Logger.Error("dropping malformed verdicts", "error", err)
			continue
		}
		r.partitions.deliverVerdicts(&batch)
	}
}

// receiveVerdicts delivers verdicts that are addressed to this node. The caller holds no lock.
func (r *Replica) receiveVerdicts(addressed []addressedVerdicts) {
	batches := make([]verdictBatch, len(addressed))
	for index := range addressed {
		err := codec.Decode(addressed[index].Batch, &batches[index])
		if err != nil {
			r.config.Logger.Error("dropping malformed verdicts", "error", err)
			return
		}
	}
	defer r.unlock()
	if !r.lock() {
		return
	}
	for index := range batches {
		r.partitions.deliverVerdicts(&batches[index])
	}
}
