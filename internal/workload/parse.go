package workload

import (
	"bytes"
	"encoding"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"tierstore.example/tierstore/internal/object"
)

// MaxFileSize is the largest workload file in bytes.
const MaxFileSize = 1 << 20

// ReadFile returns the text of the workload file at path, for Parse.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, MaxFileSize+1))
}

// Overrides replace fields of a workload file. Nil and empty fields do not.
type Overrides struct {
	Interface        string
	Rate             *float64
	Seed             *int64
	Warmup, Duration *Duration
	// OmitFaults removes all faults.
	OmitFaults bool
}

// Parse decodes and validates a workload file. Errors wrap object.ErrInvalid.
func Parse(text []byte, overrides Overrides) (*Workload, error) {
	workload, err := decodeWorkload(text)
	if err == nil {
		overrides.applyTo(workload)
		err = workload.validate()
	}
	if err == nil {
		return workload, nil
	}
	if !errors.Is(err, object.ErrInvalid) {
		err = fmt.Errorf("%w: %w", err, object.ErrInvalid)
	}
	return nil, err
}

func (o Overrides) applyTo(workload *Workload) {
	if o.Interface != "" {
		workload.Interface = o.Interface
	}
	assignIfSet(&workload.Rate, o.Rate)
	assignIfSet(&workload.Seed, o.Seed)
	assignIfSet(&workload.Warmup, o.Warmup)
	assignIfSet(&workload.Duration, o.Duration)
	if o.OmitFaults {
		workload.Faults = nil
	}
}

func assignIfSet[T any](destination, source *T) {
	if source != nil {
		*destination = *source
	}
}

func decodeWorkload(text []byte) (*Workload, error) {
	if len(text) > MaxFileSize {
		return nil, fmt.Errorf("the file exceeds %d bytes", MaxFileSize)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	var document, extra yaml.Node
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty")
	} else if err != nil {
		return nil, fmt.Errorf("%w (YAML takes no tabs, no-break spaces or Markdown fences as layout)", err)
	}
	if err := decoder.Decode(&extra); !errors.Is(err, io.EOF) && (err != nil || extra.Content[0].ShortTag() != "!!null") {
		return nil, errors.New("the file has more than one YAML document")
	}
	workload := &Workload{}
	if err := (schemaWalk{}).checkNode(document.Content[0], reflect.TypeOf(workload), "the workload"); err != nil {
		return nil, err
	}
	return workload, document.Decode(workload)
}

// schemaWalk lowers the case of keys and rejects what the YAML library would
// ignore or truncate: unknown keys, empty entries and fractional integers. It
// holds the nodes visited, so aliases cost no more than their anchors.
type schemaWalk map[schemaVisit]bool

type schemaVisit struct {
	node   *yaml.Node
	target reflect.Type
}

func (w schemaWalk) checkNode(node *yaml.Node, target reflect.Type, name string) error {
	if target.Kind() == reflect.Pointer {
		target = target.Elem()
	}
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	visit := schemaVisit{node, target}
	if w[visit] || node.ShortTag() == "!!null" {
		return nil
	}
	w[visit] = true
	if scalar, isScalar := reflect.New(target).Interface().(encoding.TextUnmarshaler); isScalar {
		if err := scalar.UnmarshalText([]byte(node.Value)); err != nil {
			return fmt.Errorf("line %d: %s: %w", node.Line, name, err)
		}
		return nil
	}
	switch target.Kind() {
	case reflect.Struct:
		return w.checkMapping(node, target, name)
	case reflect.Slice:
		if node.Kind != yaml.SequenceNode {
			return fmt.Errorf("line %d: %s must be a list", node.Line, name)
		}
		for _, element := range node.Content {
			if element.ShortTag() == "!!null" {
				return fmt.Errorf("line %d: %s has an empty entry", element.Line, name)
			}
			if err := w.checkNode(element, target.Elem(), "an entry of "+name); err != nil {
				return err
			}
		}
	case reflect.Int, reflect.Int64, reflect.Float64:
		return checkNumber(node, target.Kind() != reflect.Float64, name)
	}
	return nil
}

func checkNumber(node *yaml.Node, isInteger bool, name string) error {
	// A quoted number is a number, and a leading zero does not make it octal.
	node.Style, node.Tag, node.Value = 0, "", strings.TrimSpace(node.Value)
	for len(node.Value) > 1 && node.Value[0] == '0' && node.Value[1] >= '0' && node.Value[1] <= '9' {
		node.Value = node.Value[1:]
	}
	var number float64
	if err := node.Decode(&number); err != nil || math.IsNaN(number) || math.IsInf(number, 0) {
		return fmt.Errorf("line %d: %s is %q, expected a number", node.Line, name, node.Value)
	}
	if isInteger && number != math.Trunc(number) {
		return fmt.Errorf("line %d: %s is %q, expected an integer", node.Line, name, node.Value)
	}
	return nil
}

func (w schemaWalk) checkMapping(node *yaml.Node, target reflect.Type, name string) error {
	if node.Kind != yaml.MappingNode {
		return fmt.Errorf("line %d: %s must be a mapping of keys to values", node.Line, name)
	}
	fields := map[string]reflect.Type{}
	for field := range target.Fields() {
		if tag := field.Tag.Get("yaml"); tag != "" && tag != "-" {
			fields[tag] = field.Type
		}
	}
	for index := 0; index < len(node.Content); index += 2 {
		key, value := node.Content[index], node.Content[index+1]
		key.Value = strings.ToLower(strings.TrimSpace(key.Value))
		fieldType, isKnown := fields[key.Value]
		switch {
		case key.ShortTag() == "!!merge" && value.Kind == yaml.SequenceNode:
			fieldType = reflect.SliceOf(target)
		case key.ShortTag() == "!!merge":
			fieldType = target
		case !isKnown:
			return fmt.Errorf("line %d: unknown key %q in %s, expected one of %s",
				key.Line, key.Value, name, strings.Join(slices.Sorted(maps.Keys(fields)), ", "))
		}
		if err := w.checkNode(value, fieldType, key.Value); err != nil {
			return err
		}
	}
	return nil
}
