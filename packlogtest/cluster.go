package packlogtest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/localports"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/logclient"
)

// waitTimeout bounds each call of a Cluster.
const waitTimeout = time.Minute

// defaultSettings keep the threads and the files of a cluster small, and permit a temporary directory on tmpfs.
var defaultSettings = []string{"allow_volatile_data_directory=true", "retention_bytes=64MiB", "gateway.loop_count=1"}

// ClusterOptions configures [StartCluster]. Every field is optional.
type ClusterOptions struct {
	// ReplicaCount is from 3, the default, to 6.
	ReplicaCount int
	// Limits replaces values of [packlog.Application.DefaultLimits].
	Limits packlog.Limits
	// Settings are assignments to the cluster file, such as "limits.session_idle_timeout=5s".
	Settings []string
	// Logger receives the log of the replicas. By default the test's output gets their warnings and errors.
	Logger *slog.Logger
}

// Cluster is a set of replicas in this process, each with its gateway, without TLS. Replica indexes start at 0.
//
// Call its methods from the test's goroutine. They end the test with Fatal on an error, or after waiting for a
// minute. Clients and subscriptions are closed at the end of the test, and then the replicas stop.
type Cluster struct {
	t           testing.TB
	application *packlog.Application
	config      *config.Cluster
	admin       *admin.Client
	logger      *slog.Logger
	// waitContext ends when a replica fails.
	waitContext context.Context
	cancelWaits context.CancelFunc
	// replicas is nil at the index of a stopped replica.
	replicas []*runningReplica
}

type runningReplica struct {
	cancel context.CancelCauseFunc
	// stopped is closed after the data directory and the ports are released.
	stopped chan struct{}
}

// StartCluster starts a new cluster of application, and returns when every replica is ready for requests.
func StartCluster(t testing.TB, application *packlog.Application, options ClusterOptions) *Cluster {
	t.Helper()
	defaultLogger := slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	c := &Cluster{t: t, logger: cmp.Or(options.Logger, defaultLogger)}
	var err error
	c.application, err = applyLimits(application, options.Limits)
	c.requireNoError(err, "start a cluster")
	c.config, err = c.writeConfig(options)
	c.requireNoError(err, "write the cluster file")
	c.admin, c.replicas = admin.NewClient(c.config, nil), make([]*runningReplica, len(c.config.Replicas))
	c.waitContext, c.cancelWaits = context.WithCancel(context.Background())
	t.Cleanup(c.close)
	for index := range c.replicas {
		c.startReplica(index)
	}
	c.runWithTimeout("bootstrap the cluster", func(ctx context.Context) error {
		_, err := c.admin.Bootstrap(ctx)
		return err
	})
	c.WaitUntilReady()
	return c
}

func (c *Cluster) writeConfig(options ClusterOptions) (*config.Cluster, error) {
	replicaCount := cmp.Or(options.ReplicaCount, config.MinReplicaCount)
	cluster, err := config.NewLoopbackCluster(replicaCount, 0, config.DefaultBasePort)
	if err != nil {
		return nil, err
	}
	cluster.SetApplication(c.application.Name, c.application.DefaultLimits)
	if err := cluster.ApplyOverrides(slices.Concat(defaultSettings, options.Settings)); err != nil {
		return nil, err
	}
	var ports localports.Reservations
	c.t.Cleanup(ports.Release)
	if err := ports.ReserveAll(cluster, false); err != nil {
		return nil, err
	}
	path := filepath.Join(c.t.TempDir(), config.FileName)
	if err := cluster.Save(path); err != nil {
		return nil, err
	}
	return config.Load(path)
}

// GetClientConfig returns the configuration that [Cluster.Connect] uses.
func (c *Cluster) GetClientConfig() logclient.Config {
	clientConfig := logclient.Config{Application: c.application.Name, ClusterID: c.config.ClusterID}
	for _, node := range c.config.Replicas {
		clientConfig.Addresses = append(clientConfig.Addresses, node.ClientAddress)
	}
	return clientConfig
}

// Connect returns a new client with its own session. Its requests are privileged.
func (c *Cluster) Connect() (client *logclient.Client) {
	c.t.Helper()
	c.runWithTimeout("connect a client", func(ctx context.Context) (err error) {
		client, err = logclient.Connect(ctx, c.GetClientConfig())
		return err
	})
	c.t.Cleanup(func() { _ = client.Close() }) // Without a majority, the session cannot be deleted.
	return client
}

// GetSubscribeConfig returns the configuration that [Cluster.Subscribe] uses.
func (c *Cluster) GetSubscribeConfig() logclient.SubscribeConfig {
	subscribeConfig := logclient.SubscribeConfig{
		Application: c.application.Name, ClusterID: c.config.ClusterID, Start: logclient.StartOldest,
	}
	for _, node := range c.config.Replicas {
		subscribeConfig.AdminAddresses = append(subscribeConfig.AdminAddresses, node.AdminAddress)
	}
	return subscribeConfig
}

// Subscribe returns a subscription to the change feed, from the oldest retained change.
func (c *Cluster) Subscribe() (subscription *logclient.Subscription[logclient.Change]) {
	c.t.Helper()
	c.runWithTimeout("subscribe", func(ctx context.Context) (err error) {
		subscription, err = logclient.Subscribe(ctx, c.GetSubscribeConfig())
		return err
	})
	c.t.Cleanup(func() { subscription.Close() })
	return subscription
}

// GetHTTPURL returns the URL, without a path, at which a replica serves [packlog.Application.NewHTTPHandler].
func (c *Cluster) GetHTTPURL(index int) string {
	c.t.Helper()
	c.requireIndex(index)
	return "http://" + c.config.Replicas[index].HTTPAddress
}

// GetPrimary waits until a majority follows a running primary, and returns its index.
func (c *Cluster) GetPrimary() (index int) {
	c.t.Helper()
	c.retryUntilSuccess("find the primary", func(ctx context.Context) (err error) {
		index, err = c.admin.FindPrimary(ctx)
		if err == nil && c.replicas[index] == nil {
			return fmt.Errorf("the stopped replica %d has not been replaced", index)
		}
		return err
	})
	return index
}

// WaitUntilReady waits until every running replica has caught up and can commit a request. That needs a majority.
func (c *Cluster) WaitUntilReady() {
	c.t.Helper()
	for _, index := range c.getRunningIndexes() {
		c.retryUntilSuccess(fmt.Sprintf("wait until replica %d is ready", index), func(ctx context.Context) error {
			status, err := c.admin.GetProbedStatus(ctx, config.NewReplicaID(index))
			if err == nil && status.GetUnreadyReason() != "" {
				return errors.New(status.GetUnreadyReason())
			}
			return err
		})
	}
}

// CompareStates makes the running replicas write a checkpoint at the same op, and fails the test if their states
// differ. A replica that restarts afterwards loads that checkpoint, and so calls ReloadState.
func (c *Cluster) CompareStates() {
	c.t.Helper()
	c.WaitUntilReady()
	c.runWithTimeout("compare the states", func(ctx context.Context) error {
		_, err := c.admin.CompareStateHashes(ctx, c.getRunningIndexes())
		return err
	})
}

// StopReplica stops a running replica as SIGTERM does: it transfers the primary's role and answers its accepted
// requests first.
func (c *Cluster) StopReplica(index int) {
	c.t.Helper()
	c.stopReplica(index, nil)
}

// KillReplica stops a running replica at once, as in a crash: its connections close with requests unanswered, and
// the peers have to detect the failure. Its data directory stays.
func (c *Cluster) KillReplica(index int) {
	c.t.Helper()
	c.stopReplica(index, server.ErrAborted)
}

// RestartReplica starts a stopped replica on its data directory. It does not wait; [Cluster.WaitUntilReady] does.
func (c *Cluster) RestartReplica(index int) {
	c.t.Helper()
	c.requireIndex(index)
	if c.replicas[index] != nil {
		c.t.Fatalf("packlogtest: replica %d is running; call StopReplica or KillReplica first", index)
	}
	c.startReplica(index)
}

func (c *Cluster) startReplica(index int) {
	ctx, cancel := context.WithCancelCause(context.Background())
	replica := &runningReplica{cancel: cancel, stopped: make(chan struct{})}
	c.replicas[index] = replica
	options := server.ProcessOptions{Application: c.application, Cluster: c.config, Index: index, Logger: c.logger}
	go func() {
		defer close(replica.stopped)
		if err := server.RunReplica(ctx, server.ReplicaOptions{ProcessOptions: options}); err != nil {
			c.t.Errorf("packlogtest: replica %d has failed: %v", index, err)
			c.cancelWaits()
		}
	}()
}

func (c *Cluster) stopReplica(index int, cause error) {
	c.t.Helper()
	c.requireIndex(index)
	replica := c.replicas[index]
	if replica == nil {
		c.t.Fatalf("packlogtest: replica %d is already stopped", index)
	}
	replica.cancel(cause)
	<-replica.stopped
	c.replicas[index] = nil
}

func (c *Cluster) close() {
	c.cancelWaits()
	c.admin.Close()
	for _, index := range c.getRunningIndexes() {
		c.replicas[index].cancel(server.ErrAborted)
	}
	for index, replica := range c.replicas {
		if replica != nil {
			<-replica.stopped
		}
		if err := server.DeleteWatermark(c.config, index); err != nil {
			c.t.Errorf("packlogtest: delete the watermark of replica %d: %v", index, err)
		}
	}
}

func (c *Cluster) getRunningIndexes() (indexes []int) {
	for index, replica := range c.replicas {
		if replica != nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (c *Cluster) requireIndex(index int) {
	c.t.Helper()
	if index < 0 || index >= len(c.replicas) {
		c.t.Fatalf("packlogtest: the replica index is %d, expected 0 to %d", index, len(c.replicas)-1)
	}
}

func (c *Cluster) retryUntilSuccess(action string, attempt func(context.Context) error) {
	c.t.Helper()
	c.runWithTimeout(action, func(ctx context.Context) error {
		return admin.RetryUntilSuccess(ctx, func() error { return attempt(ctx) })
	})
}

func (c *Cluster) runWithTimeout(action string, run func(context.Context) error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.waitContext, waitTimeout)
	defer cancel()
	c.requireNoError(run(ctx), action)
}

func (c *Cluster) requireNoError(err error, action string) {
	c.t.Helper()
	if err != nil {
		c.t.Fatalf("packlogtest: %s: %v", action, err)
	}
}
