package openfile

import (
	"cmp"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

const commitTime = MinRemoteCommitTime

// scenario runs one rewrite beside other writers of its key, with the executors' rules and a virtual clock.
type scenario struct {
	clusterVersion protocol.Version
	now            time.Duration
	record         *object.Record
	rewrite        Rewrite
	size           int64
	ordering       *Ordering
	// otherWriteAt, unless zero, is when the bytes of the next put were written.
	otherWriteAt time.Duration
	commits      CommitHistory
	// otherClockID names the clock of the other writers. That of the rewrite is ownClockID.
	otherClockID uint64
}

const ownClockID = 7

func (*scenario) OwnsKey(string) bool                           { return true }
func (s *scenario) GetRecord(string) *object.Record             { return s.record }
func (*scenario) IsPrefixChanged(string, object.Timestamp) bool { return false }

// commitForOther takes commitTime, and gets its version at the start.
func (s *scenario) commitForOther(mutation object.Mutation) {
	s.now += time.Microsecond
	mutation.Key, mutation.Overwrite = "key", object.KeepAttributes
	if s.clusterVersion < protocol.V6 {
		mutation.DropWriteClock()
	}
	transaction := &object.Transaction{
		ClusterVersion: s.clusterVersion, WallTime: int64(s.now), Mutations: []object.Mutation{mutation},
	}
	if _, writes := object.Evaluate(transaction, object.NewTimestamp(s.now), s); len(writes) > 0 {
		s.record = writes[0].Record
	}
	s.now += commitTime
}

// runStep takes "truncate", "write DATA", "seek DATA", "wait DURATION", "fast", "lock", "start" and "finish" for
// the rewrite, and "put", "update", "append" and "patch" with their data, "chmod" and "move" for others. "local" is a
// put on the same mount, "buffer" the last write of a later put, and "host" moves the others to the rewrite's host.
func (s *scenario) runStep(step string) {
	verb, argument, _ := strings.Cut(step, " ")
	value, length := object.NewInlineValue([]byte(argument)), int64(len(argument))
	switch verb {
	case "truncate":
		var base object.Info
		if s.record != nil {
			base = s.record.Info
		}
		s.rewrite, s.size, s.ordering = NewRewrite(s.now, base), 0, nil
	case "write", "seek":
		offset := s.size
		if verb == "seek" {
			offset++
		}
		s.rewrite.BeginChange(s.now, s.size, offset, length)
		s.rewrite.EndChange(s.now)
		s.size = offset + length
	case "wait":
		duration, _ := time.ParseDuration(argument)
		s.now += duration
	case "fast":
		s.commits.RecordCommit(time.Millisecond)
	case "host":
		s.otherClockID = ownClockID
	case "finish":
		s.finishCommit()
	case "lock":
		s.rewrite.IsOrderedFirst = true
	case "start":
		// The steps that follow are concurrent with the commit.
		s.ordering = new(s.rewrite.StartCommit(s.now, ownClockID, s.size, &s.commits))
		s.ordering.Decide(&s.record.Info)
	case "put", "patch":
		mutation := object.Mutation{Kind: map[string]object.MutationKind{"put": object.Put, "patch": object.Patch}[verb], Value: value}
		s.now += time.Microsecond
		writtenAt := cmp.Or(s.otherWriteAt, s.now)
		mutation.MarkUnconditional(object.WriteTime{Age: s.now - writtenAt, ClockID: s.otherClockID, ClockTime: writtenAt})
		s.otherWriteAt = 0
		s.commitForOther(mutation)
	case "buffer":
		s.otherWriteAt = s.now + time.Microsecond
		s.now += 2 * time.Microsecond
	case "local":
		other := NewRewrite(cmp.Or(s.otherWriteAt, s.now), object.Info{})
		s.runStep("put " + argument)
		other.FinishCommit(&s.commits, s.record.FileID, s.record.Version)
	case "update":
		s.commitForOther(object.Mutation{Kind: object.Put, Value: value})
	case "append":
		s.commitForOther(object.Mutation{Kind: object.Append, Value: value})
	case "chmod":
		s.commitForOther(object.Mutation{Kind: object.SetAttributes, Mask: object.SetMode})
	case "move":
		move := object.Mutation{Kind: object.Put, Value: s.record.Value, Generation: s.record.Generation}
		move.Attributes, move.Mask = s.record.Attributes, object.SetModifyTime
		if s.record.Size > 0 {
			move.KeepContentHistory(&s.record.Info)
		}
		s.commitForOther(move)
	default:
		panic("unknown step " + step)
	}
}

// finishCommit returns the final action.
func (s *scenario) finishCommit() Action {
	if s.ordering == nil {
		s.ordering = new(s.rewrite.StartCommit(s.now, ownClockID, s.size, &s.commits))
	}
	action := s.ordering.Decide(&s.record.Info)
	if action == AwaitBarrier {
		version := object.NewTimestamp(s.now)
		s.now += commitTime
		s.ordering.RecordBarrier(s.now, version)
		action = s.ordering.Decide(&s.record.Info)
	}
	return action
}

func runScript(clusterVersion protocol.Version, script string) *scenario {
	s := &scenario{clusterVersion: clusterVersion, now: time.Hour, otherClockID: ownClockID + 1}
	for range minSampleCount {
		s.commits.RecordCommit(commitTime)
	}
	for step := range strings.SplitSeq(script, "; ") {
		s.runStep(step)
	}
	return s
}

func TestOrderingOfScriptedRewrites(t *testing.T) {
	for _, testCase := range []struct {
		script string
		// expectedBefore applies until the upgrade to protocol.V5 is finalized.
		expected, expectedBefore Action
	}{
		{"put old; truncate; write new; wait 1h", KeepAppends, KeepAppends},
		{"put old; truncate; chmod; move; write new", KeepAppends, KeepAppends},
		{"put; truncate; write new; move", KeepAppends, KeepAppends},
		{"put old; truncate; write new; append +; move", KeepAppends, Refuse},
		{"put; truncate; write new; append +", KeepAppends, Refuse},
		{"put old; truncate; start; append +", KeepAppends, Refuse},
		{"truncate; write new; append +", KeepAppends, Refuse},
		{"put 1; truncate; patch 10; write 777", Refuse, Refuse},
		{"put old; truncate; patch old; write new", Refuse, Refuse},
		{"put old; truncate; write new; start; patch x", Replace, Replace},
		{"put old; truncate; wait 1001ms; write new; start; patch x", Refuse, Refuse},

		{"put old; truncate; write first; put later", Refuse, Refuse},
		{"fast; put old; truncate; write first; put later", Refuse, Refuse},
		{"fast; put old; truncate; write first; put later; wait 250ms", Refuse, Refuse},
		{"put old; truncate; write a; start; put b; finish; truncate; write first; put later", Refuse, Refuse},
		{"put old; truncate; write a; start; put b; finish; wait 10s; truncate; write first; put later", Refuse, Refuse},
		{"put old; buffer; truncate; write later; put first", Refuse, Refuse},
		{"put old; buffer; wait 20ms; truncate; write later; put first", Replace, Refuse},
		{"put old; buffer; truncate; write later; local first", Replace, Replace},
		{"put old; truncate; write first; local later", Refuse, Refuse},
		{"put old; truncate; write first; put", Refuse, Refuse},
		{"put old; truncate; write first; put later; start; put latest", Refuse, Refuse},
		{"put old; truncate; put first; write later; wait 20ms; start; put latest", Replace, Replace},
		{"put old; truncate; write first; start; put concurrent", Replace, Replace},
		{"put old; truncate; write first; wait 1001ms; start; put later", Refuse, Refuse},
		{"put old; truncate; put first; write later", Replace, Replace},
		{"put old; truncate; put first; write later; wait 1s", Replace, Replace},
		{"put old; truncate; wait 1h; put first; write later", Replace, Replace},
		{"put old; truncate; write a; wait 1s; put other; write b", Refuse, Refuse},
		{"put old; truncate; put first; write later; lock", Refuse, Refuse},
		{"put old; truncate; put a; append b; write later", Replace, Replace},
		{"put old; truncate; put a; append b; write x", Refuse, Refuse},
		{"put old; truncate; put a; append b; seek later", Refuse, Refuse},
		{"truncate; put other; write x", Replace, Replace},
		{"truncate; put other; wait 1s; write x", Refuse, Refuse},

		{"put old; truncate; put other; wait 1h", Refuse, Refuse},
		{"host; put old; truncate; put other; patch x; lock", KeepContent, Refuse},
		{"put old; truncate; put other; patch x; lock", Refuse, Refuse},
		{"host; put old; buffer; truncate; put first; lock", Replace, Refuse},
		{"put old; buffer; wait 1s; truncate; put first; lock", Replace, Refuse},
		{"put old; buffer; truncate; put first; lock", Refuse, Refuse},
		{"put old; buffer; truncate; local first", Replace, Refuse},
		{"host; put old; truncate; local later", KeepContent, Refuse},
		{"put old; truncate; local later", Refuse, Refuse},
		{"put old; buffer; wait 1s; truncate; put first", Replace, Refuse},
		{"put old; buffer; wait 1s; truncate; put first; append +", Refuse, Refuse},
		{"host; put old; truncate; buffer; wait 1s; put later", KeepContent, Refuse},
		{"put old; truncate; buffer; wait 1s; put later", Refuse, Refuse},
		{"put old; buffer; wait 1s; truncate; put first; wait 1h", Replace, Refuse},
		{"put; buffer; wait 1s; truncate; put first", Replace, KeepContent},
		{"put old; truncate; update other", Refuse, Refuse},
		{"host; put old; truncate; update other; put blind", KeepContent, Refuse},
		{"put old; truncate; update other; put blind", Refuse, Refuse},
		{"put old; truncate; patch x", Refuse, Refuse},
		{"host; put old; truncate; patch new", KeepContent, Refuse},
		{"put old; truncate; patch new", Refuse, Refuse},
		{"host; put old; truncate; put blind; update other", KeepContent, Refuse},
		{"put old; truncate; put blind; update other", Refuse, Refuse},
		{"put old; truncate; update", KeepContent, KeepContent},
		{"host; put; truncate; patch x", KeepContent, KeepContent},
		{"put; truncate; patch x", Refuse, KeepContent},
		{"put old; buffer; truncate; put first", Refuse, Refuse},
		{"put old; truncate; start; put concurrent", KeepContent, Replace},
		{"truncate; update other", KeepContent, KeepContent},

		{"host; put old; truncate; put other; wait 1h", KeepContent, Refuse},
		{"host; put old; buffer; truncate; put first", Replace, Refuse},
		{"host; put old; buffer; truncate; put first; append +", Refuse, Refuse},
		{"host; put old; truncate; write first; put later; wait 1h", KeepContent, Refuse},
		{"host; put old; truncate; write first; put later; append +", KeepContent, Refuse},
		{"host; put old; truncate; write first; update later", Refuse, Refuse},
		{"host; put old; truncate; write first; put later; update latest", Refuse, Refuse},
		{"host; put old; truncate; write first; patch new", Refuse, Refuse},
		{"host; put old; truncate; write first; put later; lock", Refuse, Refuse},
		{"host; put old; buffer; truncate; write later; put first; wait 1h", Replace, Refuse},
		{"host; put old; truncate; write a; wait 1s; put other; write b", Refuse, Refuse},
		{"host; truncate; write first; put later", KeepContent, Refuse},
	} {
		require.Equal(t, testCase.expected, runScript(protocol.V6, testCase.script).finishCommit(), testCase.script)
		// Version 5 has no clocks, so only a script that relies on none must have the same result.
		if !strings.HasPrefix(testCase.script, "host") {
			require.Equal(t, testCase.expected, runScript(protocol.V5, testCase.script).finishCommit(), "at version 5: "+testCase.script)
		}
		require.Equal(t, testCase.expectedBefore, runScript(protocol.First, testCase.script).finishCommit(), "before finalization: "+testCase.script)
	}
}

// history is what a random scenario has done since the truncation.
type history struct {
	appended                                     string
	hasOverwrite, hasPut, hasChangeAfterOwnWrite bool
	hasOnlyPuts, hasBlindWrite                   bool
}

func (h *history) recordStep(verb, data string) {
	switch verb {
	case "write", "seek":
		h.hasChangeAfterOwnWrite = false
	case "append":
		h.appended, h.hasChangeAfterOwnWrite, h.hasOnlyPuts = h.appended+data, true, false
	case "patch":
		h.hasOverwrite, h.hasChangeAfterOwnWrite, h.hasOnlyPuts = true, true, false
	case "put", "update":
		h.hasOverwrite, h.hasChangeAfterOwnWrite, h.hasPut, h.hasBlindWrite = true, true, true, h.hasBlindWrite || verb == "put"
	case "chmod", "move":
		h.hasOnlyPuts = false
	}
}

func TestRandomRewritesLoseNoLaterChange(t *testing.T) {
	verbs := []string{"write", "write", "seek", "wait", "put", "update", "append", "append", "patch", "chmod", "move"}
	counts := make(map[Action]int)
	for seed := range uint64(30_000) {
		random := rand.New(rand.NewPCG(seed, 0))
		// Few distinct bytes make overwrites look like appends.
		getData := func() string { return strings.Repeat([]string{"a", "\x00"}[random.IntN(2)], 1+random.IntN(3)) }
		steps, done := []string{[]string{"put", "put a", "put aa"}[random.IntN(3)], "truncate"}, history{hasOnlyPuts: true}
		for range random.IntN(6) {
			verb, data := verbs[random.IntN(len(verbs))], getData()
			if verb == "wait" {
				data = []string{"1ms", "100ms", "2s"}[random.IntN(3)]
			}
			done.recordStep(verb, data)
			if verb == "patch" && int64(len(data)) >= runScript(protocol.V6, strings.Join(steps, "; ")).record.Size {
				done.hasBlindWrite = true
			}
			steps = append(steps, verb+" "+data)
		}
		isSameHost := seed%4 >= 2
		if isSameHost {
			steps = append([]string{"host"}, steps...)
		}
		script, clusterVersion := strings.Join(steps, "; "), []protocol.Version{protocol.First, protocol.V6}[seed%2]
		if seed >= 20_000 {
			// Version 5 has no clocks, so one host must get the results of two.
			clusterVersion, isSameHost = protocol.V5, false
		}
		s := runScript(clusterVersion, script)
		action, isValid := s.finishCommit(), false
		counts[action]++
		switch action {
		case KeepAppends:
			offset, _ := s.rewrite.FindAppends(&s.record.Info)
			content, _ := s.record.Value.GetBytes()
			isValid = !done.hasOverwrite && string(content[offset:]) == done.appended
		case KeepContent:
			isValid = s.size == 0 && s.rewrite.Base.Size == 0 || isSameHost && done.hasBlindWrite && done.hasChangeAfterOwnWrite
		case Replace:
			isValid = !done.hasChangeAfterOwnWrite && done.hasPut
		case Refuse:
			isInOrder := done.hasOnlyPuts && !done.hasChangeAfterOwnWrite && !strings.Contains(script, "wait 2s")
			isValid = !isInOrder && (done.hasOverwrite || clusterVersion == protocol.First && done.appended != "")
		case AwaitBarrier:
		}
		require.True(t, isValid, "seed %d at cluster version %d: action %d after %q", seed, clusterVersion, action, script)
	}
	require.Len(t, counts, 4)
}

func TestRewriteIsPublishedUnlessEmptyRandomOrBulk(t *testing.T) {
	const intervalCount = int(PublicationDelay / WriteBackInterval)
	for _, testCase := range []struct {
		name                  string
		gap, length           int64
		writeCountPerInterval int
		isPublished           bool
	}{
		{"unwritten", 0, 0, 0, false},
		{"random", 1, 4096, 1, false},
		{"bulk copy", 0, 32 << 10, 16, false},
		{"block-buffered log", 0, 4096, 100, true},
		{"busy log of lines", 0, 100, 20_000, true},
	} {
		var rewrite Rewrite
		var size int64
		publishedAfter := 0
		for interval := 1; interval <= 5*intervalCount && publishedAfter == 0; interval++ {
			for range testCase.writeCountPerInterval {
				rewrite.BeginChange(0, size, size+testCase.gap, testCase.length)
				size += testCase.gap + testCase.length
			}
			if rewrite.CountInterval(size) {
				publishedAfter = interval
			}
		}
		require.Equal(t, map[bool]int{true: intervalCount}[testCase.isPublished], publishedAfter, testCase.name)
	}
}

func TestHandoverKeepsRewriteOrMakesItRefuse(t *testing.T) {
	for isExtended, expected := range map[bool]Action{true: Replace, false: Refuse} {
		s := runScript(protocol.V6, "put old; truncate; put first; write later")
		decoded := Rewrite{Base: s.rewrite.Base}
		newMessage := func(r *Rewrite) codec.Message {
			return codec.Func(func(c *codec.Coder) { r.Code(c, isExtended, new(time.Duration)) })
		}
		require.NoError(t, codec.Decode(codec.Append(nil, newMessage(&s.rewrite)), newMessage(&decoded)))
		s.rewrite = decoded
		require.Equal(t, expected, s.finishCommit(), "isExtended=%t", isExtended)
	}
}
