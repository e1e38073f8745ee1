package mount

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/object"
)

func TestOnlyARepeatedPathIsPredicted(t *testing.T) {
	v := new(volume)
	table := newNodeTable(v, newTransactionDirectory(v))
	root := table.nodes[rootNodeID]
	walk := func(names ...string) {
		parent := root
		for _, name := range names {
			parent = table.addLookup(&location{parent: parent, name: strings.TrimSuffix(name, "/")}, &entry{tree: v, key: parent.key + name}, false)
		}
	}
	for _, step := range []struct {
		fileName string
		expected []string
	}{{"f", nil}, {"f", []string{"a/b/", "a/b/f"}}, {"g", []string{"a/b/"}}} {
		walk("a/", "b/", step.fileName)
		if actual := table.predictDescendants(root, "a"); !slices.Equal(actual, step.expected) {
			t.Errorf("after a/b/%s the prediction for a is %q, expected %q", step.fileName, actual, step.expected)
		}
	}
}

func TestContentIsAwaitedOnlyWhereLookupsLeadToReads(t *testing.T) {
	for name, testCase := range map[string]struct {
		openFlags []uint32
		expected  bool
	}{
		"reads":            {[]uint32{unix.O_RDONLY}, true},
		"stat":             {nil, false},
		"reads and writes": {[]uint32{unix.O_RDONLY, unix.O_WRONLY}, false},
	} {
		var history lookupHistory
		for round := range 100 {
			if history.recordLookup(&node{fileType: unix.S_IFREG}); testCase.openFlags != nil {
				history.recordOpen(testCase.openFlags[round%len(testCase.openFlags)])
			}
		}
		if actual := history.predictRead(); actual != testCase.expected {
			t.Errorf("%s: predictRead = %t, expected %t", name, actual, testCase.expected)
		}
	}
}

func TestEstimateFollowsTheSamplesAndIgnoresOutliers(t *testing.T) {
	var estimator percentileEstimator
	for _, usual := range []time.Duration{5 * time.Millisecond, time.Millisecond} {
		for index := range 1000 {
			if estimator.addSample(usual); index%30 == 0 {
				estimator.addSample(object.MaxValidity)
			}
			estimator.addSample(time.Second)
		}
		if actual := estimator.getEstimate(); actual < usual*9/10 || actual > usual*13/10 {
			t.Errorf("the estimate is %v, expected about %v", actual, usual)
		}
	}
}

func TestReadInViewSharesRoundTripOfItsLookupAndIsValidated(t *testing.T) {
	a, b, _ := startMounts(t)
	for _, length := range []int{2, 100} {
		// The minimum excludes the rounds that outlast the validity of the lookup's result.
		readCount := math.MaxInt
		for round := 0; round < 200 && readCount > 0; round++ {
			a.write("f", "old")
			view := b.begin(fmt.Sprint(length, "-", round))
			opened := view.open("f", unix.O_RDONLY)
			before := b.getStatistics()
			expectRead(t, opened, 0, length, "old"[:min(length, 3)])
			readCount = min(readCount, b.getStatistics().Reads-before.Reads)
			view.write("g", "derived from f")
			a.write("f", "new")
			expectErrno(t, "commit after a change of the bytes read", view.commit(), unix.EAGAIN)
		}
		if readCount > 0 {
			t.Errorf("a read of %d bytes took %d round trips after its open, expected none", length, readCount)
		}
	}
}
