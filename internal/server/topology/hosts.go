package topology

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

const (
	// maxNodesPerEntry rejects a mistyped range or process count before it is expanded.
	maxNodesPerEntry = 4096
	// portsPerProcess is the port of a node and its HTTPS port.
	portsPerProcess = 2
)

var hostRangePattern = regexp.MustCompile(`^([^\[\]]*)\[([0-9]{1,9})-([0-9]{1,9})\]([^\[\]]*)$`)

// expandHosts returns the hosts that pattern names. A pattern may hold one
// range, as in rack1-[01-40].east, whose first number sets the minimum width.
func expandHosts(pattern string) ([]string, error) {
	pattern = strings.ToLower(strings.TrimSpace(pattern))
	match := hostRangePattern.FindStringSubmatch(pattern)
	if match == nil {
		return []string{pattern}, nil
	}
	// Nine digits always fit an int.
	first, _ := strconv.Atoi(match[2])
	last, _ := strconv.Atoi(match[3])
	if last < first || last-first >= maxNodesPerEntry {
		return nil, fmt.Errorf("host %q has the range %d to %d, expected 1 to %d ascending numbers", pattern, first, last, maxNodesPerEntry)
	}
	hosts := make([]string, 0, last-first+1)
	for number := first; number <= last; number++ {
		hosts = append(hosts, fmt.Sprintf("%s%0*d%s", match[1], len(match[2]), number, match[4]))
	}
	return hosts, nil
}
