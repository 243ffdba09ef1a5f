package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/logclient"
)

// historyPrefix is the start of a history's ID, as in an offset. The zero value is an unknown history.
type historyPrefix = [4]byte

// fork describes a history that "packlog recover" has ended.
type fork struct {
	Replaced historyPrefix
	LastOp   uint64
	// The requests that were acknowledged before SafeTime had reached a replica that has begun the new history.
	SafeTime time.Duration
	// IsLossless says that the survivors have every committed op.
	IsLossless bool
	// Both histories may serve between Start and End.
	Start, End time.Duration
	// Abandoned is what the replicas of the replaced history serve after LastOp, up to AbandonedEnd.
	Abandoned          []client.Change
	AbandonedSequences []entrySequence
	AbandonedEnd       client.Offset
	// Listed is the output of "packlog tail --lost". IsListComplete says that it gave no error and no warning.
	Listed         []listedChange
	IsListComplete bool
	// LastPause is the offset at which a promotion has paused both shows.
	LastPause client.Offset
}

func (f *injector) getAdminAddresses(indexes []int) (addresses []string) {
	for _, replica := range f.getNodes(indexes) {
		addresses = append(addresses, f.endpoints.Replicas[replica.index].Admin)
	}
	return addresses
}

func (f *injector) getReplicasConfig(indexes []int, from client.Offset) client.SubscribeConfig {
	config := f.load.getSubscribeConfig(allReplicas, from, client.StartOldest)
	config.AdminAddresses, config.Timeout = f.getAdminAddresses(indexes), recoveryTimeout
	return config
}

func (f *injector) fetchHistory(indexes []int) (history logclient.History) {
	if f.err != nil {
		return history
	}
	f.setError(waitUntil(f.ctx, "the replicas name their history", func() bool {
		var err error
		history, err = logclient.FetchHistory(f.ctx, f.getReplicasConfig(indexes, client.Offset{}))
		return err == nil
	}))
	return history
}

// beginFork returns once each replica at survivors serves every request that has been acknowledged.
func (f *injector) beginFork(survivors []int) *fork {
	id := f.fetchHistory(f.replicas).ID
	f.load.isForkPending.Store(true)
	started := &fork{Replaced: historyPrefix(id[:]), SafeTime: f.load.getTime()}
	f.requireService()
	from := f.load.getFeedEnd()
	for _, index := range survivors {
		f.setError(f.load.receiveBatches(f.ctx, f.getReplicasConfig([]int{index}, from),
			func(feedBatch) bool { return false }))
	}
	return started
}

// recoverQuorum runs "packlog recover" for the replicas at survivors, and repeats it as the runbook says. Half of the
// time one of them restarts meanwhile.
func (f *injector) recoverQuorum(started *fork, survivors []int, flags ...string) {
	started.Start = f.load.getTime()
	victim, restartsVictim := survivors[f.random.IntN(len(survivors))], f.random.IntN(2) == 0
	f.setError(waitUntil(f.ctx, "the surviving replicas answer", func() bool {
		return !slices.ContainsFunc(f.getAdminAddresses(survivors), isRefusingConnections)
	}))
	f.runRepeatableCommand(func(startCommand func()) {
		if startCommand(); restartsVictim {
			f.sleepUpTo(25 * time.Millisecond << f.random.IntN(5))
			f.stopNodes(syscall.SIGKILL, victim)
			f.startNodes(victim)
		}
	}, append([]string{"recover", "--config", f.getPath("cluster.toml")}, flags...)...)
	history := f.fetchHistory(survivors)
	index := slices.IndexFunc(history.Earlier, func(earlier logclient.EarlierHistory) bool {
		return historyPrefix(earlier.ID[:]) == started.Replaced
	})
	if index < 0 {
		f.setError(fmt.Errorf("history %+v does not continue history %x", history, started.Replaced))
		return
	}
	started.LastOp = history.Earlier[index].LastOp
	f.load.updateRecord(func(recorded *record) { recorded.HistoryID = history.ID })
}

// finishFork records what the replicas at absentees have of the replaced history, which must have stopped serving. It
// empties those that do not follow the new one.
func (f *injector) finishFork(started *fork, absentees []int) {
	var diverged []int
	replacedPrefix := fmt.Sprintf("%x", started.Replaced)
	f.setError(waitUntil(f.ctx, "each absent replica follows the new history or is refused", func() bool {
		diverged = nil
		status := f.getStatus()
		for _, index := range absentees {
			report := status.findReport(f.nodes[index].getName()).Status.Replica
			if strings.Contains(report.WaitingReason, "packlog tail --lost") {
				diverged = append(diverged, index)
			} else if report.HistoryID == "" || strings.HasPrefix(report.HistoryID, replacedPrefix) {
				f.verifyProcesses()
				return f.err != nil
			}
		}
		return true
	}))
	if f.err != nil {
		return
	}
	started.End = f.load.getTime()
	f.load.isForkPending.Store(false)
	listed, warnings, err := f.listChanges("--lost", "--no-old-disk", "--no-unrecorded-promotion",
		"--since-history", replacedPrefix, "--timeout", recoveryTimeout.String())
	// No replica serves the unconfirmed changes, which follow all others, so the record cannot have them.
	if match := unconfirmedPattern.FindStringSubmatch(warnings); match != nil {
		first, parseErr := client.ParseOffset(match[1])
		f.setError(parseErr)
		listed = slices.DeleteFunc(listed, func(change listedChange) bool { return change.Offset.Op >= first.Op })
	}
	started.Listed, started.IsListComplete = listed, err == nil && warnings == ""
	if len(diverged) > f.getMinorityCount() && !started.IsListComplete {
		f.setError(fmt.Errorf("packlog tail --lost has %d diverged replicas, and reports: %s", len(diverged), warnings))
	}
	started.AbandonedEnd = client.Offset{Cluster: started.Replaced, Op: started.LastOp + 1}
	if len(diverged) > 0 {
		f.readAbandonedChanges(started, diverged)
	}
	log.Printf("fork at op %d: %d diverged replicas, %d abandoned changes, %d listed as lost %s", started.LastOp,
		len(diverged), len(started.Abandoned), len(listed), strings.TrimSpace(warnings))
	f.load.updateRecord(func(history *record) { history.Forks = append(history.Forks, *started) })
	f.stopNodes(syscall.SIGKILL, diverged...)
	f.eraseDisks(diverged...)
	f.startNodes(diverged...)
	f.waitUntilHealthy()
	f.requireService()
	f.readAcrossFork(started)
}

var unconfirmedPattern = regexp.MustCompile(`from offset (\S+) on are unconfirmed`)

func (f *injector) readAbandonedChanges(started *fork, diverged []int) {
	config := f.getReplicasConfig(diverged, started.AbandonedEnd)
	config.StopsAtEnd, config.AllowsStaleEnd = true, true
	err := f.load.receiveBatches(f.ctx, config, func(batch feedBatch) bool {
		started.Abandoned, started.AbandonedEnd = append(started.Abandoned, batch.Changes...), batch.NextOffset
		started.AbandonedSequences = append(started.AbandonedSequences, batch.sequences...)
		return true
	})
	if !errors.Is(err, io.EOF) {
		f.setError(fmt.Errorf("read the replaced history from op %d: %w", started.LastOp+1, err))
	}
}

// readAcrossFork requires the offsets of the replaced history to be valid up to the fork, and refused after it.
func (f *injector) readAcrossFork(started *fork) {
	offsets := []client.Offset{{Cluster: started.Replaced, Op: started.LastOp}}
	f.load.updateRecord(func(history *record) {
		first, end := findOffsetIndex(history.Feed, history.RetainedStart), findOffsetIndex(history.Feed, offsets[0])
		if first < end {
			offsets = append(offsets, history.Feed[end-1-f.random.IntN(min(end-first, 10000))].Offset)
		}
	})
	for _, from := range offsets {
		_, err := f.load.recordRead(f.ctx, from)
		if err != nil && (!f.hasRetention || !errors.Is(err, client.ErrOffsetNotRetained)) {
			f.setError(fmt.Errorf("read from offset %s: %w", from, err))
		}
	}
	refused := client.Offset{Cluster: started.Replaced, Op: started.LastOp + 1, Index: 1}
	config := f.load.getSubscribeConfig(allReplicas, refused, client.StartOldest)
	config.Timeout = recoveryTimeout
	err := f.load.receiveBatches(f.ctx, config, func(feedBatch) bool { return false })
	if !errors.Is(err, client.ErrOffsetNotRetained) {
		f.setError(errors.Join(fmt.Errorf("expected ErrOffsetNotRetained for offset %s after the fork", refused), err))
	}
}

var forkOffsetPattern = regexp.MustCompile(`a forced quorum has abandoned .* start at offset ([0-9a-f]+-\d+-\d+)`)

// rewindFeed handles the error of a consumer that has read beyond a fork. It moves those changes to history.Ranges.
// receivedCount is as in entrySequence.
func (w *workload) rewindFeed(err error, from *client.Offset, receivedCount *uint64) {
	match := forkOffsetPattern.FindStringSubmatch(fmt.Sprint(err))
	if match == nil {
		return
	}
	resumed, _ := client.ParseOffset(match[1]) // The pattern matches only offsets.
	w.updateRecord(func(history *record) {
		count := findOffsetIndex(history.Feed, resumed)
		batch := feedBatch{ChangeBatch: client.ChangeBatch{Changes: history.Feed[count:], NextOffset: *from}}
		if w.isEventLog && count < len(history.Feed) {
			batch.sequences, history.Sequences = history.Sequences[count:], history.Sequences[:count]
			*receivedCount = batch.sequences[0].ReceivedCount
		}
		served := feedRange{Replica: allReplicas, From: resumed}
		served.addBatch(batch, w.getTime())
		history.Ranges, history.Feed, history.FeedEnd = append(history.Ranges, served), history.Feed[:count], resumed
		history.RewindCount++
	})
	*from = resumed
}

// relabelInheritedChanges follows the step of the consumer from the history previous to next. The changes that it has
// kept beyond the fork get their present offsets, so that the later reads of the fork must have exactly those.
func (w *workload) relabelInheritedChanges(ctx context.Context, previous, next historyPrefix) {
	if previous == next {
		return
	}
	config := w.getSubscribeConfig(allReplicas, client.Offset{}, client.StartOldest)
	present, err := logclient.FetchHistory(ctx, config)
	for err != nil && sleepFor(ctx, 50*time.Millisecond) {
		present, err = logclient.FetchHistory(ctx, config)
	}
	slices.SortFunc(present.Earlier, func(a, b logclient.EarlierHistory) int { return cmp.Compare(a.LastOp, b.LastOp) })
	isPrevious := func(earlier logclient.EarlierHistory) bool { return historyPrefix(earlier.ID[:]) == previous }
	index := slices.IndexFunc(present.Earlier, isPrevious)
	if index < 0 {
		return
	}
	w.updateRecord(func(history *record) {
		kept := history.Feed[findOffsetIndex(history.Feed, client.Offset{Op: present.Earlier[index].LastOp + 1}):]
		for position := range kept {
			if offset := &kept[position].Offset; offset.Cluster == previous {
				offset.Cluster = historyPrefix(present.ID[:])
				for _, earlier := range slices.Backward(present.Earlier) {
					if offset.Op <= earlier.LastOp {
						offset.Cluster = historyPrefix(earlier.ID[:])
					}
				}
			}
		}
	})
}

// forceQuorumOfIntactDisks reboots every machine, of which a minority does not return. No request may be lost.
func (f *injector) forceQuorumOfIntactDisks() {
	absentees := slices.Clone(f.drawMinority())
	survivors := slices.DeleteFunc(slices.Clone(f.replicas), func(index int) bool {
		return slices.Contains(absentees, index)
	})
	started := f.beginFork(survivors)
	for _, index := range f.replicas { // The logs then end at different ops.
		f.getLink(f.replicas[0], index).delay.Store(f.random.Int64N(int64(30 * time.Millisecond)))
	}
	f.requireService()
	f.crashMachines(f.replicas...)
	f.restoreLinks()
	f.startNodes(survivors...)
	f.recordOutage()
	started.IsLossless = true
	f.recoverQuorum(started, survivors, "--trust-disk", "--no-old-disk")
	f.requireService()
	f.startNodes(absentees...)
	f.finishFork(started, absentees)
}

// forceQuorumOfOldDisks rolls back the disks of a majority, and half of the time erases one of them.
func (f *injector) forceQuorumOfOldDisks() {
	absentees, survivors := f.replicas[:f.getMinorityCount()], f.replicas[f.getMinorityCount():]
	started := f.beginFork(survivors)
	for _, index := range survivors {
		f.copyDisks(index)
	}
	f.requireService()
	f.prepareForPause()
	f.crashMachines(f.replicas...)
	f.restoreDisks(survivors...)
	if f.random.IntN(2) == 0 {
		f.eraseDisks(survivors[f.random.IntN(len(survivors))])
	}
	f.startNodes(survivors...)
	f.recordOutage()
	f.recoverQuorum(started, survivors, "--trust-disk")
	// An old disk may have ops that the replaced history has truncated, so LastPause cannot be compared with that.
	f.waitForPauses(started, survivors)
	f.finishPause()
	f.requireService()
	f.startNodes(absentees...)
	f.finishFork(started, absentees)
}

const standbyCount = 3

// addStandbys puts every node into the region east, and adds the region west.
func (c *cluster) addStandbys() {
	content, err := os.ReadFile(c.getPath("cluster.toml"))
	c.setError(err)
	text := strings.ReplaceAll(string(content), "s]]\n", "s]]\nregion = 'east'\n")
	c.setError(os.WriteFile(c.getPath("cluster.toml"), []byte(text), 0o600))
	for index := c.replicaCount; index < c.replicaCount+standbyCount && c.err == nil; index++ {
		c.runCommand(c.binaryPath, "member", "add", c.subnet+"."+strconv.Itoa(30+index), "--base-port", "17400",
			"--region", "west", "--config", c.getPath("cluster.toml"), "--timeout", recoveryTimeout.String())
		c.nodes = append(c.nodes, &node{role: "replica", index: index, links: map[*node]*link{}})
		if c.err == nil {
			c.writeNodeFiles()
			c.startStoppedNodes()
		}
	}
	c.waitUntilHealthy()
}

func (c *cluster) getStandbyIndexes() (indexes []int) {
	for index := c.replicaCount + gatewayCount; index < len(c.nodes); index++ {
		indexes = append(indexes, index)
	}
	return indexes
}

// switchRegions is the planned switch, which loses nothing.
func (f *injector) switchRegions() {
	f.changeVoters(f.interruptChange, f.getNodes(f.getStandbyIndexes()), f.getNodes(f.replicas))
}

// cutStandbys leaves requests that only the voters have. The first gateway stays with them, and the second reaches both
// regions.
func (f *injector) cutStandbys() (started *fork, standbys []int) {
	standbys = f.getStandbyIndexes()
	started = f.beginFork(standbys)
	for _, index := range standbys { // Their logs then end at different ops.
		for sourceIndex := range f.nodes {
			f.getLink(sourceIndex, index).delay.Store(f.random.Int64N(int64(30 * time.Millisecond)))
		}
	}
	f.requireService()
	f.restoreLinks()
	f.partitionNodes(append(slices.Clone(f.replicas), f.replicaCount), standbys)
	f.requireService()
	return started, standbys
}

// promoteStandbys promotes the replicas at survivors, and records where that has paused the sales.
func (f *injector) promoteStandbys(started *fork, survivors []int) {
	f.recoverQuorum(started, survivors, "--promote-region", f.endpoints.Replicas[f.nodes[survivors[0]].index].Region)
	started.LastPause = f.waitForPauses(started, survivors)
}

// waitForPauses requires the fork to have paused both shows, and returns the offset of the last pause.
func (f *injector) waitForPauses(started *fork, survivors []int) (offset client.Offset) {
	if f.err == nil && !f.load.isEventLog {
		from := client.Offset{Cluster: started.Replaced, Op: started.LastOp}
		offset, f.err = f.load.findLastPause(f.ctx, f.getReplicasConfig(survivors, from))
	}
	return offset
}

// finishPromotion follows the runbook "Lost region" from its third step. It invalidates every index into f.nodes.
func (f *injector) finishPromotion(started *fork, standbys []int) {
	demoted, promoted := f.getNodes(f.replicas), f.getNodes(standbys)
	// A standby that has missed the promotion is refused too, if its log is longer than the fork's.
	absentees := append(omitValues(promoted, func(standby *node) bool { return standby.process != nil }), demoted...)
	f.reorderNodes(promoted, demoted)
	f.distributeClusterFile()
	f.restoreLinks()
	f.startStoppedNodes()
	f.finishFork(started, f.findNodes(absentees))
	f.verifyMembers()
}

// promoteAfterLoss crashes the voters and their gateway, and half of the time one standby too.
func (f *injector) promoteAfterLoss() {
	started, standbys := f.cutStandbys()
	absentCount := f.random.IntN(2)
	f.crashMachines(slices.Concat(f.replicas, standbys[:absentCount])...)
	f.stopNodes(syscall.SIGKILL, f.replicaCount)
	f.recordOutage()
	f.promoteStandbys(started, standbys[absentCount:])
	f.requireService()
	f.finishPromotion(started, standbys)
}

// promoteDuringPartition lets both regions serve. It then pauses each in turn, so that every client first meets the
// new history, and then reaches only the replaced one.
func (f *injector) promoteDuringPartition() {
	started, standbys := f.cutStandbys()
	// The command refuses if it reaches the voters, and the proxies carry only the links between the nodes.
	f.pauseDuring(func() { f.promoteStandbys(started, standbys) }, f.replicas...)
	f.sleepUpTo(2 * time.Second)
	f.pauseDuring(func() { f.setError(f.load.waitForClients(f.ctx)) }, f.replicas...)
	f.sleepUpTo(time.Second)
	f.pauseDuring(func() { sleepFor(f.ctx, 4*time.Second) }, standbys...)
	f.finishPromotion(started, standbys)
}

// findLastPause returns the offset at which the feed of config has paused both shows.
func (w *workload) findLastPause(ctx context.Context, config client.SubscribeConfig) (client.Offset, error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	subscription, err := client.Subscribe(ctx, config)
	if err != nil {
		return client.Offset{}, err
	}
	defer subscription.Close()
	for openShows := map[uint32]bool{w.show: true, w.getVenueShow(): true}; ; {
		batch, err := subscription.Receive(ctx)
		if err != nil {
			return client.Offset{}, fmt.Errorf("find the pauses of the shows %v: %w", openShows, err)
		}
		for _, change := range batch.Changes {
			if isPause(change) {
				delete(openShows, change.Event.Show)
			}
			if len(openShows) == 0 {
				return change.Offset, nil
			}
		}
	}
}
