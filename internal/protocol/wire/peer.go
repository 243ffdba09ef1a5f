package wire

import (
	"fmt"
	"time"
)

// PeerMessageType says what a replica asks or tells beyond its ReplicaState.
type PeerMessageType uint8

// The messages between replicas. The comments name the fields that each one uses. First and Last of a heartbeat
// are the Sequence of the last forwarded pack or result to its receiver and from it, or 0. Its Body has view starts.
// Bit 1 of its Nonce is inverted while the sender's disk has completed no write since the receiver began to stop.
const (
	PeerHeartbeat           PeerMessageType = iota + 1 // Nonce: 0, or the Incarnation of a stopping receiver
	PeerPrepareOK                                      // Durable is the acknowledgement
	PeerStartViewChange                                // StateViewFailed is the vote
	PeerJoinView                                       // round one of a view change: Incarnation
	PeerRequestDoViewChange                            // Nonce
	PeerDoViewChange                                   // round two: Nonce, Durable
	PeerRecovery                                       // Nonce
	// Nonce, Durable, Lost; First is the requester's previous generation; Last is the view of a log with an undecided
	// change of the members, or 0
	PeerRecoveryResponse
	PeerRequestPrepares // Nonce, ops First to Last
	PeerRequestManifest // Nonce
	PeerRequestChunks   // Nonce, checkpoint op in First, chunk indexes in Body
	PeerRequestPacks    // op in First, pack indexes in Body
	PeerPrepare         // Prepares; First is the MemberSet to which the receiver relays them
	PeerCompactPrepare  // Body: a prepare whose packs may be references
	PeerPacks           // op in First, whole packs in Body
	PeerRepairResponse  // Nonce, Prepares
	PeerManifest        // Nonce, Body
	PeerChunks          // Nonce, Body
	PeerForwardedPack   // hop count in Last, one pack in Body
	// gateway ID in First, hop count in Last, one result pack in Body
	PeerForwardedResult
	PeerFork // Body: the ForkRecord of HistoryID.
)

var peerMessageNames = [...]string{
	"unknown", "heartbeat", "prepare_ok", "start_view_change", "join_view", "request_do_view_change", "do_view_change",
	"recovery", "recovery_response", "request_prepares", "request_manifest", "request_chunks", "request_packs",
	"prepare", "prepare_outline", "packs", "repair_response", "manifest", "chunks", "forwarded_pack",
	"forwarded_result", "fork",
}

// String returns the name of the type in snake case.
func (t PeerMessageType) String() string {
	if int(t) >= len(peerMessageNames) {
		t = 0
	}
	return peerMessageNames[t]
}

// IsBulk reports whether messages of this type are large, and so do not travel on the LinkControl.
func (t PeerMessageType) IsBulk() bool { return t >= PeerPrepare && t != PeerFork }

// ReplicaStatus is the subprotocol that a replica runs.
type ReplicaStatus uint8

// A replica is verified in every status but StatusRecovering.
const (
	StatusRecovering ReplicaStatus = iota + 1
	StatusViewChange
	StatusNormal
)

// String returns the name of the status.
func (s ReplicaStatus) String() string {
	switch s {
	case StatusRecovering:
		return "recovering"
	case StatusViewChange:
		return "view_change"
	case StatusNormal:
		return "normal"
	}
	return "unknown"
}

// StateFlags are the boolean parts of a ReplicaState.
type StateFlags uint8

const (
	// StateViewFailed is the sender's vote to leave View. From the view's primary it is a step-down.
	StateViewFailed StateFlags = 1 << iota
	// StateViewDurable says that the sender's disk records View.
	StateViewDurable
	// StateEmpty says that the sender has never been verified with this disk.
	StateEmpty
	_ // Version 0.4 uses this bit.
	// StateWatermark says that the sender's disk reaches its watermark.
	StateWatermark
	// StateStopping says that the sender has begun a graceful stop.
	StateStopping
	// StateLogRecycled says that the sender lacks only the ops that its retention has recycled. In an event log, it
	// may also lack those that the source of its state transfer had recycled, or that its archive holds.
	StateLogRecycled
	// StateLogFull says that the sender's log has reached the limit of its disk, and may recycle nothing.
	StateLogFull
)

// CheckpointSummary identifies a replica's latest durable checkpoint.
type CheckpointSummary struct {
	Op uint64
	// Offset is the PrepareHeader.Offset of Op.
	Offset    uint64
	StateHash Checksum
	// IsUnconfirmedCopy says that the state derives from a peer's checkpoint before RulesVersion4, and that the replica
	// has not yet seen a majority with its state hash. Version 0.5 neither sets nor reads it.
	IsUnconfirmedCopy bool
}

// unconfirmedCopyFlag encodes CheckpointSummary.IsUnconfirmedCopy, beside peerExtensionFlag.
const unconfirmedCopyFlag = 1 << 7

// CheckpointReport describes a replica's progress towards its next checkpoint.
type CheckpointReport struct {
	// Op and StateHash are those of the last checkpoint that it has computed, with or without a confirmation.
	Op        uint64
	StateHash Checksum
	// AwaitedOp, if not 0, asks the peers for their state hashes at that op, because its log has no space.
	AwaitedOp uint64
	// IsBusy says that it would skip a checkpoint. IsNeeded asks the primary for one.
	IsBusy, IsNeeded bool
}

// Echo describes the last message that a replica has received from a peer.
type Echo struct {
	// SendTime is the ReplicaState.Monotonic of that message, and HoldTime the time since its arrival.
	SendTime, HoldTime time.Duration
}

// ReplicaState is what a replica says of itself in every message, so any message that arrives
// replaces the heartbeats, acknowledgements and votes that were lost before it.
type ReplicaState struct {
	Status ReplicaStatus
	Flags  StateFlags
	// LivePeerMask has bit i set if the sender has recently received a message from replica i.
	LivePeerMask MemberSet
	// SealWitnessMask is the StopSeal.WitnessMask of a sender that has not consumed its seal yet, or 0.
	SealWitnessMask MemberSet
	// PrimaryPathLength counts the replicas on the sender's shortest path to the serving primary of View, both
	// ends included. It is 0 without a path.
	PrimaryPathLength uint8
	// Incarnation is drawn at random when the replica starts.
	Incarnation uint64
	// Sequence orders the messages of one incarnation.
	Sequence uint64
	View     uint64
	Commit   uint64
	// OldestOp is the first op that the sender can serve for repair.
	OldestOp uint64
	// ExecutedOffset is the PrepareHeader.Offset of the last executed prepare.
	ExecutedOffset uint64
	// Clock is the sender's wall clock in Unix nanoseconds.
	Clock int64
	// TimeEstimate is the logged time of the primary of TimeView, advanced by the sender's clock Monotonic.
	// TimeView is 0 if the sender has no estimate.
	TimeEstimate int64
	TimeView     uint64
	Monotonic    time.Duration
	// BootID identifies the clock Monotonic, or is 0. ProcessAge is the time since Incarnation was drawn.
	BootID     uint64
	ProcessAge time.Duration
	// HasRecovered says that a sender in StatusRecovering has the replies and the log that its recovery needs.
	HasRecovered bool
	// IsReplaced says that the sender has a ReplicaMetadata.SuccessorID.
	IsReplaced bool
	// LacksChangeRecorder says that the sender's build makes the events the changes.
	LacksChangeRecorder bool
	// RecordsReservations says that the sender's build merges Reservations.
	RecordsReservations bool
	// Echoes has a zero entry for the sender, and for each peer from which it has received nothing.
	Echoes [MaxMemberCount]Echo
	// LatencyEstimate is the latency that the sender would add as the primary.
	LatencyEstimate time.Duration
	// Head is the end of the sender's log, and Durable the end of its synced part.
	Head, Durable Position
	// Lost is the end of a log that the sender once synced and can no longer read, or zero.
	Lost             Position
	Checkpoint       CheckpointSummary
	CheckpointReport CheckpointReport
	Speculation      SpeculationReport
	// Generations are those that the sender's disk records, its own included.
	Generations RecoveryGenerations
	// Reservations are those that the sender's disk records, and the generation that it is about to claim, or 0.
	Reservations RecoveryGenerations
	// HistoryID is the history that the sender's disk records.
	HistoryID HistoryID
	// CommitView and CommitChecksum are those of the prepare at Commit.
	CommitView     uint64
	CommitChecksum Checksum
	// HeadRulesVersion is that of the prepare at Head, and MaxRulesVersion the highest that the sender executes.
	HeadRulesVersion, MaxRulesVersion RulesVersion
	// Membership is the latest of HistoryID that the sender knows to be committed.
	Membership Membership
}

// GetCommitPosition returns the end of the log that the sender knows to be committed.
func (s *ReplicaState) GetCommitPosition() Position {
	return Position{View: s.CommitView, Op: s.Commit, Checksum: s.CommitChecksum}
}

// HasFlag reports whether flag is set.
func (s *ReplicaState) HasFlag(flag StateFlags) bool { return s.Flags&flag != 0 }

// PeerMessage is a message between replicas. It has Prepares or a Body, never both.
type PeerMessage struct {
	Type   PeerMessageType
	Sender uint8
	ReplicaState
	Nonce       uint64
	First, Last uint64
	Prepares    []*Prepare
	Body        []byte
}

const peerHeaderSize = 8 + 8*8 + 3*32 + 32 + LegacySlotCount*8 + 16 + 24 + 2*2 + 2*8 + 3*8 +
	LegacySlotCount*16 + 8

// AppendPeerMessageHeader appends the frame up to the slices of GetPayloads, which the caller
// writes next.
func AppendPeerMessageHeader(buffer []byte, m *PeerMessage) []byte {
	extension := encodePeerExtension(make([]byte, 0, peerExtensionSize), &m.ReplicaState)
	size, headerFlags := peerHeaderSize+len(extension)+len(m.Body), byte(peerExtensionFlag)
	if m.Checkpoint.IsUnconfirmedCopy {
		headerFlags |= unconfirmedCopyFlag
	}
	for _, prepare := range m.Prepares {
		size += len(prepare.Bytes)
	}
	buffer = AppendLinkFrameHeader(buffer, LinkFramePeer, size)
	buffer = append(buffer, byte(m.Type), m.Sender, byte(m.Status), byte(m.Flags), byte(m.LivePeerMask))
	buffer = append(buffer, byte(m.SealWitnessMask), headerFlags, m.PrimaryPathLength)
	buffer = appendUint64s(buffer, m.Incarnation, m.Sequence, m.View, m.Commit, m.OldestOp, m.ExecutedOffset,
		uint64(m.Clock), uint64(m.TimeEstimate))
	buffer = appendPosition(appendPosition(appendPosition(buffer, m.Head), m.Durable), m.Lost)
	buffer = append(appendUint64s(buffer, m.Checkpoint.Op, m.Checkpoint.Offset), m.Checkpoint.StateHash[:]...)
	buffer = appendUint64s(buffer, m.Generations[:LegacySlotCount]...)
	buffer = append(buffer, m.HistoryID[:]...)
	buffer = append(appendUint64s(buffer, m.CommitView), m.CommitChecksum[:]...)
	buffer = appendUint16s(buffer, uint16(m.HeadRulesVersion), uint16(m.MaxRulesVersion))
	buffer = appendUint64s(buffer, m.TimeView, uint64(m.Monotonic))
	buffer = appendUint64s(buffer, m.Nonce, m.First, m.Last)
	for _, echo := range m.Echoes[:LegacySlotCount] {
		buffer = appendUint64s(buffer, uint64(echo.SendTime), uint64(echo.HoldTime))
	}
	return append(appendUint64s(buffer, uint64(m.LatencyEstimate)), extension...)
}

// GetPayloads iterates over the immutable slices that follow the header.
func (m *PeerMessage) GetPayloads(yield func([]byte) bool) {
	if len(m.Body) > 0 && !yield(m.Body) {
		return
	}
	for _, prepare := range m.Prepares {
		if !yield(prepare.Bytes) {
			return
		}
	}
}

// ParsePeerMessage parses the payload of a LinkFramePeer and verifies the prepares in it.
func ParsePeerMessage(payload []byte) (*PeerMessage, error) {
	if len(payload) < peerHeaderSize {
		return nil, fmt.Errorf("peer message has %d bytes, expected at least %d", len(payload), peerHeaderSize)
	}
	input := cursor(payload)
	prefix := input.readBytes(8)
	m := &PeerMessage{
		Type:   PeerMessageType(prefix[0]),
		Sender: prefix[1],
		ReplicaState: ReplicaState{
			Status:          ReplicaStatus(prefix[2]),
			Flags:           StateFlags(prefix[3]),
			LivePeerMask:    MemberSet(prefix[4]),
			SealWitnessMask: MemberSet(prefix[5]),
			Incarnation:     input.readUint64(),
			Sequence:        input.readUint64(),
			View:            input.readUint64(),
			Commit:          input.readUint64(),
			OldestOp:        input.readUint64(),
			ExecutedOffset:  input.readUint64(),
			Clock:           int64(input.readUint64()),
			TimeEstimate:    int64(input.readUint64()),
			Head:            input.readPosition(),
			Durable:         input.readPosition(),
			Lost:            input.readPosition(),
			Checkpoint: CheckpointSummary{Op: input.readUint64(), Offset: input.readUint64(),
				StateHash: input.readChecksum(), IsUnconfirmedCopy: prefix[6]&unconfirmedCopyFlag != 0},
			Generations:    input.readGenerations(),
			HistoryID:      HistoryID(input.readChecksum()),
			CommitView:     input.readUint64(),
			CommitChecksum: input.readChecksum(),

			PrimaryPathLength: prefix[7],
			HeadRulesVersion:  RulesVersion(input.readUint16()),
			MaxRulesVersion:   RulesVersion(input.readUint16()),
			TimeView:          input.readUint64(),
			Monotonic:         time.Duration(input.readUint64()),
		},
		Nonce: input.readUint64(),
		First: input.readUint64(),
		Last:  input.readUint64(),
	}
	for index := range LegacySlotCount {
		m.Echoes[index] = Echo{SendTime: time.Duration(input.readUint64()), HoldTime: time.Duration(input.readUint64())}
	}
	m.LatencyEstimate = time.Duration(input.readUint64())
	if err := input.readPeerExtension(&m.ReplicaState); err != nil {
		return nil, err
	}
	switch {
	case m.Type < PeerHeartbeat || m.Type > PeerFork:
		return nil, fmt.Errorf("peer message has unknown type %d", m.Type)
	case m.Status < StatusRecovering || m.Status > StatusNormal:
		return nil, fmt.Errorf("peer message has unknown status %d", m.Status)
	case m.Sender >= MaxMemberCount:
		return nil, fmt.Errorf("peer message has sender %d, expected less than %d", m.Sender, MaxMemberCount)
	case m.Membership.Members != 0 && !m.Membership.IsValid():
		return nil, fmt.Errorf("peer message has the invalid membership %+v", m.Membership)
	case m.Type != PeerPrepare && m.Type != PeerRepairResponse:
		m.Body = input
		return m, nil
	}
	for len(input) > 0 {
		prepare, err := ParsePrepare(input)
		if err != nil {
			return nil, err
		}
		m.Prepares = append(m.Prepares, prepare)
		input = input[prepare.Size:]
	}
	return m, nil
}
