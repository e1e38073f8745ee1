package router

import (
	"fmt"
	"time"

	"tierstore.example/tierstore/internal/binding"
	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/control"
	"tierstore.example/tierstore/internal/executor"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/replica"
	"tierstore.example/tierstore/internal/transport"
)

const proposalPollInterval = 50 * time.Millisecond

var errRestarting = fmt.Errorf("metadata replica is restarting: %w", object.ErrUnavailable)

func (r *Router) registerHandlers() {
	registerHandler(r, methodHeartbeat, r.serveHeartbeat)
	registerHandler(r, methodLookup, serveLookup)
	registerHandler(r, methodPeek, servePeek)
	registerHandler(r, methodGetSnapshot, serveGetSnapshot)
	registerHandler(r, methodList, serveList)
	registerHandler(r, methodSubmit, serveSubmit)
	registerHandler(r, methodScan, serveScan)
	registerHandler(r, methodEndScan, serveEndScan)
	registerHandler(r, methodScanInline, serveScanInline)
	registerHandler(r, methodGetUsage, serveGetUsage)
	registerHandler(r, methodPropose, servePropose)
	registerHandler(r, methodRenew, serveRenew)
	registerHandler(r, methodWatch, serveWatch)
	registerHandler(r, methodGetHolders, serveGetHolders)
}

// registerHandler decodes the requests of method for serve, which must not block
// and either returns an error or completes the request, possibly later.
func registerHandler[T any, P codec.MessagePointer[T]](r *Router, method transport.Method, serve func(*replica.Replica, *transport.Request, P) error) {
	r.config.Network.Handle(method, transport.AccessNode, func(request *transport.Request) {
		local, message := r.getReplica(), P(new(T))
		err := codec.Decode(request.Payload, message)
		switch {
		case err != nil:
			err = fmt.Errorf("%w: %w", err, object.ErrInvalid)
		case local == nil:
			err = errRestarting
		default:
			err = serve(local, request, message)
		}
		if err != nil {
			request.Fail(err)
		}
	})
}

func completeRequest(request *transport.Request, response codec.Message, err error) {
	if err != nil {
		request.Fail(err)
	} else {
		request.Reply(response)
	}
}

func serveLookup(local *replica.Replica, request *transport.Request, message *lookupRequest) error {
	message.From = request.From
	if record, reply, ok := local.TryLookup(&message.Lookup); ok {
		request.Reply(newLookupResponse(message, record, reply))
		return nil
	}
	return local.StartLookup(&message.Lookup, func(record *object.Record, reply binding.Reply, err error) {
		completeRequest(request, newLookupResponse(message, record, reply), err)
	})
}

func servePeek(local *replica.Replica, request *transport.Request, message *lookupRequest) error {
	e, _, err := local.GetKeyExecutor(message.Key)
	if err != nil {
		return err
	}
	go func() {
		record, err := e.Peek(message.Key)
		completeRequest(request, newLookupResponse(message, record, binding.Reply{}), err)
	}()
	return nil
}

func serveGetSnapshot(local *replica.Replica, request *transport.Request, _ *codec.Empty) error {
	timestamp, err := local.GetSnapshot()
	completeRequest(request, &snapshotResponse{Timestamp: timestamp}, err)
	return nil
}

func serveList(local *replica.Replica, request *transport.Request, message *listRequest) error {
	e, reported, err := local.GetPartitionExecutor(message.Partition)
	if err != nil {
		return err
	}
	e.List(message.ListRequest, reported, func(read func()) { go read() }, func(page executor.PartialPage, err error) {
		completeRequest(request, &page, err)
	})
	return nil
}

func serveSubmit(local *replica.Replica, request *transport.Request, message *submitRequest) error {
	transaction := new(object.Transaction)
	if err := codec.Decode(message.Transaction, transaction); err != nil {
		return fmt.Errorf("%w: %w", err, object.ErrInvalid)
	}
	local.Submit(transaction, message.Transaction, func(outcome object.Outcome, err error) { completeRequest(request, &outcome, err) })
	return nil
}

func serveScan(local *replica.Replica, request *transport.Request, message *scanRequest) error {
	e, _, err := local.GetPartitionExecutor(message.Partition)
	if err != nil {
		return err
	}
	readPage := func() {
		records, err := e.Scan(clock.Now(), message.Cursor, message.Prefix, message.At)
		completeRequest(request, &recordsResponse{Records: records}, err)
	}
	e.WaitApplied(message.At, func(err error) {
		if err != nil {
			request.Fail(err)
			return
		}
		go local.WaitStable(message.At, func(err error) {
			if err != nil {
				request.Fail(err)
				return
			}
			go readPage()
		})
	})
	return nil
}

func serveEndScan(local *replica.Replica, _ *transport.Request, message *scanRequest) error {
	e, _, err := local.GetPartitionExecutor(message.Partition)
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
	request.Reply(&usage)
	return nil
}

func servePropose(local *replica.Replica, request *transport.Request, command *control.Command) error {
	if !local.IsServing() {
		return errNotServing
	}
	go func() {
		for deadline := time.Now().Add(commandTimeout); time.Now().Before(deadline); time.Sleep(proposalPollInterval) {
			if isDone, err := local.Propose(*command); isDone || err != nil {
				completeRequest(request, nil, err)
				return
			}
		}
		request.Fail(fmt.Errorf("command for node %d was not committed within %v: %w", command.Node.ID, commandTimeout, object.ErrUnavailable))
	}()
	return nil
}
