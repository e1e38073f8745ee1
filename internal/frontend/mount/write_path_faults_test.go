package mount

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

// Each run makes one seeded sequence of calls on its own file. A call waits for the cluster in a lookup or a commit,
// and a run has one fault at one of these waits. All runs share the mounts, and are concurrent.

type writeFault string

const (
	noFault        writeFault = "no fault"
	signalFault    writeFault = "signal"
	fullDiskFault  writeFault = "full disks"
	outageFault    writeFault = "refusals until the timeout"
	lostSendFault  writeFault = "lost request"
	lostReplyFault writeFault = "lost replies"

	writePathTimeout = 2 * time.Second
	// Record n is the number n in recordLength bytes.
	recordLength = 4
)

func formatRecord(number int) string { return fmt.Sprintf("%0*d", recordLength, number) }

type writePathRun struct {
	key   string
	flags int
	seed  uint64
	fault writeFault
	// faultyWait is the number of the wait that has the fault, from 1. Lookups count only for noFault and signalFault.
	faultyWait             int32
	waitCount, commitCount atomic.Int32
	threadID               atomic.Int32
	// faultyID is the transaction that keeps failing.
	faultyID     atomic.Pointer[object.TransactionID]
	history      []string
	isOverloaded bool
}

func (r *writePathRun) isInPlace() bool { return r.flags&(unix.O_APPEND|unix.O_TRUNC) == 0 }

// beginWait reports whether the wait has the fault. It sends the signal of signalFault, and outlasts its delay.
func (r *writePathRun) beginWait() bool {
	if r.threadID.Load() == 0 || r.waitCount.Add(1) != r.faultyWait {
		return false
	}
	if r.fault == signalFault {
		_ = unix.Tgkill(os.Getpid(), int(r.threadID.Load()), unix.SIGUSR1)
		time.Sleep(fusedevice.InterruptDelay * 3 / 2)
	}
	return true
}

type writePathMetadata struct {
	object.Metadata
	// runs is indexed by the directory of the run's key.
	runs *sync.Map
}

func (m writePathMetadata) findRun(key string) *writePathRun {
	found, _ := m.runs.Load(path.Dir(key))
	run, _ := found.(*writePathRun)
	return run
}

func (writePathMetadata) TryLookup(object.LookupRequest) (object.LookupResult, bool) {
	return object.LookupResult{}, false
}

func (m writePathMetadata) StartLookup(request object.LookupRequest, done func(object.LookupResult, error)) {
	go func() {
		if run := m.findRun(request.Key); run != nil && (run.fault == noFault || run.fault == signalFault) {
			run.beginWait()
		}
		m.Metadata.StartLookup(request, done)
	}()
}

func (m writePathMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	// A cancellation deletes.
	if len(transaction.Mutations) == 0 || transaction.Mutations[0].Kind == object.Delete || m.findRun(transaction.Mutations[0].Key) == nil {
		return m.Metadata.Submit(ctx, transaction)
	}
	run := m.findRun(transaction.Mutations[0].Key)
	run.commitCount.Add(1)
	if run.beginWait() {
		run.faultyID.Store(new(transaction.ID))
	}
	if id := run.faultyID.Load(); id != nil && *id == transaction.ID {
		switch run.fault {
		case fullDiskFault:
			return object.Outcome{}, object.ErrNoSpace
		case outageFault:
			return object.Outcome{}, object.ErrUnavailable
		case lostSendFault:
			return object.Outcome{}, object.ErrUnknownOutcome
		case lostReplyFault:
			_, _ = m.Metadata.Submit(ctx, transaction)
			return object.Outcome{}, object.ErrUnknownOutcome
		case noFault, signalFault:
		}
	}
	return m.Metadata.Submit(ctx, transaction)
}

// execute returns the first violation. It makes raw calls, because package os repeats them after EINTR.
func (r *writePathRun) execute(ctx context.Context, m *testMount, store *clientcore.Client) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	name, accepted, isInPlace := m.getPath(r.key), formatRecord(0), r.isInPlace()
	reader, err := unix.Open(name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return r.checkError("open", err)
	}
	defer unix.Close(reader)
	r.threadID.Store(int32(unix.Gettid()))
	defer r.threadID.Store(0)
	writer, err := unix.Open(name, r.flags|unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return r.checkError("open", err)
	}
	closeWriter := sync.OnceValue(func() error { return unix.Close(writer) })
	defer func() { _ = closeWriter() }()
	if r.flags&unix.O_TRUNC != 0 {
		accepted = ""
	}
	calls := []string{"write", "write", "read", "read of other", "fstat", "chmod", "fsync of other", "fsync"}
	rand.New(rand.NewPCG(r.seed, 0)).Shuffle(len(calls), func(i, j int) { calls[i], calls[j] = calls[j], calls[i] })
	// undecided has the records whose write has failed with EIO.
	var undecided []string
	isLossReported := false
	for index, call := range append(append([]string{"write"}, calls...), "write", "close") {
		record, buffer, length := formatRecord(index+1), make([]byte, 1024), 0
		switch call {
		case "write":
			if isInPlace {
				_, err = unix.Pwrite(writer, []byte(record), 0)
			} else {
				_, err = unix.Write(writer, []byte(record))
			}
			switch {
			case errors.Is(err, unix.EIO):
				undecided = append(undecided, record)
			case err == nil && isInPlace:
				accepted = record
			case err == nil:
				accepted += record
			}
		case "read":
			length, err = unix.Pread(writer, buffer, 0)
		case "read of other":
			length, err = unix.Pread(reader, buffer, 0)
		case "fstat":
			err = unix.Fstat(writer, new(unix.Stat_t))
		case "chmod":
			err = unix.Chmod(name, 0o600)
		case "fsync of other":
			err = unix.Fsync(reader)
		case "fsync":
			err = unix.Fsync(writer)
		case "close":
			err = closeWriter()
		}
		content := string(buffer[:max(length, 0)])
		r.history = append(r.history, fmt.Sprintf("%s: %q, %v", call, content, err))
		isAcknowledging := call == "fsync" || call == "close" || call == "write" && r.flags&unix.O_DSYNC != 0
		switch {
		case err != nil:
			if err := r.checkError(call, err); err != nil {
				return err
			}
			isLossReported = isLossReported || strings.HasPrefix(call, "fsync")
		case strings.HasPrefix(call, "read") && isInPlace && content < accepted && !isLossReported:
			return fmt.Errorf("%s returned %q after the write of %q", call, content, accepted)
		case isAcknowledging:
			if err := r.checkStored(ctx, store, accepted, undecided); err != nil {
				return fmt.Errorf("after %s: %w", call, err)
			}
		}
	}
	return nil
}

// checkError accepts any error after a failed commit, or once the client has refused a call because the delayed
// lookups of all runs overload it. A signal may only interrupt a call that changes no content.
func (r *writePathRun) checkError(call string, err error) error {
	if r.isOverloaded = r.isOverloaded || errors.Is(err, unix.EBUSY); r.isOverloaded {
		return nil
	}
	isWriting := call == "write" || call == "fsync" || call == "close"
	if r.fault == noFault || r.fault == signalFault && (isWriting || !errors.Is(err, unix.EINTR) && call != "chmod") {
		return fmt.Errorf("%s failed: %w", call, err)
	}
	return nil
}

func (r *writePathRun) checkStored(ctx context.Context, store *clientcore.Client, accepted string, undecided []string) error {
	threadID := r.threadID.Swap(0)
	defer r.threadID.Store(threadID)
	stored, err := store.Get(ctx, r.key)
	decided := ""
	for record := range slices.Chunk(stored.Data, recordLength) {
		if !slices.Contains(undecided, string(record)) {
			decided += string(record)
		}
	}
	// An undecided write in place replaces only earlier ones.
	if err != nil || decided == accepted || decided == "" && string(stored.Data) > accepted && r.isInPlace() {
		return err
	}
	return fmt.Errorf("the store has %q, expected %q", stored.Data, accepted)
}

func TestWritePathUnderEachFaultAtEachWait(t *testing.T) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, unix.SIGUSR1)
	defer signal.Stop(signals)
	runs := new(sync.Map)
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return writePathMetadata{metadata, runs}
	}})
	store, startedAt, runCount := cluster.NewClient(t, 2), clock.Now(), 0
	// No call times out on the first mount, however slow the host.
	lasting, failing := startMount(t, cluster.WriteConfig(0), "-timeout", "5m"), startMount(t, cluster.WriteConfig(1), "-timeout", writePathTimeout.String())
	executeAll := func(planned []*writePathRun) {
		var group sync.WaitGroup
		for _, run := range planned {
			runCount++
			run.key = fmt.Sprint(runCount, "/f")
			must(store.PutBytes(t.Context(), run.key, []byte(formatRecord(0))))
			runs.Store(path.Dir(run.key), run)
			m := failing
			if run.fault == noFault || run.fault == signalFault || run.fault == fullDiskFault {
				m = lasting
			}
			group.Go(func() {
				if err := run.execute(t.Context(), m, store); err != nil {
					t.Errorf("flags %#x, seed %d, %s at wait %d: %v\n%s", run.flags, run.seed, run.fault, run.faultyWait, err, strings.Join(run.history, "\n"))
				}
			})
		}
		group.Wait()
	}
	var countingRuns []*writePathRun
	for _, flags := range []int{0, unix.O_DSYNC, unix.O_APPEND, unix.O_APPEND | unix.O_DSYNC, unix.O_TRUNC} {
		for seed := range uint64(2) {
			countingRuns = append(countingRuns, &writePathRun{flags: flags, seed: seed, fault: noFault})
		}
	}
	executeAll(countingRuns)
	for _, faults := range [][]writeFault{{signalFault, fullDiskFault}, {outageFault}, {lostSendFault, lostReplyFault}} {
		var planned []*writePathRun
		for _, counting := range countingRuns {
			for _, fault := range faults {
				count := counting.commitCount.Load()
				if fault == signalFault {
					count = counting.waitCount.Load()
				}
				for index := range count {
					planned = append(planned, &writePathRun{flags: counting.flags, seed: counting.seed, fault: fault, faultyWait: index + 1})
				}
			}
		}
		executeAll(planned)
	}
	t.Logf("%d runs in %v", runCount, clock.Now()-startedAt)
}
