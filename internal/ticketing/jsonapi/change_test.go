package jsonapi

import (
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

func TestChangeLines(t *testing.T) {
	label, err := reservation.NewSeatLabel(`A"`, "7")
	if err != nil {
		t.Fatal(err)
	}
	offset := client.Offset{Cluster: [4]byte{0xab}, Op: 2, Index: 3}
	const start, zeroID = `{"offset":"ab000000-2-3","time":"1970-01-01T00:00:00Z",`, "00000000000000000000000000000000"
	for expected, change := range map[string]client.Change{
		`"operation":"set_sale_state","show":1,"sale_state":"paused"}`: {
			Event: reservation.NewSetSaleState(1, reservation.SalePaused),
		},
		`"operation":"set_seat_label","show":1,"section_id":2,"seat_index":3,"row":"A\"","seat":"7"}`: {
			Event: reservation.NewSetSeatLabel(1, 2, 3, label, false),
		},
		`"operation":"set_seat_label","show":1,"section_id":2,"seat_index":3,"row":"A\"","seat":"7",` +
			`"gap_before":true}`: {Event: reservation.NewSetSeatLabel(1, 2, 3, label, true)},
		`"operation":"create_section","show":1,"section_id":0,"capacity":20,"row_length":5}`: {
			Event: reservation.Event{Operation: reservation.OperationCreateSection, Show: 1, Value: 20, Quantity: 5},
		},
		`"operation":"block","show":1,"section_id":0,"seat_index":4,"quantity":2}`: {
			Event: reservation.NewBlock(reservation.Seats{Show: 1, Seat: 4, Quantity: 2}),
		},
		`"operation":"expire","show":1,"section_id":0,"seat_index":0,"state":"expired",` +
			`"expires_at":"1970-01-01T00:01:00Z","reservation_id":"` +
			zeroID + `","customer_id":"` + zeroID + `","user_data":"` + zeroID + zeroID +
			`"}`: {Event: reservation.Event{Show: 1}, State: reservation.SeatExpired, ExpiresAt: 60},
	} {
		change.Offset = offset
		var encoder ChangeEncoder
		actual := string(encoder.AppendBatch(nil, client.ChangeBatch{Changes: []client.Change{change}}))
		if actual != start+expected+"\n" {
			t.Errorf("line is\n%sexpected\n%s", actual, start+expected)
		}
	}
}
