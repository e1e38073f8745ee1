package client_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/client/clienttest"
	"tierstore.example/tierstore/internal/clientwire"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/object/objecttest"
)

func getError[T any](_ T, err error) error { return err }

func TestCredentialRestrictionsApplyToEveryMethod(t *testing.T) {
	cluster, ctx := clienttest.Start(t, clienttest.Options{}), t.Context()
	admin := cluster.NewClient(t, 0)
	limited := clienttest.Connect(t, cluster.GetRestrictedConfig(0, client.Access{Prefix: "mine/"}))
	readOnly := clienttest.Connect(t, cluster.GetRestrictedConfig(0, client.Access{IsReadOnly: true}))
	secret := putObject(t, admin, "other/secret", []byte("secret"))
	putObject(t, admin, ".tierstore/admin/keys", nil)
	putObject(t, limited, "mine/key", nil)
	putObject(t, limited, ".tierstore/locks/mine/key", nil)
	requireContent(t, readOnly, "other/secret", []byte("secret"))
	probe := func(condition client.Condition) error {
		return getError(limited.Commit(ctx, client.Transaction{Conditions: []client.Condition{condition}}))
	}
	for name, err := range map[string]error{
		"get":              getError(limited.Get(ctx, "other/secret")),
		"read many":        getError(limited.ReadMany(ctx, client.ReadRequest{Key: "mine/key"}, client.ReadRequest{Key: "mine"})),
		"list":             getError(limited.List(ctx, client.ListRequest{Prefix: "mine"})),
		"list an area":     getError(limited.List(ctx, client.ListRequest{Prefix: ".tierstore/locks/"})),
		"scan":             getError(limited.Scan(ctx, "", func(client.Object) error { return nil })),
		"locate":           getError(limited.Locate(ctx, "other/secret")),
		"usage":            getError(limited.GetUsage(ctx)),
		"put":              getError(limited.PutBytes(ctx, "other/key", nil)),
		"put in an area":   getError(limited.PutBytes(ctx, ".tierstore/locks/other/key", nil)),
		"copy":             getError(limited.Apply(ctx, client.Put("mine/copy", client.CopyOf("other/secret", secret)))),
		"byte condition":   probe(client.IfBytes("other/secret", 0, []byte("s"))),
		"prefix condition": probe(client.IfPrefixUnchanged("", secret.Version)),
		"admin area":       getError(limited.PutBytes(ctx, ".tierstore/admin/mine/key", nil)),
		"read-only admin":  getError(readOnly.Get(ctx, ".tierstore/admin/keys")),
		"read-only delete": getError(readOnly.Delete(ctx, "mine/key")),
		"read-only upload": getError(readOnly.Upload(ctx, strings.NewReader(strings.Repeat("x", 1<<20)))),
	} {
		if !errors.Is(err, client.ErrPermission) {
			t.Errorf("%s = %v, expected ErrPermission", name, err)
		}
	}
	requireError(t, "revision condition", probe(client.Condition{Kind: object.IfRevision, Key: "mine/key"}), client.ErrInvalid)
	var keys []string
	for entry, err := range readOnly.ListAll(ctx, client.ListRequest{Limit: 1}) {
		requireError(t, "ListAll", err, nil)
		keys = append(keys, entry.Key)
	}
	_, err := readOnly.Scan(ctx, "", func(object client.Object) error {
		keys = append(keys, object.Key)
		return nil
	})
	if joined := strings.Join(keys, " "); err != nil || strings.Contains(joined, "admin") || strings.Count(joined, "other/secret") != 2 {
		t.Errorf("listing and scan = %q, %v; expected every key outside the admin area twice", keys, err)
	}
}

func TestAlteredTicketIsRefused(t *testing.T) {
	c, ctx := clienttest.New(t), t.Context()
	// One transaction packs both values into one block.
	_, err := c.Apply(ctx, client.Put("mine", client.Bytes(objecttest.GenerateBytes(1, 100<<10))), client.Put("other", client.Bytes(objecttest.GenerateBytes(2, 100<<10))))
	requireError(t, "Apply", err, nil)
	for name, alter := range map[string]func(*clientwire.Segment){
		"segment offset": func(s *clientwire.Segment) { s.Offset++ },
		"ticket offset":  func(s *clientwire.Segment) { s.Ticket.Offset += s.Length },
		"ticket length":  func(s *clientwire.Segment) { s.Ticket.Length, s.Length = s.Length+1, s.Length+1 },
		"block":          func(s *clientwire.Segment) { s.Ticket.Block.Random++ },
		"signature":      func(s *clientwire.Segment) { s.Ticket.Signature = nil },
	} {
		pinned, err := c.Read(ctx, client.ReadRequest{Key: "mine", Pin: true})
		requireError(t, "Read", err, nil)
		layout := pinned.GetLayout()
		requireError(t, "ReadValue", getError(c.ReadValue(ctx, layout)), nil)
		alter(&layout.GetSegments()[0])
		requireError(t, "ReadValue with an altered "+name, getError(c.ReadValue(ctx, layout)), client.ErrPermission)
		requireError(t, "Put with an altered "+name, getError(c.Apply(ctx, client.Put("copy", layout))), client.ErrPermission)
	}
}

func TestSeparateModuleUsesTheClient(t *testing.T) {
	const program = `package main

import (
	"context"
	"fmt"

	"tierstore.example/tierstore/client"
)

func main() {
	store, err := client.Open("")
	if err != nil {
		panic(err)
	}
	attributes := client.Attributes{Extended: []client.ExtendedAttribute{{Name: "n", Value: "v"}}}
	_, err = store.Apply(context.Background(), client.Put("key", client.Bytes([]byte("hello"))).WithAttributes(attributes, 0))
	object, _ := store.Get(context.Background(), "key")
	fmt.Print(string(object.Data), " ", object.Extended[0].Value, " ", err)
}
`
	root, err := filepath.Abs("..")
	requirements, modErr := os.ReadFile("../go.mod")
	sums, sumErr := os.ReadFile("../go.sum")
	module := strings.Replace(string(requirements), "module tierstore.example/tierstore", "module application", 1) +
		"\nrequire tierstore.example/tierstore v0.0.0\nreplace tierstore.example/tierstore => \"" + root + "\"\n"
	directory := t.TempDir()
	requireError(t, "write the module", errors.Join(err, modErr, sumErr, os.WriteFile(directory+"/go.mod", []byte(module), 0o600),
		os.WriteFile(directory+"/go.sum", sums, 0o600), os.WriteFile(directory+"/main.go", []byte(program), 0o600)), nil)
	command := exec.CommandContext(t.Context(), "go", "run", ".")
	command.Dir, command.Env = directory, append(os.Environ(), "TIERSTORE_CONFIG="+clienttest.Start(t, clienttest.Options{}).WriteConfig(1))
	if output, err := command.CombinedOutput(); err != nil || string(output) != "hello v <nil>" {
		t.Errorf("go run = %v: %s", err, output)
	}
}
