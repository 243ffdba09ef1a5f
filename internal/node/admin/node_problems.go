package admin

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/config"
)

// The thresholds of a problem. deploy/alerts.yml has the same or earlier ones.
const (
	minHealthyAvailableBytes = 1 << 30
	minCertificateValidity   = 14 * 24 * time.Hour
	maxClockErrorSeconds     = 5
	maxArchiveLagSeconds     = 60
	maxStandbyLagSeconds     = 5
)

// evaluateNode completes report and adds the problems of its node.
func (s *ClusterStatus) evaluateNode(report *NodeReport) {
	report.Role = getRole(report)
	status := report.Status
	if status == nil {
		s.addProblem("%s gives no status: %s", report.Node, report.Error)
		return
	}
	switch reason := status.GetUnreadyReason(); {
	case reason != "":
		s.addProblem("%s is not ready: %s", report.Node, reason)
	case s.Primary != nil && status.Replica != nil && status.Replica.View != s.View && !report.isReplaced:
		s.addProblem("%s is in view %d, not %d: check its network path to the primary.",
			report.Node, status.Replica.View, s.View)
	}
	s.checkGateway(report.Node, status)
	if status.Replica != nil {
		report.Lag = s.CommitOp - min(status.Replica.AppliedOp, s.CommitOp)
		report.DiskState = getDiskState(status.Replica)
		if wait := status.Replica.MajorityWait; wait != "" {
			s.addProblem("%s %s", report.Node, wait)
		}
		if lagSeconds := status.Replica.StandbyLagSeconds; lagSeconds > maxStandbyLagSeconds && s.Primary != nil {
			s.addProblem("The standby %s is %.0f s behind. Check the link between the regions.", report.Node,
				lagSeconds)
		}
		s.checkStorage(report.Node, status)
		s.checkClocks(report.Node, status.Replica)
	}
	s.checkFiles(report.Node, status)
}

func (s *ClusterStatus) checkGateway(id config.NodeID, status *NodeStatus) {
	if probe := status.Probe; probe != nil && probe.HasProgress && probe.Error != "" {
		s.addProblem("%s is overloaded: it receives results, but a test write failed: %s", id, probe.Error)
	}
	if status.Gateway.IsOverloaded && status.HTTP.HasHandshakeOverload {
		s.addProblem("%s is overloaded by the TLS handshakes of HTTP callers. They should keep their connections, "+
			"and send Packlog-Timeout-Ms.", id)
	} else if status.Gateway.IsOverloaded {
		var loads []string
		for _, load := range status.Gateway.HeaviestCredentials {
			loads = append(loads, fmt.Sprintf("%s %.0f%%", load.Name, 100*load.CostFraction))
		}
		s.addProblem("%s is overloaded, so requests wait. Its heaviest credentials: %s.", id,
			cmp.Or(strings.Join(loads, ", "), "none"))
	}
	if status.Gateway.IsForwarding {
		s.addProblem("%s reaches the primary only through a backup. Check its path to the primary's peer_address.", id)
	}
	if status.AdminSilenceSeconds > RegistrationTimeout.Seconds() {
		s.addProblem("%s reaches no replica's admin_address, so it has no maps, lists, feed or revocations.", id)
	}
	for _, pool := range status.ConnectionPools {
		if pool.Used >= pool.Limit {
			s.addProblem("%s refuses new clients at its limit of %d %s connections. Raise the limit, or add a gateway.",
				id, pool.Limit, pool.Name)
		}
	}
}

func (s *ClusterStatus) checkStorage(id config.NodeID, status *NodeStatus) {
	switch lagSeconds := status.Replica.ArchiveLagSeconds; {
	case status.Replica.ArchiveError != "":
		s.addProblem("%s cannot archive its log, which grows meanwhile: %s", id, status.Replica.ArchiveError)
	case lagSeconds > maxArchiveLagSeconds:
		s.addProblem("The archive of %s is %.0f s behind. Check its archive_directory or archive_stores.", id,
			lagSeconds)
	}
	if err := status.Replica.Feed.CatalogError; err != "" {
		s.addProblem("The cluster's record of the archive of %s is outdated: %s", id, err)
	}
	s.checkCopies(id, status.Replica)
	s.checkLog(id, status.Replica)
	if status.Replica.LogMaintenanceError != "" {
		s.addProblem("%s cannot maintain its log, which may grow: %s", id, status.Replica.LogMaintenanceError)
	}
	if status.Replica.Feed.Error != "" {
		s.addProblem("%s cannot store its change feed: %s", id, status.Replica.Feed.Error)
	}
	if status.Disk != nil && status.Disk.AvailableBytes < minHealthyAvailableBytes {
		s.addProblem("%s has only %d MiB of free disk space. Free space or lower retention_bytes.",
			id, status.Disk.AvailableBytes>>20)
	}
}

// checkClocks names a replica only if its clock agrees neither with the cluster's time nor with the majority.
func (s *ClusterStatus) checkClocks(id config.NodeID, status *replica.Status) {
	if status.IsPrimary && math.Abs(status.ClockSkewSeconds) > maxClockErrorSeconds {
		s.addProblem("The clocks of a majority differ from the cluster's time by %+.0f s. If the clocks are right, "+
			"run 'packlog correct-time'; otherwise synchronize them.", status.ClockSkewSeconds)
	}
	errorSeconds := status.WallClockErrorSeconds
	if min(math.Abs(errorSeconds), math.Abs(errorSeconds-status.ClockSkewSeconds)) > maxClockErrorSeconds {
		s.addProblem("The clock of %s differs from the cluster's time by %+.0f s. Synchronize it.", id, errorSeconds)
	}
}

func (s *ClusterStatus) checkFiles(id config.NodeID, status *NodeStatus) {
	if len(status.PendingChanges) > 0 {
		s.Notices = append(s.Notices,
			fmt.Sprintf("%s needs a restart to apply the changed %s.", id, strings.Join(status.PendingChanges, ", ")))
	}
	if status.ReloadError != "" {
		s.addProblem("%s ignores a changed file, and could not start with it: %s", id, status.ReloadError)
	}
	if expiry := status.CertificateExpiry; !expiry.IsZero() && expiry.Sub(s.Time) < minCertificateValidity {
		s.addProblem("The certificate of %s expires at %s. Run 'packlog credentials renew %[1]s'.",
			id, expiry.UTC().Format(time.RFC3339))
	}
}

const roleReplaced = "replaced"

func getRole(report *NodeReport) string {
	switch status := report.Status; {
	case report.isAccessDenied:
		return "unknown"
	case report.isStarting:
		return "starting"
	case status == nil:
		return "unreachable"
	case status.Replica == nil:
		return string(config.KindGateway)
	case report.isReplaced:
		return roleReplaced
	case status.Replica.IsPrimary:
		return "primary"
	case status.Replica.State == stateNormal && status.Replica.IsStandby:
		return "standby"
	case status.Replica.State == stateNormal && status.Replica.IsLearner:
		return string(config.RoleLearner)
	case status.Replica.State == stateNormal:
		return "backup"
	default:
		return status.Replica.State
	}
}

const diskStateVerified = "verified"

func getDiskState(status *replica.Status) string {
	switch {
	case status.StorageError != "":
		return "error"
	case status.IsVerified:
		return diskStateVerified
	case status.IsUnconfirmed:
		return "unconfirmed"
	default:
		return "unverified"
	}
}
