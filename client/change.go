package client

import (
	"context"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/logclient"
	"github.com/palomar-seats/packlog/reservation"
)

type (
	// Offset is a position in the change feed. Store it in its text form, such as "5f3a9c01-1042-7".
	Offset = logclient.Offset
	// Start selects where a subscription without an offset begins.
	Start = logclient.Start
	// SubscribeConfig describes a subscription. Only AdminAddresses is required.
	SubscribeConfig = logclient.SubscribeConfig
	// Subscription delivers committed changes in log order, without gaps or duplicates.
	Subscription = logclient.Subscription[Change]
	// ChangeBatch is a run of consecutive changes. It may be empty and only advance NextOffset.
	ChangeBatch = logclient.ChangeBatch[Change]
)

// The starts of a subscription.
const (
	// StartFirst, the default, begins at the first change of the log, and fails if that is gone.
	StartFirst = logclient.StartFirst
	// StartOldest begins at the oldest change that a replica has. See logclient.StartOldest.
	StartOldest = logclient.StartOldest
	// StartLatest includes every change that is committed after Subscribe.
	StartLatest = logclient.StartLatest
	// StartSnapshot begins with every held and sold seat, and continues with the later changes.
	StartSnapshot = logclient.StartSnapshot
)

// Errors that end a subscription. Package logclient describes them.
var (
	ErrOffsetNotRetained   = logclient.ErrOffsetNotRetained
	ErrSnapshotInterrupted = logclient.ErrSnapshotInterrupted
)

// ParseOffset is the inverse of Offset.String.
func ParseOffset(text string) (Offset, error) { return logclient.ParseOffset(text) }

// Subscribe starts a subscription to the change feed. It fails if no replica answers. ctx has no
// effect on the returned subscription, which the caller must Close.
func Subscribe(ctx context.Context, config SubscribeConfig) (*Subscription, error) {
	config.Application = wire.DefaultApplication
	return logclient.SubscribeWithResolver(ctx, config, decodeChange, NewNameResolver())
}

// ForgetConsumer makes every replica stop tracking config.ConsumerName, which ends its alerts. Stop the consumer
// first. It fails if a replica does not answer, and may then be repeated. wasTracked is false for an unknown name.
// It needs the admin role.
func ForgetConsumer(ctx context.Context, config SubscribeConfig) (wasTracked bool, err error) {
	return logclient.ForgetConsumer(ctx, config)
}

// Change is one committed change: of one seat, or an administrative event that took effect.
// Rejected and repeated events change nothing and do not appear.
type Change struct {
	// Offset.IsInSnapshot is true in a snapshot.
	Offset Offset
	// Timestamp is the time of the op in Unix nanoseconds.
	Timestamp int64
	// Event is the event itself for an administrative change. For a seat it has Operation
	// (OperationExpire for an expiry), Show, Section, Seat, and the seat's ReservationID, CustomerID and
	// UserData. In a transfer, CustomerID and TargetReservationID are the recipient's, and Value is 1 + the
	// new number of a renumbered pool ticket, or 0. OperationID is that of the event, if it had one.
	Event reservation.Event
	// State is the seat's new state, SeatExpired for an expiry, and 0 for an administrative change.
	State reservation.SeatState
	// ExpiresAt is in Unix seconds. It is set if State is SeatHeld or SeatExpired.
	ExpiresAt uint32
	// Credential names the sender of the event. In an expiry or a snapshot it names the creator of the reservation.
	// It is empty without TLS, and for changes that release 0.4 has logged.
	Credential string
	// Allocation and PriceLevel are those under which the seat was held. Both are empty in a section without classes.
	Allocation, PriceLevel string

	names eventview.ChangeNames
}

// GetChannel returns the sales channel of the seat's reservation, in a transfer the recipient's. It is 0 for an
// administrative change.
func (c *Change) GetChannel() uint8 {
	if c.State == 0 {
		return 0
	}
	return uint8(c.Event.TimeoutSeconds)
}

// DecodeChange converts a change that package logclient has delivered from a ticketing cluster. NewNameResolver adds
// its names.
func DecodeChange(raw *logclient.Change) (change Change) {
	decodeChange(&change, raw.Offset, raw.Timestamp, &raw.Record, &raw.Result)
	return change
}

func decodeChange(change *Change, offset Offset, timestamp int64, record *logclient.Record, _ *logclient.Result) {
	change.Offset, change.Timestamp = offset, timestamp
	change.State, change.ExpiresAt = eventview.DecodeChange(record, &change.Event)
	change.names = eventview.GetChangeNames(record)
}
