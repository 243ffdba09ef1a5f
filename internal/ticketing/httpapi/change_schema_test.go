package httpapi

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/reservation"
)

// apiChange is the schema of the lines that jsonapi.ChangeEncoder formats by hand.
type apiChange struct {
	Offset     string    `json:"offset,omitempty"`
	IsSnapshot bool      `json:"snapshot,omitempty"`
	Time       time.Time `json:"time"`
	Credential string    `json:"credential,omitempty"`
	// Operation may also be expire, or an operation that only the binary protocol has.
	Operation string `json:"operation"`

	Show                uint32                `json:"show,omitempty"`
	SectionID           uint32                `json:"section_id,omitempty"`
	SeatIndex           uint32                `json:"seat_index,omitempty"`
	Section             string                `json:"section,omitempty"`
	Row                 string                `json:"row,omitempty"`
	Seat                string                `json:"seat,omitempty"`
	State               reservation.SeatState `json:"state,omitempty"`
	ExpiresAt           time.Time             `json:"expires_at,omitzero"`
	ReservationID       reservation.ID        `json:"reservation_id,omitzero"`
	CustomerID          reservation.ID        `json:"customer_id,omitzero"`
	OperationID         reservation.ID        `json:"operation_id,omitzero"`
	TargetReservationID reservation.ID        `json:"target_reservation_id,omitzero"`
	TargetSeatIndex     uint32                `json:"target_seat_index,omitempty"`
	UserData            jsonapi.UserData      `json:"user_data,omitzero"`
	Channel             uint8                 `json:"channel,omitempty"`
	reservation.Class

	SaleState        reservation.SaleState `json:"sale_state,omitempty"`
	CustomerLimit    uint32                `json:"customer_limit,omitempty"`
	AllowsAnonymous  *bool                 `json:"allow_anonymous,omitempty"`
	HoldLimitSeconds uint32                `json:"hold_limit_seconds,omitempty"`
	Capacity         uint32                `json:"capacity,omitempty"`
	RowLength        uint16                `json:"row_length,omitempty"`
	Quantity         uint16                `json:"quantity,omitempty"`
	IsForced         bool                  `json:"force,omitempty"`
	HasGapBefore     bool                  `json:"gap_before,omitempty"`
	Table            reservation.Table     `json:"table,omitempty"`
	Limit            uint64                `json:"limit,omitempty"`
	LimitGroup       uint32                `json:"limit_group,omitempty"`
	CountsTransfers  bool                  `json:"count_transfers,omitempty"`
	TargetAllocation reservation.ClassName `json:"target_allocation,omitzero"`
	reservation.SectionRanking
}

func TestChangeSchemaHasEveryEncodedField(t *testing.T) {
	var encoder jsonapi.ChangeEncoder
	for number := range 256 {
		operation := reservation.Operation(number)
		if !operation.IsValid() || operation.IsReadOnly() {
			continue
		}
		change := client.Change{ExpiresAt: 1, Credential: "sales", Allocation: "public", PriceLevel: "Gold",
			Event: reservation.Event{
				Operation: operation, Flags: reservation.FlagGapBefore, Quantity: 1, Value: 1,
				OperationID: reservation.ID{1},
			}}
		if !operation.IsPrivileged() {
			change.State = reservation.SeatHeld
		}
		line := encoder.AppendBatch(nil, client.ChangeBatch{Changes: []client.Change{change}})
		decoder := json.NewDecoder(bytes.NewReader(line))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(new(apiChange)); err != nil {
			t.Errorf("apiChange does not describe %s: %v", line, err)
		}
	}
}
