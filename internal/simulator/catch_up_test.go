package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// outageDuration is how long the returning replica is away.
const outageDuration = 2 * time.Second

// newCatchUpParameters scales the buffers down, so that they hold as short a time of the load as in an on-sale.
func newCatchUpParameters(isFanOut bool) parameters {
	p := newScriptedParameters(3, 6)
	p.gateway.MaxPackSize = 1200
	p.replica.FanOut, p.replica.PrepareBytes = isFanOut, wire.PrepareHeaderSize+p.gateway.MaxPackSize
	protocol := &p.replica.Protocol
	protocol.RepairResponseBytes, protocol.RepairBufferBytes, protocol.CacheBytes = 2<<10, 64<<10, 64<<10
	for worker := range replica.WorkerCount {
		p.meanWorkerDelays[worker] = 200 * time.Microsecond
	}
	return p
}

// measureLogRate runs the load for duration, and returns the stored bytes per second.
func (s *simulation) measureLogRate(duration time.Duration) float64 {
	firstIndex, byteCount := len(s.oracle.log), 0
	s.measureLongestWait(duration)
	for _, entry := range s.oracle.log[firstIndex:] {
		byteCount += int(entry.prepare.Size)
	}
	return float64(byteCount) / duration.Seconds()
}

// limitRepairLinks makes the repair responses and checkpoint chunks of all peers share one link. The result counts
// their bytes.
func (s *simulation) limitRepairLinks(bytesPerSecond float64) (byteCount *int) {
	byteCount = new(int)
	var idleTime time.Duration
	s.network.filters = []messageFilter{func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
		if message.Type != wire.PeerRepairResponse && message.Type != wire.PeerChunks {
			return 0, false
		}
		idleTime = max(idleTime, s.now)
		for payload := range message.GetPayloads {
			*byteCount += len(payload)
			idleTime += time.Duration(float64(len(payload)) / bytesPerSecond * float64(time.Second))
		}
		return idleTime - s.now, false
	}}
	return byteCount
}

// loadUntil keeps the load running until isDone, for at most timeout.
func (s *simulation) loadUntil(description string, timeout time.Duration, isDone func() bool) {
	for deadline := s.now + timeout; !isDone(); s.measureLongestWait(20 * time.Millisecond) {
		if s.now > deadline {
			failf("timeout of %v while waiting until %s\n%s", timeout, description, s.describeNodes())
		}
	}
}

// isCurrent reports whether the replica has executed all but the last few committed ops.
func (n *replicaNode) isCurrent() bool {
	return n.role.Status == wire.StatusNormal && n.core.GetStatus().AppliedOp+20 >= uint64(len(n.oracle.log))
}

func TestReplicaCatchesUpWhenRepairIsSlowerThanTheLoad(t *testing.T) {
	for _, isFanOut := range []bool{false, true} {
		for _, isErased := range []bool{false, true} {
			t.Run(fmt.Sprintf("fan-out %t, erased %t", isFanOut, isErased), func(t *testing.T) {
				t.Parallel()
				runScript(t, newCatchUpParameters(isFanOut), func(s *simulation) {
					returning, view := s.getBackup(s.findPrimary(), 1), s.oracle.highestView
					returning.stop(stopKill)
					if isErased {
						s.eraseDisk(returning)
					}
					logRate := s.measureLogRate(outageDuration)
					repairedBytes := s.limitRepairLinks(0.8 * logRate)
					returning.start()
					s.loadUntil("the replica has caught up", outageDuration*7/4, returning.isCurrent)
					if limit := 1.25 * logRate * outageDuration.Seconds(); float64(*repairedBytes) > limit {
						failf("repair fetched %d bytes, expected at most %.0f", *repairedBytes, limit)
					}
					s.expectProgressWithoutViewChange(view)
				})
			})
		}
	}
}

// The spool outlasts the view change, so the new majority waits only for the rest of the gap.
func TestFailureDuringCatchUpCostsOnlyTheRemainingRepair(t *testing.T) {
	for _, failedDistance := range []int{0, 2} {
		runScript(t, newCatchUpParameters(true), func(s *simulation) {
			primary := s.findPrimary()
			returning := s.getBackup(primary, 1)
			returning.stop(stopKill)
			s.limitRepairLinks(s.measureLogRate(outageDuration))
			returning.start()
			s.measureLongestWait(outageDuration * 3 / 4)
			s.getBackup(primary, failedDistance).stop(stopPowerLoss)
			startTime := s.now
			s.waitForProgress()
			if stall := s.now - startTime; stall > outageDuration/2 {
				failf("a request took %v, expected at most %v", stall, outageDuration/2)
			}
		})
	}
}

func TestCheckpointReplacesMostOfTheGapBeforeTheSpool(t *testing.T) {
	p := newCatchUpParameters(true)
	p.replica.Protocol.CheckpointIntervalBytes = 4 << 20
	runScript(t, p, (*simulation).expectStateTransferAfterOutage)
}

func (s *simulation) expectStateTransferAfterOutage() {
	returning := s.getBackup(s.findPrimary(), 1)
	returning.stop(stopKill)
	s.limitRepairLinks(s.measureLogRate(outageDuration))
	s.requestCheckpoint()
	returning.start()
	s.loadUntil("the replica has caught up", outageDuration/2, returning.isCurrent)
	if count := returning.core.GetStatus().StateTransferCount; count != 1 {
		failf("the replica made %d state transfers, expected 1", count)
	}
}

func TestCheckpointReplacesALogThatThePeersHaveRecycled(t *testing.T) {
	p := newCatchUpParameters(true)
	p.replica.Protocol.CheckpointIntervalBytes = 4 << 20
	p.storage.SegmentSize, p.storage.RetentionBytes = 64<<10, 1<<20
	runScript(t, p, func(s *simulation) {
		s.measureLongestWait(2 * outageDuration)
		s.expectStateTransferAfterOutage()
	})
}

// A state transfer discards the log, and with it the history that the change feed replays.
func TestRollingRestartUnderLoadKeepsTheRetainedLog(t *testing.T) {
	p := newCatchUpParameters(true)
	p.replica.Protocol.CheckpointIntervalBytes, p.storage.SegmentSize = 4<<20, 64<<10
	runScript(t, p, func(s *simulation) {
		logRate := s.measureLogRate(2 * outageDuration)
		oldestOps := make([]uint64, len(s.replicas))
		for index, returning := range s.replicas {
			returning.stop(stopKill)
			s.measureLongestWait(outageDuration)
			s.limitRepairLinks(logRate)
			s.requestCheckpoint()
			returning.start()
			s.loadUntil("the replica has caught up", 2*outageDuration, returning.isCurrent)
			oldestOps[index] = returning.core.GetStatus().OldestOp
		}
		if slices.Min(oldestOps) != 1 {
			failf("the logs start at ops %v, expected one that starts at op 1", oldestOps)
		}
	})
}
