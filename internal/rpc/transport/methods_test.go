package transport

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMethodNumbersAreUnique(t *testing.T) {
	fileSet := token.NewFileSet()
	file, err := parser.ParseFile(fileSet, "methods.go", nil, 0)
	require.NoError(t, err)
	table, err := new(types.Config).Check("transport", fileSet, []*ast.File{file}, nil)
	require.NoError(t, err)
	namesByNumber := make(map[string]string)
	for _, name := range table.Scope().Names() {
		if constant, isConstant := table.Scope().Lookup(name).(*types.Const); isConstant {
			number := constant.Val().String()
			require.Empty(t, namesByNumber[number], "%s repeats method number %s", name, number)
			namesByNumber[number] = name
		}
	}
	require.Equal(t, "methodPiece", namesByNumber["255"])
}
