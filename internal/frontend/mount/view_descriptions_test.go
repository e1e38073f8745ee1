package mount

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

func TestRenameInViewKeepsUnmodifiedMarkOnlyOfUnchangedContent(t *testing.T) {
	a, _, store := startMounts(t)
	marked := clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{{Name: object.UnmodifiedAttribute}}}
	for script, isKept := range map[string]bool{
		"mv source target": true, "touch source; mv source other; mv other target; touch target": true,
		"printf new > source; mv source target": false, "mv source target; printf new > target": false,
		"printf new >> source; mv source target": false, "mv source other; truncate -s 1 other; mv other target": false,
	} {
		must(store.Apply(t.Context(), clientcore.Put(a.prefix+"source", clientcore.Bytes([]byte("old"))).WithAttributes(marked, 0)))
		a.runShell("mkdir .txn/t; (cd .txn/t; " + script + "; echo commit > .ctl); rmdir .txn/t")
		target := must(store.Stat(t.Context(), a.prefix+"target"))
		_, isMarked := target.GetExtended(object.UnmodifiedAttribute)
		require.Equal(t, isKept, isMarked, script)
	}
}
