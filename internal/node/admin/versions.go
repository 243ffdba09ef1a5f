package admin

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// GetRelease returns the version number of the node, and whether it works beside this build. Nodes before 0.5 report
// only the versions of their formats, which are equal for the gateways of 0.3 and 0.4.
func (s *NodeStatus) GetRelease() (release string, isSupported bool) {
	switch {
	case s.Release != "":
		return s.Release, true
	case s.LinkVersions.Max == 0:
		return "0.1", false
	case s.LinkVersions.Max < wire.LinkVersion3:
		return "0.2", false
	case s.Replica == nil:
		return "0.3-0.4", true
	case s.Replica.MaxRulesVersion.GetLogPart() < wire.RulesVersion3:
		return "0.3", false
	}
	return "0.4", true
}

// checkReleases names each node that is too old for this build.
func (s *ClusterStatus) checkReleases() {
	for _, report := range slices.Concat(s.Replicas, s.Gateways) {
		if report.Status == nil {
			continue
		}
		if release, isSupported := report.Status.GetRelease(); !isSupported {
			s.addProblem("%s runs packlog %s, which does not work with %s. Upgrade all nodes at once: see "+
				"docs/guide/upgrade.md.", report.Node, release, Release)
		}
	}
}

// lacksProbes reports whether every node that answers is too old to send a test write.
func (s *ClusterStatus) lacksProbes() bool {
	return !slices.ContainsFunc(slices.Concat(s.Replicas, s.Gateways), func(report NodeReport) bool {
		if report.Status == nil {
			return false
		}
		_, isSupported := report.Status.GetRelease()
		return isSupported || report.Status.Probe != nil
	})
}
