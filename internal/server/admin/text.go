package admin

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
)

// maxListedNodes is the cluster size above which healthy nodes are listed only on request.
const maxListedNodes = 30

// FormatBytes returns byteCount rounded, in binary units.
func FormatBytes(byteCount int64) string { return humanize.IBytes(uint64(byteCount)) }

func formatAnswer(isTrue bool) string {
	if isTrue {
		return "yes"
	}
	return "NO"
}

func formatSeconds(seconds float64) string { return (time.Duration(seconds) * time.Second).String() }

// DescribeRepair summarizes the state of the blocks. Each node counts its own copies.
func (s *ClusterStatus) DescribeRepair() string {
	return fmt.Sprintf("%d block copies under-replicated, %d to move, %d damaged; %d repaired since the nodes started",
		s.UnderReplicatedBlocks, s.MisplacedBlocks, s.DamagedBlocks, s.RepairedBlocks)
}

// DescribePartitions summarizes the state of the metadata.
func (s *ClusterStatus) DescribePartitions() string {
	description := fmt.Sprintf("%d partitions with at least %d ready copies each", s.Partitions.Count, s.Partitions.MinCopyCount)
	if s.Partitions.SplittingInto > 0 {
		description += fmt.Sprintf(", splitting into %d", s.Partitions.SplittingInto)
	}
	if s.Partitions.LoadingCopyCount > 0 {
		description += fmt.Sprintf("; %d copies are loading", s.Partitions.LoadingCopyCount)
	}
	return description
}

// WriteText writes the status for a terminal.
func (s *ClusterStatus) WriteText(output io.Writer, listsAllNodes bool) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Serving:\t%s\nSurvives a site plus a node:\t%s\n", formatAnswer(s.IsServing), formatAnswer(s.SurvivesSitePlusNode))
	for _, risk := range s.Risks {
		fmt.Fprintln(table, "  risk:", risk)
	}
	for _, warning := range s.Warnings {
		fmt.Fprintln(table, "  warning:", warning)
	}
	fmt.Fprintf(table, "\nRepair: %s.\nMetadata: %s.\nCluster version: %s.\nMap version %d, as seen by %s.\n",
		s.DescribeRepair(), s.DescribePartitions(), s.DescribeUpgrade(), s.MapVersion, s.ReportedBy)
	fmt.Fprintln(table, "\nSITE\tSERVING\tVOTERS\tMEMORY CACHE\tDISK CACHE\tBLOCKS")
	for index, site := range s.Sites {
		fmt.Fprintf(table, "%d\t%d/%d\t%d/3\t%s\t%s\t%s\n", index, site.ServingNodeCount, site.NodeCount, site.VoterCount,
			FormatBytes(site.MemoryCacheBytes), FormatBytes(site.DiskCacheBytes), FormatBytes(site.BlockBytes))
	}
	fmt.Fprintln(table, "\nNODE\tSITE\tADDRESS\tROLE\tSTATE\tPARTITIONS\tUPTIME\tBLOCKS\tDISK FREE\tVERSIONS\tRELEASE")
	omittedCount := 0
	for _, node := range slices.SortedStableFunc(slices.Values(s.Nodes), func(a, b NodeReport) int { return a.Site - b.Site }) {
		if !listsAllNodes && len(s.Nodes) > maxListedNodes && node.Condition == "serving" {
			omittedCount++
			continue
		}
		usage := "-\t-\t-\t-\t-"
		if status := node.Status; status != nil {
			usage = fmt.Sprintf("%s\t%s\t%s\t%v\t%s", formatSeconds(status.UptimeSeconds),
				FormatBytes(status.BlockBytes), FormatBytes(status.getFreeBytes()), status.Versions, status.Release)
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%d\t%s\n", node.Name, node.Site, node.Address, node.GetRole(), node.Condition, node.PartitionCount, usage)
	}
	if omittedCount > 0 {
		fmt.Fprintf(table, "%d serving nodes are not listed; pass --all to list them.\n", omittedCount)
	}
	s.writeDiskTable(table, listsAllNodes)
	return table.Flush()
}
