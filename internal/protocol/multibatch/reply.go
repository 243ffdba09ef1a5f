package multibatch

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"
)

// Status is the outcome of one logged copy of a batch. A status without results
// says that this copy had no effect; it says nothing about other copies. The
// zero value is invalid.
type Status uint8

const (
	// StatusApplied means that this copy was executed.
	StatusApplied Status = iota + 1
	// StatusDuplicate means that an earlier copy was executed; the results are that copy's.
	StatusDuplicate
	// StatusStale means that the sequence is below the session's lowest unanswered sequence.
	StatusStale
	// StatusGap means that an earlier sequence is missing. The client resends both, in order. A gateway also sends it
	// for StatusExpired.
	StatusGap
	// StatusUnknownSession means that the session expired, was closed or never
	// existed, or that the secret of a resumption is wrong.
	StatusUnknownSession
	// StatusBusy means that the reply cache is full. The client resends later. A
	// request whose sequence is the lowest unanswered one never gets this status.
	StatusBusy
	// StatusTableFull means that the session table or the idempotency key table is full.
	StatusTableFull
	// StatusConflict means that the key or sequence was applied with different events.
	StatusConflict
	// StatusMalformed means that the pack could not be decoded. The reply's checksum is 0.
	StatusMalformed
	// StatusExpired means that the write was logged at or after the Deadline of its pack. No client receives it.
	StatusExpired
	// StatusUnrecorded means that a keyed request was executed, every event was rejected, and the key table
	// had no space for the results. They are withheld, because a retry could get others. No client receives it.
	StatusUnrecorded
	// StatusActorLimit means that the actor has ActorLimits.MaxEntryCount sessions or keys. No client receives it.
	StatusActorLimit
	// StatusLimit is one more than the largest status.
	StatusLimit
)

var statusNames = [StatusLimit]string{
	StatusApplied:        "applied",
	StatusDuplicate:      "duplicate",
	StatusStale:          "stale",
	StatusGap:            "gap",
	StatusUnknownSession: "unknown_session",
	StatusBusy:           "busy",
	StatusTableFull:      "table_full",
	StatusConflict:       "conflict",
	StatusMalformed:      "malformed",
	StatusExpired:        "expired",
	StatusUnrecorded:     "unrecorded",
	StatusActorLimit:     "credential_limit",
}

// IsValid reports whether s is a defined status.
func (s Status) IsValid() bool { return s >= StatusApplied && s < StatusLimit }

// IsSentToClients reports whether s is part of the client protocol.
func (s Status) IsSentToClients() bool { return s >= StatusApplied && s <= StatusMalformed }

// HasResults reports whether a reply with this status has one result per event. Other replies have none.
func (s Status) HasResults() bool { return s == StatusApplied || s == StatusDuplicate }

// String returns the name of the status in snake case.
func (s Status) String() string {
	if !s.IsValid() {
		return fmt.Sprintf("status(%d)", uint8(s))
	}
	return statusNames[s]
}

// Reply answers one batch. Reply i of a result pack answers batch i of its pack.
type Reply struct {
	// Status is the outcome of the batch.
	Status Status
	// IsOnlyCopy says that the gateway has transmitted a submitted batch once. The field is not encoded.
	IsOnlyCopy bool
	// Checksum is ComputeReplyChecksum of the batch and Results.
	Checksum uint64
	// Results holds one result per event if Status.HasResults, and is empty otherwise.
	Results []byte
}

// ComputeReplyChecksum binds results to the request that they answer. The client
// recomputes it from its own request, so a misrouted or shifted reply is detected.
func ComputeReplyChecksum(session, sequence uint64, events, results []byte) uint64 {
	return ComputeReplyChecksumFromDigest(session, sequence, ComputeEventsDigest(events), results)
}

// ComputeEventsDigest returns the digest by which a retry is compared with the first copy of a request.
func ComputeEventsDigest(events []byte) uint64 { return xxh3.Hash(events) }

// ComputeReplyChecksumFromDigest is ComputeReplyChecksum for a caller that has ComputeEventsDigest of the events.
func ComputeReplyChecksumFromDigest(session, sequence, eventsDigest uint64, results []byte) uint64 {
	var input [32]byte
	binary.LittleEndian.PutUint64(input[0:], session)
	binary.LittleEndian.PutUint64(input[8:], sequence)
	binary.LittleEndian.PutUint64(input[16:], eventsDigest)
	binary.LittleEndian.PutUint64(input[24:], xxh3.Hash(results))
	return xxh3.Hash(input[:])
}

// PutOpenSessionResult writes the result of a KindOpenSession batch into result, which has ResultSize bytes.
func PutOpenSessionResult(result []byte, session uint64) {
	clear(result[:ResultSize])
	binary.LittleEndian.PutUint64(result, session)
}

// ParseOpenSessionResult returns the session ID, never 0, from the results of a KindOpenSession batch.
func ParseOpenSessionResult(results []byte) (session uint64, err error) {
	if len(results) != ResultSize {
		return 0, fmt.Errorf("open-session result has %d bytes, expected %d", len(results), ResultSize)
	}
	session = binary.LittleEndian.Uint64(results)
	if session == 0 {
		return 0, fmt.Errorf("open-session result has session ID %d", session)
	}
	return session, nil
}
