package clientcore

import (
	"context"
	"errors"
	"fmt"

	"tierstore.example/tierstore/internal/base/object"
)

// CreateDirectory creates the directory key with the mode and owner of access, unless it exists or the credential
// cannot write it. A Put gives the missing directories above its key its own owner, and this gives them none.
func (c *Client) CreateDirectory(ctx context.Context, key string, access Attributes) error {
	_, err := c.Commit(ctx, Transaction{Conditions: []Condition{IfAbsent(key)}, Mutations: []Mutation{
		Put(key, Value{}).WithAttributes(Attributes{}, 0), SetAttributes(key, access.GetAccess(), object.SetAccess),
	}})
	if err == nil || errors.Is(err, ErrConflict) || errors.Is(err, ErrPermission) {
		return nil
	}
	return fmt.Errorf("create directory %q: %w", key, err)
}
