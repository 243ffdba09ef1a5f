package main

import (
	"fmt"
	"slices"
	"syscall"
	"time"
)

// maxRollbackAttemptCount allows for partitions that begin at a prepare which is not executed before its commit.
const maxRollbackAttemptCount = 10

// deposePrimary cuts primaryIndex off from the other replicas, while gateways keep sending to it, until its
// successor has acknowledged a request. After a longer partition a state transfer would replace the rollback.
func (f *injector) deposePrimary(primaryIndex int) {
	f.partitionNodes([]int{primaryIndex}, f.replicas)
	cutTime := f.load.getTime()
	f.setError(waitUntil(f.ctx, fmt.Sprintf("the successor of replica-%d serves", primaryIndex), func() bool {
		return time.Duration(f.load.acknowledgedStartTime.Load()) > cutTime
	}))
	f.restoreLinks()
}

// reinstatePrimary makes a primary roll back, and then makes it the primary again, so that clients
// get results from the state that it has rebuilt.
func (f *injector) reinstatePrimary() {
	for range maxRollbackAttemptCount {
		primaryIndex := f.waitUntilHealthy()
		initialCount := f.nodes[primaryIndex].rollbackCount
		f.deposePrimary(primaryIndex)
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
	f.setError(fmt.Errorf("no rollback in %d partitions of the primary; is replica.speculative_execution off?", maxRollbackAttemptCount))
}

// killDuringRollback kills a minority with the new primary as the old one rejoins, so that every
// majority needs the replica that rolls back.
func (f *injector) killDuringRollback() {
	f.deposePrimary(f.replicas[0])
	successorIndex := max(0, f.findNode(f.getStatus().Primary))
	others := slices.DeleteFunc(slices.Clone(f.replicas[1:]), func(index int) bool { return index == successorIndex })
	f.stopNodes(syscall.SIGKILL, append(others[:f.getMinorityCount()-1], successorIndex)...)
	f.requireService()
}
