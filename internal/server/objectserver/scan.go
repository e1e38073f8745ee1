package objectserver

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/storage/maintenance"
)

const maxScanCount = 4

// scanSession runs one Metadata.Scan and hands its pages to a client.
type scanSession struct {
	prefix    string
	holdKey   string
	pages     chan *clientwire.ScanReply
	idleTimer *time.Timer
	cancel    context.CancelFunc
	// at and err are set before pages is closed.
	at  object.Timestamp
	err error
}

type scanTable struct {
	mutex    sync.Mutex
	sessions map[uint64]*scanSession
}

func (t *scanTable) removeSession(id uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if session := t.sessions[id]; session != nil {
		session.idleTimer.Stop()
		session.cancel()
		delete(t.sessions, id)
	}
}

func (s *Server) getScanSession(scan *clientwire.ScanRequest) (*scanSession, error) {
	s.scans.mutex.Lock()
	defer s.scans.mutex.Unlock()
	if session := s.scans.sessions[scan.ID]; session != nil && session.prefix == scan.Prefix {
		session.idleTimer.Reset(clientwire.ScanIdleTimeout)
		return session, nil
	} else if session != nil || scan.Action != clientwire.ScanStart {
		return nil, fmt.Errorf("scan %x of prefix %q is not running on this node: %w", scan.ID, scan.Prefix, object.ErrExpired)
	}
	if len(s.scans.sessions) == maxScanCount {
		return nil, fmt.Errorf("node already runs %d scans: %w", maxScanCount, object.ErrOverloaded)
	}
	ctx, cancel := context.WithCancel(s.ctx)
	session := &scanSession{prefix: scan.Prefix, holdKey: getHoldKey(scan), pages: make(chan *clientwire.ScanReply, 1), cancel: cancel}
	if !s.workers.Run(func() { s.runScan(ctx, session) }) {
		cancel()
		return nil, errDraining
	}
	session.idleTimer = time.AfterFunc(clientwire.ScanIdleTimeout, func() { s.scans.removeSession(scan.ID) })
	s.scans.sessions[scan.ID] = session
	return session, nil
}

func (s *Server) runScan(ctx context.Context, session *scanSession) {
	holdKey := session.holdKey
	createdAt, err := s.applyMutation(ctx, &object.Mutation{Kind: object.Put, Key: holdKey})
	if err != nil {
		session.err = fmt.Errorf("suspend garbage collection: %s: %w", err.Error(), object.ErrUnavailable)
		close(session.pages)
		return
	}
	filters := make(chan maintenance.BlockFilter, 1)
	s.workers.Run(func() { s.renewHold(ctx, holdKey, createdAt, filters) })
	defer close(session.pages)
	// The records leave the executors at their speed and not at the client's, so that
	// a slow scan does not depend on other nodes.
	spool := newScanSpool(s.config.SpoolDirectory)
	defer spool.closeFile()
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		var filter maintenance.BlockFilter
		session.at, err = s.config.Metadata.Scan(groupCtx, session.prefix, func(records []object.KeyedRecord) error {
			return cmp.Or(filter.AddRecords(records), spool.pushPage(groupCtx, records))
		})
		if err == nil {
			filters <- filter
			spool.finishInput()
		}
		return err
	})
	group.Go(func() error {
		return spool.visitPages(groupCtx, func(records []object.KeyedRecord) error { return s.sendRecords(groupCtx, session, records) })
	})
	session.err = group.Wait()
}

func (s *Server) sendRecords(ctx context.Context, session *scanSession, records []object.KeyedRecord) error {
	for len(records) > 0 {
		page := new(clientwire.ScanReply)
		for size := 0; len(records) > 0 && size < clientwire.MaxReadSize; records = records[1:] {
			if key, record := records[0].Key, records[0].Record; record != nil && !object.IsRetainedKey(key) {
				size += len(key) + record.GetMemorySize()
				page.Entries = append(page.Entries, clientwire.ScanEntry{Key: key, Info: record.Info, Layout: s.signer.exportValue(record.Value)})
			}
		}
		select {
		case session.pages <- page:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// renewHold keeps the blocks of a scan's snapshot until ctx ends, and only those once filters names them.
// If the hold lapses, reading a collected block fails explicitly; if it stays, it expires.
func (s *Server) renewHold(ctx context.Context, key string, createdAt object.Timestamp, filters <-chan maintenance.BlockFilter) {
	// Most scans end before filterDelay, and then write no filter.
	const filterDelay = time.Second
	hold, timer := maintenance.NewBlockPin(createdAt), time.NewTimer(holdRenewalInterval)
	defer timer.Stop()
	for isEnded := false; !isEnded; {
		var err error
		select {
		case filter := <-filters:
			hold = maintenance.BlockPin{CreatedAt: createdAt, Filter: filter}
			timer.Reset(filterDelay)
			continue
		case <-timer.C:
			timer.Reset(holdRenewalInterval)
			err = s.putHold(s.ctx, key, &hold)
		case <-ctx.Done():
			if s.ctx.Err() != nil {
				// The client continues through other nodes.
				return
			}
			isEnded = true
			_, err = s.applyMutation(s.ctx, &object.Mutation{Kind: object.Delete, Key: key})
		}
		if err != nil && s.ctx.Err() == nil {
			s.config.Logger.Warn("cannot update a scan's hold on garbage collection", "key", key, "error", err)
		}
	}
}

func (s *Server) applyMutation(ctx context.Context, mutation *object.Mutation) (object.Timestamp, error) {
	ctx, cancel := context.WithTimeout(ctx, clientwire.TransactionLifetime)
	defer cancel()
	transaction := s.newTransaction()
	transaction.Mutations = []object.Mutation{*mutation}
	outcome, err := s.config.Metadata.Submit(ctx, transaction)
	if err != nil {
		return 0, err
	}
	return outcome.Version, outcome.GetError(transaction)
}

func (s *Server) continueScan(ctx context.Context, request *transport.Request, scan *clientwire.ScanRequest) (codec.Message, error) {
	const pollTimeout = time.Second
	if err := checkReadable(request, scan.Prefix); err != nil {
		return nil, err
	}
	session, err := s.getScanSession(scan)
	switch {
	case scan.Action == clientwire.ScanStop && session != nil:
		s.scans.removeSession(scan.ID)
		return new(clientwire.ScanReply), s.deleteHolds(ctx, session.holdKey+holdCopySuffix)
	case scan.Action == clientwire.ScanStop:
		return new(clientwire.ScanReply), s.deleteHolds(ctx, getHoldKey(scan), getHoldKey(scan)+holdCopySuffix)
	case scan.Action == clientwire.ScanKeepAlive && session == nil:
		return new(clientwire.ScanReply), s.renewHoldCopy(ctx, scan)
	case err != nil || scan.Action != clientwire.ScanNext:
		return new(clientwire.ScanReply), err
	}
	select {
	case page, isOpen := <-session.pages:
		if isOpen {
			page.Entries = slices.DeleteFunc(page.Entries, func(entry clientwire.ScanEntry) bool { return isHidden(request.Credential, entry.Key) })
			return page, nil
		}
		return &clientwire.ScanReply{IsComplete: true, At: session.at}, session.err
	case <-time.After(pollTimeout):
		return new(clientwire.ScanReply), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
