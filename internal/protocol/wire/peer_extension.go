package wire

import (
	"encoding/binary"
	"fmt"
	"time"
)

// From LinkVersion4, the fixed header of a peer message is followed by an extension: its size as a u16, and then the
// fields of ReplicaState that version 3 lacks. A receiver reads absent fields as zero and skips unknown ones, so it
// also has room for the masks, echoes and generations of more than MaxReplicaCount members.

const (
	// peerExtensionFlag, in byte 6 of the fixed header, says that an extension follows.
	peerExtensionFlag = 1 << 6
	// peerExtensionFieldsSize is the size of the fields that this build knows.
	peerExtensionFieldsSize = 3*8 + checkpointReportSize + speculationReportSize
	peerExtensionSize       = 2 + peerExtensionFieldsSize
)

func appendPeerExtension(buffer []byte, state *ReplicaState) []byte {
	buffer = binary.LittleEndian.AppendUint16(buffer, peerExtensionFieldsSize)
	buffer = appendUint64s(buffer, state.MembershipEpoch, state.BootID, uint64(state.ProcessAge))
	buffer = appendCheckpointReport(buffer, &state.CheckpointReport)
	report := &state.Speculation
	return append(appendUint64s(buffer, report.Op, report.Digest), report.Checksum[:]...)
}

func (c *cursor) readPeerExtension(state *ReplicaState) error {
	if len(*c) < 2 || int(binary.LittleEndian.Uint16(*c)) > len(*c)-2 {
		return fmt.Errorf("peer message has %d bytes after its fixed header, too few for its extension", len(*c))
	}
	var fields [peerExtensionFieldsSize]byte
	copy(fields[:], c.readBytes(int(c.readUint16())))
	input := cursor(fields[:])
	state.MembershipEpoch = input.readUint64()
	state.BootID, state.ProcessAge = input.readUint64(), time.Duration(input.readUint64())
	state.CheckpointReport = input.readCheckpointReport()
	state.Speculation = SpeculationReport{
		Op: input.readUint64(), Digest: input.readUint64(), Checksum: input.readChecksum(),
	}
	return nil
}

const (
	checkpointReportSize  = 2*8 + 16 + 1
	speculationReportSize = 2*8 + 16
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
