package clientcore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/namespace"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

var errDeadlineRefused = fmt.Errorf("the transaction's deadline is out of range: %w", ErrUnavailable)

// Commit sends the operations of transaction, which apply exactly once or not at all. After a failed
// condition the error is a *ConflictError; a ConditionIndex past the end of
// transaction.Conditions means that the source of a CopyOf has changed.
func (c *Client) Commit(ctx context.Context, transaction Transaction) (CommitResult, error) {
	return c.commitRequest(ctx, clientwire.CommitRequest{
		WallTime: transaction.WallTime, Conditions: transaction.Conditions, Mutations: getWireMutations(transaction.Mutations),
	})
}

func getWireMutations(mutations []Mutation) []clientwire.Mutation {
	wireMutations := make([]clientwire.Mutation, len(mutations))
	for index := range mutations {
		wireMutations[index] = mutations[index].wire
	}
	return wireMutations
}

// commitRequest may change the values of request.Mutations.
func (c *Client) commitRequest(ctx context.Context, request clientwire.CommitRequest) (CommitResult, error) {
	if request.WallTime == 0 {
		request.WallTime = time.Now().UnixNano()
	}
	if err := checkCommitSize(&request, c.allowsBulk.Load()); err != nil {
		return CommitResult{}, fmt.Errorf("commit: %w", err)
	}
	if err := c.checkExpiryChanges(ctx, request.Mutations); err != nil {
		return CommitResult{}, fmt.Errorf("commit: %w", err)
	}
	c.dropWriteClocks(request.Mutations)
	if err := c.uploadLargeData(ctx, request.Mutations); err != nil {
		return CommitResult{}, fmt.Errorf("commit: %w", err)
	}
	deadline := c.pool.getDeadline(ctx)
	for retryCount := 1; ; retryCount++ {
		outcome, mayRetry, err := c.submitTransaction(ctx, &request, deadline)
		if err == nil {
			return CommitResult{Version: outcome.Version, WallTime: request.WallTime, results: outcome.Results}, nil
		}
		mayRetry = mayRetry && (retryCount == 1 || !errors.Is(err, ErrTooLarge))
		if delay := getBackoffDelay(retryCount); !mayRetry || delay > time.Until(deadline) || clock.Sleep(ctx, delay) != nil {
			getCommitControl(ctx).delayUnknownOutcome(ctx, err)
			return CommitResult{}, fmt.Errorf("commit: %w", markUndecided(&request, err))
		}
	}
}

// AllowBulkTransactions raises the client's limit to object.MaxBulkOperationCount where that applies. It is for a mount,
// which cannot split a rename or a view. Other callers keep one limit, whatever the mutations and the cluster's version.
func (c *Client) AllowBulkTransactions() { c.allowsBulk.Store(true) }

// checkCommitSize refuses early what no node would accept.
func checkCommitSize(request *clientwire.CommitRequest, allowsBulk bool) error {
	if err := request.CheckOperationCount(0, allowsBulk); err != nil {
		return err
	}
	size := 0
	for index := range request.Conditions {
		size += len(request.Conditions[index].Key) + len(request.Conditions[index].Data)
	}
	for index := range request.Mutations {
		mutation := &request.Mutations[index]
		if err := object.ValidateKey(mutation.Key); err != nil {
			return fmt.Errorf("mutation %d: %w", index, err)
		}
		if valueSize := mutation.Value.GetSize(); valueSize > MaxObjectSize {
			return fmt.Errorf("mutation %d: value of key %q has %d bytes, limit %d: %w",
				index, mutation.Key, valueSize, int64(MaxObjectSize), ErrTooLarge)
		}
		size += len(mutation.Key)
		for _, attribute := range mutation.Attributes.Extended {
			size += len(attribute.Name) + len(attribute.Value)
		}
	}
	if size > object.MaxTransactionSize {
		return fmt.Errorf("keys, conditions and attributes have %d bytes, limit %d: %w", size, object.MaxTransactionSize, ErrTooLarge)
	}
	return nil
}

// submitTransaction gives request an ID and a deadline, and learns its outcome.
// mayRetry says that this ID can never apply and that a new one may succeed.
func (c *Client) submitTransaction(ctx context.Context, request *clientwire.CommitRequest, deadline time.Time) (_ object.Outcome, mayRetry bool, _ error) {
	now, err := c.pool.getLogTime(ctx)
	if err != nil {
		return object.Outcome{}, false, err
	}
	age, err := getRequestAge(ctx)
	if err != nil {
		return object.Outcome{}, false, err
	}
	submission, err := getCommitControl(ctx).newSubmission(now, clientwire.TransactionLifetime-age, deadline, c.pool.timeout)
	if err != nil {
		return object.Outcome{}, false, err
	}
	request.ID, request.Deadline = submission.id, submission.deadline
	var reply clientwire.CommitReply
	commit := call{
		method: transport.MethodClientCommit, traffic: trafficCommit, request: request, reply: &reply, deadline: deadline, isCommit: true,
	}
	if len(request.Mutations) > 0 {
		commit.key = request.Mutations[0].Key
	}
	startedAt := clock.Now()
	switch err := c.invokeCommit(ctx, &commit, getInlineSize(request)); {
	case err != nil:
		return object.Outcome{}, false, err
	case !reply.IsDeadlineRefused:
		c.cache.recordCommit(startedAt)
		return reply.Outcome, reply.MayRetry, reply.GetError(request.ID)
	case commit.mayBeSubmitted:
		return object.Outcome{}, false, newUnknownOutcomeError(ctx, "the transaction's deadline passed before any node reported its outcome")
	}
	c.pool.clock.Store(nil)
	return object.Outcome{}, true, errDeadlineRefused
}

// Apply is CommitInNamespace without conditions.
func (c *Client) Apply(ctx context.Context, mutations ...Mutation) (CommitResult, error) {
	return c.CommitInNamespace(ctx, Transaction{Mutations: mutations})
}

// Put replaces key by the content of reader, with bounded memory.
func (c *Client) Put(ctx context.Context, key string, reader io.Reader) (Version, error) {
	if err := object.ValidateKey(key); err != nil {
		return 0, err
	}
	uploader := c.NewUploader(ctx)
	defer uploader.Close()
	if _, err := uploader.ReadFrom(reader); err != nil {
		return 0, fmt.Errorf("put key %q: %w", key, err)
	}
	value, err := uploader.Flush()
	if err != nil {
		return 0, fmt.Errorf("put key %q: %w", key, err)
	}
	result, err := c.Apply(ctx, NewExplicitPut(key, value))
	return result.Version, err
}

// PutBytes replaces key by data.
func (c *Client) PutBytes(ctx context.Context, key string, data []byte) (Version, error) {
	// A stream keeps its blocks alive however long the upload takes.
	if len(data) > maxUploadCount*clientwire.BlockSize {
		return c.Put(ctx, key, bytes.NewReader(data))
	}
	result, err := c.Apply(ctx, NewExplicitPut(key, Bytes(data)))
	return result.Version, err
}

// Delete removes key. An absent key is not an error.
func (c *Client) Delete(ctx context.Context, key string) (Version, error) {
	result, err := c.Apply(ctx, Delete(key).WithDirectoryCheck())
	return result.Version, err
}

// Copy replaces destination by a copy of source and its attributes. No bytes move. If
// source has no mode, an existing destination keeps its mode and owner, and a new one
// gets those that source inherits.
func (c *Client) Copy(ctx context.Context, source, destination string) (Version, error) {
	return c.CopyIf(ctx, source, destination, func() ([]Condition, error) { return nil, nil })
}

// CopyIf is Copy with conditions. It calls getConditions again after each conflict.
func (c *Client) CopyIf(ctx context.Context, source, destination string, getConditions func() ([]Condition, error)) (Version, error) {
	return c.deriveObject(ctx, source, destination, func(tx *Tx, info Info) error {
		conditions, err := getConditions()
		if err != nil {
			return err
		}
		tx.Require(conditions...)
		mask := info.GetCopyMask()
		var replaced Info
		if info.Mode == 0 {
			mask &^= object.SetAccess
			replaced, err = tx.Stat(ctx, destination)
		}
		if errors.Is(err, ErrNotFound) || err == nil && !replaced.PassesOnAccess() {
			err = c.keepInheritedAccess(ctx, source, destination, &info.Attributes)
		}
		tx.Apply(Put(destination, CopyOf(source, info)).WithAttributes(namespace.RemoveMark(info.Attributes), mask))
		return err
	})
}

// Rename atomically moves source to destination, which it replaces. An object that
// changes its directory keeps the mode and owner that it has inherited. A directory must be empty.
func (c *Client) Rename(ctx context.Context, source, destination string) (Version, error) {
	return c.deriveObject(ctx, source, destination, func(tx *Tx, info Info) (err error) {
		if object.IsDirectory(source) {
			directory, err := namespace.ReadDirectory(ctx, tx, source, nil)
			if err != nil {
				return err
			} else if !directory.IsEmpty() {
				return fmt.Errorf("rename key %q: the directory contains %q: %w", source, directory.RemainingKey, ErrInvalid)
			}
		}
		if object.GetParent(source) != object.GetParent(destination) {
			err = c.keepInheritedAccess(ctx, source, destination, &info.Attributes)
		}
		mutations := Move(source, destination, info)
		mutations[0] = mutations[0].WithDirectoryCheck()
		tx.Apply(mutations...)
		return err
	})
}

func (c *Client) deriveObject(ctx context.Context, source, destination string, addMutations func(*Tx, Info) error) (Version, error) {
	if object.IsDirectory(source) != object.IsDirectory(destination) {
		return 0, fmt.Errorf("only one of source %q and destination %q is a directory: %w", source, destination, ErrInvalid)
	}
	result, err := c.Update(ctx, func(tx *Tx) error {
		info, err := tx.Stat(ctx, source)
		if err != nil {
			return err
		}
		return addMutations(tx, info)
	})
	return result.Version, err
}
