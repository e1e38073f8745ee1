package csi

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestDeleteVolumeRemovesOnlyItsOwnDirectory(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	// The documented credential of a driver is limited to its volume prefix.
	store := clienttest.Connect(t, cluster.GetRestrictedConfig(0, clientcore.Access{Prefix: "volumes/"}))
	controller := &controllerService{store: store, volumeDirectory: "volumes"}
	_, err := controller.CreateVolume(t.Context(), newCreateRequest("data"))
	require.NoError(t, err)
	mutations := []clientcore.Mutation{clientcore.Put("volumes/data-2/kept", clientcore.Value{})}
	for index := range 2*deleteBatchSize + 1 {
		mutations = append(mutations, clientcore.Put(fmt.Sprintf("volumes/data/%d/%d", index%7, index), clientcore.Value{}))
	}
	_, err = store.Apply(t.Context(), mutations...)
	require.NoError(t, err)

	_, err = controller.CreateVolume(t.Context(), newCreateRequest("data-2"))
	requireCode(t, err, codes.AlreadyExists)
	for _, volumeID := range []string{"volumes/data", "volumes/data", "volumes/data-2", "volumes/"} {
		_, err = controller.DeleteVolume(t.Context(), &csi.DeleteVolumeRequest{VolumeId: volumeID})
		require.NoError(t, err)
	}
	page, err := store.List(t.Context(), clientcore.ListRequest{Prefix: "volumes/", After: "volumes/"})
	if err != nil || len(page.Entries) != 2 || page.Entries[1].Key != "volumes/data-2/kept" {
		t.Fatalf("List(volumes/) = %d entries, %v, expected data-2/ and its file", len(page.Entries), err)
	}
	if _, err := controller.readRecord(t.Context(), "volumes/data"); !errors.Is(err, clientcore.ErrNotFound) {
		t.Errorf("readRecord after the deletion: %v, expected ErrNotFound", err)
	}
}

func FuzzVolumeName(f *testing.F) {
	for _, name := range []string{"pvc-1", "..", "../other", "a/b", strings.Repeat("n", 128)} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		volumeID := getVolumeID(strings.Repeat("d", maxVolumeDirectoryLength), name)
		if !isValidVolumeID(volumeID) || strings.Count(volumeID, "/") != 1 || len(volumeID) > 128 {
			t.Errorf("getVolumeID(name=%q) = %q, expected one segment and at most 128 bytes", name, volumeID)
		}
	})
}

func FuzzPublication(f *testing.F) {
	for _, version := range []int{publicationFormatVersion, publicationFormatVersion + 1} {
		seed, _ := json.Marshal(Publication{FormatVersion: version, VolumeID: "volumes/data"})
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if publication, err := decodePublication(data); err == nil && (publication.FormatVersion != publicationFormatVersion || !isValidVolumeID(publication.VolumeID)) {
			t.Errorf("decodePublication(%q) accepted %+v", data, publication)
		}
	})
}

func FuzzVolumeRecord(f *testing.F) { codectest.FuzzMessage(f, volumeRecord{capacityBytes: 1 << 30}) }
