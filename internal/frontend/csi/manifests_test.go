package csi

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

// A mount refuses callers outside its PID namespace, and does not start without CAP_SYS_PTRACE.
func TestManifestsLetMountsInspectCallers(t *testing.T) {
	for _, name := range []string{"mounter.yaml", "node.yaml"} {
		var daemonSet struct {
			Spec struct {
				Template struct {
					Spec struct {
						HasHostPID bool `yaml:"hostPID"`
						Containers []struct {
							SecurityContext struct {
								IsPrivileged bool `yaml:"privileged"`
							} `yaml:"securityContext"`
						}
					}
				}
			}
		}
		manifest, err := os.ReadFile(filepath.Join("../../../deploy/kubernetes", name))
		require.NoError(t, err)
		require.NoError(t, yaml.Unmarshal(manifest, &daemonSet))
		pod := daemonSet.Spec.Template.Spec
		require.True(t, pod.HasHostPID, "hostPID in %s", name)
		require.True(t, pod.Containers[0].SecurityContext.IsPrivileged, "privileged in %s", name)
	}
}
