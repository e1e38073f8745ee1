package target

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/dev/bench/driver"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/rpc/clientconfig"
)

// gateways is one S3 process per site. Like a mount, each uses only its site.
type gateways struct{ commands []*exec.Cmd }

// start fills in the S3 fields of endpoints.
func (g *gateways) start(ctx context.Context, c *localcluster.Cluster, binary string, endpoints *driver.Endpoints) error {
	key, err := c.GetS3AccessKey(ctx)
	if err != nil {
		return fmt.Errorf("get an S3 access key: %w", err)
	}
	endpoints.S3AccessKeyID, endpoints.S3SecretAccessKey = key.ID, key.Secret
	for site := range cluster.SiteCount {
		// A gateway reads the access keys, which takes an administrator's credential.
		config, configPath := c.BuildClientConfig(site, c.GetAdminCredentialPath()), filepath.Join(c.Directory, fmt.Sprintf("bench-s3-%d.yaml", site))
		config.Nodes = slices.DeleteFunc(config.Nodes, func(node clientconfig.Node) bool { return node.Site != site })
		if err := yamlfile.Save(configPath, config); err != nil {
			return err
		}
		command := exec.Command(binary, "s3", "--config", configPath, "--listen", "127.0.0.1:0")
		command.Stderr, command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		stdout, err := command.StdoutPipe()
		if err == nil {
			err = command.Start()
		}
		if err != nil {
			return fmt.Errorf("start the S3 gateway of site %d: %w", site, err)
		}
		g.commands = append(g.commands, command)
		line, err := bufio.NewReader(stdout).ReadString('\n')
		if err != nil {
			return fmt.Errorf("read the address of the S3 gateway of site %d: %w", site, err)
		}
		endpoints.S3URLs = append(endpoints.S3URLs, strings.TrimSpace(line[strings.LastIndex(line, " ")+1:]))
	}
	return nil
}

func (g *gateways) getCPUSeconds() (total float64, err error) {
	for _, command := range g.commands {
		seconds, err := GetProcessCPUSeconds(command.Process.Pid)
		if err != nil {
			return 0, err
		}
		total += seconds
	}
	return total, nil
}

// GetProcessCPUSeconds returns the user and system time of a process.
func GetProcessCPUSeconds(pid int) (float64, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	stat, err := process.Stat()
	return stat.CPUTime(), err
}

func (g *gateways) stop() {
	for _, command := range g.commands {
		_ = command.Process.Kill()
		_ = command.Wait() // It reports the signal.
	}
}
