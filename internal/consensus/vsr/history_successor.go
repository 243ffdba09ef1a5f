package vsr

import (
	"encoding/binary"
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// If a majority of the disks is lost or absent, the remaining logs may lack committed ops. TrustDisk then makes the
// cluster reuse their op numbers and session IDs, so it must continue under a successor of its history:
//
//  1. A replica that has lost its log waits until it reaches a majority, and all of those peers have its synced log.
//  2. It records a history ID that names the present history and the head of that log, and only then is verified.
//  3. A peer moves to that history if it has the named history and head. A disk with any other log stays behind.

// isReplacementDisk reports whether the disk has never been verified, although an earlier one of this replica has.
func (r *Replica) isReplacementDisk() bool { return !r.metadata.WasVerified && !r.metadata.IsFirstDisk }

// HasLostLog reports whether the disk is empty, or has yet to regain the ops that became unreadable.
func (r *Replica) HasLostLog() bool {
	return r.isReplacementDisk() || r.log.durable.GetPosition().IsBefore(r.metadata.GetLostPosition())
}

// hasSurvivingDisk is false for a replacement disk with only empty peers in poll.replies. Those cannot show whether the
// history has had ops, so mayHaveLostCommits would be false.
func (r *Replica) hasSurvivingDisk() bool {
	for _, reply := range r.poll.iterateReplies {
		if !reply.HasFlag(wire.StateEmpty) || reply.Durable.Op > 0 {
			return true
		}
	}
	return !r.isReplacementDisk()
}

// mayHaveLostCommits reports whether this replica has lost its log, and forms a majority with the peers that have lost
// theirs or have not replied. latest is the last Durable position in the replies.
func (r *Replica) mayHaveLostCommits(latest wire.Position) bool {
	replyCount, _ := r.poll.summarizeReplies()
	lostCount, isOwnLogLost := r.countLostLogs(latest)
	return isOwnLogLost && !r.metadata.IsFirstDisk && !r.recovery.hasEnteredSuccessor &&
		lostCount+r.ReplicaCount-1-replyCount >= r.getMajority()
}

// beginSuccessorHistory is steps 1 and 2. The ID depends only on the state that the reachable peers share, so replicas
// that call it concurrently begin the same history. The random bits of the generations make it unique.
func (r *Replica) beginSuccessorHistory() {
	head, memberCount := r.log.getHead().GetPosition(), 1
	for index, peer := range r.iterateReachablePeers {
		// mayHaveLostCommits has counted a peer without a reply as absent.
		if state := &peer.state; r.poll.replies[index] == nil || state.Head != head || state.Durable != head ||
			state.Generations != r.metadata.Generations {
			return
		}
		memberCount++
	}
	if memberCount < r.getMajority() || r.log.durable.Op != head.Op {
		return
	}
	seed := wire.ComputeChecksum(fmt.Append(nil, r.metadata.HistoryID, head.Checksum, r.metadata.Generations))
	r.enterSuccessorHistory(wire.NewHistoryID(binary.LittleEndian.Uint64(seed[:]), r.metadata.HistoryID, head.Checksum))
}

// followSuccessorHistory is step 3.
func (r *Replica) followSuccessorHistory() {
	for _, contact := range r.iterateContacts {
		if contact.isRefused && r.isSuccessorHistory(contact.historyID) {
			r.enterSuccessorHistory(contact.historyID)
		}
	}
}

func (r *Replica) isSuccessorHistory(id wire.HistoryID) bool {
	return id.IsSuccessorOf(r.metadata.HistoryID) && id.HasOrigin(r.log.getHead().Checksum)
}

func (r *Replica) enterSuccessorHistory(id wire.HistoryID) {
	r.metadata.HistoryID, r.recovery.hasEnteredSuccessor = id, true
	// The disk has lost no op of id, so a restart before its verification must not begin another successor.
	r.metadata.IsFirstDisk, r.metadata.LostView, r.metadata.LostOp = !r.metadata.WasVerified, 0, 0
	clear(r.metadata.ViewStarts[:]) // A damaged disk may have those of lost ops.
	r.poll, r.repair = poll{}, newRepairState(r.log.getHead().Op)
	r.StepDown() // A primary may have queued the packs of sessions of the earlier history.
}
