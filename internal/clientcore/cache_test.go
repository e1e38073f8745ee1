package clientcore

import (
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

const testTime = time.Hour

var wholeRead = ReadRequest{Key: "key", Length: ToEnd}

// newTestCache returns that of a client without a node that runs an executor.
func newTestCache() *recordCache {
	nodePool := &pool{}
	nodePool.nodes.Store(&nodeSet{hotKeys: make(hotKeys, 1)})
	nodePool.updateRoute()
	return newRecordCache(nodePool, DefaultCacheBytes)
}

// missKey performs wholeRead at now, with result as its reply, and returns what it sent.
func missKey(t *testing.T, b *recordCache, now time.Duration, result *clientwire.Result) clientwire.Read {
	t.Helper()
	r, requests := &readCall{target: new(endpoint)}, []ReadRequest{wholeRead}
	r.setReads(requests, 0, now)
	b.lastReadTime.Store(int64(now))
	if _, isHit := b.tryRead(r.getFill(0), &wholeRead, now); isHit {
		t.Fatalf("the read at %v is a hit, expected a miss", now)
	}
	b.prepareReads(r, requests)
	r.reply.Results = []clientwire.Result{*result}
	b.acceptReply(r, requests)
	*result = r.reply.Results[0]
	return r.reads[0]
}

func TestClientAnswersOnlyWithinTheValidity(t *testing.T) {
	b, validUntil := newTestCache(), testTime+time.Millisecond
	reply := clientwire.Result{Info: Info{Version: 7, Size: 5}, Data: []byte("seats"), Validity: time.Millisecond}
	missKey(t, b, testTime, &reply)
	missKey(t, b, testTime, &reply)
	clear(reply.Data)
	for _, testCase := range []struct {
		name         string
		request      ReadRequest
		now          time.Duration
		isHit        bool
		expectedData string
	}{
		{"whole", wholeRead, validUntil - 1, true, "seats"},
		{"range", ReadRequest{Key: "key", Offset: 1, Length: 3}, testTime, true, "eat"},
		{"past the end", ReadRequest{Key: "key", Offset: 9, Length: 3}, testTime, true, ""},
		{"known version", ReadRequest{Key: "key", Length: ToEnd, KnownVersion: 7}, testTime, true, ""},
		{"pinned range", ReadRequest{Key: "key", Length: 3, Pin: true}, testTime, false, ""},
		{"at the deadline", wholeRead, validUntil, false, ""},
		{"another key", ReadRequest{Key: "other", Length: ToEnd}, testTime, false, ""},
		{"negative offset", ReadRequest{Key: "key", Offset: -1, Length: 3}, testTime, false, ""},
	} {
		result, isHit := b.tryRead(new(cacheFill), &testCase.request, testCase.now)
		if isHit != testCase.isHit || string(result.Data) != testCase.expectedData || result.IsUnchanged != (testCase.request.KnownVersion != 0) {
			t.Errorf("%s: tryRead = %+v, %t; expected %q, %t", testCase.name, result, isHit, testCase.expectedData, testCase.isHit)
		}
		// The caller owns its result.
		clear(result.Data)
	}
	unchanged := clientwire.Result{Info: reply.Info}
	if sent := missKey(t, b, validUntil, &unchanged); sent.KnownVersion != 7 || string(unchanged.Data) != "seats" {
		t.Errorf("a read after the validity sent %+v and returned %q, expected known version 7 and the kept content", sent, unchanged.Data)
	}
}

func TestClientAnswersFromNoPartialOrUnleasedObject(t *testing.T) {
	for _, reply := range []clientwire.Result{
		{Info: Info{Version: 7, Size: 5}, Data: []byte("eat"), Validity: time.Hour},
		{Info: Info{Version: 7, Size: 5}, Data: []byte("seats")},
	} {
		b := newTestCache()
		for range 3 {
			missKey(t, b, testTime, &reply)
		}
	}
}

func TestOnlyRepeatedReadsAskForAValidity(t *testing.T) {
	b := newTestCache()
	for _, step := range []struct{ elapsed, expected time.Duration }{{0, 0}, {object.DefaultValidity / 4, object.DefaultValidity}, {time.Second, 0}} {
		if actual := missKey(t, b, testTime+step.elapsed, new(clientwire.Result)).RequestedValidity; actual != step.expected {
			t.Errorf("the read after %v asked for a validity of %v, expected %v", step.elapsed, actual, step.expected)
		}
	}
}
