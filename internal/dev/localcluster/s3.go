package localcluster

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"strconv"

	"github.com/google/renameio/v2"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3"
)

const s3AccessKeyName = "dev"

func getS3Address(firstPort int) string {
	return net.JoinHostPort(loopbackHost, strconv.Itoa(firstPort+portsPerNode-1))
}

// GetS3URLs returns the S3 endpoints of site, indexed like its nodes.
func (c *Cluster) GetS3URLs(site int) (urls []string) {
	scheme := "http://"
	if settings := c.Options.Settings.S3; settings != nil && settings.TLSCertificateFile != "" {
		scheme = "https://"
	}
	for _, port := range c.ports[site] {
		urls = append(urls, scheme+getS3Address(port))
	}
	return urls
}

// GetS3AccessKey returns an unrestricted access key of the running cluster,
// which the first call creates.
func (c *Cluster) GetS3AccessKey(ctx context.Context) (s3.AccessKey, error) {
	store, err := clientcore.Open(c.GetAdminConfigPath())
	if err != nil {
		return s3.AccessKey{}, err
	}
	defer store.Close()
	keys, err := s3.ListAccessKeys(ctx, store)
	if err != nil {
		return s3.AccessKey{}, err
	}
	for _, key := range keys {
		if key.Name == s3AccessKeyName && key.Access == (clientcore.Access{}) {
			return key, nil
		}
	}
	return s3.CreateAccessKey(ctx, store, s3AccessKeyName, clientcore.Access{})
}

// GetS3EnvironmentPath returns the shell script that points AWS tools at site.
func (c *Cluster) GetS3EnvironmentPath(site int) string {
	return filepath.Join(c.Directory, fmt.Sprintf("s3-%d.env", site))
}

// WriteS3Environments writes the file at GetS3EnvironmentPath for each site.
func (c *Cluster) WriteS3Environments(ctx context.Context) error {
	key, err := c.GetS3AccessKey(ctx)
	for site := 0; site < cluster.SiteCount && err == nil; site++ {
		script := fmt.Sprintf("%sexport AWS_ENDPOINT_URL=%s\nexport AWS_DEFAULT_REGION=us-east-1\nexport AWS_EC2_METADATA_DISABLED=true\n",
			key.FormatEnvironment(), c.GetS3URLs(site)[0])
		err = renameio.WriteFile(c.GetS3EnvironmentPath(site), []byte(script), 0o600)
	}
	return err
}
