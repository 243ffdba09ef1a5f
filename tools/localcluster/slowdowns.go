package localcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// maxSlowGatewayCount is the number of gateways that have an entry in the fault table.
const maxSlowGatewayCount = 256

// nodeDelays are in nanoseconds.
type nodeDelays struct {
	output, sync atomic.Int64
}

// getDelays returns an entry that no process shares for a gateway beyond maxSlowGatewayCount.
func (state *faultState) getDelays(id config.NodeID) *nodeDelays {
	switch {
	case id.Kind == config.KindReplica:
		return &state.replicaDelays[id.Index]
	case id.Index < maxSlowGatewayCount:
		return &state.gatewayDelays[id.Index]
	default:
		return new(nodeDelays)
	}
}

func (state *faultState) clearDelays() {
	clear(state.replicaDelays[:])
	clear(state.gatewayDelays[:])
}

// updateDelays calls update for each node, unless Close has unmapped the fault table.
func (c *Cluster) updateDelays(ids []config.NodeID, update func(*nodeDelays)) error {
	return c.updateNodes(ids, func(n *node) error {
		if n.id.Index >= maxSlowGatewayCount {
			return fmt.Errorf("only the first %d gateways can be delayed", maxSlowGatewayCount)
		}
		if !c.isClosed {
			update(c.faults.getDelays(n.id))
		}
		return nil
	})
}

// DelayOutput delays all that the nodes send to clients, gateways and replicas. It does not affect their
// admin and HTTP listeners.
func (c *Cluster) DelayOutput(delay time.Duration, ids ...config.NodeID) error {
	return c.updateDelays(ids, func(delays *nodeDelays) { delays.output.Store(int64(delay)) })
}

// DelaySyncs adds delay to each sync of the replicas. It needs Options.HasSlowDisks.
func (c *Cluster) DelaySyncs(delay time.Duration, ids ...config.NodeID) error {
	if !c.options.HasSlowDisks {
		return errors.New("this fault needs a cluster started with Options.HasSlowDisks")
	}
	return c.updateDelays(ids, func(delays *nodeDelays) { delays.sync.Store(int64(delay)) })
}

// Stutter pauses the nodes' processes for the first pauseDuration of every period. A node that Pause has
// stopped stays stopped.
func (c *Cluster) Stutter(pauseDuration, period time.Duration, ids ...config.NodeID) error {
	return c.updateNodes(ids, func(n *node) error {
		if !n.isRunning() {
			return errors.New("cannot pause a node that is not running")
		}
		n.stopStutter()
		ctx, cancel := context.WithCancel(context.Background())
		n.cancelStutter = cancel
		go c.repeatPauses(ctx, n.process, pauseDuration, period)
		return nil
	})
}

func (n *node) stopStutter() {
	if n.cancelStutter != nil {
		n.cancelStutter()
	}
}

// repeatPauses returns when ctx or the process ends.
func (c *Cluster) repeatPauses(ctx context.Context, p *process, pauseDuration, period time.Duration) {
	sendSignal := func(signal syscall.Signal) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if !p.isPaused {
			_ = p.handle.Signal(signal) // It fails only if the process has exited.
		}
	}
	waitFor := func(event <-chan time.Time) bool {
		select {
		case <-event:
			return true
		case <-ctx.Done():
		case <-p.exited:
		}
		return false
	}
	periods := time.Tick(period)
	for isActive := true; isActive; isActive = waitFor(periods) {
		sendSignal(syscall.SIGSTOP)
		waitFor(time.After(pauseDuration))
		sendSignal(syscall.SIGCONT)
	}
}

// ClearSlowdowns ends DelayOutput, DelaySyncs and Stutter.
func (c *Cluster) ClearSlowdowns(ids ...config.NodeID) error {
	delayedIDs := slices.DeleteFunc(slices.Clone(ids), func(id config.NodeID) bool {
		return id.Index >= maxSlowGatewayCount
	})
	return errors.Join(
		c.updateDelays(delayedIDs, func(delays *nodeDelays) {
			delays.output.Store(0)
			delays.sync.Store(0)
		}),
		c.updateNodes(ids, func(n *node) error {
			n.stopStutter()
			return nil
		}))
}

// slowDisk adds a delay to each sync of a file system.
type slowDisk struct {
	vfs.FileSystem
	delays *nodeDelays
}

type slowFile struct {
	vfs.File
	delays *nodeDelays
}

func (delays *nodeDelays) delaySync() { time.Sleep(time.Duration(delays.sync.Load())) }

func (d slowDisk) Open(name string, create bool) (vfs.File, error) {
	file, err := d.FileSystem.Open(name, create)
	if err != nil {
		return nil, err
	}
	return slowFile{file, d.delays}, nil
}

func (d slowDisk) SyncDirectory() error {
	d.delays.delaySync()
	return d.FileSystem.SyncDirectory()
}

func (f slowFile) Sync() error {
	f.delays.delaySync()
	return f.File.Sync()
}

func (f slowFile) WriteDurably(data []byte, offset int64) error {
	f.delays.delaySync()
	return f.File.WriteDurably(data, offset)
}
