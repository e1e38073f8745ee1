package router

import (
	"context"
	"fmt"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/rpc/cachelease"
	"tierstore.example/tierstore/internal/rpc/transport"
)

const proposalPollInterval = 50 * time.Millisecond

var errRestarting = fmt.Errorf("metadata replica is restarting: %w", object.ErrUnavailable)

func (r *Router) registerHandlers() {
	registerHandler(r, transport.MethodMetadataHeartbeat, r.serveHeartbeat)
	r.config.Network.HandleTransient(transport.MethodMetadataLookup, transport.AccessNode, r.handleLookup)
	registerHandler(r, transport.MethodMetadataGetDirectoryTimes, r.serveDirectoryTimes)
	registerHandler(r, transport.MethodMetadataPeek, servePeek)
	registerHandler(r, transport.MethodMetadataQueryExtents, r.serveQueryExtents)
	registerHandler(r, transport.MethodMetadataFindRemoval, r.serveFindRemoval)
	registerHandler(r, transport.MethodMetadataReadEvents, r.serveReadEvents)
	registerHandler(r, transport.MethodMetadataGetSnapshot, serveGetSnapshot)
	registerHandler(r, transport.MethodMetadataList, r.serveList)
	registerHandler(r, transport.MethodMetadataSubmit, r.serveSubmit)
	registerHandler(r, transport.MethodMetadataAwaitOutcome, serveAwaitOutcome)
	registerHandler(r, transport.MethodMetadataScan, r.serveScan)
	registerHandler(r, transport.MethodMetadataRetainScan, serveRetainScan)
	registerHandler(r, transport.MethodMetadataEndScan, serveEndScan)
	registerHandler(r, transport.MethodMetadataScanInline, serveScanInline)
	registerHandler(r, transport.MethodMetadataGetUsage, serveGetUsage)
	registerHandler(r, transport.MethodMetadataPropose, servePropose)
	registerHandler(r, transport.MethodMetadataRenew, serveRenew)
	registerHandler(r, transport.MethodMetadataWatch, serveWatch)
	registerHandler(r, transport.MethodMetadataGetHolders, serveGetHolders)
}

// registerHandler decodes the requests of method for serve, which must not block
// and either returns an error or completes the request, possibly later.
func registerHandler[T any, P codec.MessagePointer[T]](r *Router, method transport.Method, serve func(*replica.Replica, *transport.Request, P) error) {
	r.config.Network.Handle(method, transport.AccessNode, func(request *transport.Request) {
		message := P(new(T))
		local, err := r.decodeRequest(request, message)
		if err == nil {
			err = serve(local, request, message)
		}
		if err != nil {
			request.Fail(err)
		}
	})
}

// decodeRequest fills message and returns the replica that serves it.
func (r *Router) decodeRequest(request *transport.Request, message codec.Message) (*replica.Replica, error) {
	if err := codec.Decode(request.Payload, message); err != nil {
		return nil, fmt.Errorf("%w: %w", err, object.ErrInvalid)
	}
	if local := r.getReplica(); local != nil {
		return local, nil
	}
	return nil, errRestarting
}

func completeRequest(request *transport.Request, response codec.Message, err error) {
	if err != nil {
		request.Fail(err)
	} else {
		request.Reply(response)
	}
}

// servedLookup is the state of one lookup from another node.
type servedLookup struct {
	request  transport.Request
	message  lookupRequest
	response lookupResponse
}

var servedLookupPool = sync.Pool{New: func() any { return new(servedLookup) }}

// handleLookup allocates only the key, unless the lookup has to wait.
func (r *Router) handleLookup(request *transport.Request) {
	l, _ := servedLookupPool.Get().(*servedLookup)
	l.request, l.message.From = *request, request.From
	local, err := r.decodeRequest(request, &l.message)
	if err == nil {
		err = local.AdmitLookup()
	}
	if err != nil {
		l.finish(nil, cachelease.Reply{}, err)
	} else {
		record, reply, ok := local.TryLookup(&l.message.Lookup)
		if ok {
			l.finish(record, reply, nil)
		} else if err := local.StartLookup(&l.message.Lookup, l.finish); err != nil {
			l.finish(nil, cachelease.Reply{}, err)
		}
	}
}

func (l *servedLookup) finish(record *object.Record, reply cachelease.Reply, err error) {
	l.response = *newLookupResponse(&l.message, record, reply)
	completeRequest(&l.request, &l.response, err)
	*l = servedLookup{}
	servedLookupPool.Put(l)
}

func servePeek(local *replica.Replica, request *transport.Request, message *lookupRequest) error {
	e, _, err := local.GetKeyExecutor(message.Key)
	if err != nil {
		return err
	}
	go func() {
		record, err := e.Peek(message.Key)
		completeRequest(request, newLookupResponse(message, record, cachelease.Reply{}), err)
	}()
	return nil
}

func serveGetSnapshot(local *replica.Replica, request *transport.Request, _ *codec.Empty) error {
	local.StartSnapshot(func(timestamp object.Timestamp, err error) {
		completeRequest(request, &snapshotResponse{Timestamp: timestamp}, err)
	})
	return nil
}

func (r *Router) serveList(local *replica.Replica, request *transport.Request, message *listRequest) error {
	e, reported, err := local.GetPartitionExecutor(message.Partition)
	if err != nil {
		return err
	}
	r.readLimits.startRead(request, message.Limit, func(spawn func(func())) {
		e.List(message.ListRequest, message.ResumeKey, reported, spawn, func(page executor.PartialPage, err error) {
			completeRequest(request, &page, err)
		})
	})
	return nil
}

func (r *Router) serveScan(local *replica.Replica, request *transport.Request, message *scanRequest) error {
	return useScanExecutor(local, request, message, func(e *executor.Executor) {
		ctx, cancel := context.WithTimeout(context.Background(), timeouts.ScanPage)
		defer cancel()
		if err := r.readLimits.scanPages.Acquire(ctx, 1, admission.NoMaxWait); err != nil {
			request.Fail(fmt.Errorf("scan waited for other scans: %w: %w", err, object.ErrOverloaded))
			return
		}
		defer r.readLimits.scanPages.Release(1)
		records, err := e.Scan(clock.Now(), message.Cursor, message.Prefix, message.At)
		completeRequest(request, &recordsResponse{Records: records}, err)
	})
}

// serveRetainScan opens or renews a session without reading a page.
func serveRetainScan(local *replica.Replica, request *transport.Request, message *scanRequest) error {
	return useScanExecutor(local, request, message, func(e *executor.Executor) {
		completeRequest(request, nil, e.RetainSession(clock.Now(), message.Cursor, message.Prefix, message.At))
	})
}

// useScanExecutor runs use, which completes request, in a goroutine once the executor has the snapshot of message.
func useScanExecutor(local *replica.Replica, request *transport.Request, message *scanRequest, use func(*executor.Executor)) error {
	// Later pages need no lease. A scan of a large partition outlasts many lapses of it.
	if message.Cursor.After != "" {
		e, err := local.GetOpenExecutor(message.Partition)
		if err == nil {
			go use(e)
		}
		return err
	}
	e, reported, err := local.GetPartitionExecutor(message.Partition)
	if err != nil {
		return err
	}
	e.WaitForSnapshot(message.At, reported, func(err error) {
		if err != nil {
			request.Fail(err)
			return
		}
		go local.WaitStable(message.At, func(err error) {
			if err != nil {
				request.Fail(err)
				return
			}
			go use(e)
		})
	})
	return nil
}

func serveEndScan(local *replica.Replica, _ *transport.Request, message *scanRequest) error {
	e, err := local.GetOpenExecutor(message.Partition)
	if err == nil {
		e.EndSession(message.Cursor.Session)
	}
	return err
}

func serveScanInline(local *replica.Replica, request *transport.Request, message *scanInlineRequest) error {
	e, _, err := local.GetPartitionExecutor(message.Partition)
	if err != nil {
		return err
	}
	go func() {
		records, err := e.ScanInline(message.After, message.MaxBytes)
		completeRequest(request, &recordsResponse{Records: records}, err)
	}()
	return nil
}

func serveGetUsage(local *replica.Replica, request *transport.Request, message *usageRequest) error {
	e, _, err := local.GetPartitionExecutor(message.Partition)
	if err != nil {
		return err
	}
	usage := e.GetProgress().Usage
	request.Reply((*object.UsageReply)(&usage))
	return nil
}

func servePropose(local *replica.Replica, request *transport.Request, command *control.Command) error {
	if local.IsCutOff() {
		return errNotServing
	}
	go func() {
		for deadline := time.Now().Add(commandTimeout); time.Now().Before(deadline); time.Sleep(proposalPollInterval) {
			isDone, err := local.Propose(*command)
			if isDone || err != nil {
				completeRequest(request, nil, err)
				return
			}
		}
		request.Fail(fmt.Errorf("command for node %d was not committed within %v: %w", command.Node.ID, commandTimeout, object.ErrUnavailable))
	}()
	return nil
}
