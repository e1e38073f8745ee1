package client_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestImportsNoServerCode(t *testing.T) {
	allowed := regexp.MustCompile(`^(` + strings.Join([]string{
		`tierstore\.example/.*/(client|clientconfig|clientcore|clientwire|binding|cachelease|protocol|security|transport)`,
		`tierstore\.example/.*/(admission|attempt|changefeed|clock|cluster|codec|conflict|namespace|object|peerhealth|slowlog|timeouts|timerfd|yamlfile)`,
		`tierstore\.example/.*/(s3record|snapshotrestore)`,
		`github\.com/(dustin/go-humanize|google/renameio|klauspost/cpuid|maypok86/otter|zeebo/xxh3).*`,
		`tierstore\.example/.*/(mountfs|directformat|sharedcache)`,
		`go\.yaml\.in/yaml/v3`,
		`golang\.org/x/(sync|sys|time)/.*`,
	}, "|") + `)$`)
	for _, path := range runGo(t, "list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}", ".", "../mountfs") {
		assert.True(t, allowed.MatchString(path), "client or mountfs depends on %s", path)
	}
}

func TestBuildsOnOtherSystems(t *testing.T) {
	for _, system := range []string{"darwin", "windows"} {
		t.Setenv("GOOS", system)
		t.Setenv("CGO_ENABLED", "0")
		runGo(t, "build", ".")
	}
}
