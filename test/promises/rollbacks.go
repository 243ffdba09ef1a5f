package main

import (
	"fmt"
	"slices"
	"syscall"
	"time"
)

// maxRollbackAttemptCount allows for partitions that begin at a prepare which is not executed before its commit.
const maxRollbackAttemptCount = 10

var errNoRollback = fmt.Errorf("no rollback in %d partitions of the primary; is replica.speculative_execution off?",
	maxRollbackAttemptCount)

// deposePrimary cuts primaryIndex off from the other replicas, while gateways keep sending to it. It returns,
// with the links still cut, once its successor has acknowledged a request. After a long partition a state transfer
// would replace the rollback.
func (f *injector) deposePrimary(primaryIndex int) {
	f.partitionNodes([]int{primaryIndex}, f.replicas)
	cutTime := f.load.getTime()
	f.setError(waitUntil(f.ctx, fmt.Sprintf("the successor of replica-%d serves", primaryIndex), func() bool {
		return time.Duration(f.load.acknowledgedStartTime.Load()) > cutTime
	}))
}

// reinstatePrimary makes a primary roll back, and then makes it the primary again, so that clients
// get results from the state that it has rebuilt.
func (f *injector) reinstatePrimary() {
	for range maxRollbackAttemptCount {
		primaryIndex := f.waitUntilHealthy()
		initialCount := f.nodes[primaryIndex].rollbackCount
		f.deposePrimary(primaryIndex)
		f.restoreLinks()
		f.waitUntilHealthy()
		f.requireService()
		f.waitUntilHealthy()
		if f.err == nil && f.nodes[primaryIndex].rollbackCount == initialCount {
			continue
		}
		f.setError(waitUntil(f.ctx, fmt.Sprintf("replica-%d is the primary again", primaryIndex), func() bool {
			if f.waitUntilHealthy() == primaryIndex || f.err != nil {
				return true
			}
			f.runCommand(f.binaryPath, "transfer-primary", "--config", f.getPath("cluster.toml"))
			return false
		}))
		f.requireService()
		return
	}
	f.setError(errNoRollback)
}

// killDuringRollback kills a minority with the new primary as the old one rejoins, so that every
// majority needs the replica that rolls back.
func (f *injector) killDuringRollback() {
	for range maxRollbackAttemptCount {
		primaryIndex := f.waitUntilHealthy()
		initialCount := f.nodes[primaryIndex].rollbackCount
		f.deposePrimary(primaryIndex)
		successorIndex := max(0, f.findNode(f.getStatus().Primary))
		others := slices.DeleteFunc(slices.Clone(f.replicas), func(index int) bool {
			return index == primaryIndex || index == successorIndex
		})
		f.restoreLinks()
		f.sleepUpTo(100 * time.Millisecond)
		f.stopNodes(syscall.SIGKILL, append(others[:f.getMinorityCount()-1], successorIndex)...)
		f.requireService()
		f.getStatus()
		if f.err != nil || f.nodes[primaryIndex].rollbackCount > initialCount {
			return
		}
		f.startStoppedNodes()
	}
	f.setError(errNoRollback)
}
