package callers

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSettingsThatPreventInspectionAreRefused(t *testing.T) {
	const all, none = "NSpid:\t7\nCapEff:\t000001ffffffffff\n", "NSpid:\t7\nCapEff:\t0000000000000000\n"
	for _, testCase := range []struct {
		status                     Fields
		isRoot                     bool
		ptraceScope, expectedError string
	}{
		{all, true, "", ""},
		{all, true, "2", ""},
		{all, true, "3", "ptrace_scope is 3"},
		{none, true, "0", "CAP_SYS_PTRACE"},
		{"NSpid:\t7\nCapEff:\t0000000000080000\n", true, "0", "CAP_DAC_READ_SEARCH"},
		{none, false, "", ""},
		{none, false, "0", ""},
		{none, false, "1", "ptrace_scope is 1"},
		{all, false, "1", ""},
		{"", true, "", "PID namespace"},
		{"NSpid:\t7\t1\nCapEff:\t000001ffffffffff\n", true, "", "PID namespace"},
	} {
		err := checkSettings(testCase.status, testCase.isRoot, testCase.ptraceScope)
		if testCase.expectedError == "" {
			require.NoError(t, err, "%+v", testCase)
		} else {
			require.ErrorContains(t, err, testCase.expectedError, "%+v", testCase)
		}
	}
}
