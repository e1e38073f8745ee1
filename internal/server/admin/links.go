package admin

import (
	"fmt"
	"slices"

	"tierstore.example/tierstore/internal/base/cluster"
)

// assessLinks adds a risk for each direction of a relayed link, because the loss of the third site would then stop the cluster.
func (s *ClusterStatus) assessLinks() {
	for source := range cluster.SiteCount {
		for target := range cluster.SiteCount {
			predicate := fmt.Sprintf("reach site %d only through site %d", target, cluster.GetThirdSite(source, target))
			s.addFinding(&s.Risks, predicate, func(r *NodeReport) bool {
				return r.Site == source && r.Status != nil && slices.Contains(r.Status.RelayedSites, target)
			})
		}
	}
}
