package load

import (
	"errors"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/bench/driver"
	"tierstore.example/tierstore/internal/dev/bench/report"
	"tierstore.example/tierstore/internal/dev/history"
	"tierstore.example/tierstore/internal/dev/workload"
)

// worker runs one operation at a time, and reuses its buffers.
type worker struct {
	generator *Generator
	recording *Recording
	jobs      chan job
	// nextIdle links the idle workers of a lane.
	nextIdle *worker

	job
	// flags are those that all samples of the operation have.
	flags  report.Flags
	answer answer
	tokens []byte
	// isRenaming says that a write takes several commits, so it is timed as a transaction.
	isRenaming bool
}

func newWorker(generator *Generator) *worker {
	return &worker{generator: generator, recording: generator.recording, jobs: make(chan job, 1)}
}

func (w *worker) begin(next job) *workload.Operation {
	w.job, w.flags = next, 0
	if next.isIsolated {
		w.flags = report.IsIsolated
	}
	return w.generator.workload.Operations[w.client.Random.DrawWeighted(w.generator.weights)]
}

// reject accounts for an operation that is not sent.
func (w *worker) reject(next job, err error) {
	w.begin(next)
	w.finish(report.Sample{End: w.generator.getTime()}, err)
}

func (w *worker) execute(next job) {
	operation := w.begin(next)
	w.isRenaming = false
	if files, hasFiles := w.store.(driver.FileStore); hasFiles && len(operation.Calls) > 0 {
		w.store, w.isRenaming = files.WithCalls(operation.Calls), slices.Contains(operation.Calls, workload.Rename)
	}
	switch operation.Type {
	case workload.Get:
		w.read(w.drawKey(operation.Dataset, &operation.Keys), 0, 0)
	case workload.RangeGet:
		w.readRange(w.drawKey(operation.Dataset, &operation.Keys), max(int64(operation.Length), workload.MinValueSize))
	case workload.Put:
		w.write(w.drawKey(operation.Dataset, &operation.Keys), w.generator.newWriter())
	case workload.Create:
		w.write(w.generator.newKey(operation.Dataset), w.generator.newWriter())
	case workload.Delete:
		w.write(w.drawKey(operation.Dataset, &operation.Keys), uint64(history.Absent))
	case workload.List:
		w.list(w.drawKey(operation.Dataset, &operation.Keys), operation.Limit)
	default:
		w.transact(operation)
	}
}

func (w *worker) drawKey(definition *workload.Dataset, keys *workload.KeyDistribution) objectKey {
	dataset := w.generator.datasets[definition.Index]
	share := w.generator.config.KeyShare
	return objectKey{dataset, dataset.DrawKey(keys, &w.client, dataset.createdCount.Load()*share.Total/share.Weight)}
}

// newKey returns a key that no generator has created.
func (g *Generator) newKey(definition *workload.Dataset) objectKey {
	dataset := g.datasets[definition.Index]
	return objectKey{dataset, dataset.Count + g.config.KeyShare.getNumber(dataset.createdCount.Add(1)-1)}
}

// newWriter returns a writer that no generator has used.
func (g *Generator) newWriter() uint64 {
	return workload.PreloadWriter + g.writerCount.Add(1)*uint64(g.config.Count) + uint64(g.config.Index)
}

func getOutcome(err error) history.Outcome {
	switch {
	case err == nil:
		return history.Succeeded
	case errors.Is(err, object.ErrUnknownOutcome):
		return history.Unknown
	default:
		return history.Failed
	}
}

func (w *worker) addSample(sample report.Sample) {
	sample.Flags, sample.Site = sample.Flags|w.flags, uint8(w.site)
	if w.generator.role.Interface != "" {
		sample.Flags |= report.HasOwnInterface
	}
	w.recording.Samples.Append(sample)
	if w.generator.config.ReportsProgress {
		w.generator.progress.add(&sample)
	}
}

// finish records the one sample that accounts for the operation.
func (w *worker) finish(sample report.Sample, err error) {
	sample.Start, sample.Flags, sample.Outcome = w.client.Elapsed, sample.Flags|report.IsOperation, getOutcome(err)
	w.addSample(sample)
	if err != nil {
		w.generator.errors.add(err)
	}
}

func (w *worker) record(callTime, returnTime time.Duration, outcome history.Outcome, accesses ...history.Access) {
	w.recording.History.Record(history.Operation{Site: w.site, Call: callTime, Return: returnTime, Outcome: outcome, Accesses: accesses})
}

// readAndRecord reads a range of key into w.answer, and returns when it ended.
func (w *worker) readAndRecord(key objectKey, offset, length int64) (time.Duration, error) {
	callTime := w.generator.getTime()
	err := w.store.Read(w.ctx, w.answer.prepare(key, offset, length))
	returnTime := w.generator.getTime()
	if err == nil && w.interpret(&w.answer, callTime, returnTime) {
		w.record(callTime, returnTime, history.Succeeded, w.answer.access)
	}
	return returnTime, err
}

func (w *worker) read(key objectKey, offset, length int64) {
	returnTime, err := w.readAndRecord(key, offset, length)
	w.finish(report.Sample{End: returnTime, Key: key.getHistoryKey(), Version: w.answer.version, Flags: report.IsRead}, err)
}

// readRange draws the offset within the size that the object certainly has: its
// preloaded size, or the dataset's smallest if objects are rewritten. A seat map
// names its writer in its first word only.
func (w *worker) readRange(key objectKey, length int64) {
	size := key.dataset.GetValue(key.index, workload.PreloadWriter).Size
	if key.dataset.IsRewritten {
		size = max(int64(key.dataset.Size.Min), int64(key.dataset.Size.Median)/2)
	}
	offset := w.client.Random.DrawBelow((size-length)/workload.WordSize+1) * workload.WordSize
	if key.dataset.HasSeats {
		offset = 0
	}
	if size > report.MaxSLOObjectSize {
		w.flags |= report.IsLarge
	}
	w.read(key, offset, length)
}

func (w *worker) newWrite(key objectKey, writer uint64) driver.Write {
	write := driver.Write{Key: key.getName(), Value: key.dataset.GetValue(key.index, writer)}
	if write.Value.Size > report.MaxSLOObjectSize {
		w.flags |= report.IsLarge
	}
	return write
}

// write stores the value of writer, or deletes key if writer is history.Absent.
func (w *worker) write(key objectKey, writer uint64) {
	callTime := w.generator.getTime()
	var err error
	if history.Value(writer) == history.Absent {
		err = w.store.Delete(w.ctx, key.getName())
	} else {
		err = w.store.Write(w.ctx, w.newWrite(key, writer))
	}
	returnTime := w.generator.getTime()
	w.record(callTime, returnTime, getOutcome(err), history.Access{Key: key.getHistoryKey(), Kind: history.Write, Value: history.Value(writer)})
	flags := report.IsWrite | report.IsCommit
	if w.isRenaming {
		flags = report.IsWrite | report.IsTransaction
	}
	w.finish(report.Sample{End: returnTime, Key: key.getHistoryKey(), Flags: flags}, err)
}

func (w *worker) list(first objectKey, limit int) {
	dataset, after := first.dataset, ""
	group := dataset.GetKeyGroup(dataset.keyPrefix, first.index)
	if first.index > group.FirstIndex {
		after = objectKey{dataset, first.index - 1}.getName()
	}
	callTime := w.generator.getTime()
	page, err := w.store.List(w.ctx, group.KeyPrefix, after, limit)
	returnTime := w.generator.getTime()
	w.finish(report.Sample{End: returnTime, Key: first.getHistoryKey()}, err)
	if err != nil {
		return
	}
	if page.IgnoresStart {
		first.index = group.FirstIndex
	}
	listing := history.Listing{Site: w.site, Call: callTime, Return: returnTime, IsAtomic: page.IsAtomic}
	lastIndex := min(group.LastIndex, 1<<keyIndexBits-1)
	listing.Covered = history.KeyRange{First: first.getHistoryKey(), Last: GetHistoryKey(dataset.Dataset, lastIndex)}
	keys := make([]history.Key, len(page.Keys))
	for position, name := range page.Keys {
		index, err := workload.ParseKey(group.KeyPrefix, name)
		if err != nil || position >= limit {
			w.recording.History.RecordViolation(history.WrongListing, "entry %d of a listing of %q with limit %d is %q", position, group.KeyPrefix, limit, name)
			return
		}
		keys[position] = GetHistoryKey(dataset.Dataset, index)
	}
	if len(keys) == limit {
		listing.Covered.Last = keys[limit-1]
	}
	w.recording.History.RecordListing(listing, keys)
}
