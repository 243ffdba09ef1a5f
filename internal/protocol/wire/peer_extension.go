package wire

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"time"
)

// The fixed header of a peer message is followed by an extension: its size as a u16, and then further fields of
// ReplicaState. A receiver reads absent fields as zero and skips unknown ones. The sender omits the slots after that of
// its last member.

const (
	// peerExtensionFlag, in byte 6 of the fixed header, tells version 0.6 that an extension follows.
	peerExtensionFlag = 1 << 6
	// recoveredFlag, in the flags of the extension, is ReplicaState.HasRecovered.
	recoveredFlag = 1
	// replacedFlag, in the same flags, is ReplicaState.IsReplaced.
	replacedFlag = 2
	// noRecorderFlag is ReplicaState.LacksChangeRecorder.
	noRecorderFlag = 4
	// reservationsFlag is ReplicaState.RecordsReservations.
	reservationsFlag = 8
	// peerExtensionFieldsSize is the size of the fields that this build knows.
	peerExtensionFieldsSize = 2*8 + 1 + checkpointReportSize + speculationReportSize + memberFieldsSize +
		MaxMemberCount*8
	peerExtensionSize = 2 + peerExtensionFieldsSize
)

// encodePeerExtension uses the capacity of buffer, which is empty.
func encodePeerExtension(buffer []byte, state *ReplicaState) []byte {
	buffer = appendUint64s(append(buffer, 0, 0), state.BootID, uint64(state.ProcessAge))
	var flags byte
	if state.HasRecovered {
		flags |= recoveredFlag
	}
	if state.IsReplaced {
		flags |= replacedFlag
	}
	if state.LacksChangeRecorder {
		flags |= noRecorderFlag
	}
	if state.RecordsReservations {
		flags |= reservationsFlag
	}
	buffer = appendCheckpointReport(append(buffer, flags), &state.CheckpointReport)
	report := &state.Speculation
	buffer = append(appendUint64s(buffer, report.Op, report.Digest), report.Checksum[:]...)
	buffer = appendReservations(appendMemberFields(buffer, state), &state.Reservations)
	binary.LittleEndian.PutUint16(buffer, uint16(len(buffer)-2))
	return buffer
}

func (c *cursor) readPeerExtension(state *ReplicaState) error {
	if len(*c) < 2 || int(binary.LittleEndian.Uint16(*c)) > len(*c)-2 {
		return fmt.Errorf("peer message has %d bytes after its fixed header, too few for its extension", len(*c))
	}
	var fields [peerExtensionFieldsSize]byte
	copy(fields[:], c.readBytes(int(c.readUint16())))
	input := cursor(fields[:])
	state.BootID, state.ProcessAge = input.readUint64(), time.Duration(input.readUint64())
	flags := input.readUint8()
	state.HasRecovered, state.IsReplaced = flags&recoveredFlag != 0, flags&replacedFlag != 0
	state.LacksChangeRecorder, state.RecordsReservations = flags&noRecorderFlag != 0, flags&reservationsFlag != 0
	state.CheckpointReport = input.readCheckpointReport()
	state.Speculation = SpeculationReport{
		Op: input.readUint64(), Digest: input.readUint64(), Checksum: input.readChecksum(),
	}
	input.readMemberFields(state)
	for slot := range state.Reservations {
		state.Reservations[slot] = input.readUint64()
	}
	return nil
}

const (
	checkpointReportSize  = 2*8 + 16 + 1
	speculationReportSize = 2*8 + 16
	memberFieldsSize      = 2 + 8 + 32 + 3*2 + MaxMemberCount*(1+8) + (MaxMemberCount-LegacySlotCount)*3*8
)

// The flags of an encoded CheckpointReport.
const (
	checkpointBusyFlag = 1 << iota
	checkpointNeededFlag
)

func appendCheckpointReport(buffer []byte, report *CheckpointReport) []byte {
	var flags byte
	if report.IsBusy {
		flags |= checkpointBusyFlag
	}
	if report.IsNeeded {
		flags |= checkpointNeededFlag
	}
	buffer = append(appendUint64s(buffer, report.Op), report.StateHash[:]...)
	return append(appendUint64s(buffer, report.AwaitedOp), flags)
}

func (c *cursor) readCheckpointReport() CheckpointReport {
	report := CheckpointReport{Op: c.readUint64(), StateHash: c.readChecksum(), AwaitedOp: c.readUint64()}
	flags := c.readBytes(1)[0]
	report.IsBusy, report.IsNeeded = flags&checkpointBusyFlag != 0, flags&checkpointNeededFlag != 0
	return report
}

// appendMemberFields appends the Membership, and the parts of state that concern the slots from LegacySlotCount on.
func appendMemberFields(buffer []byte, state *ReplicaState) []byte {
	m := &state.Membership
	buffer = append(buffer, byte(state.LivePeerMask>>8), byte(state.SealWitnessMask>>8))
	buffer = appendPosition(appendUint64s(buffer, m.FirstView), m.Start)
	buffer = appendUint16s(buffer, uint16(m.Members), uint16(m.Voters), m.NextID)
	for slot := range bits.Len(uint(m.Members)) {
		buffer = appendUint64s(append(buffer, m.IDs[slot]), m.Generations[slot])
		if echo := &state.Echoes[slot]; slot >= LegacySlotCount {
			buffer = appendUint64s(buffer, state.Generations[slot], uint64(echo.SendTime), uint64(echo.HoldTime))
		}
	}
	return buffer
}

func (c *cursor) readMemberFields(state *ReplicaState) {
	m := &state.Membership
	state.LivePeerMask |= MemberSet(c.readUint8()) << 8
	state.SealWitnessMask |= MemberSet(c.readUint8()) << 8
	m.FirstView, m.Start = c.readUint64(), c.readPosition()
	m.Members, m.Voters, m.NextID = MemberSet(c.readUint16()), MemberSet(c.readUint16()), c.readUint16()
	for slot := range min(bits.Len(uint(m.Members)), MaxMemberCount) {
		m.IDs[slot], m.Generations[slot] = c.readUint8(), c.readUint64()
		if echo := &state.Echoes[slot]; slot >= LegacySlotCount {
			state.Generations[slot] = c.readUint64()
			echo.SendTime, echo.HoldTime = time.Duration(c.readUint64()), time.Duration(c.readUint64())
		}
	}
}

// appendReservations omits the trailing zeros, and so appends nothing unless a replica is recovering.
func appendReservations(buffer []byte, reservations *RecoveryGenerations) []byte {
	count := len(reservations)
	for count > 0 && reservations[count-1] == 0 {
		count--
	}
	return appendUint64s(buffer, reservations[:count]...)
}
