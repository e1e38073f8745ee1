package mount

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRenameInViewKeepsGenerationOfUnchangedContent(t *testing.T) {
	a, _, store := startMounts(t)
	for script, isKept := range map[string]bool{
		"mv source target": true, "mv source other; mv other target; chmod 600 target": true,
		"printf new > source; mv source target": false, "mv source target; printf new > target": false,
	} {
		a.write("source", "old")
		generation := must(store.Stat(t.Context(), a.prefix+"source")).Generation
		a.runShell("mkdir .txn/t; (cd .txn/t; " + script + "; echo commit > .ctl); rmdir .txn/t")
		require.Equal(t, isKept, must(store.Stat(t.Context(), a.prefix+"target")).Generation == generation, script)
	}
}
