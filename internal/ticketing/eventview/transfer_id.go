package eventview

import (
	"crypto/sha256"
	"encoding/hex"
	"strconv"

	"github.com/palomar-seats/packlog/reservation"
)

// DeriveTransferID returns the default operation ID of a command that transfers a whole reservation, or its seats in
// show if that is not nil. It hashes the JSON array of both arguments. Logs contain these IDs, so it never changes.
func DeriveTransferID(targetID *reservation.ID, show *uint32) reservation.ID {
	text := append(hex.AppendEncode(append(make([]byte, 0, 64), `["`...), targetID[:]), `",`...)
	if show == nil {
		text = append(text, "null"...)
	} else {
		text = strconv.AppendUint(text, uint64(*show), 10)
	}
	digest := sha256.Sum256(append(text, ']'))
	return reservation.ID(digest[:])
}

// DeriveOrderTransferID is DeriveTransferID for a reservation.OperationTransferReservation.
func DeriveOrderTransferID(event *reservation.Event) reservation.ID {
	if event.Flags&reservation.FlagOneShow == 0 {
		return DeriveTransferID(&event.TargetReservationID, nil)
	}
	return DeriveTransferID(&event.TargetReservationID, &event.Show)
}

// HasDerivedTransferID reports whether the operation ID of a transfer comes from DeriveTransferID.
func HasDerivedTransferID(event *reservation.Event) bool {
	return event.OperationID == DeriveTransferID(&event.TargetReservationID, nil) ||
		event.OperationID == DeriveTransferID(&event.TargetReservationID, &event.Show)
}
