package csi

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"

	"github.com/container-storage-interface/spec/lib/go/csi"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount"
)

// A volume ID has at most 128 bytes: the directory, a slash and a name.
const maxVolumeDirectoryLength = 63

var plainNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// getPlainName maps name, which may be any text, to one path segment. A plain
// name cannot collide with a digest, which is longer.
func getPlainName(name string) string {
	if !plainNamePattern.MatchString(name) {
		return fmt.Sprintf("%x", sha256.Sum256([]byte(name)))
	}
	return name
}

func getVolumeID(volumeDirectory, name string) string {
	return volumeDirectory + "/" + getPlainName(name)
}

func isValidVolumeID(volumeID string) bool {
	return fs.ValidPath(volumeID) && volumeID != "." && !strings.HasPrefix(volumeID+"/", clientcore.ReservedPrefix)
}

// checkVolumeExists also proves that the store is reachable.
func checkVolumeExists(ctx context.Context, store *clientcore.Client, volumeID string) (err error) {
	var marker clientcore.Info
	if !isValidVolumeID(volumeID) {
		err = clientcore.ErrNotFound
	} else {
		marker, err = store.Stat(ctx, volumeID+"/")
	}
	if _, isFilling := marker.GetExtended(fillingAttribute); isFilling {
		err = fmt.Errorf("it does not have the content of its source yet: %w", clientcore.ErrConflict)
	}
	if err != nil {
		return fmt.Errorf("find volume %q: %w", volumeID, err)
	}
	return nil
}

// supportedMountFlags are "ro" and the flags that describe every mount anyway.
var supportedMountFlags = []string{"ro", "rw", "noatime", "nosuid", "nodev"}

// validateCapabilities accepts every access mode of a file system volume.
func validateCapabilities(capabilities ...*csi.VolumeCapability) error {
	for _, capability := range capabilities {
		if capability.GetMount() == nil || capability.GetAccessMode().GetMode() == csi.VolumeCapability_AccessMode_UNKNOWN {
			return fmt.Errorf("a volume capability needs an access mode and the access type mount, not block: %w", clientcore.ErrInvalid)
		}
		for index, flag := range capability.GetMount().GetMountFlags() {
			if !slices.Contains(supportedMountFlags, flag) {
				// The CSI specification forbids logging the flag, which may be a secret.
				return fmt.Errorf("mount flag %d is not one of %v: %w", index, supportedMountFlags, clientcore.ErrInvalid)
			}
		}
	}
	return nil
}

func isReadOnlyCapability(capability *csi.VolumeCapability) bool {
	mode := capability.GetAccessMode().GetMode()
	return mode == csi.VolumeCapability_AccessMode_SINGLE_NODE_READER_ONLY || mode == csi.VolumeCapability_AccessMode_MULTI_NODE_READER_ONLY ||
		slices.Contains(capability.GetMount().GetMountFlags(), "ro")
}

// acknowledgeParameter is the value of the mounts' flag --acknowledge, in a storage class or among the attributes of a volume.
const acknowledgeParameter = "acknowledge"

// hasWriteBehind takes the parameters or the context of a volume.
func hasWriteBehind(parameters map[string]string) (bool, error) {
	text, isSet := parameters[acknowledgeParameter]
	if !isSet {
		return false, nil
	}
	var acknowledgment mount.Acknowledgment
	err := acknowledgment.Set(text)
	return acknowledgment == mount.AcknowledgeFsync, err
}
