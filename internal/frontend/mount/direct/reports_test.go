package direct

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/directformat"
)

func TestReportsAreBoundedAndBelongToTheirUser(t *testing.T) {
	const userID, generationLength = 7, maxReportMemory/(directformat.ReportHeaderSize+reportOverhead) + 1
	var table reportTable
	addReport := func(serial int) reportKey {
		var report directformat.Report
		binary.LittleEndian.PutUint64(report.ID[:], uint64(serial))
		table.addReport(userID, &report)
		return reportKey{uint64(directformat.GetReportOffset(report.ID)), userID}
	}
	takeReport := func(key reportKey) error {
		_, err := table.takeReport(key, directformat.ReportHeaderSize)
		return err
	}
	kept, dropped := addReport(0), addReport(1)
	for serial := range 3 * generationLength {
		require.NoError(t, takeReport(addReport(2+serial)))
	}
	require.ErrorIs(t, takeReport(reportKey{kept.offset, userID + 1}), unix.ESTALE)
	require.NoError(t, takeReport(kept), "reports that have been read displace none")
	require.ErrorIs(t, takeReport(kept), unix.ESTALE)
	for serial := range 2 * generationLength {
		addReport(2 + serial)
	}
	require.ErrorIs(t, takeReport(dropped), unix.ESTALE)
}
