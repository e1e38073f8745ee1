package client_test

import (
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// describeLayout spells out t with its field names, but without the names of its struct types.
func describeLayout(t types.Type) string {
	var parts []string
	switch underlying := t.Underlying().(type) {
	case *types.Pointer:
		return "*" + describeLayout(underlying.Elem())
	case *types.Slice:
		return "[]" + describeLayout(underlying.Elem())
	case *types.Signature:
		return "func" + describeLayout(underlying.Params()) + describeLayout(underlying.Results())
	case *types.Tuple:
		for variable := range underlying.Variables() {
			parts = append(parts, describeLayout(variable.Type()))
		}
	case *types.Struct:
		for field := range underlying.Fields() {
			parts = append(parts, strings.ToLower(field.Name())+" "+describeLayout(field.Type()))
		}
	default:
		return types.Unalias(t).String()
	}
	return "{" + strings.Join(parts, "; ") + "}"
}

func TestConversionsKeepLayout(t *testing.T) {
	fileSet := token.NewFileSet()
	var files []*ast.File
	for _, name := range runGo(t, "list", "-f", `{{join .GoFiles "\n"}}`) {
		file, err := parser.ParseFile(fileSet, name, nil, 0)
		require.NoError(t, err)
		files = append(files, file)
	}
	config := types.Config{Importer: importer.ForCompiler(fileSet, "gc", func(path string) (io.ReadCloser, error) {
		return os.Open(runGo(t, "list", "-export", "-f", "{{.Export}}", path)[0])
	})}
	info := &types.Info{Instances: make(map[*ast.Ident]types.Instance)}
	_, err := config.Check("client", fileSet, files, info)
	require.NoError(t, err)

	callCount := 0
	for function, instance := range info.Instances {
		position := fileSet.Position(function.Pos())
		if strings.HasPrefix(function.Name, "convert") && position.Filename != "convert.go" {
			to, from := instance.TypeArgs.At(0), instance.TypeArgs.At(1)
			assert.Equal(t, describeLayout(from), describeLayout(to), "conversion at %v", position)
			callCount++
		}
	}
	require.Positive(t, callCount)
}
