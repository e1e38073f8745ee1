package yamlfile

import (
	"encoding"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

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
	if target == reflect.TypeFor[time.Duration]() {
		return normalizeDuration(node, name)
	}
	switch target.Kind() {
	case reflect.Struct:
		return w.checkMapping(node, target, name)
	case reflect.Slice, reflect.Array:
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
	}
	if zero := reflect.Zero(target); zero.CanInt() || zero.CanUint() || zero.CanFloat() {
		return checkNumber(node, !zero.CanFloat(), name)
	}
	return nil
}

// normalizeDuration rewrites node in the syntax that the YAML library parses.
func normalizeDuration(node *yaml.Node, name string) error {
	duration, err := ParseDuration(node.Value)
	if err != nil {
		return fmt.Errorf("line %d: %s: %w", node.Line, name, err)
	}
	node.SetString(duration.String())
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

// getFields returns the type of each key of the struct type target.
func getFields(target reflect.Type) map[string]reflect.Type {
	fields := map[string]reflect.Type{}
	for field := range target.Fields() {
		switch key, options, _ := strings.Cut(field.Tag.Get("yaml"), ","); {
		case options == "inline":
			maps.Copy(fields, getFields(field.Type))
		case key != "" && key != "-":
			fields[key] = field.Type
		}
	}
	return fields
}

func (w schemaWalk) checkMapping(node *yaml.Node, target reflect.Type, name string) error {
	if node.Kind != yaml.MappingNode {
		return fmt.Errorf("line %d: %s must be a mapping of keys to values", node.Line, name)
	}
	fields := getFields(target)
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
