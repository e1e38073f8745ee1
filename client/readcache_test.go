package client

import (
	"testing"
	"time"

	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/object"
)

func TestReadCacheAnswersOnlyWithinTheValidity(t *testing.T) {
	validUntil := clock.Now() + time.Hour
	var slot readCacheSlot
	stored := Object{Key: "key", Info: Info{Version: 7, Size: 5}, Data: []byte("seats"), ValidUntil: validUntil}
	slot.store(&stored)
	clear(stored.Data)
	for _, testCase := range []struct {
		name         string
		request      ReadRequest
		now          time.Duration
		isHit        bool
		expectedData string
	}{
		{"whole", ReadRequest{Key: "key", Length: ToEnd}, validUntil - 1, true, "seats"},
		{"range", ReadRequest{Key: "key", Offset: 1, Length: 3}, 1, true, "eat"},
		{"past the end", ReadRequest{Key: "key", Offset: 9, Length: 3}, 1, true, ""},
		{"known version", ReadRequest{Key: "key", Length: ToEnd, KnownVersion: 7}, 1, true, ""},
		{"at the deadline", ReadRequest{Key: "key", Length: ToEnd}, validUntil, false, ""},
		{"another key", ReadRequest{Key: "other", Length: ToEnd}, 1, false, ""},
		{"negative offset", ReadRequest{Key: "key", Offset: -1, Length: 3}, 1, false, ""},
	} {
		result, isHit := slot.tryRead(&testCase.request, testCase.now)
		if isHit != testCase.isHit || string(result.Data) != testCase.expectedData || result.IsUnchanged != (testCase.request.KnownVersion != 0) {
			t.Errorf("%s: tryRead = %+v, %t; expected %q, %t", testCase.name, result, isHit, testCase.expectedData, testCase.isHit)
		}
		// The caller owns its result.
		clear(result.Data)
	}
}

func TestReadCacheKeepsNoPartialOrUnleasedObject(t *testing.T) {
	for name, result := range map[string]Object{
		"partial":  {Key: "key", Info: Info{Version: 7, Size: 5}, Data: []byte("eat"), ValidUntil: clock.Now() + time.Hour},
		"unleased": {Key: "key", Info: Info{Version: 7, Size: 5}, Data: []byte("seats")},
	} {
		var slot readCacheSlot
		if slot.store(&result); slot.cached.Load() != nil {
			t.Errorf("%s: the object was cached", name)
		}
	}
}

func TestOnlyRepeatedReadsAskForAValidity(t *testing.T) {
	var slot readCacheSlot
	actual := [...]bool{
		slot.recordMiss("key", time.Second),
		slot.recordMiss("key", time.Second+object.DefaultValidity/4),
		slot.recordMiss("other", time.Second+object.DefaultValidity/4),
		slot.recordMiss("other", 2*time.Second),
	}
	if expected := [...]bool{false, true, false, false}; actual != expected {
		t.Errorf("recordMiss = %v, expected %v", actual, expected)
	}
}
