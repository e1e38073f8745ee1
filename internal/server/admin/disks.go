package admin

import "slices"

// assessDisks adds the risks of full disks and of replaced writes, and the first reason for which metadata has stopped on a node.
func (s *ClusterStatus) assessDisks() {
	s.addFinding(&s.Risks, "take no new data until objects are deleted from their full disk", func(r *NodeReport) bool {
		return r.Status != nil && r.Status.IsDiskFull
	})
	s.addFinding(&s.Risks, "hold writes, perhaps acknowledged, that voters with old disks have replaced; move their metadata/replaced-entries-* files elsewhere",
		func(r *NodeReport) bool { return r.Status != nil && r.Status.ReplacedEntriesPath != "" })
	hasFailure := func(r NodeReport) bool { return r.Status != nil && r.Status.Failure != "" }
	if first := slices.IndexFunc(s.Nodes, hasFailure); first >= 0 {
		predicate := "have stopped a metadata replica (" + s.Nodes[first].Status.Failure + ")"
		s.addFinding(&s.Risks, predicate, func(r *NodeReport) bool { return hasFailure(*r) })
	}
}
