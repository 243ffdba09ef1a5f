package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/eventlog/eventlogapp"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/tools/bench/measure"
	"github.com/palomar-seats/packlog/tools/bench/workload"
	"github.com/palomar-seats/packlog/tools/localcluster"
)

// targetCluster is the cluster under load: a local one or a running one.
type targetCluster struct {
	addresses      []string
	credentialPath string
	// feedAddresses, httpAddresses and replication are empty without the cluster file.
	feedAddresses, httpAddresses []string
	replication                  config.Replication
	hasArchive                   bool
	// firstShow is the ID of the run's first show.
	firstShow uint32
	// local is nil for a running cluster.
	local *localcluster.Cluster
	// admin is nil, and nodeIDs is empty, for a running cluster that is known only by its addresses.
	// nodeIDs includes the nodes that the fault schedule adds or removes.
	admin   *admin.Client
	nodeIDs []config.NodeID
	// unreachableIDs are the replicas of a running cluster that have not answered before the load.
	unreachableIDs []config.NodeID
}

func startLocalCluster(ctx context.Context, options *Options, p plan) (*targetCluster, error) {
	w, defaults := options.Workload, config.NewDefaultLimits()
	overrides := []string{
		// This is what the default selects for separate machines.
		fmt.Sprint("replica.replication=", config.ReplicationFanOut),
		fmt.Sprint("replica.pin_execution=", p.pinsExecution),
		fmt.Sprint("limits.max_session_count=", max(defaults.MaxSessionCount, 2*w.Clients.Count)),
	}
	if p.gatewaysShareCPUs {
		overrides = append(overrides, fmt.Sprint("gateway.loop_count=", p.loopsPerGateway))
	}
	var application *packlog.Application
	if options.isEventLog() {
		application = eventlogapp.NewApplication()
		// A long run without an archive would otherwise fill the disk.
		overrides = append(overrides, fmt.Sprint("delete_unarchived_events=", !w.HasArchive))
	} else {
		neededCount := 2*w.Inventory.GetSeatCount() + w.Inventory.Catalog.GetSeatCount()
		maxSeatCount := min(max(defaults.MaxSeatCount, neededCount), workload.MaxSeatCount)
		overrides = append(overrides, fmt.Sprint("limits.max_seat_count=", maxSeatCount))
	}
	if w.HasArchive {
		overrides = append(overrides, `archive_stores=["archive"]`)
	}
	local, err := localcluster.Start(ctx, localcluster.Options{
		Application: application, Executable: options.NodeExecutable,
		ReplicaCount: w.ReplicaCount, GatewayCount: p.gatewayCount, Overrides: append(overrides, options.Overrides...),
		SpareReplicaCount: w.GetTotalReplicaCount() - w.ReplicaCount, SpareGatewayCount: w.CountJoiningGateways(),
		HasTLS: options.HasTLS, IsNullServer: options.IsNullServer, CPUs: p.nodeCPUs,
		HasDiskFaults: w.HasAction(workload.ActionPowerLoss), HasSlowDisks: w.HasAction(workload.ActionSlowDisk),
	})
	if err != nil {
		return nil, fmt.Errorf("start the cluster: %w", err)
	}
	target := &targetCluster{addresses: local.Config.GetClientAddresses(), firstShow: 1, local: local,
		admin: local.Admin, nodeIDs: local.GetAllNodeIDs()}
	target.readClusterFile(local.Config)
	for _, spare := range local.WithSpares.Replicas[w.ReplicaCount:] {
		target.feedAddresses = append(target.feedAddresses, spare.AdminAddress)
	}
	if options.HasTLS {
		target.credentialPath = credentials.GetClientPath(local.Config.CredentialsDirectory,
			credentials.AdminClientName)
	}
	return target, nil
}

func describeRunningCluster(options *Options) (*targetCluster, error) {
	// Random IDs from the upper half of the range avoid the cluster's own shows and those of earlier runs.
	target := &targetCluster{addresses: options.Addresses, credentialPath: options.CredentialPath,
		firstShow: 1<<31 + rand.Uint32N(1<<30)}
	cluster := options.RunningCluster
	if cluster == nil {
		return target, nil
	}
	target.readClusterFile(cluster)
	if len(target.addresses) == 0 {
		target.addresses = cluster.GetClientAddresses()
	}
	if target.credentialPath == "" && cluster.CredentialsDirectory != "" {
		target.credentialPath = credentials.GetClientPath(cluster.CredentialsDirectory, credentials.AdminClientName)
	}
	credential, err := credentials.LoadClientForCluster(cluster, target.credentialPath)
	if err != nil {
		return nil, err
	}
	target.admin = admin.NewClient(cluster, credential)
	target.nodeIDs = slices.DeleteFunc(cluster.GetNodeIDs(), func(id config.NodeID) bool {
		return options.IsNullServer && id.Kind == config.KindReplica
	})
	return target, nil
}

func (target *targetCluster) readClusterFile(cluster *config.Cluster) {
	target.replication, target.hasArchive = cluster.GetReplication(), cluster.HasArchive()
	for _, replica := range cluster.Replicas {
		target.feedAddresses = append(target.feedAddresses, replica.AdminAddress)
	}
	target.httpAddresses = GetHTTPAddresses(cluster)
}

// GetHTTPAddresses returns the addresses that the HTTP clients and the readers use.
func GetHTTPAddresses(cluster *config.Cluster) (addresses []string) {
	nodes := cluster.Gateways
	if len(nodes) == 0 {
		nodes = cluster.Replicas
	}
	for _, node := range nodes {
		if node.HTTPAddress != "" {
			addresses = append(addresses, node.HTTPAddress)
		}
	}
	return addresses
}

func (target *targetCluster) close() error {
	if target.local != nil {
		return target.local.Close()
	}
	if target.admin != nil {
		target.admin.Close()
	}
	return nil
}

// getPresentNodeIDs omits the nodes that the fault schedule has yet to add, or has removed.
func (target *targetCluster) getPresentNodeIDs() []config.NodeID {
	if target.local == nil {
		return target.nodeIDs
	}
	return target.local.GetNodeIDs()
}

func (target *targetCluster) getReplicaIndexes() []int {
	var indexes []int
	for _, id := range target.getPresentNodeIDs() {
		if id.Kind == config.KindReplica {
			indexes = append(indexes, id.Index)
		}
	}
	return indexes
}

// findUnreachableReplicas returns the replicas among ids that give no status within 5 s.
func (target *targetCluster) findUnreachableReplicas(ctx context.Context, ids []config.NodeID) []config.NodeID {
	return slices.DeleteFunc(slices.Clone(ids), func(id config.NodeID) bool {
		if id.Kind != config.KindReplica {
			return true
		}
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		_, err := target.admin.GetStatus(ctx, id)
		return err == nil
	})
}

// selectComparedReplicas omits those of unreachableIDs that still do not answer.
func (target *targetCluster) selectComparedReplicas(ctx context.Context) (indexes []int, omittedIDs []config.NodeID) {
	omittedIDs = target.findUnreachableReplicas(ctx, target.unreachableIDs)
	return slices.DeleteFunc(target.getReplicaIndexes(), func(index int) bool {
		return slices.Contains(omittedIDs, config.NewReplicaID(index))
	}), omittedIDs
}

func (target *targetCluster) getUnexpectedExits() []error {
	if target.local == nil {
		return nil
	}
	return target.local.GetUnexpectedExits()
}

// undoFaults ends every injected fault, so that all replicas take part in the final checks.
func (target *targetCluster) undoFaults() error {
	if target.local == nil {
		return nil
	}
	target.local.Heal()
	ids := target.getPresentNodeIDs()
	return errors.Join(target.local.ClearSlowdowns(ids...), target.local.Resume(ids...), target.local.Restart(ids...))
}

// sampleUsage measures a local node from the outside, and asks a remote one for its metrics.
func (target *targetCluster) sampleUsage(ctx context.Context, id config.NodeID) (measure.UsageSample, error) {
	if target.local != nil {
		usage := target.local.GetUsage(id)
		return measure.UsageSample{CPUTime: usage.CPUTime, RSSBytes: usage.RSSBytes, PeakRSSBytes: usage.PeakRSSBytes,
			DiskBytes: usage.DiskBytes}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var sample measure.UsageSample
	status, err := target.admin.GetStatus(ctx, id)
	if err != nil {
		return sample, err
	}
	if status.Disk != nil {
		sample.DiskBytes = status.Disk.UsedBytes
	}
	body, err := target.admin.OpenStream(ctx, id, http.MethodGet, "/metrics")
	if err != nil {
		return sample, err
	}
	defer body.Close()
	lines := bufio.NewScanner(body)
	for lines.Scan() {
		name, text, _ := strings.Cut(lines.Text(), " ")
		switch value, _ := strconv.ParseFloat(text, 64); name {
		case "process_cpu_seconds_total":
			sample.CPUTime = workload.ConvertSeconds(value)
		case "process_resident_memory_bytes":
			sample.RSSBytes = int64(value)
		}
	}
	return sample, lines.Err()
}

// waitForStableMemory lets local nodes finish making the memory for the venue and the sessions
// resident, as they would in the minutes before a real sale opens.
func (target *targetCluster) waitForStableMemory(ctx context.Context) {
	const interval, timeout, maxStableGrowthBytes = 200 * time.Millisecond, 5 * time.Second, 2 << 20
	var lastBytes int64
	for start := time.Now(); target.local != nil && ctx.Err() == nil &&
		time.Since(start) < timeout; time.Sleep(interval) {
		var totalBytes int64
		for _, id := range target.nodeIDs {
			totalBytes += target.local.GetUsage(id).RSSBytes
		}
		if totalBytes-lastBytes <= maxStableGrowthBytes {
			return
		}
		lastBytes = totalBytes
	}
}

// waitForLogReserves lets local replicas finish preparing disk space for their sessions, as they would
// in the minutes before a real sale opens.
func (target *targetCluster) waitForLogReserves(ctx context.Context) {
	const interval, timeout = 200 * time.Millisecond, 15 * time.Second
	isIncomplete := func(index int) bool {
		status, err := target.admin.GetStatus(ctx, config.NewReplicaID(index))
		return err == nil && status.Replica != nil && status.Replica.IsReserveIncomplete
	}
	for start := time.Now(); target.local != nil && time.Since(start) < timeout; time.Sleep(interval) {
		if !slices.ContainsFunc(target.getReplicaIndexes(), isIncomplete) {
			return
		}
	}
}
