package audit

import (
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"tierstore.example/tierstore/internal/base/object"
)

// maxTextLength bounds each text of a record, and has room for any valid key.
const maxTextLength = object.MaxKeyLength

// Caller is the sender of a request.
type Caller struct {
	// Credential names a certificate or an S3 access key that the caller has proven to hold, and CredentialID is its serial or ID.
	Credential, CredentialID string
	// Remote is an IP address.
	Remote string
}

// Record is one line of the log. Its texts may be any bytes, and must not hold a secret or a value.
type Record struct {
	Caller
	Action, Key, Detail string
	// Result is "ok", "unknown" or an error.
	Result string
	// Version and Transaction identify a commit.
	Version     object.Timestamp
	Transaction object.TransactionID

	time      time.Time
	lostCount int64
}

// FormatResult returns the Result for err.
func FormatResult(err error) string {
	if err != nil {
		return err.Error()
	}
	return "ok"
}

// truncateTexts returns an estimate of the record's memory.
func (r *Record) truncateTexts() int {
	size := 256
	for _, text := range [...]*string{&r.Credential, &r.CredentialID, &r.Remote, &r.Action, &r.Key, &r.Detail, &r.Result} {
		if len(*text) > maxTextLength {
			*text = (*text)[:maxTextLength] + "..."
		}
		size += len(*text)
	}
	return size
}

// appendLine appends a JSON object and a newline.
func (r *Record) appendLine(line []byte, node string) []byte {
	line = append(r.time.UTC().AppendFormat(append(line, `{"time":"`...), "2006-01-02T15:04:05.000000Z"), '"')
	for _, field := range [...]struct{ name, text string }{
		{"node", node}, {"action", r.Action}, {"credential", r.Credential}, {"credential_id", r.CredentialID},
		{"remote", r.Remote}, {"key", r.Key}, {"detail", r.Detail}, {"result", r.Result},
	} {
		if field.text != "" {
			line = append(append(append(line, `,"`...), field.name...), `":"`...)
			line = append(appendText(line, field.text), '"')
		}
	}
	// A version is a string, because many JSON readers round a number above 2^53.
	if r.Version != 0 {
		line = append(strconv.AppendUint(append(line, `,"version":"`...), uint64(r.Version), 10), '"')
	}
	if r.Transaction != (object.TransactionID{}) {
		line = fmt.Appendf(line, `,"transaction":"%016x%016x"`, r.Transaction[0], r.Transaction[1])
	}
	if r.lostCount != 0 {
		line = strconv.AppendInt(append(line, `,"count":`...), r.lostCount, 10)
	}
	return append(line, "}\n"...)
}

// appendText appends the inside of a JSON string. JSON's own escapes cannot hold invalid UTF-8, and
// `jq -r` would pass them to a terminal as control characters, so such bytes are percent-encoded.
func appendText(line []byte, text string) []byte {
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		switch {
		case strings.ContainsRune(`"\`, character):
			line = append(line, '\\', text[0])
		case character == '%' || character == utf8.RuneError || !strconv.IsPrint(character):
			for _, encoded := range []byte(text[:size]) {
				line = fmt.Appendf(line, "%%%02X", encoded)
			}
		default:
			line = append(line, text[:size]...)
		}
		text = text[size:]
	}
	return line
}
