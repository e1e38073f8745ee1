package s3_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/frontend/mount"
)

func writeTree(t *testing.T, directory string) {
	for name, size := range map[string]int{"empty": 0, "a b+ü%/c=d&e": 100, "x/y/z": 100 << 10, "large": 17 << 20} {
		path := filepath.Join(directory, "tree", name)
		require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, objecttest.GenerateBytes(0, size), 0o644)))
		// The AWS CLI uploads a file again if it is newer than the object's whole second.
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	}
}

// TestOutsideClients runs each of the AWS CLI, rclone, boto3 and the SDK for JavaScript that is installed.
func TestOutsideClients(t *testing.T) {
	hasMount := mount.CheckAvailable() == nil
	c, key := startCluster(t, localcluster.Options{RoundTrips: localcluster.DefaultRoundTrips, Mount: hasMount})
	for index, tool := range []struct{ probe, interpreter, script string }{
		{"command -v aws curl", "bash", "awscli.sh"},
		{"command -v rclone", "bash", "rclone.sh"},
		{"python3 -c 'import boto3'", "python3", "boto3_client.py"},
		{`node -e 'require("@aws-sdk/client-s3")'`, "node", "javascript_client.cjs"},
	} {
		const siteCount = 3
		site := index % siteCount
		t.Run(tool.script, func(t *testing.T) {
			t.Parallel()
			if exec.Command("sh", "-c", tool.probe).Run() != nil {
				t.Skipf("%s failed", tool.probe)
			}
			script, err := filepath.Abs(filepath.Join("testdata", tool.script))
			require.NoError(t, err)
			command := exec.Command(tool.interpreter, script)
			command.Dir = t.TempDir()
			writeTree(t, command.Dir)
			// The tool sees no other credential, endpoint or proxy.
			command.Env = []string{
				"PATH=" + os.Getenv("PATH"), "HOME=" + command.Dir, "LC_ALL=C.UTF-8", "AWS_EC2_METADATA_DISABLED=true", "AWS_DEFAULT_REGION=us-east-1",
				"AWS_ENDPOINT_URL=" + c.GetS3URLs(site)[0], "AWS_ACCESS_KEY_ID=" + key.ID, "AWS_SECRET_ACCESS_KEY=" + key.Secret,
				"AWS_REGION=us-east-1", "NODE_PATH=" + os.Getenv("NODE_PATH"),
			}
			if hasMount {
				command.Env = append(command.Env, "MOUNT_DIRECTORY="+c.GetMountPath(site))
			}
			if output, err := command.CombinedOutput(); err != nil {
				t.Fatalf("%s: %v\n%s", tool.script, err, output)
			}
		})
	}
}
