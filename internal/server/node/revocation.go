package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/security"
)

const (
	// revokedPrefix is followed by a serial. revocationsKey is rewritten with each
	// addition, so that a node polls one key instead of listing every partition.
	revokedPrefix  = ".tierstore/admin/revoked/"
	revocationsKey = ".tierstore/admin/revocations"
	// revocationTimeout bounds one refresh, and the life of one transaction.
	revocationTimeout = 5 * time.Second
	maxSerialsPerCall = 256
)

var serialPattern = regexp.MustCompile(`^[0-9a-f]{1,40}$`)

// revocationList is a node's copy of the revoked certificates, which only grows.
// It is also kept as empty files, so that it applies from the moment of a restart.
type revocationList struct {
	directory string
	identity  *security.Identity
	logger    *slog.Logger

	mutex sync.Mutex
	// serials is true for those that the cluster's list is known to have.
	serials map[string]bool
	// version is that of revocationsKey when the serials in force were listed. Reading it needs no mutex.
	version atomic.Uint64
}

func loadRevocationList(directory string, identity *security.Identity, logger *slog.Logger) (*revocationList, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	l := &revocationList{directory: directory, identity: identity, logger: logger, serials: make(map[string]bool)}
	for _, entry := range entries {
		l.serials[entry.Name()] = false
	}
	identity.SetRevokedSerials(slices.Collect(maps.Keys(l.serials)))
	return l, err
}

// refresh reads the cluster's list if it has changed, and returns the revoked serials.
func (l *revocationList) refresh(ctx context.Context, metadata object.Metadata) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	record, _, err := object.Lookup(ctx, metadata, revocationsKey, 0)
	if err != nil {
		return nil, err
	}
	request := object.ListRequest{Prefix: revokedPrefix, Limit: object.MaxListLimit}
	for hasMore := !l.hasVersion(record.GetVersion()); hasMore; {
		page, err := metadata.List(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, entry := range page.Entries {
			l.add(strings.TrimPrefix(entry.Key, revokedPrefix))
			request.After = entry.Key
		}
		hasMore = page.HasMore
		l.identity.SetRevokedSerials(slices.Collect(maps.Keys(l.serials)))
	}
	l.version.Store(uint64(record.GetVersion()))
	return slices.Sorted(maps.Keys(l.serials)), nil
}

func (l *revocationList) hasVersion(version object.Timestamp) bool {
	return l.version.Load() == uint64(version)
}

// publishMissing adds to the cluster's list what only this node's directory or credential file has, as
// after a new bootstrap under the same authority. It follows a refresh.
func (l *revocationList) publishMissing(ctx context.Context, metadata object.Metadata) error {
	l.mutex.Lock()
	missing := slices.DeleteFunc(slices.AppendSeq(l.identity.GetEmbeddedSerials(), maps.Keys(l.serials)), func(serial string) bool {
		return l.serials[serial] || !serialPattern.MatchString(serial)
	})
	l.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	return revokeSerials(ctx, metadata, missing)
}

func (l *revocationList) add(serial string) {
	if !serialPattern.MatchString(serial) {
		return
	}
	_, isSaved := l.serials[serial]
	if l.serials[serial] = true; isSaved {
		return
	}
	if err := os.WriteFile(filepath.Join(l.directory, serial), nil, 0o600); err != nil {
		l.logger.Warn("revocation is in force but not saved", "serial", serial, "error", err)
	}
}

// revokeSerials adds to the cluster's list. Repeating it is harmless.
func revokeSerials(ctx context.Context, metadata object.Metadata, serials []string) error {
	var problems []error
	for batch := range slices.Chunk(serials, maxSerialsPerCall) {
		transaction := &object.Transaction{
			ID: object.NewTransactionID(), Deadline: metadata.GetLogTime().Add(revocationTimeout), WallTime: time.Now().UnixNano(),
			Mutations: []object.Mutation{{Kind: object.Put, Key: revocationsKey}},
		}
		for _, serial := range batch {
			if !serialPattern.MatchString(serial) {
				return fmt.Errorf("serial is %q, expected lower-case hexadecimal: %w", serial, object.ErrInvalid)
			}
			transaction.Mutations = append(transaction.Mutations, object.Mutation{Kind: object.Put, Key: revokedPrefix + serial})
		}
		outcome, err := metadata.Submit(ctx, transaction)
		if err == nil {
			err = outcome.GetError(transaction)
		}
		problems = append(problems, err)
	}
	return errors.Join(problems...)
}
