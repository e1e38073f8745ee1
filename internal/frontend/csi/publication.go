package csi

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"tierstore.example/tierstore/internal/clientcore"
)

const publicationFormatVersion = 1

// Publication is one volume at one target path. Each has its own mount
// process, whose mount is bound onto the target.
type Publication struct {
	FormatVersion int    `json:"format_version"`
	VolumeID      string `json:"volume_id"`
	TargetPath    string `json:"target_path"`
	IsReadOnly    bool   `json:"read_only"`
	// HasWriteBehind selects mount.AcknowledgeFsync.
	HasWriteBehind bool `json:"write_behind,omitempty"`
}

func decodePublication(data []byte) (publication Publication, err error) {
	switch err := json.Unmarshal(data, &publication); {
	case err != nil:
		return publication, fmt.Errorf("decode publication: %w: %w", err, clientcore.ErrInvalid)
	case publication.FormatVersion != publicationFormatVersion:
		return publication, fmt.Errorf("publication has format version %d, expected %d: %w", publication.FormatVersion, publicationFormatVersion, clientcore.ErrInvalid)
	case !isValidVolumeID(publication.VolumeID):
		return publication, fmt.Errorf("publication has the invalid volume ID %q: %w", publication.VolumeID, clientcore.ErrInvalid)
	}
	return publication, nil
}

// statePaths locates the files of one publication in the state directory.
type statePaths struct{ record, mountPoint, log, socket string }

const recordSuffix = ".json"

func getStatePaths(stateDirectory, targetPath string) statePaths {
	digest := sha256.Sum256([]byte(targetPath))
	base := filepath.Join(stateDirectory, fmt.Sprintf("%x", digest[:16]))
	return statePaths{record: base + recordSuffix, mountPoint: base + ".mnt", log: base + ".log", socket: base + ".sock"}
}

func readPublication(recordPath string) (Publication, error) {
	data, err := os.ReadFile(recordPath)
	if err != nil {
		return Publication{}, err
	}
	publication, err := decodePublication(data)
	if err != nil {
		return publication, fmt.Errorf("read %s: %w", recordPath, err)
	}
	return publication, nil
}

// writePublication is atomic against a crash of the driver. It needs no fsync,
// because no mount outlives the kernel.
func writePublication(recordPath string, publication Publication) error {
	data, err := json.Marshal(publication)
	if err != nil {
		return err
	}
	if err := os.WriteFile(recordPath+".tmp", data, 0o600); err != nil {
		return err
	}
	return os.Rename(recordPath+".tmp", recordPath)
}
