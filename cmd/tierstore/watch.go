package main

import (
	"bufio"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"tierstore.example/tierstore/internal/clientcore"
)

// watchCursor follows all events of version or, if key is set, only those through key.
type watchCursor struct {
	version clientcore.Version
	key     string
}

func (c watchCursor) String() string {
	if c.key == "" {
		return strconv.FormatUint(uint64(c.version), 10)
	}
	return fmt.Sprintf("%d.%s", c.version, base64.RawURLEncoding.EncodeToString([]byte(c.key)))
}

func parseWatchCursor(text string) (watchCursor, error) {
	number, encodedKey, hasKey := strings.Cut(text, ".")
	version, versionErr := strconv.ParseUint(number, 10, 64)
	key, keyErr := base64.RawURLEncoding.DecodeString(encodedKey)
	if versionErr != nil || keyErr != nil || version <= 1 || hasKey && len(key) == 0 {
		return watchCursor{}, fmt.Errorf("--after is %q, expected a cursor that watch has printed, or a version: %w", text, clientcore.ErrInvalid)
	}
	return watchCursor{clientcore.Version(version), string(key)}, nil
}

// watchLine is a line of the output of watch.
type watchLine struct {
	Cursor string `json:"cursor"`
	Kind   string `json:"kind"`
	Key    string `json:"key,omitempty"`
	// KeyBase64 is set for a key that JSON cannot represent.
	KeyBase64 []byte             `json:"key_base64,omitempty"`
	Version   clientcore.Version `json:"version"`
	Size      *int64             `json:"size,omitempty"`
	// HasMore says that another event of the same transaction follows.
	HasMore bool `json:"more,omitempty"`
}

type watchPrinter struct {
	output *bufio.Writer
	isJSON bool
	// cursor is that of the last line.
	cursor watchCursor
}

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch [PREFIX]",
		Short: "Print every committed change under a prefix, in order",
		Long: `Print every committed change under a prefix, in order. Each line has a cursor, from which --after resumes in any site
without a gap or a repeat. A progress line is printed at the start and after about 5 s without a change.`,
		Example: `  tierstore watch bookings/
  tierstore watch bookings/ --after 7371223654400000000 --json`,
		Args: cobra.MaximumNArgs(1),
	}
	after := command.Flags().String("after", "", "cursor or version to resume from (default: now)")
	isJSON := command.Flags().Bool("json", false, "print each line as a JSON object")
	return attachClient(command, func(command *cobra.Command, store *clientcore.Client, arguments []string) (err error) {
		printer := watchPrinter{output: bufio.NewWriter(command.OutOrStdout()), isJSON: *isJSON}
		if command.Flags().Changed("after") {
			if printer.cursor, err = parseWatchCursor(*after); err != nil {
				return err
			}
		}
		access, err := store.GetAccess(command.Context())
		if err != nil {
			return err
		}
		prefix, start := access.Prefix, printer.cursor.version
		if len(arguments) > 0 {
			prefix = arguments[0]
		}
		if printer.cursor.key != "" {
			start--
		}
		watcher, err := store.Watch(command.Context(), prefix, start)
		if err != nil {
			return err
		}
		for batch := (clientcore.EventBatch{Cursor: watcher.GetCursor()}); err == nil; batch, err = watcher.Next(command.Context()) {
			if err := printer.printBatch(batch); err != nil {
				return err
			}
		}
		return fmt.Errorf("after cursor %v: %w", printer.cursor, err)
	})
}

func (p *watchPrinter) printBatch(batch clientcore.EventBatch) error {
	if len(batch.Events) == 0 {
		if batch.Cursor >= p.cursor.version {
			p.cursor = watchCursor{version: batch.Cursor}
		}
		p.printLine(watchLine{Kind: "progress", Version: p.cursor.version})
	}
	for index, event := range batch.Events {
		if event.Version == p.cursor.version && event.Key <= p.cursor.key {
			continue
		}
		line := watchLine{Kind: "put", Key: event.Key, Version: event.Version, Size: &event.Size}
		if event.IsDelete {
			line.Kind, line.Size = "delete", nil
		}
		p.cursor = watchCursor{version: event.Version}
		if line.HasMore = index+1 < len(batch.Events) && batch.Events[index+1].Version == event.Version; line.HasMore {
			p.cursor.key = event.Key
		}
		p.printLine(line)
	}
	return p.output.Flush()
}

// printLine leaves an error to the next Flush.
func (p *watchPrinter) printLine(line watchLine) {
	line.Cursor = p.cursor.String()
	if !utf8.ValidString(line.Key) {
		line.KeyBase64 = []byte(line.Key)
	}
	switch {
	case p.isJSON:
		_ = json.NewEncoder(p.output).Encode(line)
	case line.Key == "":
		_, _ = io.WriteString(p.output, line.Kind+"\t\t"+line.Cursor+"\n")
	default:
		_, _ = io.WriteString(p.output, line.Kind+"\t"+formatKey(line.Key)+"\t"+line.Cursor+"\n")
	}
}
