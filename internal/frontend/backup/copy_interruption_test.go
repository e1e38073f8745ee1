package backup

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/treecopy"
)

// Like cp -a, a copy has the protection of its top directory, and not that of the directories above. So the root admits everybody.
func TestRecursiveCopyNeverWidensAccess(t *testing.T) {
	forEachSeed(t, func(t *testing.T, random *rand.Rand) {
		store, monitor := startMonitoredStore(t)
		monitor.keepsTransactions = true
		putRandomTree(t, store, random, savedSize, func(key string) bool { return strings.HasPrefix(key, "a/") })
		putRandomTree(t, store, random, otherSize, func(key string) bool { return strings.HasPrefix(key, "x/") && random.IntN(3) > 0 })
		root := clientcore.Attributes{Mode: 0o40755, UID: random.Uint32N(userCount)}
		_, err := store.Apply(t.Context(), newRootPut(root, object.SetAccess))
		require.NoError(t, err)
		saved, err := readStoreState(t.Context(), store)
		require.NoError(t, err)

		mapping := keyMapping{Selection{Prefix: "a/"}, []string{"copy/", "x/copy/", "x/c/copy/", "x/missing/copy/"}[random.IntN(4)]}
		before, after := monitor.checkRestore(t, store, saved, mapping, random.IntN(12), func(bool) error {
			job := treecopy.Job{
				Client: store, Source: treecopy.Scheme + mapping.Prefix, Destination: treecopy.Scheme + mapping.destination,
				IsRecursive: true, AddCopied: func(int64) {},
			}
			return job.Run(t.Context())
		})
		for key, info := range after {
			if _, existed := before[key]; existed {
				require.Equal(t, before[key].Version, info.Version, key)
			} else if name, isCopy := strings.CutPrefix(key, mapping.destination); isCopy {
				require.Equal(t, saved.getShownAccess(mapping.Prefix+name), after.getShownAccess(key), key)
			} else {
				require.Zero(t, info.Mode, "ancestor %q", key)
			}
		}
	})
}
