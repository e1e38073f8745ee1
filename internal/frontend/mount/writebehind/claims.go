package writebehind

import (
	"context"
	"slices"
	"strings"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// A batch fails if the store no longer has the states that its transactions have read. So while a transaction
// reads those, or is committed directly, a claim keeps the mount's other transactions away from its keys.

// claim lists the keys of one transaction.
type claim struct {
	// isMutated has the keys of the conditions too, with the value false.
	isMutated map[string]bool
	prefixes  []string
	// isDirect says that the transaction is never queued. Two such transactions leave their order to the store.
	isDirect bool
	done     chan struct{}
}

func newClaim(transaction *clientcore.Transaction, isDirect bool) *claim {
	c := &claim{isMutated: make(map[string]bool), isDirect: isDirect, done: make(chan struct{})}
	for index := range transaction.Conditions {
		if condition := &transaction.Conditions[index]; condition.Kind == object.IfPrefixUnchanged {
			c.prefixes = append(c.prefixes, condition.Key)
		} else {
			c.addReadKey(condition.Key)
		}
	}
	for index := range transaction.Mutations {
		mutation := transaction.Mutations[index].GetWireMutation()
		c.isMutated[mutation.Key] = true
		if directory := getDirectory(mutation.Key); directory != "" && (needsReservation(mutation.Kind) || mutation.Kind == object.Delete) {
			c.addReadKey(directory)
		}
	}
	return c
}

func (c *claim) addReadKey(key string) {
	if _, isListed := c.isMutated[key]; !isListed {
		c.isMutated[key] = false
	}
}

// changesKeyOf reports whether c mutates a key that other uses.
func (c *claim) changesKeyOf(other *claim) bool {
	for key, isMutated := range c.isMutated {
		if !isMutated {
			continue
		}
		_, isUsed := other.isMutated[key]
		if isUsed || slices.ContainsFunc(other.prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) {
			return true
		}
	}
	return false
}

// acquireClaim waits for the earlier claims that conflict with c. releaseClaim must follow, also after an error.
func (q *Queue) acquireClaim(ctx context.Context, c *claim) error {
	q.mutex.Lock()
	earlierClaims := slices.Clone(q.claims)
	q.claims = append(q.claims, c)
	q.mutex.Unlock()
	for _, earlier := range earlierClaims {
		if c.isDirect && earlier.isDirect || !c.changesKeyOf(earlier) && !earlier.changesKeyOf(c) {
			continue
		}
		if err := waitFor(ctx, earlier.done); err != nil {
			return err
		}
	}
	return nil
}

func (q *Queue) releaseClaim(c *claim) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.Index(q.claims, c)
	q.claims = slices.Delete(q.claims, index, index+1)
	close(c.done)
}
