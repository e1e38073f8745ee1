// Package expectedfailure runs the assertions that a known issue violates.
package expectedfailure

import (
	"fmt"
	"runtime"
	"strings"
	"sync"

	"github.com/stretchr/testify/require"
)

// Reporter is the part of testing.TB that Run uses.
type Reporter interface {
	Helper()
	Errorf(format string, arguments ...any)
	Logf(format string, arguments ...any)
}

// Run calls check, which asserts the correct behavior on the TestingT that it receives, and
// fails t if every assertion holds. issue names the entry in docs/known-issues.md.
// The setup belongs outside check, so that its failure still fails t.
func Run(t Reporter, issue string, check func(t require.TestingT)) {
	t.Helper()
	var recorder failureRecorder
	var group sync.WaitGroup
	group.Go(func() { check(&recorder) })
	group.Wait()
	if len(recorder.messages) == 0 {
		t.Errorf("known issue %q no longer fails: make this an ordinary test and remove the issue from docs/known-issues.md", issue)
		return
	}
	t.Logf("known issue %q fails as expected:\n%s", issue, strings.Join(recorder.messages, "\n"))
}

// failureRecorder collects the failures of one goroutine.
type failureRecorder struct {
	messages []string
}

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.messages = append(r.messages, fmt.Sprintf(format, arguments...))
}

func (*failureRecorder) FailNow() {
	runtime.Goexit()
}
