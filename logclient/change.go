package logclient

import "net/url"

// Record is the content of a change, which is an applied Event unless the state machine defines its own records.
type Record = [EventSize]byte

// Change is one committed record of the change feed.
type Change struct {
	// Offset.IsInSnapshot is true in a snapshot.
	Offset Offset
	// Timestamp is the time of the op in Unix nanoseconds.
	Timestamp int64
	Record    Record
	// Result is that of the event in Record. It is zero if the state machine defines its own records.
	Result Result
}

// ChangeBatch is a run of consecutive changes. It may be empty and only advance NextOffset.
// C is Change, unless the subscription comes from SubscribeWithDecoder.
type ChangeBatch[C any] struct {
	Changes []C
	// IsSnapshot marks the batches that list the state, after StartSnapshot.
	IsSnapshot bool
	// NextOffset is the From that resumes after this batch. It is never zero. In every batch of a
	// snapshot but the last, NextOffset.IsInSnapshot is true.
	NextOffset Offset
}

// ChangeFilter selects changes. Ticketing has client.ChangeFilter.
type ChangeFilter interface {
	// EncodeQuery returns the argument of the replica's packlog.Application.ParseChangeFilter, or why the filter is
	// invalid.
	EncodeQuery() (url.Values, error)
	// SelectsRecord also runs in the subscription, so the result is the same if a replica does not filter.
	SelectsRecord(record *Record) bool
}

// ChangeDecoder sets every field of change, which may be reused memory. record and result are read-only, and
// valid only during the call.
type ChangeDecoder[C any] func(change *C, offset Offset, timestamp int64, record *Record, result *Result)

func copyChange(change *Change, offset Offset, timestamp int64, record *Record, result *Result) {
	change.Offset, change.Timestamp = offset, timestamp
	change.Record = *record
	change.Result = *result
}
