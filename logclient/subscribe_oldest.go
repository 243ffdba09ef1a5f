package logclient

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
)

// resolveOldest starts the subscription at the oldest op in statuses, or after the last one if no
// replica has a change. A stream from a fixed op fails where one from changestream.FromOldest would
// omit changes (journal/bugs/146-start-of-a-subscription.md).
func (s *Subscription[C]) resolveOldest(statuses map[int]*changestream.Status) {
	s.nextOffset.Op, s.startSources, s.startStatuses = s.endOp+1, nil, statuses
	for _, status := range statuses {
		s.nextOffset.Op = max(s.nextOffset.Op, status.Op+1)
	}
	for index, status := range statuses {
		if op := max(status.OldestOp, 1); op <= status.Op {
			s.addStartSource(index, op)
		}
	}
	// A subscription crosses the gap of one replica on another.
	for previousOp := uint64(0); previousOp != s.nextOffset.Op; {
		previousOp = s.nextOffset.Op
		for index, status := range statuses {
			for _, earlier := range status.EarlierRanges {
				if earlier[1]+1 >= s.nextOffset.Op {
					s.addStartSource(index, max(earlier[0], 1))
				}
			}
		}
	}
}

func (s *Subscription[C]) addStartSource(index int, firstOp uint64) {
	if firstOp < s.nextOffset.Op {
		s.nextOffset.Op, s.startSources = firstOp, nil
	}
	if firstOp == s.nextOffset.Op {
		s.startSources = append(s.startSources, index)
	}
}

// confirmOldest calls resolveOldest until no replica that is missing from statuses can have much older changes.
func (s *Subscription[C]) confirmOldest(ctx context.Context, statuses map[int]*changestream.Status) error {
	deadline := time.Now().Add(s.config.Timeout)
	for s.resolveOldest(statuses); !s.isOldestConfirmed(); s.resolveOldest(statuses) {
		if time.Now().After(deadline) {
			s.nextOffset.Cluster = s.monitor.findOffsetPrefix(s.nextOffset.Op)
			return fmt.Errorf("the %d replicas that answer start at offset %s, but another may have older changes; "+
				"list and start all replicas, start from that offset, or set StartOldest and AllowsStaleEnd "+
				"(--from oldest --allow-stale)", countReplicasWithOps(statuses), s.nextOffset)
		}
		if err := waitForRetry(ctx); err != nil {
			return err
		}
		maps.Copy(statuses, s.monitor.fetchStatuses(ctx, func(int) bool { return true }))
	}
	return nil
}

// checkHasFirstChange follows confirmOldest. With StartFirst it fails if an op before nextOffset may have had a change.
func (s *Subscription[C]) checkHasFirstChange(ctx context.Context) error {
	oldestOp := s.nextOffset.Op
	if s.config.Start != StartFirst || oldestOp <= 1 {
		return nil
	}
	for index := range s.startStatuses {
		if op, err := s.monitor.fetchSkipOp(ctx, index, Offset{Op: 1}); err == nil && op >= oldestOp {
			return nil
		}
	}
	return fmt.Errorf("%w: the changes before offset %s are gone; to start there, set StartOldest (--from oldest, or "+
		"from=oldest over HTTP)", ErrOffsetNotRetained,
		Offset{Cluster: s.monitor.findOffsetPrefix(oldestOp), Op: oldestOp})
}

func (s *Subscription[C]) isOldestConfirmed() bool {
	requiredCount, learnerCount := len(s.config.AdminAddresses), 0
	for _, status := range s.startStatuses {
		// An empty replica reports op 1.
		if status.OldestOp > 1 && !status.MayLackOlderOps {
			return true
		}
		if status.IsLearner {
			learnerCount++
		}
		if s.config.StopsAtEnd {
			requiredCount = status.GetVoterCount() + learnerCount
		}
	}
	return s.nextOffset.Op == 1 || s.config.AllowsStaleEnd || countReplicasWithOps(s.startStatuses) >= requiredCount
}

// countReplicasWithOps omits a replica with an empty disk, which serves its archive only after it has caught up.
func countReplicasWithOps(statuses map[int]*changestream.Status) (replicaCount int) {
	for _, status := range statuses {
		if status.Op > 0 {
			replicaCount++
		}
	}
	return replicaCount
}

// isStartPruned reports whether StartOldest has chosen an op of an earlier history that replica index still streams,
// but no longer reports. It must follow the stream's first batch, whose replay has listed the archive again.
func (s *Subscription[C]) isStartPruned(ctx context.Context, index int) bool {
	op := s.nextOffset.Op
	if len(s.startSources) == 0 || op > s.monitor.getLineage().GetLastRestoreOp() {
		return false
	}
	status := s.monitor.fetchStatuses(ctx, func(otherIndex int) bool { return otherIndex == index })[index]
	containsOp := func(earlier [2]uint64) bool { return earlier[0] <= op && op <= earlier[1] }
	return status != nil && op < status.OldestOp && !slices.ContainsFunc(status.EarlierRanges, containsOp)
}

// advanceExpiredStart resolves StartOldest again if it has aged out before the first stream, so that all
// startSources are in notRetaining. It reports whether the start has moved. It does not wait for a
// replica that was silent then and is now, since the new start would age out meanwhile.
func (s *Subscription[C]) advanceExpiredStart(ctx context.Context, notRetaining []int) bool {
	mayRetain := func(index int) bool { return !slices.Contains(notRetaining, index) }
	if s.config.Start != StartOldest || len(s.startSources) == 0 || slices.ContainsFunc(s.startSources, mayRetain) {
		return false
	}
	required := s.monitor.getStatuses()
	maps.Copy(required, s.startStatuses)
	statuses := s.monitor.fetchStatuses(ctx, func(index int) bool { return required[index] != nil })
	for index, previous := range required {
		// A replica that is silent, or has restarted and not caught up, may still have older changes than the others.
		if status := statuses[index]; status == nil || status.Op < previous.Op {
			return false
		}
	}
	expiredOp, expiredSources := s.nextOffset.Op, s.startSources
	if s.resolveOldest(statuses); !s.isOldestConfirmed() {
		s.nextOffset.Op, s.startSources = expiredOp, expiredSources
	}
	return s.nextOffset.Op != expiredOp
}
