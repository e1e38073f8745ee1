package expectedfailure

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type fakeReporter struct{ failureRecorder }

func (*fakeReporter) Helper()             {}
func (*fakeReporter) Logf(string, ...any) {}

func TestRunAcceptsFailedAssertion(t *testing.T) {
	var reporter fakeReporter
	hasContinued := false
	Run(&reporter, "example", func(t require.TestingT) {
		require.Empty(t, "content")
		hasContinued = true
	})
	require.Empty(t, reporter.messages)
	require.False(t, hasContinued)
}

func TestRunFailsOnceAssertionsHold(t *testing.T) {
	var reporter fakeReporter
	Run(&reporter, "example", func(t require.TestingT) { require.NotEmpty(t, "content") })
	require.Len(t, reporter.messages, 1)
	require.Contains(t, reporter.messages[0], `"example" no longer fails`)
}
