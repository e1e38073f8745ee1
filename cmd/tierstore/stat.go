package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// objectReport is the output of stat.
type objectReport struct {
	Key  string `json:"key"`
	Size int64  `json:"size"`
	// The version is a JSON string because it may exceed 53 bits.
	Version    clientcore.Version    `json:"version,string"`
	Mode       uint32                `json:"mode"`
	UID        uint32                `json:"uid"`
	GID        uint32                `json:"gid"`
	Modified   string                `json:"modified"`
	Expiry     *expiryReport         `json:"expiry,omitempty"`
	Attributes map[string]string     `json:"attributes,omitempty"`
	Locations  *clientcore.Locations `json:"locations,omitempty"`
}

// expiryReport describes a TTL.
type expiryReport struct {
	TTLSeconds       float64 `json:"ttl_seconds"`
	RemainingSeconds float64 `json:"remaining_seconds"`
}

// newExpiryReport returns nil for a permanent object. In a snapshot it has the time that remained then.
func newExpiryReport(ctx context.Context, state *clientcore.Snapshot, info *clientcore.Info) (_ *expiryReport, err error) {
	expiry, hasTTL := info.GetExpiry()
	if !hasTTL {
		return nil, nil
	}
	var remaining time.Duration
	if at := state.GetVersion(); at == 0 {
		remaining, _, err = state.GetClient().GetRemainingTTL(ctx, info)
	} else {
		var jumps object.TimeJumps
		jumps, err = state.GetClient().ReadTimeJumps(ctx)
		remaining = jumps.PostponeExpiry(expiry, at).GetRemaining(at)
	}
	return &expiryReport{expiry.TTL.Seconds(), remaining.Truncate(time.Millisecond).Seconds()}, err
}

func formatSeconds(seconds float64) string {
	return time.Duration(seconds * float64(time.Second)).Round(time.Millisecond).String()
}

func newStatCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "stat KEY",
		Short: "Describe an object",
		Example: `  tierstore stat seatmaps/LH400
  tierstore stat --locations --json videos/safety.mp4`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeKey,
	}
	showsLocations := command.Flags().Bool("locations", false, "show the nodes that store and cache the object")
	isJSON := command.Flags().Bool("json", false, "print one JSON object")
	return attachReader(command, func(command *cobra.Command, state *clientcore.Snapshot, arguments []string) error {
		if *showsLocations && state.GetVersion() != 0 {
			return fmt.Errorf("--locations describes only the current version: %w", clientcore.ErrInvalid)
		}
		info, err := state.Stat(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		report := objectReport{
			Key: arguments[0], Size: info.Size, Version: info.Version, Mode: info.Mode, UID: info.UID, GID: info.GID,
			Modified: formatWallTime(info.ModifyTime), Attributes: make(map[string]string),
		}
		for _, attribute := range info.Extended {
			report.Attributes[attribute.Name] = attribute.Value
		}
		report.Expiry, err = newExpiryReport(command.Context(), state, &info)
		if err != nil {
			return err
		}
		if *showsLocations {
			locations, err := state.GetClient().Locate(command.Context(), report.Key)
			if err != nil {
				return err
			}
			report.Locations = &locations
		}
		if *isJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(report)
		}
		_, err = io.WriteString(command.OutOrStdout(), formatObjectReport(&report, info.Extended))
		return err
	})
}

func formatObjectReport(report *objectReport, attributes []clientcore.ExtendedAttribute) string {
	text := fmt.Sprintf("key:       %s\nsize:      %d\nversion:   %d\nmodified:  %s\nmode:      %#o\nowner:     %d:%d\n",
		formatKey(report.Key), report.Size, report.Version, report.Modified, report.Mode, report.UID, report.GID)
	if expiry := report.Expiry; expiry != nil {
		text += fmt.Sprintf("ttl:       %s left of %s\n", formatSeconds(expiry.RemainingSeconds), formatSeconds(expiry.TTLSeconds))
	}
	for _, attribute := range attributes {
		text += fmt.Sprintf("attribute: %s=%q\n", formatKey(attribute.Name), attribute.Value)
	}
	if locations := report.Locations; locations != nil {
		text += strings.TrimSpace(fmt.Sprintf("executors: %s\n%s", strings.Join(locations.Executors, " "), locations.Description)) + "\n"
	}
	return text
}
