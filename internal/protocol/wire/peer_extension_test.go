package wire

import (
	"bytes"
	"slices"
	"testing"
)

func TestPeerExtensionOfAnySizeLeavesTheBodyIntact(t *testing.T) {
	message := &PeerMessage{
		Type: PeerChunks, Body: []byte{1, 2, 3}, ReplicaState: ReplicaState{Status: StatusNormal, BootID: 7},
	}
	version3 := AppendPeerMessageHeader(nil, message, LinkVersion3)[LinkFrameHeaderSize:]
	version4 := AppendPeerMessageHeader(nil, message, LinkVersion4)[LinkFrameHeaderSize:]
	longerFields := slices.Concat(version4[peerHeaderSize+2:], []byte{9, 9})
	for name, test := range map[string]struct {
		header         []byte
		expectedBootID uint64
	}{
		"version 3": {version3, 0},
		"version 4": {version4, 7},
		"empty":     {slices.Concat(version4[:peerHeaderSize], []byte{0, 0}), 0},
		"longer": {
			slices.Concat(version4[:peerHeaderSize], appendUint16s(nil, uint16(len(longerFields))), longerFields), 7,
		},
	} {
		parsed, err := ParsePeerMessage(slices.Concat(test.header, message.Body))
		if err != nil || parsed.BootID != test.expectedBootID || !bytes.Equal(parsed.Body, message.Body) {
			t.Errorf("%s: parsed %+v with error %v, expected boot ID %d", name, parsed, err, test.expectedBootID)
		}
	}
	for size := peerHeaderSize; size < len(version4); size++ {
		if _, err := ParsePeerMessage(version4[:size]); err == nil {
			t.Errorf("a message with %d of its %d header bytes is accepted", size, len(version4))
		}
	}
}

func TestPeerExtensionCarriesTheReservations(t *testing.T) {
	for _, reservations := range []RecoveryGenerations{{}, {1}, {3: 4}, {MaxMemberCount - 1: 5}} {
		state := ReplicaState{
			Status: StatusRecovering, Membership: NewMembership(3),
			RecordsReservations: true, Reservations: reservations,
		}
		header := AppendPeerMessageHeader(nil, &PeerMessage{Type: PeerHeartbeat, ReplicaState: state}, LinkVersion4)
		if parsed, err := ParsePeerMessage(header[LinkFrameHeaderSize:]); err != nil || parsed.ReplicaState != state {
			t.Errorf("parsed %+v with error %v, expected the reservations %v", parsed, err, reservations)
		}
	}
}
