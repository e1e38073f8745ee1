package node

import (
	"path/filepath"
	"sync/atomic"

	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/metadata/router"
	metadata "tierstore.example/tierstore/internal/metadata/service"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/server/config"
	"tierstore.example/tierstore/internal/server/objectserver"
	storage "tierstore.example/tierstore/internal/storage/service"
)

func (n *Node) startServices() error {
	secrets, err := security.LoadSecrets(n.config.SecretFile)
	if err != nil {
		return err
	}
	n.secrets.recordSecrets(secrets)
	initialMembers := n.members.BuildInitialMap()
	diskDamage := make(chan struct{}, 1)
	var getReplica func() *replica.Replica
	if n.self.Metadata {
		n.service, err = metadata.Start(metadata.Config{
			Self: n.self.ID, Initial: initialMembers, Witnesses: n.members.GetMetadataNodes(), Directory: filepath.Join(n.config.DataDirectory, "metadata"),
			FS:      n.fs,
			Network: n.network, Logger: n.logger, Registerer: n.registry,
			Tuning:       n.config.Metadata.FitPartitions(initialMembers),
			InlineBudget: n.config.GetInlineBudget(), MemoryLimit: n.config.GetMemoryLimit(), DiskDamage: diskDamage,
			Reserve: n.reserve,
		})
		if err != nil {
			return err
		}
		n.addCloser(func() { n.service.Close() })
		getReplica = n.service.GetReplica
	}
	// Records, which include small values, get a quarter of the memory tier.
	recordCacheBytes := n.config.GetMemoryCache() / 4
	// The initial members may all have been replaced.
	seedMembers := n.members.BuildMap(func(member *config.Member) bool { return !member.Joined || !member.Removed })
	// The router starts before the store.
	var openedStore atomic.Pointer[storage.Store]
	n.router = router.New(router.Config{
		Self: n.self.ID, Initial: seedMembers, IsJoined: n.self.Joined, Network: n.network, GetReplica: getReplica,
		CacheBytes: recordCacheBytes, Logger: n.logger, Registerer: n.registry,
		IsDiskStalled: func() bool { return openedStore.Load() != nil && openedStore.Load().IsDiskStalled() },
	})
	n.addCloser(func() { n.router.Close() })
	n.network.SetMapSource(n.router)
	blockDisks, cacheDisk := n.openDisks()
	n.store, err = storage.Open(storage.Config{
		BlockDisks: blockDisks, CacheDisk: cacheDisk, Owner: n.getOwner(),
		Self: n.self.ID, Directory: n.config.DataDirectory, FS: n.fs, Network: n.network, Cluster: n.router, Metadata: n.router,
		Logger: n.logger, Registerer: n.registry, Tuning: n.config.Storage, DiskDamage: diskDamage,
		MemoryCacheBytes: n.config.GetMemoryCache() - recordCacheBytes, DiskCacheBytes: n.config.GetDiskCache(),
		PartitionInlineBudget: func() int64 { return n.config.GetInlineBudget() / int64(max(len(n.router.GetMap().Partitions), 1)) },
	})
	if err != nil {
		return err
	}
	openedStore.Store(n.store)
	n.closers = append(n.closers, n.store.Close)
	if n.service != nil {
		n.service.SetPackWriter(n.store.WritePack)
	}
	n.server, err = objectserver.New(objectserver.Config{
		Self: n.self.ID, Network: n.network, Metadata: n.router, Cluster: n.router, IsServing: n.router.IsServing,
		GetDirectory: n.router.GetDirectory, Storage: n.store, Secrets: secrets.Keys, Logger: n.logger, Registerer: n.registry, Limits: n.config.GetLimits(),
		SpoolDirectory: n.config.DataDirectory, FaultHints: n.router, SlowLog: n.slowLog, Hotspots: n.hotspots, Audit: n.audit,
	})
	if err != nil {
		return err
	}
	n.addCloser(n.server.Close)
	return nil
}
