package changestream

import (
	"cmp"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// The endpoints of a replica's admin listener.
const (
	// StatusPath returns a Status as JSON, and makes the replica record changes.
	StatusPath = "/v1/changes/status"
	// StreamPath streams blocks without end. It answers 410 Gone if the start is
	// not retained, and 503 if the replica has no capacity for the stream.
	StreamPath = "/v1/changes"
	// StripesPath, followed by the StreamIDParameter of a running stream, adds a connection to that stream.
	StripesPath = "/v1/changes/stripes/"
	// SkipPath, followed by OP/INDEX, returns a later op if the replica knows that no change lies between
	// that position and the op's start, and otherwise OP. It also answers for recycled ops.
	SkipPath = "/v1/changes/skip/"
	// NamesPath, followed by an op, takes up to MaxNameKeyCount keys from the records up to that op. It answers with
	// a JSON array of their names.
	NamesPath        = "/v1/changes/names/"
	NameKeyParameter = "key"
	MaxNameKeyCount  = 256
	// ConsumersPath, followed by a name, accepts DELETE to stop the tracking of that consumer. It answers
	// whether it was tracked, as true or false.
	ConsumersPath = "/v1/changes/consumers/"
	// TargetHeader is required in a call that changes state. Its value is that of FormatTarget.
	TargetHeader = "Packlog-Target"

	// ConsumerNameHeader and ConsumerOpHeader report, in a call of StatusPath, the op of the first change
	// that a named consumer has not processed.
	ConsumerNameHeader = "Packlog-Consumer"
	ConsumerOpHeader   = "Packlog-Consumer-Op"

	// FromParameter selects the start of a stream: an op, FromOldest or FromSnapshot.
	FromParameter = "from"
	// HistoryParameter makes a replica with another history answer 410 Gone. A stream that resumes requires it.
	HistoryParameter = "history_id"
	// FilterParameter is an encoded query from which the application builds the filter of a FilterWriter.
	FilterParameter = "filter"
	// LineageParameter, if present, makes a Status include its Lineage.
	LineageParameter = "lineage"
	// StreamIDParameter, if present, is a random text that selects the frames of a striped stream.
	StreamIDParameter = "stream_id"
	// FromOldest starts at the oldest op that the replica can serve.
	FromOldest = "oldest"
	// FromSnapshot starts with a snapshot of the current state.
	FromSnapshot = "snapshot"
	// FromSnapshotAtPrefix, followed by an op, starts with the snapshot after that op, which is the same on
	// every replica.
	FromSnapshotAtPrefix = "snapshot-"
	// FromLineageFormat takes the length of the consumer's Status.Lineage and an op. It starts at that op even if it
	// precedes one of those restores.
	FromLineageFormat = "lineage-%d-%v"
)

// FormatTarget names the node that a caller means to reach.
func FormatTarget(clusterID wire.ClusterID, nodeName string) string {
	return clusterID.String() + "/" + nodeName
}

// Status is what a consumer needs to select a replica.
type Status struct {
	Application wire.ApplicationName `json:"application,omitempty"`
	ClusterID   wire.ClusterID       `json:"cluster_id"`
	// HistoryID is zero until the replica has joined a history.
	HistoryID *wire.HistoryID `json:"history_id,omitempty"`
	IsPrimary bool            `json:"is_primary"`
	// Op is the last op that the replica has executed and knows to be committed.
	Op uint64 `json:"op"`
	// OldestOp is where FromOldest starts. It is later on a replica that has installed a checkpoint.
	OldestOp uint64 `json:"oldest_op"`
	// EarlierRanges holds the first and last op of each range before OldestOp that the replica has recorded or
	// archived, or that the catalog requires. They include gaps, so that a reader fails at one that no replica fills.
	EarlierRanges [][2]uint64 `json:"earlier_ranges,omitempty"`
	// MayLackOlderOps says that another replica may retain much older ops, as after the installation of a checkpoint.
	MayLackOlderOps bool `json:"may_lack_older_ops,omitempty"`
	// Lineage is empty unless the replica has loaded the state of a restored event log.
	Lineage Lineage `json:"lineage,omitempty"`
	// Forks holds the histories that forced quorums have ended, the latest first, and at most MaxForkCount. Unlike a
	// restore, a fork adds no op.
	Forks []EarlierHistory `json:"forks,omitempty"`
	// VoterLogs has those of HistoryID and Forks as whose voter this disk has kept every op.
	VoterLogs map[wire.HistoryID]wire.VoterLog `json:"voter_logs,omitempty"`
	// AbandonedIDs and UnknownMembers are the wire.ForkOmissions. The keys of the latter are IDs of Forks.
	AbandonedIDs   []wire.HistoryID         `json:"abandoned_history_ids,omitempty"`
	UnknownMembers map[wire.HistoryID][]int `json:"unknown_members,omitempty"`
	// InheritedOp is the end of the log with which the last of Forks has begun HistoryID.
	InheritedOp uint64 `json:"inherited_op,omitzero"`
	// FirstForkedID and RefilledID are those of wire.ReplicaMetadata.
	FirstForkedID wire.HistoryID `json:"first_forked_history_id,omitzero"`
	RefilledID    wire.HistoryID `json:"refilled_history_id,omitzero"`
	// HasIncompleteLog says that the disk was empty or has lost ops, and is not verified since.
	HasIncompleteLog bool `json:"has_incomplete_log,omitzero"`
	// IsReplaying says that a recovering replica has yet to execute committed ops of its log.
	IsReplaying bool `json:"is_replaying,omitzero"`
	// Restores holds the histories that the catalog has as restored, the latest first, and at most MaxForkCount.
	Restores []EarlierHistory `json:"restores,omitempty"`

	ReplicaIndex int `json:"replica_index"`
	// ReplicaCount and VoterCount are both the number of voters of Epoch.
	ReplicaCount int    `json:"replica_count"`
	VoterCount   int    `json:"voter_count,omitzero"`
	Epoch        uint64 `json:"epoch,omitzero"`
	// IsLearner and IsChangingMembers each say that HeadOp counts for no majority.
	IsLearner         bool `json:"is_learner,omitzero"`
	IsChangingMembers bool `json:"is_changing_members,omitzero"`
	// IsStandby marks a learner in a region without a voter.
	IsStandby bool `json:"is_standby,omitzero"`
	// HeadOp is the end of the replica's log, which may be uncommitted. Unless IsRecovering, the log includes
	// every committed op that the replica has acknowledged.
	HeadOp       uint64 `json:"head_op"`
	IsRecovering bool   `json:"is_recovering"`
	// IsIsolated says that the replica has no contact with a serving primary or, as the primary, with a majority.
	IsIsolated bool `json:"is_isolated,omitempty"`
	// Generations holds the latest generation of each replica that this one knows, by wire.GetSlot.
	Generations *wire.RecoveryGenerations `json:"generations,omitempty"`

	// SupportsStripes says that the replica knows StreamIDParameter.
	SupportsStripes bool `json:"supports_stripes"`
	// IsStreamPending answers a call with StreamIDParameter. It says that the replica has received the request for
	// that stream and has yet to respond, as during a replay.
	IsStreamPending *bool `json:"is_stream_pending,omitempty"`

	// ConsumerError says why the replica does not track the consumer that the call names.
	ConsumerError string `json:"consumer_error,omitempty"`
}

// GetVoterCount returns the number of voters.
func (s *Status) GetVoterCount() int { return cmp.Or(s.VoterCount, s.ReplicaCount) }

// GetHistoryID returns HistoryID or, without it, zero.
func (s *Status) GetHistoryID() wire.HistoryID {
	if s.HistoryID == nil {
		return wire.HistoryID{}
	}
	return *s.HistoryID
}
