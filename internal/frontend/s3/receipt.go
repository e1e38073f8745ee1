package s3

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/conflict"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3record"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// An SDK sends the same invocationHeader in every attempt of a call. The commit of such a write
// also creates a receipt, so only one attempt applies, and the others answer from the receipt.
const (
	invocationHeader     = "Amz-Sdk-Invocation-Id"
	receiptPrefix        = clientwire.ReceiptPrefix
	receiptFormatVersion = 1
	// refusalFormatVersion starts a receipt that holds a refusalReceipt.
	refusalFormatVersion = 2
)

var errHasReceipt = errors.New("another attempt of the request has applied")

// writeOptionPrefixes start the headers that change what a write does, or whether it applies.
var writeOptionPrefixes = []string{"If-", "Content-Range", "Range", "X-Amz-If-", copySourceHeader, "X-Amz-Rename-"}

// identifyingHeaderPrefixes start the headers that every attempt of a call repeats.
var identifyingHeaderPrefixes = append([]string{invocationHeader, "X-Amz-Meta"}, writeOptionPrefixes...)

// receipt is what the response to an applied write needs.
type receipt struct {
	s3record.Record
	failures []deletionFailure
	// isLoaded is set if the receipt is that of another attempt.
	isLoaded bool
	// loadedVersion is the version at which that attempt committed.
	loadedVersion clientcore.Version
}

// deletionFailure is a key that DeleteObjects did not delete.
type deletionFailure struct {
	index int
	code  errorCode
}

func (f *deletionFailure) Code(c *codec.Coder) {
	codec.Int(c, &f.index)
	codec.String(c, &f.code.name)
	codec.Int(c, &f.code.status)
}

func (p *receipt) Code(c *codec.Coder) {
	codec.FormatVersion(c, "S3 receipt", receiptFormatVersion)
	codec.Messages(c, &p.failures)
	p.Record.Code(c)
}

// refusalReceipt is the receipt of a call that has been refused. It keeps a delayed attempt from applying.
type refusalReceipt struct {
	code    errorCode
	message string
}

func (p *refusalReceipt) Code(c *codec.Coder) {
	codec.FormatVersion(c, "S3 receipt", refusalFormatVersion)
	codec.String(c, &p.code.name)
	codec.Int(c, &p.code.status)
	codec.String(c, &p.message)
}

// restoreFailures gives deletions the results of the attempt that applied.
func (p *receipt) restoreFailures(deletions []deletion) {
	failures := make(map[int]error)
	for _, failure := range p.failures {
		failures[failure.index] = newError(failure.code, "an earlier attempt of the request did not delete the key")
	}
	for index := range deletions {
		deletions[index].err = failures[index]
	}
}

// getReceiptKey returns "" if the request has no invocation ID.
func (r *request) getReceiptKey() string {
	if r.Header.Get(invocationHeader) == "" {
		return ""
	}
	digest := sha256.New()
	fmt.Fprintf(digest, "%q %x", []string{r.signature.accessKeyID, r.operationName, r.getStoreKey(), r.query.Get("uploadId")}, r.bodyDigest)
	fmt.Fprint(digest, r.query.Get("partNumber"))
	for _, name := range slices.Sorted(maps.Keys(r.Header)) {
		if hasAnyPrefix(name, identifyingHeaderPrefixes) {
			fmt.Fprintf(digest, " %s %q", name, r.Header[name])
		}
	}
	return fmt.Sprintf("%s%x", receiptPrefix, digest.Sum(nil)[:16])
}

// setReceiptContent describes the content that transaction stores.
func (r *request) setReceiptContent(transaction *clientcore.Transaction, record s3record.Record) {
	record.ChangeTime, record.PartRuns = transaction.WallTime, nil
	r.receipt.Record = record
}

// commitUnlessApplied commits a step that precedes commitWithReceipt, unless another attempt has a receipt.
func (r *request) commitUnlessApplied(transaction clientcore.Transaction) (clientcore.CommitResult, error) {
	key := r.getReceiptKey()
	if key != "" {
		transaction.Conditions = append([]clientcore.Condition{clientcore.IfAbsent(key)}, transaction.Conditions...)
	}
	result, err := r.store.Commit(r.Context(), transaction)
	if key != "" && isConflictOnKey(err, key) {
		err = errHasReceipt
	}
	return result, err
}

// commitWithReceipt commits transaction and r.receipt, unless another attempt has a receipt.
func (r *request) commitWithReceipt(transaction clientcore.Transaction) (clientcore.CommitResult, error) {
	key := r.getReceiptKey()
	if key == "" {
		return r.store.CommitGuarded(r.Context(), transaction)
	}
	transaction.Conditions = append([]clientcore.Condition{clientcore.IfAbsent(key)}, transaction.Conditions...)
	withReceipt := transaction
	withReceipt.Mutations = append(slices.Clip(transaction.Mutations), clientcore.Put(key, clientcore.Bytes(codec.Append(nil, &r.receipt))))
	result, err := r.store.CommitGuarded(r.Context(), withReceipt)
	if errors.Is(err, clientcore.ErrNoSpace) && !errors.Is(err, clientcore.ErrUnknownOutcome) {
		// Full disks accept a transaction that only deletes.
		result, err = r.store.CommitGuarded(r.Context(), transaction)
	}
	if isConflictOnKey(err, key) {
		err = errHasReceipt
	}
	return result, err
}

// applyOnce is conflict.Retry for an attempt that ends in commitWithReceipt. After nil,
// r.receipt describes the write that applied.
func (r *request) applyOnce(attempt func() error) error {
	return r.resolveRefusal(conflict.Retry(r.Context(), attempt))
}

// resolveRefusal returns nil instead of a client error if another attempt of the request has applied.
// Otherwise no attempt applies after a refusal that depends on the state of the store.
func (r *request) resolveRefusal(refusal error) error {
	if refusal == nil || !errors.Is(refusal, errHasReceipt) && convertError(refusal).code.status >= http.StatusInternalServerError {
		return refusal
	}
	found, err := r.loadReceipt()
	if !found && err == nil {
		if err = r.commitRefusal(refusal); errors.Is(err, errHasReceipt) {
			refusal = err
			found, err = r.loadReceipt()
		}
	}
	_, isStoredRefusal := errors.AsType[*apiError](err)
	switch {
	case found:
		return nil
	case errors.Is(refusal, errHasReceipt) && !isStoredRefusal:
		return refusal
	}
	return cmp.Or(err, refusal)
}

// commitRefusal stores a refusal that another attempt of the request might not get.
func (r *request) commitRefusal(refusal error) error {
	const maxMessageLength = 2 << 10
	converted, key := convertError(refusal), r.getReceiptKey()
	if key == "" || converted.code != codeInvalidPart &&
		!slices.Contains([]int{http.StatusNotFound, http.StatusConflict, http.StatusPreconditionFailed}, converted.code.status) {
		return nil
	}
	encoded := codec.Append(nil, &refusalReceipt{converted.code, converted.message[:min(len(converted.message), maxMessageLength)]})
	_, err := r.store.Commit(r.Context(), clientcore.Transaction{
		Conditions: []clientcore.Condition{clientcore.IfAbsent(key)},
		Mutations:  []clientcore.Mutation{clientcore.Put(key, clientcore.Bytes(encoded))},
	})
	if isConflictOnKey(err, key) {
		return errHasReceipt
	}
	return err
}

// loadReceipt replaces r.receipt by the stored one, if there is one. It returns a stored refusal as err.
func (r *request) loadReceipt() (found bool, err error) {
	key := r.getReceiptKey()
	if key == "" {
		return false, nil
	}
	stored, err := r.store.Get(r.Context(), key)
	var refusal refusalReceipt
	switch {
	case errors.Is(err, clientcore.ErrNotFound):
		return false, nil
	case err == nil && codec.Decode(stored.Data, &refusal) == nil:
		return false, newError(refusal.code, "%s", refusal.message)
	case err == nil:
		err = codec.Decode(stored.Data, &r.receipt)
	}
	r.receipt.isLoaded, r.receipt.loadedVersion = err == nil, stored.Version
	return r.receipt.isLoaded, err
}
