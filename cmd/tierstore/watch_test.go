package main

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// startWatch returns the function that reads the command's next line.
func startWatch(t *testing.T, arguments ...string) func() watchLine {
	reader, writer := io.Pipe()
	ctx, cancel := context.WithCancel(t.Context())
	command := newRootCommand()
	command.SetArgs(append([]string{"watch", "--json"}, arguments...))
	command.SetOut(writer)
	go func() { writer.CloseWithError(command.ExecuteContext(ctx)) }()
	t.Cleanup(func() { cancel(); _, _ = io.Copy(io.Discard, reader) })
	lines := bufio.NewReader(reader)
	return func() (line watchLine) {
		data, err := lines.ReadBytes('\n')
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(data, &line))
		return line
	}
}

func TestWatchResumesAfterEachLine(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	s := objectShell{t, cluster.WriteConfig(0)}
	config := "--config=" + cluster.WriteConfig(1)
	s.runCommand(nil, "", "put", "a/before")
	readLine := startWatch(t, "a/", config)
	lines := []watchLine{readLine()}
	require.Equal(t, "progress", lines[0].Kind)
	s.runCommand(nil, "", "put", "outside")
	s.runCommand(nil, "123", "put", "a/b/c/\xff")
	s.runCommand(nil, "", "rm", "a/before")
	for _, expected := range []string{"put a/b/", "put a/b/c/", "put a/b/c/\ufffd", "delete a/before"} {
		line := readLine()
		require.Equal(t, expected, line.Kind+" "+line.Key)
		lines = append(lines, line)
	}
	require.Equal(t, []bool{true, true, false}, []bool{lines[1].HasMore, lines[2].HasMore, lines[3].HasMore})
	require.Equal(t, "a/b/c/\xff", string(lines[3].KeyBase64))
	for index, line := range lines {
		readLine := startWatch(t, "a/", config, "--after", line.Cursor)
		require.Equal(t, "progress", readLine().Kind)
		for _, expected := range lines[index+1:] {
			require.Equal(t, expected, readLine())
		}
	}

	for _, cursor := range []string{"", "0", "x", "12.", "12.!", "18446744073709551615"} {
		s.runCommand(clientcore.ErrInvalid, "", "watch", "--after", cursor)
	}
	s.runCommand(clientcore.ErrInvalid, "", "watch", ".tierstore/admin/")
	cluster.Metadata.AdvanceLogTime(2 * object.EventRetention)
	s.runCommand(nil, "", "put", "later")
	s.runCommand(clientcore.ErrExpired, "", "watch", "--after", lines[0].Cursor)
}
