package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"testing"

	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestBackupIsOneSnapshotDuringWrites(t *testing.T) {
	const accountCount = 500
	source, destination := clienttest.New(t), clienttest.New(t)
	ctx, stop := context.WithCancel(t.Context())
	transfer := func(step int) error {
		_, err := source.Apply(t.Context(), clientcore.Add(fmt.Sprint("accounts/", step%accountCount), 5), clientcore.Add(fmt.Sprint("accounts/", step*7%accountCount), -5))
		return err
	}
	for step := range accountCount {
		if err := transfer(step); err != nil {
			t.Fatal(err)
		}
	}
	var writer sync.WaitGroup
	writer.Go(func() {
		for step := 0; ctx.Err() == nil && transfer(step) == nil; step++ {
			continue
		}
	})
	var archive bytes.Buffer
	written, err := Write(t.Context(), source, "", &archive)
	stop()
	writer.Wait()
	if err != nil || written.ObjectCount != accountCount+1 {
		t.Fatalf("Write = %+v, %v", written, err)
	}
	if restored, err := Restore(t.Context(), destination, &archive, Options{}); err != nil || restored != written {
		t.Fatalf("Restore = %+v, %v; expected %+v", restored, err, written)
	}
	total := 0
	for index := range accountCount {
		account, err := destination.Get(t.Context(), fmt.Sprint("accounts/", index))
		balance, parseErr := strconv.Atoi(string(account.Data))
		total += balance
		if err != nil || parseErr != nil {
			t.Fatal(err, parseErr)
		}
	}
	if total != 0 {
		t.Errorf("restored balances add up to %d, expected 0", total)
	}
}

func newSmallArchive(t testing.TB) []byte {
	store := clienttest.New(t)
	var archive bytes.Buffer
	if _, err := store.PutBytes(t.Context(), "a/b", []byte("content")); err != nil {
		t.Fatal(err)
	}
	if _, err := Write(t.Context(), store, "", &archive); err != nil {
		t.Fatal(err)
	}
	return archive.Bytes()
}

func TestEveryDamagedOrMissingByteIsDetected(t *testing.T) {
	archive := newSmallArchive(t)
	if _, err := Verify(bytes.NewReader(archive)); err != nil {
		t.Fatal(err)
	}
	for index := range archive {
		damaged := bytes.Clone(archive)
		damaged[index] ^= 3
		for _, input := range [][]byte{damaged, archive[:index]} {
			if _, err := Verify(bytes.NewReader(input)); !errors.Is(err, clientcore.ErrCorrupt) && !errors.Is(err, clientcore.ErrInvalid) {
				t.Errorf("Verify(%d bytes, fault at offset %d) = %v", len(input), index, err)
			}
		}
	}
}

func FuzzRecord(f *testing.F) { codectest.FuzzMessage(f, record{kind: kindEntry, key: "key"}) }

func FuzzVerify(f *testing.F) {
	f.Add(newSmallArchive(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		if summary, err := Verify(bytes.NewReader(data)); err == nil && summary.ObjectBytes > int64(len(data)) {
			t.Errorf("Verify accepted %d content bytes in %d bytes of input", summary.ObjectBytes, len(data))
		}
	})
}
