package simulator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/archive/backup"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// unmodeledWorkload continues a Workload whose model has ops that the cluster has lost. The oracle's reference
// execution still checks every result, change and state hash.
type unmodeledWorkload struct {
	Workload
	setupEvents []byte
}

func (w unmodeledWorkload) Start(*rand.Rand, *Counters) []byte     { return w.setupEvents }
func (unmodeledWorkload) CheckState(packlog.StateMachine) error    { return nil }
func (unmodeledWorkload) BeginPrepare(*wire.PrepareHeader)         {}
func (unmodeledWorkload) CheckRequest(packlog.Batch, []byte) error { return nil }

// historyChain runs one simulation per history. Each inherits a part of its predecessor's log.
type historyChain struct {
	*simulation
	// restoredIDs maps the op of each restore to the history that it ended.
	restoredIDs  map[uint64]wire.HistoryID
	actionCounts map[string]int
}

func runHistoryChain(seed uint64, actionCounts map[string]int, trace io.Writer) error {
	random := rand.New(rand.NewPCG(seed, 2))
	p := drawParameters(random, drawOneOf(random, drawTicketingWorkload, drawEventLogWorkload))
	p.archive, p.upgradeProbability = nil, 0
	p.replica.Protocol.RulesVersions.Max = wire.LatestRulesVersion
	c := &historyChain{newSimulation(p, random, trace), map[uint64]wire.HistoryID{}, actionCounts}
	defer func() { c.releaseResources() }()
	return c.catchFailure(func() {
		c.startNodes()
		c.runWithFaults()
		for range 2 {
			previous := c.simulation
			if drawOneOf(random, c.restoreBackup, c.forceLossyQuorum)(); c.simulation != previous {
				c.runWithFaults()
			}
		}
	})
}

func (c *historyChain) startNodes() {
	c.startServers()
	for _, client := range c.clients {
		client.start()
	}
}

func (c *historyChain) runLoad(meanDuration time.Duration) {
	for end := c.now + c.drawDelay(meanDuration); c.now < end; c.runFor(c.parameters.meanRequestInterval) {
		drawOneOf(c.random, drawOneOf(c.random, c.clients...).submitRandomRequest, c.submitKeyedRequest)()
	}
}

func (c *historyChain) runWithFaults() {
	c.startFaults()
	if len(c.restoredIDs) == 0 {
		c.startConsumers()
	}
	for _, client := range c.clients {
		client.runWorkload()
	}
	c.runFor(c.parameters.injectionDuration)
	c.stopFaults()
	c.startServers()
	c.completeForks()
	c.waitForProgress()
	c.waitForConvergence()
	c.finishConsumers()
	c.consumers = nil
}

// restoreBackup takes a backup under load, and later restores it on every replica.
func (c *historyChain) restoreBackup() {
	if c.parameters.application.KeepsDataInLog { // Its backup needs an archive.
		return
	}
	c.runLoad(200 * time.Millisecond)
	c.takeBackup(drawOneOf(c.random, c.replicas...))
	c.runLoad(200 * time.Millisecond)
	if len(c.backups) == 0 {
		return
	}
	state, _, err := c.restoreState(c.backups[0], nil, 0)
	requireNoError(err, "read a backup")
	state.ApplyRestore(c.forks.historyID)
	requireNoError(state.RecordRestore(false), "record the restore")
	c.restoredIDs[state.Head.Op] = c.forks.historyID
	c.oracle.prepares[state.Head.Checksum] = wire.NewPrepare(state.Head, nil)
	defer c.releaseResources()
	c.beginHistory(state.Head.Checksum, "restore")
	for _, node := range c.replicas {
		identity := storage.Identity{ClusterID: clusterID, ReplicaIndex: node.index, ReplicaCount: len(c.replicas)}
		options := c.parameters.storage
		options.Secret = c.random.Uint64()
		target, err := storage.Open(node.disk.MemoryFileSystem, identity, options)
		requireNoError(err, "open the restored directory")
		_, err = backup.WriteCheckpoint(context.Background(), target, state, state.Head)
		requireNoError(errors.Join(err, target.Log.Reset(state.Head),
			target.WriteMetadata(storage.Metadata{WasVerified: true}), target.Close()), "write the restored directory")
		node.disk.wasVerified, node.disk.checkpointOp = true, state.Head.Op
	}
	c.startNodes()
	c.waitUntil("the restored cluster has started", c.hasEveryReplicaJoined)
}

// forceLossyQuorum cuts off a minority under load, and later erases all other disks.
func (c *historyChain) forceLossyQuorum() {
	if c.hasCorruptedDisk {
		return
	}
	var latest wire.Position
	survivorIndexes := c.random.Perm(len(c.replicas))[:c.getMinority()]
	for _, index := range survivorIndexes {
		c.runLoad(200 * time.Millisecond)
		for _, peer := range c.replicas {
			c.network.isBlocked[index][peer.index], c.network.isBlocked[peer.index][index] = true, true
		}
	}
	c.runLoad(time.Second)
	for _, index := range survivorIndexes {
		head := c.replicas[index].storage.Log.GetHead()
		position := wire.Position{View: head.View, Op: head.Op, Checksum: head.Checksum}
		if latest.IsBefore(position) {
			latest = position
		}
	}
	previous := c.simulation
	defer previous.releaseResources()
	c.beginHistory(latest.Checksum, "forced quorum")
	c.forks = forkState{historyID: previous.forks.historyID, inheritedHeads: previous.forks.inheritedHeads}
	c.counters[CounterLostMajority]++
	for _, node := range c.replicas {
		if node.disk.isAbandoned, node.disk.damageCount = true, 1; slices.Contains(survivorIndexes, node.index) {
			node.disk = previous.replicas[node.index].disk
			node.disk.images = nil
		}
	}
	c.stopFaults()
	c.startNodes()
	c.completeForks()
	c.network.networkConditions = c.parameters.network
}

// beginHistory replaces the simulation with one whose oracle requires the log that ends with headChecksum.
func (c *historyChain) beginHistory(headChecksum wire.Checksum, action string) {
	previous, parameters := c.simulation, c.parameters
	previous.stopReplicas(stopPowerLoss)
	parameters.workload = unmodeledWorkload{previous.workload, previous.setupEvents}
	c.simulation = newSimulation(parameters, previous.random, previous.trace)
	c.now = previous.now
	o := c.oracle
	o.prepares, o.time = previous.oracle.prepares, previous.oracle.time
	o.time.view = 0 // The new history may repeat the number of the last view.
	for prepare := o.prepares[headChecksum]; prepare != nil; prepare = o.prepares[prepare.Parent] {
		o.log = append(o.log, logEntry{prepare: prepare})
	}
	slices.Reverse(o.log)
	var commonOp uint64
	for index := range o.log {
		entry := &o.log[index]
		if index < len(previous.oracle.log) && previous.oracle.log[index].prepare.Checksum == entry.prepare.Checksum {
			commonOp = entry.prepare.Op
		}
		if earlierID, isRestore := c.restoredIDs[entry.prepare.Op]; isRestore {
			o.reference.ApplyRestore(earlierID)
			requireNoError(o.reference.RecordRestore(false), "replay the restore")
		} else {
			entry.outcome, o.reference.Head = o.reference.executePrepare(entry.prepare), entry.prepare.PrepareHeader
		}
	}
	c.inheritKeys(previous, commonOp)
	c.actionCounts[fmt.Sprintf("%s, loses ops %t", action, commonOp < uint64(len(previous.oracle.log)))]++
}

// inheritKeys requires that a key up to commonOp keeps its result. Clients repeat no other key of previous.
func (c *historyChain) inheritKeys(previous *simulation, commonOp uint64) {
	requests := c.oracle.history.keyedRequests
	maps.Copy(requests, previous.oracle.history.keyedRequests)
	c.keyedBatches = previous.keyedBatches
	count := len(c.keyedBatches)
	for _, batch := range c.keyedBatches[max(0, count-repeatedKeyCount):] {
		op := requests[requestKey{batch.Session, batch.Sequence}].op
		for (op == 0 || op > commonOp) && len(c.keyedBatches) < count+repeatedKeyCount {
			c.addKeyedBatch()
		}
	}
}

func TestLaterHistorySeeds(t *testing.T) {
	t.Parallel()
	actionCounts := map[string]int{}
	var trace io.Writer
	if *traceFile != "" {
		file, err := os.Create(*traceFile)
		require.NoError(t, err)
		defer file.Close()
		trace = file
	}
	for index := range cmp.Or(*seedCount, 16) {
		if err := runHistoryChain(*firstSeed+index, actionCounts, trace); err != nil {
			t.Errorf("seed %d: %v", *firstSeed+index, err)
		}
	}
	t.Log(actionCounts)
	for _, name := range []string{"restore, loses ops true", "forced quorum, loses ops true"} {
		if actionCounts[name] == 0 && *seedCount == 0 {
			t.Errorf("no seed reached %q", name)
		}
	}
}
