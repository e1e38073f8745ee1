package openfile

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
)

func TestScriptedStates(t *testing.T) {
	for name, testCase := range map[string]struct {
		events   []Event
		expected State
	}{
		"a put":                            {[]Event{StartCommit, FinishCommit}, State{}},
		"a commit that is repeated":        {[]Event{StartCommit, StartCommit}, State{Phase: Sealed}},
		"a put beside a reader":            {[]Event{StartCommit, FinishDuplicate, StartCommit, Merge}, State{Phase: Merged}},
		"the reader has closed meanwhile":  {[]Event{StartCommit, FinishDuplicate, FinishCommit}, State{}},
		"a creator joins another's file":   {[]Event{FinishCommit}, State{}},
		"a failed rewrite stays failed":    {[]Event{StartCommit, DropChanges, StartCommit, FinishCommit}, State{Phase: Failed}},
		"failed writes in place":           {[]Event{StartCommit, FinishCommit, DropChanges}, State{}},
		"a temporary file":                 {[]Event{Unlink}, State{Phase: Sealed, Link: Temporary}},
		"a large temporary file":           {[]Event{Unlink, StartCommit, FinishCommit, LoseFile}, State{Link: Temporary}},
		"a linked temporary file":          {[]Event{Unlink, StartCommit, FinishCommit, GiveName}, State{}},
		"an unlink during the commit":      {[]Event{StartCommit, Unlink}, State{Phase: Sealed}},
		"a child that only exits":          {[]Event{CloseInherited}, State{Phase: Private, Audience: Descendants}},
		"a redirected child":               {[]Event{CloseInherited, WriteInherited, CloseInherited}, State{Phase: Private, Audience: Everyone}},
		"a forked writer without an exec":  {[]Event{WriteInherited}, State{Phase: Private}},
		"a reader has waited for a writer": {[]Event{EndWait}, State{Phase: Private, IsWaitOver: true}},
	} {
		var machine Machine
		machine.StartPrivate()
		for _, event := range testCase.events {
			machine.HandleEvent(event)
		}
		require.Equal(t, testCase.expected, machine.GetState(), name)
	}
}

func TestRandomEventsKeepInvariantsAndOutlastHandover(t *testing.T) {
	for seed := range uint64(2000) {
		random, machine, endCount := rand.New(rand.NewPCG(seed, 0)), new(Machine), 0
		machine.StartPrivate()
		for range 10 {
			previous, event := machine.GetState(), Event(random.IntN(int(EndWait)+1))
			if machine.HandleEvent(event) {
				endCount++
			}
			next := machine.GetState()
			for invariant, holds := range map[string]bool{
				"waiters are woken exactly once":    (next.Phase == Private) == (endCount == 0) && endCount <= 1,
				"no file becomes pending again":     previous.IsPending() || !next.IsPending(),
				"dropped changes never commit":      previous.Phase != Failed || next.Phase == Failed,
				"a started commit keeps its name":   previous.Phase == Private || (previous.Link == Temporary) == (next.Link == Temporary) || event == GiveName,
				"only a committed file gets a name": previous.Link != Temporary || next.Link == Temporary || !next.IsPending(),
				"who has seen a file still sees it": previous.Audience <= next.Audience,
			} {
				require.True(t, holds, "seed %d: %s, from %+v by event %d to %+v", seed, invariant, previous, event, next)
			}

			decoded := new(Machine)
			newMessage := func(m *Machine) codec.Message { return codec.Func(func(c *codec.Coder) { m.Code(c, true) }) }
			require.NoError(t, codec.Decode(codec.Append(nil, newMessage(machine)), newMessage(decoded)))
			if repeated, isRepeated := map[Phase]Event{Failed: DropChanges, Merged: Merge}[next.Phase]; isRepeated {
				decoded.HandleEvent(repeated)
			}
			require.Equal(t, next, decoded.GetState(), "seed %d", seed)
			machine = decoded
		}
	}
}
