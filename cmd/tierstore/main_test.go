package main

import (
	"io"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	exampleInvocationPattern = regexp.MustCompile(`\btierstore ([a-z][^|;#\n]*)`)
	longFlagPattern          = regexp.MustCompile(` --([a-z][a-z-]*)`)
)

func checkExamples(t *testing.T, command *cobra.Command) {
	invocations := exampleInvocationPattern.FindAllStringSubmatch(command.Example, -1)
	if len(invocations) == 0 && !command.Hidden {
		t.Errorf("%s has no example", command.CommandPath())
	}
	for _, invocation := range invocations {
		target, _, err := command.Root().Find(strings.Fields(invocation[1]))
		if err != nil {
			t.Errorf("example %q: %v", invocation[0], err)
			continue
		}
		for _, flag := range longFlagPattern.FindAllStringSubmatch(invocation[1], -1) {
			if target.Flag(flag[1]) == nil {
				t.Errorf("example %q uses the unknown flag --%s", invocation[0], flag[1])
			}
		}
	}
	for _, subcommand := range command.Commands() {
		checkExamples(t, subcommand)
	}
}

func TestEveryCommandHasAValidExample(t *testing.T) {
	for _, command := range newRootCommand().Commands() {
		checkExamples(t, command)
	}
}

func TestUnknownSubcommandFails(t *testing.T) {
	root := newRootCommand()
	root.SetOut(io.Discard)
	root.SetArgs([]string{"credential", "revok", "name"})
	if err := root.Execute(); err == nil || !strings.Contains(err.Error(), "revok") {
		t.Errorf("Execute(credential revok) = %v, expected an error that names the subcommand", err)
	}
}

func TestEveryDurationFlagAcceptsDays(t *testing.T) {
	for commands := newRootCommand().Commands(); len(commands) > 0; commands = commands[1:] {
		command := commands[0]
		commands = append(commands, command.Commands()...)
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			if flag.Value.Type() == "duration" && (flag.Value.Set("7d") != nil || flag.Value.String() != "168h0m0s") {
				t.Errorf("%s --%s 7d = %v, expected 168h0m0s", command.CommandPath(), flag.Name, flag.Value)
			}
		})
	}
}
