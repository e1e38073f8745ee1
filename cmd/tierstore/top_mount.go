package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"tierstore.example/tierstore/internal/frontend/mount"
	"tierstore.example/tierstore/internal/server/admin"
)

// newMountReporter returns the reporter of the mount that contains path.
func newMountReporter(path string) (activityReporter, error) {
	previous, err := mount.ReadLatencies(path)
	previousTime := time.Now()
	return func(output io.Writer) error {
		current, err := mount.ReadLatencies(path)
		if err != nil {
			return err
		}
		now := time.Now()
		fmt.Fprintf(output, "%s  %s\nLatencies are in ms, from the mount's receipt of a request to its reply.\n\n", now.Format(time.TimeOnly), path)
		err = writeMountActivity(output, previous, current, now.Sub(previousTime))
		previous, previousTime = current, now
		return err
	}, err
}

// writeMountActivity lists the operations that have taken the most time first.
func writeMountActivity(output io.Writer, previous, current mount.Latencies, interval time.Duration) error {
	recent := make(mount.Latencies)
	for operation, snapshot := range current {
		if difference := snapshot.Subtract(previous[operation]); difference.GetCount() > 0 {
			recent[operation] = difference
		}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "OPERATION\tREQUESTS/S\tMEAN\tP50\tP99\tIN PROGRESS\t")
	for _, operation := range slices.SortedFunc(maps.Keys(recent), func(a, b string) int { return cmp.Compare(recent[b].Sum, recent[a].Sum) }) {
		snapshot := recent[operation]
		fmt.Fprintf(table, "%s\t%.0f\t%s\t%s\t%s\t%.2f\t\n", operation, float64(snapshot.GetCount())/interval.Seconds(),
			admin.FormatMilliseconds(snapshot.GetMean()), admin.FormatMilliseconds(snapshot.GetQuantile(0.5)),
			admin.FormatMilliseconds(snapshot.GetQuantile(0.99)), snapshot.Sum.Seconds()/interval.Seconds())
	}
	return table.Flush()
}
