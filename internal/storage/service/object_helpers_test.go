package service

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

func (c *testCluster) trySubmit(transaction object.Transaction) object.Status {
	transaction.ID, transaction.Deadline = object.NewTransactionID(), c.metadata.GetLogTime().Add(10*time.Second)
	outcome, err := c.metadata.Metadata.Submit(context.Background(), &transaction)
	if err != nil {
		c.t.Errorf("Submit = %v", err)
	}
	return outcome.Status
}

func (c *testCluster) submit(mutations ...object.Mutation) {
	c.t.Helper()
	if status := c.trySubmit(object.Transaction{Mutations: mutations}); status != object.StatusApplied {
		c.t.Errorf("Submit(key %q) has status %d, expected StatusApplied", mutations[0].Key, status)
	}
}

func (c *testCluster) getRecord(key string) *object.Record {
	record, _, err := object.Lookup(context.Background(), c.metadata, key, 0)
	if err != nil {
		c.t.Fatalf("Lookup(%q) = %v", key, err)
	}
	if record == nil {
		return nil
	}
	return new(object.TreeReader).FlattenRecord(record)
}

// putObjects commits count inline objects and returns their contents by key.
func (c *testCluster) putObjects(prefix string, count, length int) map[string][]byte {
	contents := make(map[string][]byte)
	for index := range count {
		key := fmt.Sprintf("%s%05d", prefix, index)
		contents[key] = c.generateBytes(length)
		c.submit(object.Mutation{Kind: object.Put, Key: key, Value: object.NewInlineValue(contents[key])})
	}
	return contents
}

// checkObjects reads contents from cold caches. A nil content must be absent.
func (c *testCluster) checkObjects(node *testNode, contents map[string][]byte) {
	c.t.Helper()
	c.clearCaches()
	for key, data := range contents {
		if record := c.getRecord(key); (record == nil) != (data == nil) {
			c.t.Errorf("key %q exists = %t, expected %t", key, record != nil, data != nil)
		} else if record != nil {
			c.checkRead(node, testBlock{record.Value, data})
		}
	}
}

func (c *testCluster) getInlineBytes() int64 {
	usage, _ := c.metadata.GetUsage(context.Background(), 0)
	return usage.InlineBytes
}

func (c *testCluster) destageAll() {
	c.t.Helper()
	c.budget.Store(0)
	c.waitUntil("no bytes are inline", func() bool { return c.getInlineBytes() == 0 })
	c.budget.Store(1 << 40)
}

func (c *testCluster) check(request CheckRequest) CheckResult {
	c.t.Helper()
	index := slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.isRunning })
	result, err := c.nodes[index].Check(c.t.Context(), request)
	if err != nil {
		c.t.Fatalf("Check(%+v) = %v", request, err)
	}
	return result
}

// collectAfterDeadlines runs a collection once every upload deadline has passed.
func (c *testCluster) collectAfterDeadlines() CheckResult {
	c.t.Helper()
	c.metadata.AdvanceLogTime(2 * time.Minute)
	return c.check(CheckRequest{Collect: true})
}
