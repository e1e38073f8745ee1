package objectserver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// fileCall is one attempt at a FindFileRequest. The node writes on behalf of a read-only
// credential too, but only to keep a removed file that the credential could read.
type fileCall struct {
	fileSearch
	request *transport.Request
	query   *clientwire.FindFileRequest
	// isContended says that earlier attempts have had conflicts.
	isContended bool
}

func (s *Server) findFile(
	ctx context.Context, request *transport.Request, query *clientwire.FindFileRequest,
) (codec.Message, error) {
	err := checkKey(request, query.File.Key)
	if err != nil {
		return nil, err
	}
	for attempt := 0; ctx.Err() == nil; attempt++ {
		search := fileSearch{ctx: ctx, server: s, records: make(map[string]*object.Record), prefixes: []string{""}}
		search.snapshot, search.err = s.config.Metadata.GetSnapshot(ctx)
		call := fileCall{fileSearch: search, request: request, query: query, isContended: attempt > 1}
		reply, err := call.run()
		switch {
		case errors.Is(err, object.ErrConflict) || errors.Is(err, object.ErrExpired):
		case errors.Is(err, object.ErrNoSpace) || errors.Is(err, object.ErrTooLarge):
			return new(clientwire.FindFileReply), nil
		case errors.Is(err, object.ErrUnknownOutcome):
			// The client may repeat the request whatever the outcome.
			return nil, fmt.Errorf("keep removed file %q: %s: %w", query.File.Key, err.Error(), object.ErrUnavailable)
		default:
			return &reply, err
		}
	}
	return nil, ctx.Err()
}

// run returns object.ErrConflict or object.ErrExpired if its snapshot is outdated.
func (c *fileCall) run() (reply clientwire.FindFileReply, err error) {
	file := c.query.File
	key := c.findKey(file)
	if key == "" || c.err != nil {
		return c.restoreFile()
	}
	record := c.records[key]
	if checkReadable(c.request, key) != nil {
		return c.shareFile(key, record)
	}
	reply = clientwire.FindFileReply{File: clientwire.FileAddress{Key: key, FileID: file.FileID}, Version: record.Version}
	if !object.IsRemovedKey(key) {
		reply.File.AncestorIDs = c.getAncestorIDs(key, c.request.Credential.Prefix)
	} else if c.query.HolderID != 0 && !object.IsDirectory(key) {
		reply.Version, c.err = c.setAttribute(key, c.getHold())
	}
	return reply, c.err
}

func (c *fileCall) getHold() object.ExtendedAttribute {
	isRemoval := c.query.IsRelease || c.query.HolderID == 0
	return object.ExtendedAttribute{Name: clientwire.GetHoldAttribute(c.query.HolderID), Remove: isRemoval}
}

// restoreFile puts a file that only the executors' memory still has under object.RemovedPrefix.
func (c *fileCall) restoreFile() (gone clientwire.FindFileReply, _ error) {
	removal := c.findRemoval(c.query.File)
	if removal == nil || checkReadable(c.request, removal.Key) != nil {
		return gone, c.err
	}
	if c.addPrefixes(removal.Key) {
		return c.run()
	}
	c.inheritAccess(removal)
	sweepVersion := c.getRecord(object.SweepKey).GetVersion()
	// No version has referred to the blocks since the removal. The collector relies on both of these limits.
	transaction := c.server.newTransaction()
	transaction.Deadline = min(transaction.Deadline, removal.Version.Add(object.RemovalRetention))
	transaction.Conditions = []object.Condition{{Kind: object.IfVersion, Key: object.SweepKey, Version: sweepVersion}}
	// Any other caller that restores the file writes one of these move records.
	for _, prefix := range slices.AppendSeq([]string{""}, object.IterateParents(removal.Key)) {
		key := clientwire.GetFileIDKey(clientwire.FileMovePrefix, prefix, removal.Record.FileID)
		if object.ValidateKey(key) == nil {
			condition := object.Condition{Kind: object.IfVersion, Key: key, Version: c.getRecord(key).GetVersion()}
			transaction.Conditions = append(transaction.Conditions, condition)
		}
	}
	if c.err != nil || sweepVersion > removal.Version || transaction.Deadline <= c.server.config.Metadata.GetLogTime() {
		return gone, c.err
	}
	removal.Record.Merge(&object.Attributes{Extended: []object.ExtendedAttribute{
		{Name: clientwire.OriginAttribute, Value: object.GetParent(removal.Key)},
		{Name: clientwire.FrozenAttribute, Remove: !removal.WasRead || object.IsDirectory(removal.Key)},
	}}, 0)
	return c.putRemovedFile(transaction, removal.Key, &removal.Record, c.request.Credential.Prefix)
}

// shareFile moves a file that a wider credential has removed from the caller's prefix to a key that both may use.
func (c *fileCall) shareFile(key string, record *object.Record) (gone clientwire.FindFileReply, _ error) {
	origin, _ := record.GetExtended(clientwire.OriginAttribute)
	if !object.IsRemovedKey(key) || !strings.HasPrefix(origin, c.request.Credential.Prefix) {
		return gone, nil
	}
	if c.isContended && !record.IsReserved(c.snapshot) {
		const reservationTime = 2 * time.Second
		_, err := c.setAttribute(key, object.NewReservation(c.snapshot.Add(reservationTime)))
		if err != nil {
			return gone, err
		}
		return gone, object.ErrConflict
	}
	transaction := c.server.newTransaction()
	transaction.Conditions = []object.Condition{{Kind: object.IfRevision, Key: key, Version: record.Revision}}
	transaction.Mutations = []object.Mutation{{Kind: object.Delete, Key: key}}
	return c.putRemovedFile(transaction, key, record, object.GetParent(key[len(object.RemovedPrefix):]))
}

// putRemovedFile submits transaction with a copy of record, which sourceKey had, in the caller's
// part of the removed area. A move record under movePrefix leads other callers to it.
func (c *fileCall) putRemovedFile(
	transaction *object.Transaction, sourceKey string, record *object.Record, movePrefix string,
) (reply clientwire.FindFileReply, _ error) {
	extents := extentReader{server: c.server, allowance: clientwire.MaxLayoutLength}
	defer extents.release()
	value, err := object.ReadExtents(c.ctx, &extents, sourceKey, record, 0, record.Size)
	if err != nil {
		return reply, err
	}
	key := clientwire.GetFileIDKey(object.RemovedPrefix, c.request.Credential.Prefix, record.FileID)
	reply.File = clientwire.FileAddress{Key: key, FileID: record.FileID}
	put := object.Mutation{
		Kind: object.Put, Key: key, Value: slices.Clone(value), ReusesBlocks: true,
		Attributes: record.Attributes, Mask: object.SetAccessTime | object.SetModifyTime,
		FileID: record.FileID, Generation: record.Generation,
	}
	c.server.keepContentHistory(&put, record)
	changes := []object.ExtendedAttribute{c.getHold(), {Name: object.ReservationAttribute, Remove: true}}
	put.Attributes.Merge(&object.Attributes{Extended: changes}, 0)
	moveKey := clientwire.GetFileIDKey(clientwire.FileMovePrefix, movePrefix, record.FileID)
	transaction.Mutations = append(transaction.Mutations, put,
		object.Mutation{Kind: object.Put, Key: moveKey, Value: object.NewInlineValue(codec.Append(nil, &reply.File))})
	err = c.server.spillInlineBytes(c.ctx, transaction)
	if err == nil {
		reply.Version, err = c.submit(transaction)
	}
	return reply, err
}

func (c *fileCall) setAttribute(key string, attribute object.ExtendedAttribute) (object.Timestamp, error) {
	transaction := c.server.newTransaction()
	attributes := object.Attributes{Extended: []object.ExtendedAttribute{attribute}}
	transaction.Mutations = []object.Mutation{{Kind: object.SetAttributes, Key: key, Attributes: attributes}}
	return c.submit(transaction)
}

func (c *fileCall) submit(transaction *object.Transaction) (object.Timestamp, error) {
	err := transaction.CheckAdmission()
	if err != nil {
		return 0, err
	}
	outcome, err := c.server.config.Metadata.Submit(c.ctx, transaction)
	switch {
	case err != nil || outcome.Status == object.StatusApplied:
		return outcome.Version, err
	case outcome.Status == object.StatusTooLarge:
		return 0, object.ErrTooLarge
	}
	return 0, object.ErrConflict
}
