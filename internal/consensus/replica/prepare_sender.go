package replica

import (
	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// prepareSender is the primary's side of fan-out (prepare_assembler.go).
type prepareSender struct {
	*coreContext
	protocol *vsr.Replica

	// laggingMask has bit i set if backup i needs prepares that have left memory, and its execution lags by more than
	// vsr.Limits.RepairBufferBytes.
	laggingMask wire.MemberSet
	// skippedMask has bit i set if the latest prepare was not sent to backup i.
	skippedMask wire.MemberSet
}

// sendPrepare replaces each pack by a reference if its entry in fanOutMasks includes backup.
func (s *prepareSender) sendPrepare(backup int, message *wire.PeerMessage, fanOutMasks []wire.MemberSet) {
	includesBackup := func(mask wire.MemberSet) bool { return mask&(1<<backup) != 0 }
	fanOutCount := 0
	for _, mask := range fanOutMasks {
		if includesBackup(mask) {
			fanOutCount++
		}
	}
	// If most packs would be inline, they would delay the results and the checkpoint chunks on the primary's link.
	// A prepare without packs is useful only to a backup that has its parent.
	lacksParent := len(fanOutMasks) == 0 && s.skippedMask&(1<<backup) != 0
	if s.limits.FanOut && s.laggingMask&(1<<backup) != 0 && (2*fanOutCount < len(fanOutMasks) || lacksParent) {
		s.skippedMask |= 1 << backup
		return
	}
	s.skippedMask &^= 1 << backup
	if fanOutCount > 0 {
		compact := *message
		compact.Type, compact.Prepares = wire.PeerCompactPrepare, nil
		compact.Body = wire.EncodeCompactPrepare(message.Prepares[0], func(packIndex int) bool {
			return includesBackup(fanOutMasks[packIndex])
		})
		message = &compact
	}
	s.environment.SendToPeer(backup, message)
}

// updateLaggingMask sets laggingMask to 0 if every majority includes a lagging backup.
func (s *prepareSender) updateLaggingMask(appliedOffset uint64) {
	var mask wire.MemberSet
	for index := range s.membership.Members.IterateSlots {
		state, isLive := s.protocol.GetPeerState(index)
		if isLive && state.ExecutedOffset+uint64(s.limits.Protocol.RepairBufferBytes) < appliedOffset &&
			state.Head.Op < s.protocol.GetCommit() && s.protocol.GetPrepare(state.Head.Op+1) == nil {
			mask |= 1 << index
		}
	}
	if !s.protocol.IsPrimary() || s.membership.IntersectsEveryMajority(mask) {
		mask = 0
	}
	s.laggingMask = mask
}

func (s *prepareSender) handleRequestPacks(request *wire.PeerMessage) {
	prepare := s.protocol.GetPrepare(request.First)
	if prepare == nil {
		return
	}
	response := s.protocol.NewMessage(wire.PeerPacks)
	response.First = request.First
	indexes, packIndex := wire.ParseIndexes(request.Body), 0
	for _, pack := range prepare.Packs() {
		if len(indexes) > 0 && indexes[0] == packIndex {
			response.Body, indexes = append(response.Body, pack...), indexes[1:]
		}
		packIndex++
	}
	s.environment.SendToPeer(int(request.Sender), response)
}
