package main

import (
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProductionPackagesDoNotImportFaultInjection(t *testing.T) {
	output, err := exec.Command("go", "list", "-f", "{{.ImportPath}} {{.Deps}}", "../../...").Output()
	require.NoError(t, err)
	roots := []string{"backup", "client", "csi", "mount", "mountfs", "node", "s3", "topology"}
	var checked []string
	for line := range strings.Lines(string(output)) {
		importPath, dependencies, _ := strings.Cut(line, " ")
		if name := path.Base(importPath); slices.Contains(roots, name) {
			checked = append(checked, name)
			require.NotRegexp(t, `/(faulttable|diskfault|faultinject)\b`, dependencies, importPath)
		}
	}
	require.ElementsMatch(t, roots, checked)
}
