package clientcore_test

import (
	"errors"
	"strings"
	"testing"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

func getError[T any](_ T, err error) error { return err }

func TestCredentialRestrictionsApplyToEveryMethod(t *testing.T) {
	cluster, ctx := clienttest.Start(t, clienttest.Options{}), t.Context()
	admin := cluster.NewClient(t, 0)
	limited := clienttest.Connect(t, cluster.GetRestrictedConfig(0, clientcore.Access{Prefix: "mine/"}))
	readOnly := clienttest.Connect(t, cluster.GetRestrictedConfig(0, clientcore.Access{IsReadOnly: true}))
	secret := putObject(t, admin, "other/secret", []byte("secret"))
	putObject(t, admin, ".tierstore/admin/keys", nil)
	putObject(t, limited, "mine/key", nil)
	putObject(t, limited, ".tierstore/locks/mine/key", nil)
	requireContent(t, readOnly, "other/secret", []byte("secret"))
	probe := func(condition clientcore.Condition) error {
		return getError(limited.Commit(ctx, clientcore.Transaction{Conditions: []clientcore.Condition{condition}}))
	}
	for name, err := range map[string]error{
		"get":              getError(limited.Get(ctx, "other/secret")),
		"read many":        getError(limited.ReadMany(ctx, clientcore.ReadRequest{Key: "mine/key"}, clientcore.ReadRequest{Key: "mine"})),
		"list":             getError(limited.List(ctx, clientcore.ListRequest{Prefix: "mine"})),
		"list an area":     getError(limited.List(ctx, clientcore.ListRequest{Prefix: ".tierstore/locks/"})),
		"scan":             getError(limited.Scan(ctx, "", func(clientcore.Object) error { return nil })),
		"locate":           getError(limited.Locate(ctx, "other/secret")),
		"put":              getError(limited.PutBytes(ctx, "other/key", nil)),
		"put in an area":   getError(limited.PutBytes(ctx, ".tierstore/locks/other/key", nil)),
		"copy":             getError(limited.Apply(ctx, clientcore.Put("mine/copy", clientcore.CopyOf("other/secret", secret)))),
		"byte condition":   probe(clientcore.IfBytes("other/secret", 0, []byte("s"))),
		"prefix condition": probe(clientcore.IfPrefixUnchanged("", secret.Version)),
		"admin area":       getError(limited.PutBytes(ctx, ".tierstore/admin/mine/key", nil)),
		"read-only admin":  getError(readOnly.Get(ctx, ".tierstore/admin/keys")),
		"read-only delete": getError(readOnly.Delete(ctx, "mine/key")),
		"read-only upload": getError(readOnly.Upload(ctx, strings.NewReader(strings.Repeat("x", 1<<20)))),
	} {
		if !errors.Is(err, clientcore.ErrPermission) {
			t.Errorf("%s = %v, expected ErrPermission", name, err)
		}
	}
	requireError(t, "revision condition", probe(clientcore.Condition{Kind: object.IfRevision, Key: "mine/key"}), clientcore.ErrInvalid)
	var keys []string
	for entry, err := range readOnly.ListAll(ctx, clientcore.ListRequest{Limit: 1}) {
		requireError(t, "ListAll", err, nil)
		keys = append(keys, entry.Key)
	}
	_, err := readOnly.Scan(ctx, "", func(object clientcore.Object) error {
		keys = append(keys, object.Key)
		return nil
	})
	if joined := strings.Join(keys, " "); err != nil || strings.Contains(joined, "admin") || strings.Count(joined, "other/secret") != 2 {
		t.Errorf("listing and scan = %q, %v; expected every key outside the admin area twice", keys, err)
	}
}

func TestAlteredCapabilityIsRefused(t *testing.T) {
	c, ctx := clienttest.New(t), t.Context()
	// One transaction packs both values into one block.
	_, err := c.Apply(ctx, clientcore.Put("mine", clientcore.Bytes(objecttest.GenerateBytes(1, 100<<10))), clientcore.Put("other", clientcore.Bytes(objecttest.GenerateBytes(2, 100<<10))))
	requireError(t, "Apply", err, nil)
	for name, alter := range map[string]func(*clientwire.Segment){
		"segment offset":    func(s *clientwire.Segment) { s.Offset++ },
		"capability offset": func(s *clientwire.Segment) { s.Capability.Offset += s.Length },
		"capability length": func(s *clientwire.Segment) { s.Capability.Length, s.Length = s.Length+1, s.Length+1 },
		"block":             func(s *clientwire.Segment) { s.Capability.Block.Random++ },
		"signature":         func(s *clientwire.Segment) { s.Capability.Signature = nil },
	} {
		pinned, err := c.Read(ctx, clientcore.ReadRequest{Key: "mine", Pin: true})
		requireError(t, "Read", err, nil)
		layout := pinned.GetLayout()
		requireError(t, "ReadValue", getError(c.ReadValue(ctx, layout)), nil)
		alter(&layout.GetSegments()[0])
		requireError(t, "ReadValue with an altered "+name, getError(c.ReadValue(ctx, layout)), clientcore.ErrPermission)
		requireError(t, "Put with an altered "+name, getError(c.Apply(ctx, clientcore.Put("copy", layout))), clientcore.ErrPermission)
	}
}
