package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	// reopenDelay spaces the attempts to open a damaged or full data directory.
	reopenDelay                 = 500 * time.Millisecond
	primaryTransferPollInterval = 2 * time.Millisecond
)

// ErrNotPrimary is the result of a call that only the primary accepts.
var ErrNotPrimary = replica.ErrNotPrimary

// ReplicaNodeOptions configures StartReplicaNode.
type ReplicaNodeOptions struct {
	Application *packlog.Application
	Cluster     *config.Cluster
	Index       int
	FileSystem  vfs.FileSystem
	// Archives each receive every committed op.
	Archives  []objectstore.Store
	Watermark storage.WatermarkStore
	// HasEarlierWatermark says that an earlier process has stored a value in Watermark.
	HasEarlierWatermark bool
	// Credentials, if nil, disables TLS and authentication.
	Credentials *credentials.Node
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// DropMessage, if set, discards the messages between replicas for which it returns true.
	DropMessage func(from, to int) bool
	// GetWallClockError, if set, is added to the wall clock.
	GetWallClockError func() time.Duration
	// LinkVersions defaults to those of the build. Tests set it to run a rolling upgrade.
	LinkVersions wire.LinkVersionRange
}

// ReplicaNode is a running replica. It opens its data directory anew when it finds that damaged, and
// then recovers from its peers. Its methods are safe for concurrent use.
type ReplicaNode struct {
	options ReplicaNodeOptions
	stop    context.CancelFunc
	done    chan struct{}
	err     error
	// archiveGap is the first range of required ops that no replica has, or nil.
	archiveGap atomic.Pointer[catalog.OpRange]

	mutex sync.Mutex
	// host is nil while the data directory is closed because of closeReason.
	host        *replicaHost
	closeReason error
}

// StartReplicaNode loads the data directory, listens on the peer port and returns. It waits in the
// background for space on a full disk.
func StartReplicaNode(options ReplicaNodeOptions) (*ReplicaNode, error) {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.LinkVersions = cmp.Or(options.LinkVersions, wire.GetSupportedLinkVersions())
	host, err := openReplicaHost(options)
	if err != nil && !isRecoverableError(err) {
		return nil, fmt.Errorf("start replica %d: %w", options.Index, err)
	}
	ctx, stop := context.WithCancel(context.Background())
	node := &ReplicaNode{options: options, stop: stop, done: make(chan struct{}), host: host, closeReason: err}
	go func() {
		var watcher sync.WaitGroup
		watcher.Go(func() { node.watchArchiveGaps(ctx) })
		node.err = node.run(ctx, host, err)
		stop()
		watcher.Wait()
		close(node.done) // Not deferred: during a panic, Wait must not report a clean stop.
	}()
	return node, nil
}

func isRecoverableError(err error) bool {
	return errors.Is(err, replica.ErrReopen) || errors.Is(err, vfs.ErrNoSpace)
}

func (n *ReplicaNode) run(ctx context.Context, host *replicaHost, err error) error {
	for {
		if err == nil {
			n.setHost(host, nil)
			unregister := context.AfterFunc(ctx, host.requestStop)
			if err = host.run(); err == nil {
				err = host.storage.Log.CheckArchiveIsComplete()
			}
			unregister()
		}
		n.setHost(nil, err)
		if !isRecoverableError(err) {
			return err
		}
		n.options.Logger.Error("leaving the quorum to open the data directory again", "error", err)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(reopenDelay):
		}
		host, err = openReplicaHost(n.options)
	}
}

// requestStop ends run. It does not block.
func (h *replicaHost) requestStop() { h.loop.Post(h.loop.Stop) }

func (n *ReplicaNode) setHost(host *replicaHost, closeReason error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.host, n.closeReason = host, closeReason
}

var errReplicaStopped = errors.New("the replica has stopped")

// getHost returns the current incarnation, or why there is none.
func (n *ReplicaNode) getHost() (*replicaHost, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.host == nil {
		return nil, cmp.Or(n.closeReason, errReplicaStopped)
	}
	return n.host, nil
}

// callCore runs function on the replica's thread and waits for it.
func (n *ReplicaNode) callCore(function func(core *replica.Replica)) error {
	host, err := n.getHost()
	if err != nil {
		return err
	}
	return host.callCore(function)
}

func (h *replicaHost) callCore(function func(core *replica.Replica)) error {
	done := make(chan struct{})
	isPosted := h.loop.Post(func() {
		function(h.core)
		close(done)
	})
	if !isPosted {
		return errReplicaStopped
	}
	<-done
	return nil
}

// GetStatus returns a snapshot of the replica.
func (n *ReplicaNode) GetStatus() (status replica.Status) {
	host, err := n.getHost()
	if err == nil {
		status, err = host.getCoreStatus()
	}
	if err != nil {
		reason := "the data directory is closed"
		if errors.Is(err, replica.ErrDiskStalled) {
			reason = "it waits for a write"
		}
		return replica.Status{State: wire.StatusRecovering.String(), WaitingReason: reason, StorageError: err.Error()}
	}
	status.Feed, status.ReceivedMessageCount = host.feed.GetStatus(), host.receivedMessageCount.Load()
	if gap := n.archiveGap.Load(); gap != nil && len(status.Feed.MissingRanges) > 0 {
		status.ArchiveGap = gap.String()
	}
	return status
}

// RequestCheckpoint makes all replicas checkpoint at one of the next ops, or returns ErrNotPrimary.
func (n *ReplicaNode) RequestCheckpoint() error {
	return n.callPrimary((*replica.Replica).RequestCheckpoint)
}

// CorrectTime starts a correction of calendar time, or returns ErrNotPrimary.
func (n *ReplicaNode) CorrectTime() error { return n.callPrimary((*replica.Replica).CorrectTime) }

func (n *ReplicaNode) callPrimary(operate func(*replica.Replica) (isAccepted bool)) error {
	isAccepted := false
	if err := n.callCore(func(core *replica.Replica) { isAccepted = operate(core) }); err != nil || isAccepted {
		return err
	}
	return ErrNotPrimary
}

// TransferPrimary hands over the primary's role and returns once another replica has it. On a
// backup it returns nil at once. It is refused if no backup could take over.
func (n *ReplicaNode) TransferPrimary(ctx context.Context) error {
	for isFirst := true; ; isFirst = false {
		var role replica.Role
		var refusal error
		err := n.callCore(func(core *replica.Replica) {
			role, refusal = core.GetRole(), core.TransferPrimary()
		})
		if err != nil || refusal != nil {
			return cmp.Or(err, refusal)
		}
		if !role.IsPrimary && (isFirst || role.Status == wire.StatusNormal) {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("no other replica has become primary: %w", context.Cause(ctx))
		case <-time.After(primaryTransferPollInterval):
		}
	}
}

// ForceQuorum is replica.Replica.ForceQuorum.
func (n *ReplicaNode) ForceQuorum(parentID wire.HistoryID, options vsr.ForkOptions) error {
	var refusal error
	err := n.callCore(func(core *replica.Replica) { refusal = core.ForceQuorum(parentID, options) })
	return cmp.Or(err, refusal)
}

// PrepareFork is replica.Replica.PrepareFork.
func (n *ReplicaNode) PrepareFork(parentID wire.HistoryID, selectedHead wire.Position, suspendsVoting bool) error {
	var refusal error
	err := n.callCore(func(core *replica.Replica) {
		refusal = core.PrepareFork(parentID, selectedHead, suspendsVoting)
	})
	return cmp.Or(err, refusal)
}

// FenceForkRequests is replica.Replica.FenceForkRequests.
func (n *ReplicaNode) FenceForkRequests() error {
	return n.callCore((*replica.Replica).FenceForkRequests)
}

// HandleServedFork is replica.Replica.HandleServedFork.
func (n *ReplicaNode) HandleServedFork(id wire.HistoryID) error {
	return n.callCore(func(core *replica.Replica) { core.HandleServedFork(id) })
}

// TrustState starts a checkpoint that the operator confirms instead of a majority, or says why it cannot.
func (n *ReplicaNode) TrustState() error {
	var refusal error
	err := n.callCore(func(core *replica.Replica) { refusal = core.TrustState() })
	return cmp.Or(err, refusal)
}

// Bootstrap begins the history of a new cluster, or says why it cannot yet.
func (n *ReplicaNode) Bootstrap() error {
	var refusal error
	err := n.callCore(func(core *replica.Replica) { refusal = core.Bootstrap() })
	return cmp.Or(err, refusal)
}

// Wait returns when the replica has stopped: nil after Close, and otherwise the cause.
func (n *ReplicaNode) Wait() error {
	<-n.done
	return n.err
}

// Close stops the replica and releases its data directory.
func (n *ReplicaNode) Close() error {
	n.stop()
	return n.Wait()
}
