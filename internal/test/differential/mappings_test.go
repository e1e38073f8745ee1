package differential

import (
	"fmt"
	"hash/fnv"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// hashedPageSize is HASHED_PAGE_SIZE of testdata/interpreter.c.
const hashedPageSize = 4096

// mappedVersion is what a mapping would show of one version of its file.
type mappedVersion struct {
	rewriteCount int
	// pageHashes omits the pages past the end of the file.
	pageHashes []string
}

// mappingHistory has the versions of a file since a mapping's mmap.
type mappingHistory struct {
	length   int
	versions []mappedVersion
	// isStored says that the first page may be a private copy.
	isStored bool
}

func (m *mappingHistory) addVersion(content []byte, rewriteCount int) {
	version := mappedVersion{rewriteCount: rewriteCount}
	for start := 0; start < min(len(content), m.length); start += hashedPageSize {
		page := make([]byte, min(hashedPageSize, m.length-start))
		copy(page, content[start:])
		if start == 0 {
			page = page[1:]
		}
		hash := fnv.New32a()
		_, _ = hash.Write(page)
		version.pageHashes = append(version.pageHashes, fmt.Sprintf("%08x", hash.Sum32()))
	}
	m.versions = append(m.versions, version)
}

// recordVersion adds the current content of n to the histories of its mappings.
func recordVersion(n *inode) error {
	if len(n.mappings) == 0 {
		return nil
	}
	content, err := os.ReadFile(fmt.Sprintf("/proc/self/fd/%d", n.pathDescriptor))
	for _, d := range n.mappings {
		d.history.addVersion(content, n.rewriteCount)
	}
	return err
}

// allowsPages reports whether each page has been current since mmap, and no rewrite lies
// between two of them. POSIX leaves open whether a private mapping shows later writes.
func (m *mappingHistory) allowsPages(pageHashes []string) bool {
	return slices.ContainsFunc(m.versions, func(candidate mappedVersion) bool {
		for index, pageHash := range pageHashes {
			isFound := slices.ContainsFunc(m.versions, func(version mappedVersion) bool {
				isSameContent := version.rewriteCount == candidate.rewriteCount || index == 0 && m.isStored
				return isSameContent && index < len(version.pageHashes) && version.pageHashes[index] == pageHash
			})
			if !isFound {
				return false
			}
		}
		return len(pageHashes) == len(m.versions[0].pageHashes)
	})
}

func TestMappingHistoryRejectsStaleAndMixedContent(t *testing.T) {
	all := mappingHistory{length: 2 * hashedPageSize}
	for rewriteCount, letter := range []string{"a", "b", "c"} {
		all.addVersion([]byte(strings.Repeat(letter, all.length)), rewriteCount)
	}
	stale, first, second := all.versions[0].pageHashes, all.versions[1].pageHashes, all.versions[2].pageHashes
	sinceMapping := mappingHistory{versions: all.versions[1:]}
	require.True(t, sinceMapping.allowsPages(first))
	require.True(t, sinceMapping.allowsPages(second))
	require.False(t, sinceMapping.allowsPages(stale))
	require.False(t, sinceMapping.allowsPages([]string{first[0], second[1]}))
	require.False(t, sinceMapping.allowsPages(nil))
}
