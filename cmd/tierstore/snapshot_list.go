package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// maxMeasuredVersionCount is the number of retained versions that snapshot list reads without --measure, in a few seconds.
const maxMeasuredVersionCount = 1_000_000

// snapshotListReport is the output of snapshot list.
type snapshotListReport struct {
	Snapshots        []snapshotReport `json:"snapshots"`
	Schedules        []policyReport   `json:"schedules,omitempty"`
	Windows          []policyReport   `json:"windows,omitempty"`
	RetainedVersions int64            `json:"retained_versions"`
	RetainedBytes    int64            `json:"retained_bytes"`
}

type snapshotReport struct {
	Name   string `json:"name"`
	Prefix string `json:"prefix"`
	// The version is a JSON string because it may exceed 53 bits.
	Version  clientcore.Version `json:"version,string"`
	Created  string             `json:"created"`
	Schedule string             `json:"schedule,omitempty"`
	// Space is nil unless it was measured.
	Space *spaceReport `json:"space,omitempty"`
}

// policyReport describes a schedule or a history window.
type policyReport struct {
	Name      string `json:"name,omitempty"`
	Prefix    string `json:"prefix"`
	Duration  string `json:"duration"`
	KeepCount int64  `json:"keep,omitempty"`
}

type spaceReport struct {
	VersionCount   int64 `json:"retained_versions"`
	Bytes          int64 `json:"retained_bytes"`
	ExclusiveBytes int64 `json:"exclusive_bytes"`
}

func newSnapshotListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "List the snapshots, oldest first, with the space that they keep",
		Long: `List the snapshots that cover any key of the credential, oldest first. An administrator also gets the size of the
replaced and deleted versions that each keeps (RETAINED), and of those that nothing else keeps (EXCLUSIVE).`,
		Example: `  tierstore snapshot list
  tierstore snapshot list --measure --json`,
		Args: cobra.NoArgs,
	}
	isJSON := command.Flags().Bool("json", false, "print one JSON object")
	isMeasured := command.Flags().Bool("measure", false, "measure each snapshot even above a million retained versions")
	return attachClient(command, func(command *cobra.Command, store *clientcore.Client, _ []string) error {
		report, err := readSnapshotListReport(command.Context(), store, *isMeasured)
		if err != nil {
			return err
		}
		if *isJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(report)
		}
		return report.writeTable(command.OutOrStdout())
	})
}

func readSnapshotListReport(ctx context.Context, store *clientcore.Client, isMeasured bool) (*snapshotListReport, error) {
	infos, err := store.ListSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	usage, err := store.GetUsage(ctx)
	if err != nil {
		return nil, err
	}
	var spaces map[clientcore.Version]clientcore.SnapshotSpace
	if isMeasured || usage.RetainedCount <= maxMeasuredVersionCount {
		spaces, err = store.MeasureSnapshots(ctx)
	}
	if err != nil && (isMeasured || !errors.Is(err, clientcore.ErrPermission)) {
		return nil, err
	}
	report := &snapshotListReport{Snapshots: make([]snapshotReport, len(infos)), RetainedVersions: usage.RetainedCount, RetainedBytes: usage.RetainedBytes}
	for index, info := range infos {
		report.Snapshots[index] = snapshotReport{info.Name, info.Prefix, info.Version, formatWallTime(info.CreateTime), info.Schedule, nil}
		if spaces != nil {
			report.Snapshots[index].Space = new(spaceReport(spaces[info.Version]))
		}
	}
	schedules, scheduleErr := store.GetPolicies(ctx, object.PolicySchedule, "")
	for _, schedule := range schedules {
		report.Schedules = append(report.Schedules, policyReport{schedule.Name, schedule.Prefix, schedule.Duration.String(), schedule.Count})
	}
	windows, err := store.GetPolicies(ctx, object.PolicyWindow, "")
	for _, window := range windows {
		report.Windows = append(report.Windows, policyReport{Prefix: window.Prefix, Duration: window.Duration.String()})
	}
	return report, cmp.Or(scheduleErr, err)
}

func (r *snapshotListReport) writeTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tPREFIX\tCREATED\tVERSION\tRETAINED\tEXCLUSIVE")
	for _, snapshot := range r.Snapshots {
		retained, exclusive := "-", "-"
		if space := snapshot.Space; space != nil {
			retained, exclusive = humanize.IBytes(uint64(space.Bytes)), humanize.IBytes(uint64(space.ExclusiveBytes))
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\t%s\n", snapshot.Name, formatPrefix(snapshot.Prefix), snapshot.Created, snapshot.Version, retained, exclusive)
	}
	fmt.Fprintln(table)
	for _, schedule := range r.Schedules {
		fmt.Fprintf(table, "Schedule %s takes a snapshot of %s every %s, and keeps %d.\n", schedule.Name, formatPrefix(schedule.Prefix), schedule.Duration, schedule.KeepCount)
	}
	for _, window := range r.Windows {
		fmt.Fprintf(table, "A window keeps the last %s of %s.\n", window.Duration, formatPrefix(window.Prefix))
	}
	fmt.Fprintf(table, "The store retains %d replaced or deleted versions of %s.\n", r.RetainedVersions, humanize.IBytes(uint64(r.RetainedBytes)))
	return table.Flush()
}
