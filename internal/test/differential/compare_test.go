package differential

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// maxExplicitTime separates the times that utimens sets from those of a clock.
const maxExplicitTime = int64(24 * time.Hour)

// status is the part of a stat result whose values differ among file systems.
type status struct {
	inode        uint64
	mtime, ctime int64
}

type statusPair struct{ expected, actual status }

// comparison checks the results of one execution in order.
type comparison struct {
	// latest is indexed by the local inode number, and localInodes by the mount's.
	latest      map[uint64]statusPair
	localInodes map[uint64]uint64
}

func normalizeListing(result string, unspecifiedNames []string) string {
	entries := slices.DeleteFunc(strings.Fields(result), func(entry string) bool {
		name, _, _ := strings.Cut(entry, ":")
		return slices.Contains(unspecifiedNames, name)
	})
	slices.Sort(entries)
	return strings.Join(entries, " ")
}

// findDifference returns "" if actual is right, and otherwise the kind of difference.
func (c *comparison) findDifference(e expectation, actual string) string {
	expected, expectedStatus, hasStatus := strings.Cut(e.result, " | ")
	actual, actualStatus, _ := strings.Cut(actual, " | ")
	expected, _, _ = strings.Cut(expected, " @")
	actual, pageHashes, _ := strings.Cut(actual, " @")
	expectedCode, _, _ := strings.Cut(expected, " ")
	actualCode, _, _ := strings.Cut(actual, " ")
	if e.isCall("list", "telldir", "seekdir", "rewinddir") {
		expected, actual = normalizeListing(expected, e.unspecifiedNames), normalizeListing(actual, e.unspecifiedNames)
	}
	switch {
	case slices.Contains(e.otherErrors, actualCode):
		return ""
	case actualCode != expectedCode:
		return actualCode + " instead of " + expectedCode
	case e.allowsBusError && actual == "ok SIGBUS":
		return ""
	case e.history.allowsPages(strings.Fields(pageHashes)):
		return ""
	case actual != expected:
		return "wrong result"
	case hasStatus:
		current := statusPair{parseStatus(expectedStatus), parseStatus(actualStatus)}
		return c.findStatusDifference(current, e.isTimeUnspecified)
	}
	return ""
}

func parseStatus(text string) (s status) {
	_, err := fmt.Sscanf(text, "inode=%d mtime=%d ctime=%d", &s.inode, &s.mtime, &s.ctime)
	if err != nil {
		panic(fmt.Sprintf("status %q: %v", text, err))
	}
	return s
}

// findStatusDifference expects inode numbers to correspond one to one, and times
// to move in the same direction since the file's previous stat in any site.
func (c *comparison) findStatusDifference(current statusPair, isTimeUnspecified bool) string {
	previous, isKnown := c.latest[current.expected.inode]
	localInode, isUsed := c.localInodes[current.actual.inode]
	c.latest[current.expected.inode], c.localInodes[current.actual.inode] = current, current.expected.inode
	expectedOrder := cmp.Compare(current.expected.mtime, previous.expected.mtime)
	actualOrder := cmp.Compare(current.actual.mtime, previous.actual.mtime)
	orderNames := map[int]string{-1: "earlier", 0: "unchanged", 1: "later"}
	isExplicit := min(current.expected.mtime, current.actual.mtime) < maxExplicitTime
	switch {
	case isUsed && localInode != current.expected.inode:
		return "st_ino of another file"
	case isKnown && current.actual.inode != previous.actual.inode:
		return "st_ino changed"
	case isTimeUnspecified:
		return ""
	case isExplicit && current.actual.mtime != current.expected.mtime:
		return "wrong st_mtime after utimens"
	case !isKnown:
		return ""
	case actualOrder != expectedOrder:
		return fmt.Sprintf("st_mtime %s instead of %s", orderNames[actualOrder], orderNames[expectedOrder])
	case current.actual.ctime < previous.actual.ctime:
		return "st_ctime earlier"
	case expectedOrder != 0 && current.actual.ctime == previous.actual.ctime:
		return "st_ctime unchanged with a new st_mtime"
	}
	return ""
}

// mismatch is the first wrong result of an execution.
type mismatch struct {
	// expectations ends with the failed step.
	expectations []expectation
	actual       string
	// kind names the call and the difference. Shrinking preserves it.
	kind string
}

// String returns a program that parseProgram accepts.
func (m *mismatch) String() string {
	var text strings.Builder
	for _, e := range m.expectations {
		fmt.Fprintf(&text, "%-50v # %s\n", e.step, e.result)
	}
	fmt.Fprintf(&text, "%-50s # %s", "# The mount returned:", m.actual)
	return text.String()
}

// findMismatch returns nil if t meets all expectations.
func (t target) findMismatch(expectations []expectation) (*mismatch, error) {
	execution, err := t.startExecution()
	if err != nil {
		return nil, err
	}
	defer execution.stop()
	c := comparison{map[uint64]statusPair{}, map[uint64]uint64{}}
	for index, e := range expectations {
		actual, err := execution.runStep(e.step)
		if err != nil {
			actual = fmt.Sprint("unanswered ", err)
		}
		difference := c.findDifference(e, actual)
		if difference != "" {
			return &mismatch{expectations[:index+1], actual, e.call + ": " + difference}, nil
		}
	}
	if t.observerDirectory == "" {
		return nil, nil
	}
	difference, err := execution.compareWithObserver()
	if difference != "" {
		return &mismatch{expectations, difference, "another tree in another site"}, nil
	}
	return nil, err
}
