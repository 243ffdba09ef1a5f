// Package localcluster runs a cluster on this machine, one process per node,
// and injects faults into it. The processes are copies of the running
// executable, whose main or TestMain must call RunChildIfRequested first.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/localports"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/logclient"
)

const startTimeout = 2 * time.Minute

var zones = []string{"a", "b", "c"}

// Options describes the cluster to start.
type Options struct {
	// Application must be among those of RunChildIfRequested. nil selects wire.DefaultApplication.
	Application *packlog.Application
	// ReplicaCount is 3 if zero, or the count of the cluster in Directory.
	ReplicaCount int
	// GatewayCount is the number of standalone gateways.
	GatewayCount int
	// SpareReplicaCount and SpareGatewayCount further nodes get addresses, and run only after StartSpares.
	SpareReplicaCount, SpareGatewayCount int
	// Directory holds the cluster file, data and logs, and outlives Close. A
	// cluster that is already there is started again. If Directory is empty, a
	// temporary one is used, which Close deletes.
	Directory string
	// BasePort, if not zero, is the preferred first port (see config.AddNodes).
	// Ports that are in use are replaced with free ones.
	BasePort int
	// Overrides are key=value assignments for the cluster file.
	Overrides []string
	// HasTLS enables TLS and credentials on every listener.
	HasTLS bool
	// IsNullServer starts only gateways (at least one), which answer at once.
	IsNullServer bool
	// HasDiskFaults routes the replicas' I/O through the file system that
	// PowerLoss and SetDiskFull need. It slows the replicas down.
	HasDiskFaults bool
	// HasSlowDisks routes it through the file system that DelaySyncs needs.
	HasSlowDisks bool
	// Executable, if set, is another build of packlog, which runs the nodes.
	Executable string
	// CPUs confines the process of each node that it lists. The spare gateways follow the others in its indexes.
	CPUs map[config.NodeID][]int
}

// Cluster is a running local cluster. Its methods are safe for concurrent use.
type Cluster struct {
	// Config is the content of the file at ConfigPath at the start.
	Config     *config.Cluster
	ConfigPath string
	// WithSpares is Config with the spare replicas as learners, and the spare gateways as RegisteredGateways.
	WithSpares *config.Cluster
	// Credential is the admin credential, or nil without TLS.
	Credential *credentials.Client
	// Admin reads the status of the nodes and makes operator calls.
	Admin *admin.Client
	// History says whether Start has begun the history. It is zero for a null server.
	History admin.BootstrapResult

	options   Options
	directory string
	ports     localports.Reservations
	faults    *faultTable
	// previousConfig is the content of an existing cluster file that writeConfig has replaced.
	previousConfig []byte

	mutex           sync.Mutex
	nodes           map[config.NodeID]*node
	unexpectedExits []error
	isClosed        bool
}

// Start launches every node, bootstraps a new cluster, and waits until all are ready.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	options.Application = cmp.Or(options.Application, &packlog.Application{Name: wire.DefaultApplication})
	c := &Cluster{options: options, nodes: map[config.NodeID]*node{}}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Close(), c.restoreConfig())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	if err := c.createDirectory(); err != nil {
		return err
	}
	if err := c.writeConfig(); err != nil {
		return err
	}
	if c.Credential, err = credentials.LoadClientForCluster(c.Config, ""); err != nil {
		return err
	}
	c.Admin = admin.NewClient(c.Config, c.Credential)
	for _, id := range c.Config.GetNodeIDs() {
		if !c.options.IsNullServer || id.Kind == config.KindGateway {
			c.nodes[id] = &node{id: id, cpus: c.options.CPUs[id]}
		}
	}
	if err := c.reserveSpares(); err != nil {
		return err
	}
	var logTraces []string
	if c.previousConfig != nil {
		logTraces = c.findLogTraces()
	}
	if err := c.Restart(c.GetNodeIDs()...); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := c.bootstrap(ctx, logTraces); err != nil {
		return err
	}
	c.Admin.Close() // A bootstrap needs every replica that its client knows.
	c.Admin = admin.NewClient(c.WithSpares, c.Credential)
	return c.WaitUntilReady(ctx)
}

func (c *Cluster) createDirectory() (err error) {
	directory := c.options.Directory
	if directory == "" {
		if directory, err = createTemporaryDirectory(); err != nil {
			return err
		}
	}
	if c.directory, err = filepath.Abs(directory); err != nil {
		return err
	}
	c.ConfigPath = filepath.Join(c.directory, config.FileName)
	if err := os.MkdirAll(filepath.Join(c.directory, "logs"), 0o755); err != nil {
		return err
	}
	if c.faults, err = openFaultTable(c.directory); err != nil {
		return err
	}
	return c.faults.acquire()
}

// writeConfig creates the cluster file, or gives an existing one usable ports.
func (c *Cluster) writeConfig() error {
	content, err := os.ReadFile(c.ConfigPath)
	isNew := errors.Is(err, fs.ErrNotExist)
	var cluster *config.Cluster
	if isNew {
		cluster, err = c.newConfig()
	} else if err == nil {
		cluster, err = c.parseExistingConfig(content)
	}
	if err != nil {
		return err
	}
	if err := cluster.CheckApplication(c.options.Application.Name, c.options.Application.DefaultLimits); err != nil {
		return fmt.Errorf("%s: %w", c.ConfigPath, err)
	}
	if err := c.ports.ReserveAll(cluster, c.options.BasePort != 0); err != nil {
		return err
	}
	if err := cluster.Save(c.ConfigPath); err != nil {
		return err
	}
	c.previousConfig = content
	if c.Config, err = config.Load(c.ConfigPath); err != nil {
		return err
	}
	if isNew && c.options.HasTLS {
		return credentials.Initialize(c.Config)
	}
	return nil
}

// restoreConfig undoes the changes of writeConfig to an existing cluster file.
func (c *Cluster) restoreConfig() error {
	if c.previousConfig == nil {
		return nil
	}
	return config.WriteFileAtomically(c.ConfigPath, c.previousConfig, 0o644)
}

func (c *Cluster) newConfig() (*config.Cluster, error) {
	replicaCount, gatewayCount := cmp.Or(c.options.ReplicaCount, config.MinReplicaCount), c.options.GatewayCount
	if c.options.IsNullServer {
		gatewayCount = max(gatewayCount, 1)
	}
	cluster, err := config.NewLoopbackCluster(replicaCount, gatewayCount,
		cmp.Or(c.options.BasePort, config.DefaultBasePort))
	if err != nil {
		return nil, err
	}
	cluster.SetApplication(c.options.Application.Name, c.options.Application.DefaultLimits)
	cluster.AssignZones(zones...)
	if c.options.HasTLS {
		cluster.CredentialsDirectory = "credentials"
	}
	if err := cluster.ApplyOverrides(c.options.Overrides); err != nil {
		return nil, err
	}
	return cluster, cluster.Validate()
}

func (c *Cluster) parseExistingConfig(content []byte) (*config.Cluster, error) {
	cluster, err := config.Parse(content, c.options.Overrides...)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", c.ConfigPath, err)
	case c.options.ReplicaCount != 0 && c.options.ReplicaCount != len(cluster.Replicas):
		return nil, fmt.Errorf("%s has %d replicas, not %d; use another directory", c.ConfigPath, len(cluster.Replicas),
			c.options.ReplicaCount)
	case c.options.GatewayCount != 0 && c.options.GatewayCount != len(cluster.Gateways):
		return nil, fmt.Errorf("%s has %d gateways, not %d; use another directory", c.ConfigPath, len(cluster.Gateways),
			c.options.GatewayCount)
	case c.options.HasTLS && cluster.CredentialsDirectory == "":
		return nil, fmt.Errorf("%s describes a cluster without TLS; use another directory", c.ConfigPath)
	}
	return cluster, c.checkReplicasAreStopped()
}

// GetAllNodeIDs returns the nodes that may have a process: all, or only the gateways of a null server.
func (c *Cluster) GetAllNodeIDs() []config.NodeID {
	ids := c.WithSpares.GetNodeIDs()
	for _, gateway := range c.WithSpares.RegisteredGateways {
		ids = append(ids, gateway.GetRegisteredID())
	}
	return slices.DeleteFunc(ids, func(id config.NodeID) bool { return c.nodes[id] == nil })
}

// GetNodeIDs is GetAllNodeIDs without the removed replicas and the spares that have not started.
func (c *Cluster) GetNodeIDs() []config.NodeID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(c.GetAllNodeIDs(), func(id config.NodeID) bool { return c.nodes[id].isAbsent })
}

// GetClientConfig returns the settings of a client with the admin credential.
func (c *Cluster) GetClientConfig() logclient.Config {
	return admin.NewClientConfig(c.Config, c.Credential)
}

// GetLogPath returns the file that receives a node's standard output and error.
func (c *Cluster) GetLogPath(id config.NodeID) string {
	return filepath.Join(c.directory, "logs", id.String()+".log")
}

// WaitUntilReady waits until each of the given nodes is ready for traffic; with
// no ids, each node that is running and not paused. It fails at once if a node
// exits meanwhile.
func (c *Cluster) WaitUntilReady(ctx context.Context, ids ...config.NodeID) error {
	if len(ids) == 0 {
		ids = slices.DeleteFunc(c.GetNodeIDs(), func(id config.NodeID) bool { return !c.isExpectedToAnswer(id) })
	}
	return c.retryWhileRunning(ctx, ids, func(ctx context.Context) error {
		for _, id := range ids {
			status, err := c.Admin.GetProbedStatus(ctx, id)
			if err != nil {
				return err
			}
			if reason := status.GetUnreadyReason(); reason != "" {
				return fmt.Errorf("%s is not ready: %s", id, reason)
			}
		}
		return nil
	})
}

// retryWhileRunning calls attempt until it succeeds, ctx ends or one of the given nodes exits.
func (c *Cluster) retryWhileRunning(
	ctx context.Context, ids []config.NodeID, attempt func(context.Context) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	return admin.RetryUntilSuccess(ctx, func() error {
		for _, id := range ids {
			if err := c.getExitError(id); err != nil {
				cancel(err)
				return fmt.Errorf("%s is not running", id)
			}
		}
		return attempt(ctx)
	})
}

// CompareStateHashes forces a checkpoint and compares its state hash across the
// replicas that are neither killed nor paused. See admin.Client.CompareStateHashes.
func (c *Cluster) CompareStateHashes(ctx context.Context) (admin.Checkpoint, error) {
	var replicaIndexes []int
	for index := range c.WithSpares.Replicas {
		if c.isExpectedToAnswer(config.NewReplicaID(index)) {
			replicaIndexes = append(replicaIndexes, index)
		}
	}
	return c.Admin.CompareStateHashes(ctx, replicaIndexes)
}

// Close kills every node and deletes the watermarks and a temporary directory.
// It may be called more than once.
func (c *Cluster) Close() error {
	c.mutex.Lock()
	wasClosed := c.isClosed
	c.isClosed = true
	c.mutex.Unlock()
	if wasClosed {
		return nil
	}
	var problems []error
	if len(c.nodes) > 0 {
		problems = append(problems, c.Kill(c.GetAllNodeIDs()...))
		for index := range c.WithSpares.Replicas {
			if !isReplicaRunning(c.Config, index) { // Somebody may have restarted it by hand.
				problems = append(problems, server.DeleteWatermark(c.Config, index))
			}
		}
		c.Admin.Close()
	}
	if c.faults != nil {
		problems = append(problems, c.faults.close())
	}
	c.ports.Release()
	if c.options.Directory == "" && c.directory != "" {
		problems = append(problems, os.RemoveAll(c.directory))
	}
	return errors.Join(problems...)
}
