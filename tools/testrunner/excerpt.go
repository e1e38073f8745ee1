package main

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

const (
	excerptLineCount = 20
	maxLineLength    = 240
	maxExcerptCount  = 6
)

// crashPattern matches the first line of a report by the runtime or the race detector.
var crashPattern = regexp.MustCompile(`^(panic: |fatal error: |runtime: |SIG[A-Z]+: |(==\d+==|FATAL: )?(ERROR: )?ThreadSanitizer|WARNING: DATA RACE)`)

// extractExcerpts returns the start of a failed job's crash report, and the end of the output of each failed test
// that has no failed subtest. If there is neither, it returns the end of the job's output.
func extractExcerpts(jobName string, events []event, failedTests []string) (excerpts []string) {
	getLines := func(isSelected func(event) bool) []string {
		var text strings.Builder
		for _, e := range events {
			if isSelected(e) && !strings.HasPrefix(e.Output, "=== ") {
				text.WriteString(e.Output)
			}
		}
		return slices.Collect(strings.Lines(text.String()))
	}
	// test2json may attribute a crash to a test that has passed.
	allLines := getLines(func(event) bool { return true })
	if index := slices.IndexFunc(allLines, crashPattern.MatchString); index >= 0 {
		title := fmt.Sprintf("%s, start of the crash report", jobName)
		excerpts = append(excerpts, formatExcerpt(title, allLines[index:min(len(allLines), index+2*excerptLineCount)]))
	}
	getTail := func(lines []string) []string { return lines[max(0, len(lines)-excerptLineCount):] }
	for _, test := range failedTests {
		if !slices.ContainsFunc(failedTests, func(other string) bool { return strings.HasPrefix(other, test+"/") }) {
			excerpts = append(excerpts, formatExcerpt(jobName+" "+test, getTail(getLines(func(e event) bool { return e.Test == test }))))
		}
	}
	if len(excerpts) == 0 {
		excerpts = append(excerpts, formatExcerpt(jobName, getTail(allLines)))
	}
	return excerpts
}

func formatExcerpt(title string, lines []string) string {
	text := "---- " + title + "\n"
	for _, line := range lines {
		text += fmt.Sprintf("%.*s\n", maxLineLength, strings.TrimSuffix(line, "\n"))
	}
	return text
}

// printExcerpts repeats the failures for a reader who sees only the end of the output, so the first one comes last.
// The first lines of the crash reports follow once more, because a report's own end does not name its cause.
func (r *report) printExcerpts(output io.Writer) {
	excerpts := r.excerpts[:min(len(r.excerpts), maxExcerptCount)]
	for _, excerpt := range slices.Backward(excerpts) {
		fmt.Fprint(output, excerpt)
	}
	for _, excerpt := range slices.Backward(excerpts) {
		if lines := slices.Collect(strings.Lines(excerpt)); len(lines) > 1 && crashPattern.MatchString(lines[1]) {
			fmt.Fprint(output, "crash: ", lines[1])
		}
	}
}
