package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"
)

const minVoterCount, maxVoterCount = 3, 6

// changeFault calls startCommand once, and injects a fault while that command changes the members.
type changeFault func(startCommand func())

func injectNoFault(startCommand func()) { startCommand() }

// interruptChange is a changeFault. It delays the primary's messages, so that the fault often finds the change
// uncommitted, or known to only some of the voters.
func (f *injector) interruptChange(startCommand func()) {
	victim := f.drawMinority()[0]
	f.copyDisks(victim)
	for index := range f.nodes {
		f.getLink(f.replicas[0], index).delay.Store(f.random.Int64N(int64(30 * time.Millisecond)))
	}
	startCommand()
	f.sleepUpTo(50 * time.Millisecond << f.random.IntN(4))
	keepFault := func() { f.sleepUpTo(600 * time.Millisecond) }
	faults := []func(){
		func() { f.stopNodes(syscall.SIGKILL, f.replicas[0]) },
		func() { f.stopNodes(syscall.SIGTERM, victim) },
		func() { f.stopMachinesOrProcesses(f.replicas...) },
		func() { f.pauseDuring(keepFault, f.replicas[0]) },
		f.isolatePrimary,
		func() { f.cutLinks(f.replicas[1:], f.replicas[:1]) },
		func() { f.stopMachinesOrProcesses(victim); f.eraseDisks(victim); f.startNodes(victim) },
		func() { f.stopMachinesOrProcesses(victim); f.restoreDisks(victim); f.startNodes(victim) },
		func() { f.stopMachinesOrProcesses(f.replicas...); f.restoreDisks(victim) },
	}
	faults[f.random.IntN(len(faults))]()
	keepFault()
	f.setError(os.RemoveAll(f.getDataDirectory(victim) + ".old"))
	f.restoreLinks()
	f.startStoppedNodes()
}

func (f *injector) runMemberCommand(inject changeFault, arguments ...string) {
	f.runRepeatableCommand(inject, slices.Concat([]string{"member"}, arguments,
		[]string{"--config", f.getPath("cluster.toml"), "--timeout", recoveryTimeout.String()})...)
}

// runRepeatableCommand repeats a command that has failed once, as the manual says.
func (f *injector) runRepeatableCommand(inject changeFault, arguments ...string) {
	if f.err != nil {
		return
	}
	var command sync.WaitGroup
	var output []byte
	var err error
	inject(func() {
		command.Go(func() { output, err = exec.CommandContext(f.ctx, f.binaryPath, arguments...).CombinedOutput() })
	})
	if command.Wait(); err != nil && f.err == nil {
		log.Printf("%q is repeated after: %s", arguments, output)
		f.runCommand(f.binaryPath, arguments...)
	}
}

func (f *injector) distributeClusterFile() {
	f.writeNodeFiles()
	f.load.endpoints.Store(f.endpoints)
}

func getNodeNames(nodes []*node) (names []string) {
	for _, named := range nodes {
		names = append(names, named.getName())
	}
	return names
}

func omitNodes(nodes, omitted []*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(omitted, n) })
}

func (c *cluster) getNodes(indexes []int) (nodes []*node) {
	for _, index := range indexes {
		nodes = append(nodes, c.nodes[index])
	}
	return nodes
}

func (c *cluster) findNodes(nodes []*node) (indexes []int) {
	for _, found := range nodes {
		indexes = append(indexes, slices.Index(c.nodes, found))
	}
	return indexes
}

// verifyMembers compares "packlog member list" with c.nodes.
func (c *cluster) verifyMembers() {
	if c.err != nil {
		return
	}
	var actual, expected struct{ Voters, Learners []int }
	for index, member := range c.nodes {
		if index < c.replicaCount {
			expected.Voters = append(expected.Voters, member.index)
		} else if member.role == "replica" {
			expected.Learners = append(expected.Learners, member.index)
		}
	}
	slices.Sort(expected.Voters)
	slices.Sort(expected.Learners)
	output, err := exec.Command(c.binaryPath, "member", "list", "--json", "--config", c.getPath("cluster.toml"),
		"--timeout", recoveryTimeout.String()).CombinedOutput()
	if errors.Join(err, json.Unmarshal(output, &actual)) != nil || !slices.Equal(actual.Voters, expected.Voters) ||
		!slices.Equal(actual.Learners, expected.Learners) {
		c.setError(fmt.Errorf("packlog member list prints %s, expected %+v", output, expected))
	}
}

// addLearners applies inject to the first addition.
func (f *injector) addLearners(inject changeFault, count int) (learners []*node) {
	for range count {
		host := fmt.Sprintf("%s.%d", f.subnet, 30+len(f.endpoints.Replicas)%90)
		f.runMemberCommand(inject, "add", host, "--base-port", "17400")
		target, err := loadEndpoints(f.getPath("cluster.toml"))
		if f.setError(err); f.err != nil {
			return learners
		}
		added := &node{role: "replica", index: len(target.Replicas) - 1, links: map[*node]*link{}}
		f.nodes, learners, inject = append(f.nodes, added), append(learners, added), injectNoFault
		f.distributeClusterFile()
		f.load.consumers.Go(func() { f.load.followReplica(f.load.consumerContext, added.index) })
	}
	f.startStoppedNodes()
	f.verifyMembers()
	f.shuffleReplicas()
	return learners
}

// changeVoters invalidates f.replicas and every other index into f.nodes.
func (f *injector) changeVoters(inject changeFault, promoted, demoted []*node) {
	if f.err != nil {
		return
	}
	arguments := append([]string{"demote"}, getNodeNames(demoted)...)
	if len(promoted) > 0 {
		arguments = append([]string{"promote"}, getNodeNames(promoted)...)
		for _, name := range getNodeNames(demoted) {
			arguments = append(arguments, "--demote", name)
		}
	}
	f.runMemberCommand(inject, arguments...)
	f.reorderNodes(promoted, demoted)
	f.distributeClusterFile()
	f.verifyMembers()
}

func (c *cluster) reorderNodes(promoted, demoted []*node) {
	c.nodes = slices.Concat(omitNodes(c.nodes[:c.replicaCount], demoted), promoted,
		omitNodes(c.nodes[c.replicaCount:], promoted), demoted)
	c.replicaCount += len(promoted) - len(demoted)
}

// removeLearners kills those that have missed their removal, and so keep running.
func (f *injector) removeLearners(inject changeFault, learners []*node) {
	f.runMemberCommand(inject, append([]string{"remove"}, getNodeNames(learners)...)...)
	f.distributeClusterFile()
	f.requireService()
	for _, index := range f.findNodes(learners) {
		f.nodes[index].killProcess()
		f.eraseDisks(index)
	}
	f.nodes = omitNodes(f.nodes, learners)
	f.verifyMembers()
}

// killProcess accepts a process that has exited.
func (n *node) killProcess() {
	if n.process != nil {
		_ = n.process.Kill() // It fails only after the exit.
		<-n.exited
		n.process, n.exited = nil, nil
	}
}

// exchangeVoters adds addedCount voters and removes those at removedIndexes, with inject in every step.
func (f *injector) exchangeVoters(inject changeFault, addedCount int, removedIndexes []int) {
	removed := f.getNodes(removedIndexes)
	f.changeVoters(inject, f.addLearners(inject, addedCount), removed)
	f.shuffleReplicas()
	if len(removed) > 0 {
		f.removeLearners(inject, removed)
		f.shuffleReplicas()
	}
}

// resizeVoters leaves another number of voters to the following faults.
func (f *injector) resizeVoters() {
	count := minVoterCount + f.random.IntN(maxVoterCount-minVoterCount)
	if count >= f.replicaCount {
		f.exchangeVoters(f.interruptChange, count+1-f.replicaCount, nil)
	} else {
		f.exchangeVoters(f.interruptChange, 0, f.sortByRetainedLog()[:f.replicaCount-count])
	}
}

// sortByRetainedLog returns f.replicas with the shortest log first. With one copy of the log a cluster is degraded.
func (f *injector) sortByRetainedLog() []int {
	oldestOps := make([]uint64, f.replicaCount)
	for index, report := range f.getStatus().Replicas {
		oldestOps[index] = report.Status.Replica.OldestOp
	}
	return slices.SortedStableFunc(slices.Values(f.replicas), func(first, second int) int {
		return cmp.Compare(oldestOps[second], oldestOps[first])
	})
}

// replaceVoters replaces the primary and up to two backups.
func (f *injector) replaceVoters() {
	count := 1 + f.random.IntN(minVoterCount)
	f.exchangeVoters(f.interruptChange, count, f.replicas[:count])
}

// restartRemovedVoters replaces a majority, of which a minority is stopped and one more gets its old disk back. They
// know nothing of the change, and must not serve while the present voters are down, or disturb those afterwards.
func (f *injector) restartRemovedVoters() {
	removed := f.getNodes(f.replicas[:f.getMinorityCount()+1])
	learners := f.addLearners(injectNoFault, len(removed))
	f.copyDisks(f.findNodes(removed[:1])...)
	f.stopNodes(syscall.SIGKILL, f.findNodes(removed[1:])...)
	oldFiles := map[string][]byte{}
	for _, name := range getNodeNames(removed) {
		content, err := os.ReadFile(f.getPath(name + ".toml"))
		f.setError(err)
		oldFiles[f.getPath(name+".toml")] = content
	}
	f.changeVoters(injectNoFault, learners, removed)
	f.stopMachinesOrProcesses(f.findNodes(removed[:1])...)
	f.restoreDisks(f.findNodes(removed[:1])...)
	f.runMemberCommand(injectNoFault, append([]string{"remove"}, getNodeNames(removed)...)...)
	f.requireService()
	f.stopNodes(syscall.SIGKILL, f.random.Perm(f.replicaCount)...)
	for path, content := range oldFiles {
		f.setError(os.WriteFile(path, content, 0o600))
	}
	f.startNodes(f.findNodes(removed)...)
	f.recordOutage()
	f.startStoppedNodes()
	f.removeLearners(injectNoFault, removed)
}

// growAndShrink follows docs/guide/members.md, while joined gateways serve that know only the first voters.
func (f *injector) growAndShrink() {
	f.joinGatewaysDuring(func() {
		count := min(2, maxVoterCount-f.replicaCount)
		learners := f.addLearners(injectNoFault, count+1)
		f.pauseDuring(f.recordOutage, f.getBlockingBackups()...) // The learners count for no majority.
		f.shuffleReplicas()
		removed := f.getNodes(f.replicas[:count+1])
		f.changeVoters(injectNoFault, learners, removed[:1])
		f.shuffleReplicas()
		f.pauseDuring(f.requireService, f.drawMinority()...)
		if f.shuffleReplicas(); count > 0 {
			f.changeVoters(injectNoFault, nil, removed[1:])
		}
		f.removeLearners(injectNoFault, removed)
	})
}
