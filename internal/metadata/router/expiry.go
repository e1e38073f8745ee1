package router

import (
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/expiry"
)

// startExpiry starts the deletion of expired objects on a metadata node.
func (r *Router) startExpiry() {
	r.expiry = expiry.New(expiry.Config{
		Metadata: r, GetFirstExecutors: r.getFirstExecutors, AdvanceLog: r.AdvanceSnapshot,
		IsMember: func() bool {
			local := r.getReplica()
			return local != nil && local.IsServing()
		},
		TakeStartJumps: func() object.TimeJumps {
			if local := r.getReplica(); local != nil && local.IsServing() {
				return local.TakeStartJumps()
			}
			return nil
		},
		Logger: r.config.Logger, Registerer: r.config.Registerer,
	})
	r.group.Go(func() { r.expiry.Run(r.ctx) })
}
