package admin

import (
	"cmp"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// GetLinkVersions returns the link versions of the node, which release 2d8a5a7 does not report.
func (s *NodeStatus) GetLinkVersions() wire.LinkVersionRange {
	return cmp.Or(s.LinkVersions, wire.LinkVersionRange{Min: 1, Max: 1})
}

// checkLinkVersions names each node that is too old for a link with another node.
func (s *ClusterStatus) checkLinkVersions() {
	reports := slices.DeleteFunc(slices.Concat(s.Replicas, s.Gateways), func(report NodeReport) bool {
		return report.Status == nil
	})
	for _, report := range reports {
		versions := report.Status.GetLinkVersions()
		index := slices.IndexFunc(reports, func(other NodeReport) bool {
			return other.Status.GetLinkVersions().Min > versions.Max
		})
		if index >= 0 {
			s.addProblem("%s has link version %s and %s has %s, so they refuse each other. Upgrade %[1]s: see "+
				"CHANGELOG.md.",
				report.Node, versions, reports[index].Node, reports[index].Status.GetLinkVersions())
		}
	}
}
