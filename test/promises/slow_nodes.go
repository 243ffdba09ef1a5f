package main

import (
	"syscall"
	"time"
)

// stutterNodes pauses nodes repeatedly, for durations on both sides of the failure and hedging timeouts.
func (f *injector) stutterNodes(indexes ...int) {
	for range 20 {
		f.pauseDuring(func() { f.sleepUpTo(10 * time.Millisecond << f.random.IntN(6)) }, indexes...)
		f.sleepUpTo(60 * time.Millisecond)
	}
}

// stutterAllNodes pauses a random node each time, so that clients and the primary role keep moving.
func (f *injector) stutterAllNodes() {
	for range 30 {
		f.pauseDuring(func() { f.sleepUpTo(25 * time.Millisecond << f.random.IntN(4)) }, f.random.IntN(len(f.nodes)))
	}
}

// delayNodeLinks delays what a node sends to its peers. A slow gateway still receives from its clients,
// so its copy of a request can reach the primary after the copy of another gateway.
func (f *injector) delayNodeLinks(index int) {
	delay := 10 * time.Millisecond << f.random.IntN(5)
	for targetIndex := range f.nodes {
		f.getLink(index, targetIndex).delay.Store(int64(delay))
	}
	f.requireService()
	f.sleepUpTo(4 * time.Second)
}

// cutPrimaryFromGateways makes the standalone gateways forward through the backups, and then kills a minority.
func (f *injector) cutPrimaryFromGateways() {
	for gatewayIndex := range gatewayCount {
		f.partitionNodes(f.replicas[:1], []int{f.replicaCount + gatewayIndex})
	}
	f.requireService()
	f.sleepUpTo(2 * time.Second)
	f.stopNodes(syscall.SIGKILL, f.drawMinority()...)
	f.requireService()
}
