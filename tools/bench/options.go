// Package bench is the coordinator of "packlog bench". It starts or finds a cluster and the workers
// that generate the load, injects faults, and turns the workers' histories into a checked report.
//
// Workers measure nothing themselves. They stream one compact record per request to the coordinator,
// which computes every metric and runs every check on the merged stream while the run continues.
package bench

import (
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/tools/bench/control"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

// MaxWorkerCount bounds Options.WorkerCount.
const MaxWorkerCount = 16_384

// Options describes one run. Only Workload is required.
type Options struct {
	Workload *workload.Workload
	// Application is "eventlog", "ticketing", or empty for the latter.
	Application string
	// FindMaxRate replaces the phases, faults and criteria with a search for the highest rate.
	FindMaxRate bool
	// SearchStepDuration is the measured time of each step of the search; 0 selects a default.
	SearchStepDuration time.Duration
	// ConfirmationDuration is the measured time for which the result of the search must hold; 0 omits that step.
	ConfirmationDuration time.Duration
	// HasRandomFaults replaces the workload's faults with a schedule drawn from its seed, and its
	// criteria, which assume its own faults, with none.
	HasRandomFaults bool
	// Transport is that of the load's clients. Empty means the default of the Go client.
	Transport clientcore.Transport
	// HasSocketPerClient keeps the datagram clients of a thread from sharing a socket. It is off because it costs the
	// generator CPU time; turn it on to compare with a distributed run (journal/10023-generator-sockets.md).
	HasSocketPerClient bool
	// IsNullServer selects gateways that answer at once. Their results cannot be checked.
	IsNullServer bool
	// SendsPacks makes each generator thread send packs straight to the replicas of the local cluster.
	SendsPacks bool

	// HasTLS, GatewayCount and Overrides configure the local cluster. A nil GatewayCount is derived
	// from the workload; with 0 the clients use the replicas' embedded gateways.
	HasTLS       bool
	GatewayCount *int
	Overrides    []string
	// NodeExecutable, if set, is another build of packlog, which runs the nodes of the local cluster.
	NodeExecutable string

	// Addresses or RunningCluster selects a running cluster instead of a local one. Without
	// RunningCluster there is no access to the nodes' status, and so no check 5.
	Addresses      []string
	RunningCluster *config.Cluster
	// IsExclusive promises that a running cluster has no other client, as a local one never has.
	// Check 2 then also accounts for every event that the cluster executed.
	IsExclusive bool
	// CredentialPath is the admin credential of a running cluster with TLS.
	CredentialPath string

	// WorkerListener, if not nil, accepts WorkerCount remote workers, and no local one is started.
	// Run closes it.
	WorkerListener net.Listener
	// WorkerSecretPath is the file with the secret that remote workers must have. A cluster with TLS requires it.
	WorkerSecretPath string
	// WorkerTimeout bounds the wait for the next remote worker.
	WorkerTimeout time.Duration
	// WorkerCount and ThreadCount (of all local workers together) are derived from the workload if 0.
	WorkerCount int
	ThreadCount int
	// SharesCPUs leaves every local process on all CPUs. It is off because p99 rises with it on an
	// otherwise idle machine; turn it on if other work occupies some CPUs (journal/004-thread-placement.md).
	SharesCPUs bool
	// SkipsRestoreCheck saves the replay of the archive, about half of the time of the load. It is off because the
	// archive is then unchecked; use it in a series of timed runs (journal/3060-time-around-the-load.md).
	SkipsRestoreCheck bool

	// HistoryPath, if set, receives the full history.
	HistoryPath string
	// ProfileDirectory, if set, receives a CPU profile of each process, and the nodes' logs.
	ProfileDirectory string
	// Progress receives live progress lines. It may be nil.
	Progress io.Writer
}

func (options *Options) hasRunningCluster() bool {
	return len(options.Addresses) > 0 || options.RunningCluster != nil
}

// sharesSockets is false if a client may need an ICMP error, or a socket buffer or a flow of its own.
func (options *Options) sharesSockets() bool {
	return !options.HasSocketPerClient && !options.hasRunningCluster() && !options.hasFaults() &&
		options.Transport != clientcore.TransportTCP && !options.Workload.Clients.HasMisbehavingGroup()
}

func (options *Options) validate() error {
	switch {
	case !options.Transport.IsValid():
		return fmt.Errorf("transport is %q, expected auto, tcp or udp", options.Transport)
	case options.WorkerCount < 0 || options.WorkerCount > MaxWorkerCount:
		return fmt.Errorf("worker count is %d, expected 1 to %d", options.WorkerCount, MaxWorkerCount)
	case options.ThreadCount < 0 || options.ThreadCount > control.MaxThreadCount:
		return fmt.Errorf("thread count is %d, expected 1 to %d", options.ThreadCount, control.MaxThreadCount)
	case options.GatewayCount != nil && (*options.GatewayCount < 0 || *options.GatewayCount > workload.MaxGatewayCount):
		return fmt.Errorf("gateway count is %d, expected 0 to %d", *options.GatewayCount, workload.MaxGatewayCount)
	case options.WorkerListener != nil && (options.WorkerCount == 0 || !options.hasRunningCluster()):
		return errors.New("remote workers need a worker count and the addresses of a running cluster")
	case options.WorkerListener == nil && options.WorkerSecretPath != "":
		return errors.New("a worker secret applies only to remote workers")
	case options.hasRunningCluster() &&
		(options.GatewayCount != nil || len(options.Overrides) > 0 || options.HasRandomFaults):
		return errors.New("a gateway count, configuration overrides and random faults apply only to a local cluster, " +
			"not to a running one")
	case options.hasRunningCluster() && options.NodeExecutable != "":
		return errors.New("a node executable applies only to a local cluster, not to a running one")
	case options.ConfirmationDuration < 0 || options.ConfirmationDuration > maxConfirmationDuration:
		return fmt.Errorf("confirmation duration is %v, expected 0s to %v",
			options.ConfirmationDuration, maxConfirmationDuration)
	case !options.hasRunningCluster() && !options.HasTLS && len(options.Workload.Clients.GetCredentialNames()) > 0:
		return errors.New("clients.groups[].credential needs a cluster with TLS")
	case options.FindMaxRate && options.HasRandomFaults:
		return errors.New("the search for the highest rate injects no faults")
	}
	if err := options.validatePacks(); err != nil {
		return err
	}
	for _, address := range options.Addresses {
		if host, _, err := net.SplitHostPort(address); err != nil || host == "" {
			return fmt.Errorf("address %q: expected host:port", address)
		}
	}
	return options.Workload.Validate()
}
