package admin

import (
	"slices"
)

// GetRelease returns the version number of the node, and whether it works beside this build. Nodes before 0.5 report
// none.
func (s *NodeStatus) GetRelease() (release string, isSupported bool) {
	if s.Release == "" {
		return "0.4 or earlier", false
	}
	return s.Release, s.Release != "0.5"
}

// checkReleases names each node that is too old for this build.
func (s *ClusterStatus) checkReleases() {
	for _, report := range slices.Concat(s.Replicas, s.Gateways) {
		if report.Status == nil {
			continue
		}
		if release, isSupported := report.Status.GetRelease(); !isSupported {
			s.addProblem("%s runs packlog %s, which does not work with %s. Upgrade it: see docs/guide/upgrade.md.",
				report.Node, release, Release)
		}
	}
}
