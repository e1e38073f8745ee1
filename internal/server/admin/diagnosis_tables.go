package admin

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"tierstore.example/tierstore/internal/base/hotspot"
	"tierstore.example/tierstore/internal/base/slowlog"
)

// Table is a part of a Diagnosis, as the terminal and the page show it.
type Table struct {
	ID, Title string
	Columns   []string
	// Rows end with a user's name, whose length then moves no other column.
	Rows [][]string
}

// FormatMilliseconds returns duration in milliseconds, without the unit.
func FormatMilliseconds(duration time.Duration) string {
	return fmt.Sprintf("%.2f", float64(duration)/float64(time.Millisecond))
}

func formatRate(rate float64) string {
	if rate > 0 && rate < 10 {
		return fmt.Sprintf("%.1f", rate)
	}
	return fmt.Sprintf("%.0f", rate)
}

func buildHotspotTable(id, title, nameColumn string, items []hotspot.Item) Table {
	table := Table{ID: id, Title: title, Columns: []string{"Reads/s", "Writes/s", "Failed/s", "Bytes/s", nameColumn}}
	for _, item := range items {
		table.Rows = append(table.Rows, []string{
			formatRate(item.Reads), formatRate(item.Writes), formatRate(item.Failures), FormatBytes(int64(item.Bytes)), item.Name,
		})
	}
	return table
}

func (d *Diagnosis) buildSlowRequestTable() Table {
	table := Table{
		ID: "slow-requests", Title: "Slowest requests of the last minute",
		Columns: []string{"Age", "Node", "Operation", "Count", "ms", "Stages", "Result", "Client", "Key"},
	}
	for _, entry := range d.SlowRequests {
		table.Rows = append(table.Rows, []string{
			entry.Age.Round(time.Second).String(), entry.Node, entry.Operation, strconv.FormatUint(entry.Count, 10),
			strconv.FormatInt(entry.Duration.Milliseconds(), 10), entry.FormatStages(), cmp.Or(entry.Result, "-"), entry.Client, cmp.Or(entry.Key, "-"),
		})
	}
	return table
}

func (d *Diagnosis) buildDiskTable() Table {
	table := Table{ID: "disks", Title: "Slowest disks, as mean/p99 in ms", Columns: []string{"Node", "Read", "Write", "Sync", "Calls", "Directory"}}
	for _, disk := range d.Disks {
		row, callCount := []string{disk.Node}, uint64(0)
		for _, calls := range disk.Calls {
			cell := "-"
			if calls.Count > 0 {
				cell = FormatMilliseconds(calls.Mean) + "/" + FormatMilliseconds(calls.P99)
			}
			row, callCount = append(row, cell), callCount+calls.Count
		}
		table.Rows = append(table.Rows, append(row, strconv.FormatUint(callCount, 10), disk.Directory))
	}
	return table
}

// BuildTables returns every table, also those without rows.
func (d *Diagnosis) BuildTables() []Table {
	return []Table{
		d.buildSlowRequestTable(), d.buildDiskTable(),
		buildHotspotTable("keys", "Hottest keys", "Key", d.Keys),
		buildHotspotTable("prefixes", "Hottest prefixes", "Prefix", d.Prefixes),
		buildHotspotTable("clients", "Busiest clients", "Client", d.Clients),
	}
}

// DescribeOmission returns a sentence if d lacks keys, and otherwise "".
func (d *Diagnosis) DescribeOmission() string {
	if d.HasWithheldKeys {
		return "Nodes that cannot check for revoked credentials show no keys."
	}
	return ""
}

// WriteText writes up to maxRowCount rows of each table that has any. d is nil if the node is of an earlier release.
func (d *Diagnosis) WriteText(output io.Writer, maxRowCount int) error {
	if d == nil || maxRowCount == 0 {
		return nil
	}
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	shortened := *d
	shortened.SlowRequests = slowlog.SelectSlowest(slices.Clone(d.SlowRequests), maxRowCount)
	for _, table := range shortened.BuildTables() {
		if len(table.Rows) > 0 {
			fmt.Fprintf(writer, "\n%s\n%s\n", table.Title, strings.ToUpper(strings.Join(table.Columns, "\t")))
		}
		for _, row := range table.Rows[:min(len(table.Rows), maxRowCount)] {
			fmt.Fprintln(writer, strings.Join(row, "\t"))
		}
	}
	if omission := d.DescribeOmission(); omission != "" {
		fmt.Fprintf(writer, "\n%s\n", omission)
	}
	return writer.Flush()
}
