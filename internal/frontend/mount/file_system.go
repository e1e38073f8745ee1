package mount

import (
	"cmp"
	"os"
	"sync"
	"sync/atomic"

	"github.com/maypok86/otter/v2"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/direct"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/throttle"
	"tierstore.example/tierstore/internal/frontend/mount/view"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
	"tierstore.example/tierstore/internal/frontend/mount/writebehind"
)

// sharedState is what every part of a file system uses. It does not change once requests are served.
type sharedState struct {
	volume       *volume.Volume
	transactions *view.Directory
	nodes        *kernelcache.Table
	cache        *kernelcache.Cache
	sizes        volume.NodeSizes
	server       *fusedevice.Server
	mountPoint   string
	// deviceNumber identifies the file system in mount tables.
	deviceNumber uint64
	isReadOnly   bool
}

// nameServer answers the requests that look up or change the entries of directories.
type nameServer struct {
	*sharedState
	walks             walkTable
	prefetches        prefetchLimiter
	upwardLinkReaders upwardLinkReaders
	// hiddenDirectories has, by key, the FileID of each directory that was recently shown under an alias.
	hiddenDirectories *otter.Cache[string, uint64]
	// contention is active while that of any DirectoryLock is.
	contention throttle.ExpiringFlag
}

// attributeServer answers the requests that read or change attributes, which may name no descriptor.
type attributeServer struct {
	*sharedState
	names            *nameServer
	encodeStatistics func() []byte
}

// fileServer answers the requests that open, use and lock files.
type fileServer struct {
	*sharedState
	names      *nameServer
	largeFiles throttle.LargeFileLimiter
}

// directoryServer answers the requests on open directories.
type directoryServer struct {
	*sharedState
	names *nameServer
	// offsetMemory is the size of all directoryOffsets, and pageMemory that of the descriptors' current pages.
	offsetMemory, pageMemory atomic.Int64
	// directoryMutex guards directories, which is indexed by handle ID.
	directoryMutex sync.Mutex
	directories    map[uint64]*openDirectory
}

// fileSystem passes each request of the kernel to one of its servers, and hands their state to a successor.
type fileSystem struct {
	*sharedState
	names      *nameServer
	attributes *attributeServer
	files      *fileServer
	listings   *directoryServer
	direct     *direct.Server
	operations [fusedevice.OpcodeCount]operation
	cleanup    cleanupSchedule

	version, controlSocket string
	handover               handoverStatus
	restart                restartRecords
	// lossMemory is nil without write-behind or a supervisor.
	lossMemory *writebehind.LossMemory
	// lockEpochs is nil without write-behind.
	lockEpochs    *lockEpochs
	failureCounts [len(countedErrnos)]atomic.Uint64
}

// newFileSystem takes device.
func newFileSystem(config *Config, v *volume.Volume, device *os.File) (*fileSystem, error) {
	shared := &sharedState{
		volume: v, transactions: view.NewDirectory(v),
		mountPoint: config.mountPoint, deviceNumber: config.scope.DeviceNumber, isReadOnly: config.scope.IsReadOnly,
	}
	names := &nameServer{sharedState: shared, hiddenDirectories: newHiddenDirectoryCache()}
	fs := &fileSystem{
		sharedState: shared, names: names, files: &fileServer{sharedState: shared, names: names},
		listings: &directoryServer{sharedState: shared, names: names, directories: make(map[uint64]*openDirectory)},
		cleanup:  cleanupSchedule{nextCheckAt: clock.Now() + backend.OpenFileCheckInterval, nextRenewalAt: clock.Now() + backend.FirstRenewalTime},
		version:  config.Version, controlSocket: config.scope.ControlSocket,
	}
	fs.attributes = &attributeServer{sharedState: shared, names: names, encodeStatistics: fs.encodeStatistics}
	fs.operations = fs.newOperations()
	if config.Acknowledgment == AcknowledgeFsync {
		fs.enableWriteBehind()
	}
	fs.files.largeFiles.MaxRequestCount = int32(v.Store.Limits.Read / readMemoryPerLargeRequest)
	v.Store.Locks, fs.nodes = fs.files.newLockManager(), kernelcache.NewTable(fs.files.getTrees())
	fs.nodes.LimitNodes(cmp.Or(config.maxNodeCount, int(v.Store.Limits.Nodes/kernelcache.NodeSize)))
	var err error
	fs.server, err = fusedevice.NewServer(device, v.Store.Timeout, fs.handleAndCountRequest)
	if err != nil {
		return nil, err
	}
	fs.server.EnableAdmission(names.isKnownDirectoryLookup)
	fs.cache = kernelcache.New(fs.nodes, kernelcache.Config{
		Context: v.Store.Context, Client: v.Store.Client, Kernel: fs.server, BackgroundMutex: &v.Store.BackgroundMutex,
		MountPoint: fs.mountPoint, DeviceNumber: fs.deviceNumber,
	})
	fs.sizes = volume.NodeSizes{Volume: v, Cache: fs.cache}
	fs.direct = direct.NewServer(direct.Config{
		Volume: v, Names: directNames{names}, Nodes: fs.nodes, Cache: fs.cache, Device: fs.server, IsReadOnly: fs.isReadOnly,
	})
	return fs, nil
}
