package object_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"tierstore.example/tierstore/internal/base/object"
)

func TestSpaceUseOfEachKindOfWrite(t *testing.T) {
	small, large := object.NewInlineValue([]byte("x")), object.NewInlineValue(make([]byte, 5000))
	extended := object.Attributes{Extended: []object.ExtendedAttribute{{Name: "user.a", Value: "b"}}}
	copied, deleted := object.Mutation{Key: "b", Value: large, ReusesBlocks: true}, object.Mutation{Kind: object.Delete}
	deletionMark := object.Attributes{Extended: []object.ExtendedAttribute{{Name: "deleted"}}}
	type mutations = []object.Mutation
	for expected, cases := range map[object.SpaceUse]map[string]mutations{
		object.AddsNothing: {
			"conditions alone": nil,
			"delete":           {deleted},
			"mark a deletion":  {{Key: "present/", Attributes: deletionMark}},
			"truncate":         {{Kind: object.Truncate, Key: "a"}},
			"empty a file":     {{Key: "present"}},
			"change the mode":  {{Kind: object.SetAttributes, Key: "a"}},
			"relayout":         {{Kind: object.Relayout, Key: "a", Value: large}},
			"large lock tables": {
				{Key: object.ReservedPrefix + "locks/a", Value: large}, {Key: object.ReservedPrefix + "file-locks/a", Value: large},
			},
			"lock": {{Key: object.ReservedPrefix + "locks/a", Value: small}},
		},
		object.MovesData: {"rename": {copied, deleted}, "rename an empty file": {{Key: "b"}, deleted}},
		object.AddsData: {
			"create an empty file": {{Key: "a"}},
			"create a counter":     {{Kind: object.Add, Key: "a"}},
			"append":               {{Kind: object.Append, Key: "present", Value: small}},
			"put beside a delete":  {deleted, {Key: "a", Value: small}},
			"mark a new directory": {{Key: "a/", Attributes: deletionMark}},
			"add a mark":           {{Key: "present/", Attributes: deletionMark, Overwrite: object.KeepAttributes}},
			"directory attribute":  {{Key: "present/", Attributes: extended}},
			"copy":                 {copied},
			"extended attribute":   {{Kind: object.SetAttributes, Key: "a", Attributes: extended}},
			"large reserved value": {{Key: object.ReservedPrefix + "uploads/a", Value: large}},
		},
	} {
		for name, changes := range cases {
			conditions := []object.Condition{{Kind: object.IfExists, Key: "present"}, {Kind: object.IfExists, Key: "present/"}, {Kind: object.IfVersion, Key: "a"}}
			transaction := object.Transaction{Conditions: conditions, Mutations: changes}
			assert.Equal(t, expected, transaction.GetSpaceUse(), name)
		}
	}
}

func TestEmptyingAFileAddsNothingUnderEachConditionOfPresence(t *testing.T) {
	for _, kind := range []object.ConditionKind{
		object.IfVersion, object.IfRevision, object.IfExists, object.IfFileID, object.IfGeneration, object.IfSize, object.IfAccess, object.IfUnreserved,
	} {
		transaction := object.Transaction{Conditions: []object.Condition{{Kind: kind, Key: "a", Version: 1}}, Mutations: []object.Mutation{{Key: "a"}}}
		assert.Equal(t, object.AddsNothing, transaction.GetSpaceUse(), "condition kind %d", kind)
	}
}
