package driver

import (
	"fmt"
	"os"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/workload"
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
	config, err := clientcore.LoadConfig(e.ConfigPath)
	if err != nil {
		return stores, err
	}
	var address string
	switch {
	case workload.UsesMount(interfaceName):
		address, err = selectForSite("--mounts", e.MountPaths, site)
		if err == nil {
			_, err = os.Stat(address + "/.txn")
		}
	case interfaceName == workload.InterfaceS3:
		address, err = selectForSite("--s3-endpoints", e.S3URLs, site)
	}
	if err != nil {
		return stores, fmt.Errorf("interface %s: %w", interfaceName, err)
	}
	config.Site = site
	stores, err = ConnectSDK(config)
	if err != nil || interfaceName == workload.InterfaceSDK {
		return stores, err
	}
	closeLoad, closeSDK := func() {}, stores.Close
	stores.MaxInFlightCount = 2 * maxDirectCallCount
	switch interfaceName {
	case workload.InterfaceMount:
		stores.Load, stores.MaxInFlightCount = NewMountStore(address), 2*MaxMountCallCount
	case workload.InterfaceMountDirect:
		stores.Load, closeLoad, err = NewDirectStore(address)
	default:
		stores.Load, closeLoad = NewS3Store(address, e.S3AccessKeyID, e.S3SecretAccessKey, stores.Setup)
		stores.MaxInFlightCount = 2 * maxS3ConnectionCount
	}
	if err != nil {
		closeSDK()
		return Site{}, fmt.Errorf("interface %s: %w", interfaceName, err)
	}
	stores.Close = func() {
		closeLoad()
		closeSDK()
	}
	stores.Isolated, stores.RatePerProcessor, stores.ConnectClients = stores.Load, 0, nil
	return stores, nil
}
