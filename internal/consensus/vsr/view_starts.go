package vsr

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A state transfer fetches no prepare that could be compared with the local log. But one primary creates all prepares
// of a view, so the start of a view and that of the next determine which of them are committed. Each replica keeps the
// latest starts in its metadata, and its heartbeats carry those that the receiver needs for detectDivergence. If the
// peers have evicted those, the receiver keeps the files of its log (IsCommitUnverifiable).

// viewStartSyncTicks is the interval at which a heartbeat has all view starts, for peers whose logs never had them.
const viewStartSyncTicks = 500

func (r *Replica) getViewStarts() []wire.ViewStart {
	starts := r.metadata.ViewStarts[:]
	if count := slices.Index(starts, wire.ViewStart{}); count >= 0 {
		return starts[:count]
	}
	return starts
}

// searchViewStarts returns the index of the first entry from view on.
func searchViewStarts(starts []wire.ViewStart, view uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(starts, view, func(start wire.ViewStart, view uint64) int {
		return cmp.Compare(start.View, view)
	})
}

// addViewStart keeps metadata.ViewStarts sorted, and within wire.MaxViewStartCount.
func (r *Replica) addViewStart(start wire.ViewStart) {
	starts := r.getViewStarts()
	index, isFound := searchViewStarts(starts, start.View)
	if isFound {
		starts[index].CommittedMask |= start.CommittedMask
		return
	}
	starts = slices.Insert(slices.Clone(starts), index, start)
	if len(starts) > wire.MaxViewStartCount {
		index = r.selectEvictedViewStart(starts)
		starts = slices.Delete(starts, index, index+1)
	}
	copy(r.metadata.ViewStarts[:], starts)
}

// selectEvictedViewStart returns the index of the oldest entry that no replica needs for its last known commit.
func (r *Replica) selectEvictedViewStart(starts []wire.ViewStart) int {
	var isNeeded [wire.MaxViewStartCount + 1]bool
	for replica := range r.membership.Members.IterateSlots {
		last := len(starts) - 1
		for last >= 0 && starts[last].CommittedMask&(1<<replica) == 0 {
			last--
		}
		// A replica needs the starts of its commit view and of the next. CommittedMask can lag by one view, or lead
		// by one if the replica has committed a view start that it has not synced.
		for index := max(last-1, 0); index < min(last+3, len(starts)); index++ {
			isNeeded[index] = true
		}
	}
	return slices.Index(isNeeded[:], false)
}

// updateCommittedMasks runs only at a view start and every viewStartSyncTicks, to bound the writes of the metadata.
func (r *Replica) updateCommittedMasks() {
	starts := r.getCommittedViewStarts()
	for index := range starts {
		starts[index].CommittedMask |= 1 << r.Index
		for replica, peer := range r.iteratePeers {
			if peer.state.CommitView >= starts[index].View {
				starts[index].CommittedMask |= 1 << replica
			}
		}
	}
}

// recordViewStarts adds the views that have begun between viewStartsOp and the commit. After a restart the commit can
// be before an entry, so it also deletes those that these ops contradict.
func (r *Replica) recordViewStarts() {
	for op := max(r.viewStartsOp, r.log.base.Op) + 1; op <= r.commit; op++ {
		header, parent := r.log.getHeader(op), r.log.getHeader(op-1)
		if header.View <= parent.View {
			continue
		}
		start := wire.ViewStart{
			View: header.View, Op: op, ParentView: parent.View, ChecksumPrefix: getChecksumPrefix(header),
		}
		// DeleteFunc zeroes the freed entries.
		_ = slices.DeleteFunc(r.getViewStarts(), func(other wire.ViewStart) bool { return areInConflict(other, start) })
		r.updateCommittedMasks()
		r.addViewStart(start)
	}
	r.viewStartsOp = r.commit
	if r.tick%viewStartSyncTicks == 0 {
		r.updateCommittedMasks()
	}
}

func getChecksumPrefix(header *wire.PrepareHeader) uint32 {
	return binary.LittleEndian.Uint32(header.Checksum[:])
}

// excludesPrepare reports whether no log can have both start and a prepare of view at op.
func excludesPrepare(start wire.ViewStart, view, op uint64) bool {
	if op < start.Op {
		return view > start.ParentView
	}
	return view < start.View
}

// areInConflict reports whether no log can have both first and second.
func areInConflict(first, second wire.ViewStart) bool {
	if first.View == second.View {
		return first.ChecksumPrefix != second.ChecksumPrefix
	}
	return excludesPrepare(first, second.View, second.Op) || excludesPrepare(second, first.View, first.Op)
}

// hasViewStartConflict reports whether the view starts in message conflict with the local committed log.
func (r *Replica) hasViewStartConflict(message *wire.PeerMessage) bool {
	for start := range message.IterateViewStarts {
		isInConflict := func(own wire.ViewStart) bool { return areInConflict(own, start) }
		if excludesPrepare(start, r.GetCommittedHeader().View, r.commit) ||
			slices.ContainsFunc(r.getCommittedViewStarts(), isInConflict) {
			return true
		}
	}
	return false
}

// getCommittedViewStarts omits the entries that recordViewStarts has not reached.
func (r *Replica) getCommittedViewStarts() []wire.ViewStart {
	starts := r.getViewStarts()
	count, _ := searchViewStarts(starts, r.log.getHeader(max(r.viewStartsOp, r.log.base.Op)).View+1)
	return starts[:count]
}

// mergeViewStarts adds the view starts of a peer whose commit is in the local log.
func (r *Replica) mergeViewStarts(message *wire.PeerMessage) {
	if message.Commit < r.log.base.Op || !r.log.contains(message.Commit, message.CommitChecksum) {
		return
	}
	for start := range message.IterateViewStarts {
		r.addViewStart(start)
	}
}

// containsViewEnd reports whether starts shows at which op the committed prepares of view end, or that there are none.
func containsViewEnd(starts []wire.ViewStart, view uint64) bool {
	next, _ := searchViewStarts(starts, view+1)
	return next < len(starts) && starts[next].ParentView <= view
}

// hasUncommittedViewStart reports whether the prepare of start is in the log, and a descendant of the commit.
// A restart takes the commit from the headers, so it can be any number of views before the one in CommittedMask.
func (r *Replica) hasUncommittedViewStart(start wire.ViewStart) bool {
	if start.Op <= r.commit || start.Op > r.log.getHead().Op {
		return false
	}
	header := r.log.getHeader(start.Op)
	return header.View == start.View && getChecksumPrefix(header) == start.ChecksumPrefix
}

// recordViewStartCoverage takes a heartbeat in which detectDivergence has found no conflict.
func (r *Replica) recordViewStartCoverage(message *wire.PeerMessage) {
	view := r.GetCommittedHeader().View
	if r.commit == 0 || message.CommitView <= view {
		return
	}
	starts := slices.Collect(message.IterateViewStarts)
	_, hasOwnStart := searchViewStarts(r.getCommittedViewStarts(), view)
	_, hasPeerStart := searchViewStarts(starts, view)
	if containsViewEnd(starts, view) && (hasPeerStart || !hasOwnStart) ||
		slices.ContainsFunc(starts, r.hasUncommittedViewStart) {
		r.repair.transfers.isCommitVerified = true
	} else if len(starts) == wire.MaxViewStartCount {
		r.repair.transfers.isViewStartEvicted = true
	}
}

// IsCommitUnverifiable reports whether the peers have evicted the view starts that would show a divergence of the
// committed log. The Host must then keep its files before a state transfer, because after a broken assumption they may
// have the only copy of acknowledged ops. A disk that was never verified has acknowledged none.
func (r *Replica) IsCommitUnverifiable() bool {
	return r.metadata.WasVerified && r.repair.transfers.isViewStartEvicted && !r.repair.transfers.isCommitVerified
}

// selectViewStarts returns the committed view starts for the next heartbeat to the peer at index: those around its
// CommitView, or all if those may have been evicted.
func (r *Replica) selectViewStarts(index int) []wire.ViewStart {
	starts, state := r.getCommittedViewStarts(), &r.peers[index].state
	switch {
	case r.tick%viewStartSyncTicks < r.Limits.HeartbeatTicks:
		return starts
	case state.Commit == 0 || state.Commit >= r.commit:
		return nil
	}
	first, hasStart := searchViewStarts(starts, state.CommitView)
	isCovered := hasStart && (first == len(starts)-1 || containsViewEnd(starts, state.CommitView))
	if !isCovered && len(starts) == wire.MaxViewStartCount {
		return starts
	}
	return starts[max(first-1, 0):min(first+2, len(starts))]
}

func (r *Replica) sendHeartbeat(index int) {
	message := r.NewMessage(wire.PeerHeartbeat)
	message.Body = wire.AppendViewStarts(nil, r.selectViewStarts(index))
	r.host.Send(index, message)
}
