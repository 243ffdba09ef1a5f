package main

import (
	"slices"
	"syscall"
	"time"
)

// terminateContainers stops replicas gracefully and at once, and deletes their watermarks.
func (f *injector) terminateContainers(indexes ...int) {
	f.stopNodes(syscall.SIGTERM, indexes...)
	f.deleteWatermarks(indexes...)
}

// recreateEachReplica replaces the containers one after another, as a rolling update does.
func (f *injector) recreateEachReplica() {
	for _, index := range f.replicas {
		f.terminateContainers(index)
		f.startNodes(index)
		f.waitUntilHealthy()
	}
}

// recreateAllReplicas stops the replicas one by one, so that some of them seal, and then starts all.
func (f *injector) recreateAllReplicas() {
	for _, index := range f.random.Perm(f.replicaCount) {
		f.terminateContainers(index)
		f.sleepUpTo(10 * time.Millisecond << f.random.IntN(8))
	}
	f.recordOutage()
}

// reduceToBareMajority kills a minority, and returns it and the other replicas once those serve.
func (f *injector) reduceToBareMajority() (members, absentees []int) {
	absentees = f.drawMinority()
	members = slices.DeleteFunc(slices.Clone(f.replicas), func(index int) bool {
		return slices.Contains(absentees, index)
	})
	f.stopNodes(syscall.SIGKILL, absentees...)
	f.requireService()
	return members, absentees
}

// recreateNeededReplicas requires service after each sealed stop, without the absent minority.
func (f *injector) recreateNeededReplicas() {
	members, _ := f.reduceToBareMajority()
	for range 3 {
		index := members[f.random.IntN(len(members))]
		f.terminateContainers(index)
		f.sleepUpTo(500 * time.Millisecond)
		f.startNodes(index)
		f.requireService()
	}
}

// restoreSealedCopy commits requests after a sealed stop, and then restores the sealed directory.
// Together with the replicas that missed the requests it must not serve.
func (f *injector) restoreSealedCopy() {
	members, absentees := f.reduceToBareMajority()
	index := members[f.random.IntN(len(members))]
	f.terminateContainers(index)
	f.runCommand("cp", "-a", "--sparse=always", f.getDataDirectory(index), f.getDataDirectory(index)+".old")
	f.startNodes(index)
	f.requireService()
	f.crashMachines(index)
	f.restoreDisks(index)
	// With more replicas, the primary and the other members suffice for a recovery.
	if f.replicaCount == 3 {
		f.startNodes(index)
		f.recordOutage()
	}
	f.stopNodes(syscall.SIGKILL, members...)
	f.startNodes(append([]int{index}, absentees...)...)
	f.recordOutage()
}
