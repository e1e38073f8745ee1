package faulttest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/history"
)

const (
	holdPrefix, holdValueAttribute = "holds/", "user.value"
	holdTTL                        = 400 * time.Millisecond
	holderCountPerSite             = 4
)

// holdLoad sets TTLs, and extends or clears them at about the time of their deletion. In its history each TTL is a delete with an unknown
// outcome, which is called a TTL after the write and needs that write's value. So an early delete, or one after a renewal, is a violation.
type holdLoad struct {
	*scenario
	stores     []*clientcore.Client
	holds      history.History
	after      clientcore.Version
	keyCount   atomic.Uint64
	valueCount atomic.Uint64
	holders    sync.WaitGroup
	stopHolds  context.CancelFunc
}

func formatHoldKey(key history.Key) string { return fmt.Sprint(holdPrefix, key) }

func (s *scenario) startHoldLoad(stores []*clientcore.Client) *holdLoad {
	listing, err := stores[0].List(s.t.Context(), clientcore.ListRequest{Prefix: holdPrefix})
	require.NoError(s.t, err)
	ctx, cancel := context.WithCancel(s.t.Context())
	l := &holdLoad{scenario: s, stores: stores, after: listing.Timestamp, stopHolds: cancel}
	s.t.Cleanup(l.holders.Wait)
	for index := range holderCountPerSite * len(stores) {
		l.holders.Go(func() {
			for random := rand.New(rand.NewPCG(uint64(index), 0)); ctx.Err() == nil; {
				l.runHold(ctx, index%len(stores), random)
			}
		})
	}
	return l
}

// runHold writes a new key, and renews it a few times. Meanwhile another site reads it.
func (l *holdLoad) runHold(ctx context.Context, site int, random *rand.Rand) {
	key := history.Key(l.keyCount.Add(1))
	l.writeHold(site, key, clientcore.Put(formatHoldKey(key), clientcore.Value{}).WithTTL(holdTTL), true)
	for range random.IntN(3) {
		for end := time.Now().Add(time.Duration(random.Int64N(int64(2 * holdTTL)))); time.Now().Before(end) && ctx.Err() == nil; {
			_, _ = l.readHold((site+1)%len(l.stores), key)
			_ = clock.Sleep(ctx, holdTTL/10)
		}
		if random.IntN(4) == 0 {
			l.writeHold(site, key, clientcore.ClearTTL(formatHoldKey(key)), false)
		} else {
			l.writeHold(site, key, clientcore.SetTTL(formatHoldKey(key), holdTTL), true)
		}
	}
	_ = clock.Sleep(ctx, holdTTL/10)
}

func (l *holdLoad) writeHold(site int, key history.Key, mutation clientcore.Mutation, hasTTL bool) {
	value := history.Value(l.valueCount.Add(1))
	attributes := clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{{Name: holdValueAttribute, Value: fmt.Sprint(value)}}}
	write := history.Operation{Site: site, Call: l.getTime(), Accesses: []history.Access{{Key: key, Kind: history.Write, Value: value}}}
	if !mutation.GetWireMutation().Kind.IsCreating() {
		write.Accesses = []history.Access{{Key: key, Kind: history.Exists}, write.Accesses[0]}
	}
	_, err := l.stores[site].Apply(l.t.Context(), mutation.WithAttributes(attributes, 0))
	write.Return = l.getTime()
	switch {
	case errors.Is(err, clientcore.ErrUnknownOutcome):
		write.Outcome = history.Unknown
	case errors.Is(err, clientcore.ErrNotFound):
		write.Accesses = []history.Access{{Key: key, Kind: history.Read}}
	case err != nil:
		write.Outcome = history.Failed
	}
	l.holds.Record(write)
	if hasTTL && (err == nil || write.Outcome == history.Unknown) {
		l.holds.Record(history.Operation{Site: site, Call: write.Call + holdTTL, Outcome: history.Unknown, Accesses: []history.Access{
			{Key: key, Kind: history.Read, Value: value}, {Key: key, Kind: history.Write},
		}})
	}
}

// readHold returns a zero Info for an absent key.
func (l *holdLoad) readHold(site int, key history.Key) (clientcore.Info, error) {
	call := l.getTime()
	info, err := l.stores[site].Stat(l.t.Context(), formatHoldKey(key))
	if err != nil && !errors.Is(err, clientcore.ErrNotFound) {
		return info, err
	}
	text, _ := info.GetExtended(holdValueAttribute)
	value, _ := strconv.ParseUint(text, 10, 64)
	l.holds.Record(history.Operation{
		Site: site, Call: call, Return: l.getTime(), Accesses: []history.Access{{Key: key, Kind: history.Read, Value: history.Value(value)}},
	})
	return info, nil
}

// finish requires, through site, that every hold with a TTL is deleted, that watchers see that, and that the history is serializable.
func (l *holdLoad) finish(site int) {
	l.stopHolds()
	l.holders.Wait()
	isPresent := make(map[string]bool)
	for key := range history.Key(l.keyCount.Load()) {
		l.waitUntil(time.Now().Add(recoveryTimeout), func() error {
			info, err := l.readHold(site, key+1)
			if _, hasTTL := info.GetExpiry(); hasTTL {
				return fmt.Errorf("%s has not expired", formatHoldKey(key+1))
			}
			isPresent[formatHoldKey(key+1)] = info.Version != 0
			return err
		})
	}
	isWatched, deletionCount := make(map[string]bool), 0
	l.waitUntil(time.Now().Add(recoveryTimeout), func() error {
		batch, err := l.stores[site].ReadEvents(l.t.Context(), holdPrefix, l.after, 0)
		if err != nil {
			return err
		}
		l.after = batch.Cursor
		for _, event := range batch.Events {
			isWatched[event.Key] = !event.IsDelete
			if event.IsDelete {
				deletionCount++
			}
		}
		for key, expected := range isPresent {
			if isWatched[key] != expected {
				return fmt.Errorf("the events say that the presence of %s is %t, expected %t", key, isWatched[key], expected)
			}
		}
		return nil
	})
	require.Positive(l.t, deletionCount)
	result := l.holds.Check(history.Options{FormatKey: formatHoldKey, Timeout: time.Minute})
	require.NoError(l.t, result.Err())
	require.False(l.t, result.IsUndecided)
	l.logEvent("%d of %d holds expired", deletionCount, len(isPresent))
}
