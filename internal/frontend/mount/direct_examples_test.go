package mount

import (
	"fmt"
	"path/filepath"
	"testing"
)

func TestDirectExamplesSellEachSeatOnce(t *testing.T) {
	skipWithoutProgram(t, "python3")
	skipWithoutProgram(t, "node")
	a, b, _ := startMounts(t)
	// The padding makes the first reads take several calls.
	a.runShell("mkdir bookings; printf %100000s 30 > free-seats")
	const script = `examples=%q; other=%q; {
		python3 "$examples/direct.py" . p{1..10} & python3 "$examples/direct.py" "$other" q{1..10} &
		node "$examples/direct.mjs" . m{1..10} & node "$examples/direct.mjs" "$other" n{1..10} & wait
		} | grep -o 'sold out' | wc -l; cat free-seats; sort -n bookings/* | diff - <(seq 30)`
	actual := a.runShell(fmt.Sprintf(script, must(filepath.Abs("../../../examples/direct")), b.directory))
	if actual != "10\n0" {
		t.Errorf("40 requests for 30 seats printed %q, expected 10 refusals and 0 free seats", actual)
	}
}
