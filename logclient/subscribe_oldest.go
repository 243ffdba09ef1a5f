package logclient

import (
	"context"
	"maps"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
)

// resolveOldest starts the subscription at the oldest op in statuses, or after the last one if no
// replica has a change. A stream from a fixed op fails where one from changestream.FromOldest would
// omit changes (journal/146-start-of-a-subscription.md).
func (s *Subscription[C]) resolveOldest(statuses map[int]*changestream.Status) {
	s.nextOffset.Op, s.startSources, s.startStatuses = s.endOp+1, nil, statuses
	for _, status := range statuses {
		s.nextOffset.Op = max(s.nextOffset.Op, status.Op+1)
	}
	for index, status := range statuses {
		switch op := max(status.OldestOp, 1); {
		case op > status.Op:
		case op < s.nextOffset.Op:
			s.nextOffset.Op, s.startSources = op, []int{index}
		case op == s.nextOffset.Op:
			s.startSources = append(s.startSources, index)
		}
	}
}

// advanceExpiredStart resolves the start again if it has aged out before the first stream, so that all
// startSources are in notRetaining. It reports whether the start has moved. It does not wait for a
// replica that was silent then and is now, since the new start would age out meanwhile.
func (s *Subscription[C]) advanceExpiredStart(ctx context.Context, notRetaining []int) bool {
	mayRetain := func(index int) bool { return !slices.Contains(notRetaining, index) }
	if len(s.startSources) == 0 || slices.ContainsFunc(s.startSources, mayRetain) {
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
	expiredOp := s.nextOffset.Op
	s.resolveOldest(statuses)
	return s.nextOffset.Op != expiredOp
}
