package router

// GetIncarnation returns the value that cluster.Node.Incarnation has once the cluster map
// knows this process. While the local replica restarts, it returns one that no map has.
func (r *Router) GetIncarnation() uint64 {
	if local := r.getReplica(); local != nil {
		return local.GetIncarnation()
	}
	return r.incarnation
}
