package topology

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/server/config"
)

const rackSample = `block_directories: [/mnt/a, /mnt/b]
cache_directory: /mnt/ssd
sites:
  - nodes: [{host: "a[1-3]", rack: r1}, {host: "a[4-5]", rack: r2, weight: 250}, {host: a6, rack: r3, block_directories: []}]
  - nodes: [{host: "b[1-3]", rack: r1}, {host: b4, rack: r2}]
  - nodes: [{host: "c[1-4]"}]
`

func listMetadataNodes(d *Deployment) (names []string) {
	for _, node := range d.GetNodes() {
		if node.Metadata {
			names = append(names, node.Name)
		}
	}
	return names
}

func TestHardwareReachesNodesAndDefaultVotersAreInDifferentRacks(t *testing.T) {
	d := must(generateText(rackSample, t.TempDir()))
	require.Equal(t, strings.Fields("a1 a4 a6 b1 b2 b4 c1 c2 c3"), listMetadataNodes(d))
	require.Equal(t, config.Hardware{BlockDirectories: []string{"/mnt/a", "/mnt/b"}, CacheDirectory: "/mnt/ssd", Rack: "r2", Weight: new(250)},
		must(config.LoadNode(d.GetNodeConfigPath("a5"))).Hardware)
	require.Empty(t, must(config.LoadNode(d.GetNodeConfigPath("a6"))).BlockDirectories)
}

func TestNamingRacksLaterChangesNoRole(t *testing.T) {
	directory := t.TempDir()
	before := listMetadataNodes(must(generateText(strings.NewReplacer(", rack: r1", "", ", rack: r2", "", ", rack: r3", "").Replace(rackSample), directory)))
	require.Equal(t, before, listMetadataNodes(must(generateText(rackSample, directory))))
}

func TestBadHardwareIsRefused(t *testing.T) {
	for _, testCase := range []struct{ old, replacement, expected string }{
		{"weight: 250", "weight: 0", "weight is 0"},
		{"weight: 250", "weight: 70000", "weight is 70000"},
		{"rack: r3", `rack: "r 3"`, `rack is "r 3"`},
		{"/mnt/b]", "/mnt/a/]", "overlap"},
		{"/mnt/b]", "/mnt/a/blocks/x]", "overlap"},
		{"/mnt/b]", `""]`, "block_directories[1] is empty"},
		{"/mnt/b]", "/mnt/*]", "patterns are not expanded"},
		{"/mnt/ssd", "~/ssd", "cache_directory is"},
		{"{host: b4, rack: r2}", "{host: b3, port: 7500, data_directory: /other}", "/mnt/a on b3"},
	} {
		_, err := generateText(strings.Replace(rackSample, testCase.old, testCase.replacement, 1), t.TempDir())
		require.ErrorIs(t, err, object.ErrInvalid, testCase.replacement)
		require.ErrorContains(t, err, testCase.expected)
	}
}
