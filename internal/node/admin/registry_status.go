package admin

import "slices"

// compareRegistries names each node that does not enforce the newest known registry.
func (s *ClusterStatus) compareRegistries() {
	reports := slices.DeleteFunc(slices.Concat(s.Replicas, s.Gateways), func(report NodeReport) bool {
		return report.Status == nil || report.Status.Registry == nil
	})
	newest, owner := s.localRegistry, "this machine"
	for _, report := range reports {
		if registry := report.Status.Registry; newest == nil || registry.Revision > newest.Revision {
			newest, owner = registry, report.Node.String()
		}
	}
	if local := s.localRegistry; local != nil && !local.HasSameContent(*newest) {
		s.addProblem("The registry of this machine (revision %d) is older than that of %s (revision %d). Run 'packlog "+
			"credentials sync'. If they still differ, copy that registry.toml here.",
			local.Revision, owner, newest.Revision)
	}
	for _, report := range reports {
		if registry := report.Status.Registry; !registry.HasSameContent(*newest) {
			s.addProblem("%s may accept revoked credentials: its registry (revision %d) differs from that of %s "+
				"(revision %d). Run 'packlog credentials sync'. If they still differ, copy the newest registry.toml "+
				"to it.", report.Node, registry.Revision, owner, newest.Revision)
		}
	}
}
