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
	encoded := AppendPeerMessageHeader(nil, message)[LinkFrameHeaderSize:]
	longerFields := slices.Concat(encoded[peerHeaderSize+2:], []byte{9, 9})
	for name, test := range map[string]struct {
		header         []byte
		expectedBootID uint64
	}{
		"whole": {encoded, 7},
		"empty": {slices.Concat(encoded[:peerHeaderSize], []byte{0, 0}), 0},
		"longer": {
			slices.Concat(encoded[:peerHeaderSize], appendUint16s(nil, uint16(len(longerFields))), longerFields), 7,
		},
	} {
		parsed, err := ParsePeerMessage(slices.Concat(test.header, message.Body))
		if err != nil || parsed.BootID != test.expectedBootID || !bytes.Equal(parsed.Body, message.Body) {
			t.Errorf("%s: parsed %+v with error %v, expected boot ID %d", name, parsed, err, test.expectedBootID)
		}
	}
	for size := peerHeaderSize; size < len(encoded); size++ {
		if _, err := ParsePeerMessage(encoded[:size]); err == nil {
			t.Errorf("a message with %d of its %d header bytes is accepted", size, len(encoded))
		}
	}
}

func TestPeerExtensionCarriesTheReservations(t *testing.T) {
	for _, reservations := range []RecoveryGenerations{{}, {1}, {3: 4}, {MaxMemberCount - 1: 5}} {
		state := ReplicaState{
			Status: StatusRecovering, Membership: NewMembership(3),
			RecordsReservations: true, Reservations: reservations,
		}
		header := AppendPeerMessageHeader(nil, &PeerMessage{Type: PeerHeartbeat, ReplicaState: state})
		if parsed, err := ParsePeerMessage(header[LinkFrameHeaderSize:]); err != nil || parsed.ReplicaState != state {
			t.Errorf("parsed %+v with error %v, expected the reservations %v", parsed, err, reservations)
		}
	}
}
