package yamlfile

import (
	"errors"
	"strings"
	"testing"

	"tierstore.example/tierstore/internal/base/object"
)

type document struct {
	Size   Size `yaml:"size"`
	counts `yaml:",inline"`
}

type counts struct {
	Count uint16 `yaml:"count,omitempty"`
}

func TestDecodeReadsIntegersAsDecimal(t *testing.T) {
	for _, text := range []string{"count: 10", "count: 010", "count: '10'", "Count: 10.0"} {
		var actual document
		if err := Decode([]byte(text), &actual); err != nil || actual.Count != 10 {
			t.Errorf("Decode(%q) = %d, %v, expected 10", text, actual.Count, err)
		}
	}
}

func TestDecodeAcceptsFilesAsPeopleSaveThem(t *testing.T) {
	for _, text := range []string{
		"size: 4096", "size: 4KiB\n", "size: 4 KiB\r\n", "\ufeffsize: 4kib\r\n", "---\nsize: '4 KIB' # comment\n---\n",
		"\xff\xfes\x00i\x00z\x00e\x00:\x00 \x004\x00K\x00i\x00B\x00",
	} {
		var actual document
		if err := Decode([]byte(text), &actual); err != nil || actual.Size != 4096 {
			t.Errorf("Decode(%q) = %d, %v, expected 4096", text, actual.Size, err)
		}
	}
}

func TestDecodeNamesTheCauseOfAnError(t *testing.T) {
	for text, expected := range map[string]string{
		"":                         "empty",
		"sise: 1":                  "sise",
		"size: 1\nsize: 2":         "already defined",
		"size: 1,5GiB":             "comma",
		"count: 1.5":               "expected an integer",
		"size: 1\nSIZE: 2":         "already defined",
		"size: -1":                 `"-1"`,
		"size: 4 bananas":          "4 bananas",
		"size: 9EiB":               "9EiB",
		"size: 1\n---\nsize: 2":    "after its first",
		"size: 1\n---\nsize: [[[2": "after its first",
	} {
		if err := Decode([]byte(text), new(document)); !errors.Is(err, object.ErrInvalid) || !strings.Contains(err.Error(), expected) {
			t.Errorf("Decode(%q) = %v, expected ErrInvalid with %q", text, err, expected)
		}
	}
}

func FuzzSize(f *testing.F) {
	f.Add("1.5 GiB")
	f.Add("1025")
	f.Fuzz(func(t *testing.T, text string) {
		var first, second Size
		if first.Set(text) != nil {
			return
		}
		if err := second.Set(first.String()); err != nil || first < 0 || first < 1<<53 && second != first {
			t.Fatalf("size %q = %d, printed as %q = %d, %v", text, first, first, second, err)
		}
	})
}
