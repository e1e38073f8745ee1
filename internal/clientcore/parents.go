package clientcore

import (
	"context"
	"errors"
	"fmt"

	"tierstore.example/tierstore/internal/base/object"
)

// CreateDirectory creates the directory key with the mode and owner of access, unless it exists or the credential
// cannot write it. A Put gives the missing directories above its key its own owner, and this gives them none.
// It does nothing if one of conditions fails.
func (c *Client) CreateDirectory(ctx context.Context, key string, access Attributes, conditions ...Condition) error {
	_, err := c.Commit(ctx, Transaction{Conditions: append([]Condition{IfAbsent(key)}, conditions...), Mutations: []Mutation{
		Put(key, Value{}).WithAttributes(Attributes{}, 0), SetAttributes(key, access.GetAccess(), object.SetAccess),
	}})
	if err == nil || errors.Is(err, ErrConflict) || errors.Is(err, ErrPermission) {
		return nil
	}
	return fmt.Errorf("create directory %q: %w", key, err)
}
