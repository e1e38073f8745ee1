package changefeed_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/changefeed"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/test/virtualtime"
)

// eventSource reveals a fixed log, a few versions with each call.
type eventSource struct {
	events    []object.Event
	through   atomic.Uint64
	callCount atomic.Int64
	isDown    atomic.Bool
}

func selectEvents(events []object.Event, prefix string, after, through object.Timestamp) []object.Event {
	return slices.DeleteFunc(slices.Clone(events), func(event object.Event) bool {
		return event.Version <= after || event.Version > through || !strings.HasPrefix(event.Key, prefix)
	})
}

func (s *eventSource) readEvents(_ context.Context, request object.EventRequest) (object.EventPage, error) {
	s.callCount.Add(1)
	if s.isDown.Load() {
		return object.EventPage{}, object.ErrUnavailable
	}
	page := object.EventPage{Through: max(object.Timestamp(s.through.Add(3)), request.After)}
	if request.After != 0 {
		page.Events = selectEvents(s.events, request.Prefix, request.After, page.Through)
	}
	return page, nil
}

// The readers widen the poll's prefix, fall out of the buffer, and outlast failures, through two feeds.
func TestReadersGetEachEventOnce(t *testing.T) {
	const lastVersion = 1500
	source, keys := new(eventSource), []string{"a/b/1", "a/b/2", "a/c", "ab", "d/"}
	for version := range object.Timestamp(lastVersion) {
		for _, key := range keys {
			if rand.N(4) == 0 {
				source.events = append(source.events, object.Event{Key: key, Version: version + 1})
			}
		}
	}
	feed := changefeed.New(t.Context(), changefeed.New(t.Context(), source.readEvents, 4000).Read, 1000)
	var group sync.WaitGroup
	for index := range 40 {
		group.Go(func() {
			time.Sleep(time.Duration(index) * 3 * time.Millisecond)
			request := object.EventRequest{Prefix: []string{"a/b/", "a/b/2", "a/", "a", "d/", "none/", ""}[index/3%7], After: 1 + rand.N[object.Timestamp](lastVersion)}
			expected, actual := selectEvents(source.events, request.Prefix, request.After, lastVersion), []object.Event{}
			for request.After < lastVersion {
				request.Wait = rand.N(5 * time.Millisecond)
				if page, err := feed.Read(t.Context(), request); err == nil {
					actual, request.After = append(actual, page.Events...), page.Through
				}
				time.Sleep(rand.N(time.Duration(index%4*10+1) * time.Millisecond))
			}
			assert.Equal(t, fmt.Sprint(expected), fmt.Sprint(actual), "prefix %q", request.Prefix)
		})
	}
	for range 4 {
		time.Sleep(50 * time.Millisecond)
		source.isDown.Store(!source.isDown.Load())
	}
	group.Wait()
}

// In virtual time all readers start before the poll passes their cursor. A later one would read the source directly.
func TestWaitingReadersShareOnePollAndItsFailure(t *testing.T) {
	virtualtime.Run(t, testWaitingReadersShareOnePoll)
}

func testWaitingReadersShareOnePoll(t *testing.T) {
	// The poll must end before the test does.
	defer time.Sleep(time.Second)
	const readerCount = 2000
	source := new(eventSource)
	ctx, cancel := context.WithCancel(t.Context())
	feed := changefeed.New(ctx, source.readEvents, 1000)
	page, err := feed.Read(t.Context(), object.EventRequest{After: 1, Wait: time.Millisecond})
	require.NoError(t, err)
	startedAt := time.Now()
	for _, fail := range []func(){func() { source.isDown.Store(true) }, func() { source.isDown.Store(false); cancel() }} {
		var group sync.WaitGroup
		for index := range readerCount {
			group.Go(func() {
				_, err := feed.Read(t.Context(), object.EventRequest{Prefix: fmt.Sprint(index, "/"), After: page.Through + 10, Wait: time.Hour})
				assert.ErrorIs(t, err, object.ErrUnavailable)
			})
		}
		time.Sleep(20 * time.Millisecond)
		fail()
		group.Wait()
	}
	require.Less(t, source.callCount.Load(), 10+time.Since(startedAt).Milliseconds())
}
