package driver

import (
	"fmt"
	"os"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/workload"
)

// Endpoints says how this machine reaches a tierstore cluster.
type Endpoints struct {
	// ConfigPath is a client configuration that lists the nodes of every site.
	ConfigPath string
	// MountPaths and S3URLs have an element per site, or one for whichever site
	// is asked for.
	MountPaths, S3URLs               []string
	S3AccessKeyID, S3SecretAccessKey string
}

func selectForSite(name string, values []string, site int) (string, error) {
	if len(values) != 1 && len(values) != workload.SiteCount {
		return "", fmt.Errorf("%s has %d values, expected one per site: %w", name, len(values), object.ErrInvalid)
	}
	return values[site%len(values)], nil
}

// Connect returns the stores of site. Whatever the interface, the Go client
// serves the preload, the audit and the requests to one paused node.
func (e Endpoints) Connect(interfaceName string, site int) (stores Site, err error) {
	config, err := client.LoadConfig(e.ConfigPath)
	if err != nil {
		return stores, err
	}
	var address string
	switch interfaceName {
	case workload.InterfaceMount:
		if address, err = selectForSite("--mounts", e.MountPaths, site); err == nil {
			_, err = os.Stat(address + "/.txn")
		}
	case workload.InterfaceS3:
		address, err = selectForSite("--s3-endpoints", e.S3URLs, site)
	}
	if err != nil {
		return stores, fmt.Errorf("interface %s: %w", interfaceName, err)
	}
	config.Site = site
	if stores, err = ConnectSDK(config); err != nil || interfaceName == workload.InterfaceSDK {
		return stores, err
	}
	if interfaceName == workload.InterfaceMount {
		stores.Load, stores.MaxInFlightCount = NewMountStore(address), 2*MaxMountCallCount
	} else {
		var closeS3 func()
		stores.Load, closeS3 = NewS3Store(address, e.S3AccessKeyID, e.S3SecretAccessKey, stores.Setup)
		stores.MaxInFlightCount = 2 * maxS3ConnectionCount
		closeSDK := stores.Close
		stores.Close = func() { closeS3(); closeSDK() }
	}
	stores.Isolated, stores.RatePerProcessor = stores.Load, 0
	return stores, nil
}
