package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// injector runs one fault at a time, starting from a healthy cluster.
type injector struct {
	*cluster
	load   *workload
	random *rand.Rand
	name   string
	// hasRetention says that archive_retention deletes ops, so that backups expire.
	hasRetention bool
	// replicas is a random order of the replica indexes that starts with the primary.
	replicas []int
	// restrictedNames has the credentials whose clients in the venue may not open its sale.
	restrictedNames []string
}

// randomFaults are the faults that a seed draws from. After each, stopped nodes are started and cut
// links are restored.
var randomFaults = map[string]func(*injector){
	"kill_primary":  func(f *injector) { f.stopNodes(syscall.SIGKILL, f.replicas[0]); f.requireService() },
	"kill_minority": func(f *injector) { f.stopNodes(syscall.SIGKILL, f.drawMinority()...); f.requireService() },
	"kill_gateway":  func(f *injector) { f.stopNodes(syscall.SIGKILL, f.drawGateway()); f.requireService() },
	"terminate_primary": func(f *injector) {
		f.stopNodes(syscall.SIGTERM, f.replicas[0], f.drawGateway())
		f.requireService()
	},
	"reboot_minority":      func(f *injector) { f.crashMachines(f.drawMinority()...); f.requireService() },
	"kill_all":             (*injector).killAll,
	"reboot_all":           func(f *injector) { f.crashMachines(f.replicas...); f.recordOutage() },
	"pause_primary":        func(f *injector) { f.pauseDuring(f.requireService, f.replicas[0]) },
	"pause_gateway":        func(f *injector) { f.pauseDuring(f.requireService, f.drawGateway()) },
	"pause_majority":       func(f *injector) { f.pauseDuring(f.recordOutage, f.getBlockingBackups()...) },
	"isolate_primary":      func(f *injector) { f.isolatePrimary(); f.requireService() },
	"cut_one_way":          (*injector).cutOneWay,
	"split_all":            func(f *injector) { f.partitionNodes(f.replicas, f.replicas); f.recordOutage() },
	"flap_links":           (*injector).flapLinks,
	"crash_loop":           (*injector).restartRepeatedly,
	"erase_minority":       (*injector).eraseMinority,
	"corrupt_disk":         (*injector).corruptDisk,
	"roll_back_witness":    func(f *injector) { f.loseWitnessDisks(true) },
	"erase_witness":        func(f *injector) { f.loseWitnessDisks(false) },
	"drop_replies":         (*injector).dropReplies,
	"roll_back_minority":   (*injector).rollBackMinority,
	"move_and_return":      (*injector).moveAndReturn,
	"move_repeatedly":      (*injector).moveRepeatedly,
	"return_witness":       (*injector).returnWitnesses,
	"reinstate_primary":    (*injector).reinstatePrimary,
	"kill_during_rollback": (*injector).killDuringRollback,
	"stutter_primary":      func(f *injector) { f.stutterNodes(f.replicas[0]) },
	"stutter_gateway":      func(f *injector) { f.stutterNodes(f.drawGateway()) },
	"stutter_all":          (*injector).stutterAllNodes,
	"slow_primary":         func(f *injector) { f.delayNodeLinks(f.replicas[0]) },
	"slow_gateway":         func(f *injector) { f.delayNodeLinks(f.drawGateway()) },
	"kill_forwarder":       (*injector).cutPrimaryFromGateways,
	"recreate_each":        (*injector).recreateEachReplica,
	"recreate_all":         (*injector).recreateAllReplicas,
	"recreate_needed":      (*injector).recreateNeededReplicas,
	"restore_sealed_copy":  (*injector).restoreSealedCopy,
	"resize_voters":        (*injector).resizeVoters,
	"replace_voters":       (*injector).replaceVoters,
	"restart_removed":      (*injector).restartRemovedVoters,
	"scale_gateways":       func(f *injector) { f.joinGatewaysDuring(f.killPrimaryAndGateways) },
}

// shuffleReplicas waits until the cluster is healthy, and sets f.replicas.
func (f *injector) shuffleReplicas() {
	primaryIndex := f.waitUntilHealthy()
	f.replicas = f.random.Perm(f.replicaCount)
	if position := slices.Index(f.replicas, primaryIndex); position >= 0 {
		f.replicas[0], f.replicas[position] = primaryIndex, f.replicas[0]
	} else {
		f.setError(fmt.Errorf("the primary %s is no voter", f.nodes[primaryIndex].getName()))
	}
}

func (f *injector) injectFault(name string, inject func(*injector)) {
	if f.shuffleReplicas(); f.err != nil {
		return
	}
	f.name = name
	start, initialRollbackCount := f.load.getTime(), f.totalRollbackCount
	inject(f)
	f.restoreLinks()
	f.startStoppedNodes()
	f.waitUntilHealthy()
	f.requireService()
	fault := interval{name, start, f.load.getTime()}
	f.load.updateRecord(func(history *record) {
		history.Faults, history.RollbackCount = append(history.Faults, fault), f.totalRollbackCount
	})
	log.Printf("%s from %.1f s to %.1f s, replica order %v, %d rollbacks", name, fault.Start.Seconds(),
		fault.End.Seconds(),
		f.replicas, f.totalRollbackCount-initialRollbackCount)
	if f.err != nil {
		f.err = fmt.Errorf("fault %s: %w", name, f.err)
	}
}

// injectOneOf injects a random fault within a scenario.
func (f *injector) injectOneOf(names ...string) {
	name := names[f.random.IntN(len(names))]
	f.injectFault(name, randomFaults[name])
}

func (f *injector) getMinorityCount() int { return (f.replicaCount - 1) / 2 }

func (f *injector) drawGateway() int { return f.replicaCount + f.random.IntN(gatewayCount) }

// drawMinority returns the largest number of replicas that may fail, with or without the primary.
func (f *injector) drawMinority() []int {
	return f.replicas[f.random.IntN(2):][:f.getMinorityCount()]
}

// getBlockingBackups returns the fewest backups without which there is no majority.
func (f *injector) getBlockingBackups() []int { return f.replicas[1:][:f.getMinorityCount()+1] }

func (f *injector) sleepUpTo(limit time.Duration) {
	sleepFor(f.ctx, time.Duration(f.random.Int64N(int64(limit))))
}

// requireService fails unless every client and the feed make progress in the current condition.
func (f *injector) requireService() {
	f.sleepUpTo(300 * time.Millisecond)
	if f.err == nil {
		f.setError(f.load.waitForProgress(f.ctx))
	}
}

// recordOutage keeps the current condition, in which nothing may be acknowledged, for several failure timeouts.
// "packlog status" must report it.
func (f *injector) recordOutage() {
	start := f.load.getTime()
	sleepFor(f.ctx, 1200*time.Millisecond)
	f.sleepUpTo(time.Second)
	if status := f.getStatus(); status.Health != "unavailable" && f.ctx.Err() == nil {
		f.setError(fmt.Errorf("status says %q during an outage:\n%s", status.Health, status.text))
	}
	outage := interval{f.name, start, f.load.getTime()}
	f.load.updateRecord(func(history *record) { history.Outages = append(history.Outages, outage) })
}

func (f *injector) pauseDuring(action func(), indexes ...int) {
	f.pauseNodes(indexes...)
	action()
	f.signalNodes(syscall.SIGCONT, indexes...)
}

// killAll requires service from a bare majority, because the watermarks survive.
func (f *injector) killAll() {
	f.stopNodes(syscall.SIGKILL, f.replicas...)
	f.recordOutage()
	f.startNodes(f.replicas[f.getMinorityCount():]...)
	f.requireService()
}

// isolatePrimary leaves the primary with a minority, and reachable from the gateways.
func (f *injector) isolatePrimary() {
	f.partitionNodes(f.replicas[:f.getMinorityCount()], f.replicas[f.getMinorityCount():])
}

func (f *injector) cutOneWay() {
	if f.random.IntN(2) == 0 {
		f.cutLinks(f.replicas[:1], f.replicas[1:])
	} else {
		f.cutLinks(f.replicas[1:], f.replicas[:1])
	}
	f.requireService()
}

// flapLinks interrupts view changes with further random partitions.
func (f *injector) flapLinks() {
	for range 8 {
		f.restoreLinks()
		for range len(f.nodes) * f.replicaCount / 3 {
			f.cutLinks([]int{f.random.IntN(len(f.nodes))}, []int{f.random.IntN(len(f.nodes))})
		}
		f.sleepUpTo(700 * time.Millisecond)
	}
}

// restartRepeatedly kills replicas while they start, recover and change views.
func (f *injector) restartRepeatedly() {
	for range 12 {
		indexes := f.random.Perm(f.replicaCount)[:1+f.random.IntN(f.replicaCount-1)]
		f.stopNodes(syscall.SIGKILL, indexes...)
		f.startNodes(indexes...)
		f.sleepUpTo(400 * time.Millisecond)
	}
}

func (f *injector) dropReplies() {
	f.load.dropsReplies.Store(true)
	f.requireService()
	f.sleepUpTo(time.Second)
	f.load.dropsReplies.Store(false)
}

func (f *injector) eraseDisks(indexes ...int) {
	for _, index := range indexes {
		f.setError(os.RemoveAll(f.getDataDirectory(index)))
	}
}

// copyDisks takes a crash-consistent copy of each running replica's directory.
func (f *injector) copyDisks(indexes ...int) {
	f.pauseDuring(func() {
		for _, index := range indexes {
			f.runCommand("cp", "-a", "--sparse=always", f.getDataDirectory(index), f.getDataDirectory(index)+".old")
		}
	}, indexes...)
}

func (f *injector) restoreDisks(indexes ...int) {
	f.eraseDisks(indexes...)
	for _, index := range indexes {
		f.setError(os.Rename(f.getDataDirectory(index)+".old", f.getDataDirectory(index)))
	}
}

// stopMachinesOrProcesses leaves the watermarks in place half of the time.
func (f *injector) stopMachinesOrProcesses(indexes ...int) {
	if f.random.IntN(2) == 0 {
		f.crashMachines(indexes...)
	} else {
		f.stopNodes(syscall.SIGKILL, indexes...)
	}
}

func (f *injector) eraseMinority() {
	indexes := f.drawMinority()
	f.stopMachinesOrProcesses(indexes...)
	f.eraseDisks(indexes...)
}

func (f *injector) rollBackMinority() {
	indexes := f.drawMinority()
	f.copyDisks(indexes...)
	f.requireService()
	f.stopMachinesOrProcesses(indexes...)
	f.restoreDisks(indexes...)
}

// loseWitnessDisks commits requests on a bare majority, rolls back or erases a minority of it, and
// runs only that minority and the replicas that missed the requests. With 3 or 5 replicas they are
// a majority that knows nothing of the requests, and it must not serve.
func (f *injector) loseWitnessDisks(restoresCopy bool) {
	minorityCount := f.getMinorityCount()
	witnesses, absentees := f.replicas[:f.replicaCount-minorityCount], f.replicas[f.replicaCount-minorityCount:]
	victims := witnesses[f.random.IntN(2):][:minorityCount]
	f.stopNodes(syscall.SIGKILL, absentees...)
	if restoresCopy {
		f.requireService()
		f.copyDisks(victims...)
	}
	f.requireService()
	f.stopMachinesOrProcesses(victims...)
	f.stopNodes(syscall.SIGKILL, witnesses...)
	if restoresCopy {
		f.restoreDisks(victims...)
	} else {
		f.eraseDisks(victims...)
	}
	f.startNodes(slices.Concat(victims, absentees)...)
	f.recordOutage()
}

// corruptDisk overwrites random bytes in the log and the checkpoint of one stopped replica.
func (f *injector) corruptDisk() {
	index := f.drawMinority()[0]
	f.stopMachinesOrProcesses(index)
	paths, _ := filepath.Glob(filepath.Join(f.getDataDirectory(index),
		[]string{"log-*", "checkpoint-chunks", "changes-*"}[f.random.IntN(3)]))
	for _, path := range paths {
		content, err := os.ReadFile(path)
		f.setError(err)
		if len(content) == 0 {
			continue
		}
		for range 20 {
			content[f.random.IntN(len(content))] ^= 0xff
		}
		f.setError(os.WriteFile(path, content, 0o600))
	}
}
