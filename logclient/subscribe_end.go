package logclient

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// The delay between two rounds of status calls doubles from minEndRetryDelay to streamRetryDelay.
	minEndRetryDelay = 2 * time.Millisecond
	unknownOp        = math.MaxUint64
)

// confirmEnd calls the replicas until one has executed every op that was acknowledged before the first of statuses was
// requested, and adds the answers to statuses. One status is insufficient: a backup may lag, and a primary may have
// been replaced.
func (m *replicaMonitor) confirmEnd(ctx context.Context, statuses map[int]*changestream.Status) error {
	if majority := getMajority(statuses); len(m.access.Addresses) < majority {
		return fmt.Errorf("the end of the feed needs the answers of %d replicas, but AdminAddresses has %d; list all "+
			"replicas, or set AllowsStaleEnd (--allow-stale)", majority, len(m.access.Addresses))
	}
	deadline := time.Now().Add(m.access.RequestTimeout)
	requiredOp := findMajorityHeadOp(statuses)
	for delay := minEndRetryDelay; findHighestOp(statuses) < requiredOp; delay = min(2*delay, streamRetryDelay) {
		if time.Now().After(deadline) {
			return errors.Join(errors.New("no majority of the replicas confirms the end of the feed; AllowsStaleEnd "+
				"(--allow-stale) accepts that the last acknowledged changes may be missing"), m.getFailure())
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(delay):
		}
		// Uncommitted ops usually commit at once, so an isQuick round skips the replicas without a status.
		isQuick := requiredOp != unknownOp && delay < streamRetryDelay
		maps.Copy(statuses, m.fetchStatuses(ctx, func(index int) bool { return !isQuick || statuses[index] != nil }))
		// A view change may have discarded the ops at the end of a log.
		requiredOp = min(requiredOp, findMajorityHeadOp(statuses))
	}
	return nil
}

func getMajority(statuses map[int]*changestream.Status) (majority int) {
	epoch := findLatestEpoch(statuses)
	for _, status := range statuses {
		if status.Epoch == epoch {
			majority = max(majority, status.GetVoterCount()/2+1)
		}
	}
	return majority
}

// includesAllVoters reports whether the replicas at indexes include every voter of the latest epoch.
func (m *replicaMonitor) includesAllVoters(indexes []int) bool {
	statuses := m.getStatuses()
	included, voterCount := map[int]bool{}, 0 // Two addresses may lead to the same replica.
	for _, index := range indexes {
		if status := statuses[index]; status != nil && isCurrentVoter(status, statuses) {
			included[status.ReplicaIndex], voterCount = true, max(voterCount, status.GetVoterCount())
		}
	}
	return len(included) > 0 && len(included) >= voterCount
}

func findLatestEpoch(statuses map[int]*changestream.Status) (epoch uint64) {
	for _, status := range statuses {
		epoch = max(epoch, status.Epoch)
	}
	return epoch
}

// isCurrentVoter reports whether status is from the latest process of a voter of the latest epoch among statuses.
func isCurrentVoter(status *changestream.Status, statuses map[int]*changestream.Status) bool {
	return !status.IsLearner && status.Epoch == findLatestEpoch(statuses) && !isFenced(status, statuses)
}

// hasMajority reports whether statuses come from the current processes of a majority.
func hasMajority(statuses map[int]*changestream.Status) bool {
	indexes := map[int]bool{}
	for _, status := range statuses {
		if isCurrentVoter(status, statuses) {
			indexes[status.ReplicaIndex] = true
		}
	}
	return len(indexes) > 0 && len(indexes) >= getMajority(statuses)
}

// isFenced reports whether one of statuses knows a later process of the replica with status. That process may have
// acknowledged ops that status lacks.
func isFenced(status *changestream.Status, statuses map[int]*changestream.Status) bool {
	index := wire.GetSlot(status.ReplicaIndex)
	if status.Generations == nil || index < 0 {
		return false
	}
	for _, other := range statuses {
		if other.Generations != nil && other.Generations[index] > status.Generations[index] {
			return true
		}
	}
	return false
}

// findMajorityHeadOp returns the lowest op that no log of some majority exceeds, or unknownOp. Every
// majority includes a replica that has acknowledged the last committed op.
func findMajorityHeadOp(statuses map[int]*changestream.Status) uint64 {
	// Two addresses may lead to the same replica.
	headOps := map[int]uint64{}
	for _, status := range statuses {
		if !status.IsRecovering && !status.IsChangingMembers && isCurrentVoter(status, statuses) {
			headOps[status.ReplicaIndex] = max(headOps[status.ReplicaIndex], status.HeadOp)
		}
	}
	majority := getMajority(statuses)
	if len(headOps) == 0 || len(headOps) < majority {
		return unknownOp
	}
	return slices.Sorted(maps.Values(headOps))[majority-1]
}

func findHighestOp(statuses map[int]*changestream.Status) (highestOp uint64) {
	for _, status := range statuses {
		highestOp = max(highestOp, status.Op)
	}
	return highestOp
}
