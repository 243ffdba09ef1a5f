package postgressink

import (
	"encoding/binary"
	"encoding/hex"
	"strings"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/reservation"
)

const (
	// columnNames lists the fields of a row in the order of rowEncoder.
	columnNames = "op, change_index, history, time, operation, credential, show, details, section_id, seat_index, " +
		"state, expires_at, channel, reservation_id, customer_id, operation_id, target_reservation_id, " +
		"target_seat_index, price_level, allocation, user_data"
	columnCount = 21
	// seatColumnCount is the number of columns after details.
	seatColumnCount = 13

	// copyHeader and copyTrailer surround the rows of a binary COPY.
	copyHeader  = "PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00"
	copyTrailer = "\xff\xff"
	nullField   = "\xff\xff\xff\xff"
	// epochMicroseconds is the Unix time of the year 2000, from which PostgreSQL counts.
	epochMicroseconds = 946_684_800_000_000
)

// PostgreSQL cannot store U+0000, which the binary protocol permits in a label. The first pair skips an escaped
// backslash.
var jsonNullReplacer = strings.NewReplacer(`\\`, `\\`, `\u0000`, `\ufffd`)

// rowEncoder writes changes as the rows of a binary COPY. pgx.CopyFrom would allocate for each field.
type rowEncoder struct {
	detailsEncoder jsonapi.ChangeEncoder
}

func (e *rowEncoder) appendRow(row []byte, change *client.Change) []byte {
	event, order := &change.Event, binary.BigEndian
	row = appendBigint(order.AppendUint16(row, columnCount), int64(change.Offset.Op), true)
	row = order.AppendUint32(order.AppendUint32(row, 4), change.Offset.Index)
	row = hex.AppendEncode(order.AppendUint32(row, 2*uint32(len(change.Offset.Cluster))), change.Offset.Cluster[:])
	row = appendBigint(row, change.Timestamp/1000-epochMicroseconds, true)
	row = appendText(appendText(row, event.Operation.String()), change.Credential)
	row = appendBigint(row, int64(event.Show), event.Operation != reservation.OperationRaiseLimit)
	if change.State == 0 {
		line := e.detailsEncoder.AppendBatch(nil, client.ChangeBatch{Changes: []client.Change{*change}})
		const jsonbVersion = "\x01"
		row = appendText(row, jsonbVersion+jsonNullReplacer.Replace(string(line)))
		return append(row, strings.Repeat(nullField, seatColumnCount)...)
	}
	row = appendBigint(append(row, nullField...), int64(event.Section), true)
	row = appendText(appendBigint(row, int64(event.Seat), true), change.State.String())
	row = appendBigint(row, int64(change.ExpiresAt)*1_000_000-epochMicroseconds, change.ExpiresAt != 0)
	row = order.AppendUint16(order.AppendUint32(row, 2), uint16(change.GetChannel()))
	row = appendID(appendID(appendID(row, &event.ReservationID), &event.CustomerID), &event.OperationID)
	isTransfer := event.Operation == reservation.OperationTransfer
	row = appendBytes(row, event.TargetReservationID[:], isTransfer)
	row = appendBigint(row, int64(event.Value)-1, isTransfer && event.Value != 0)
	row = appendText(appendText(row, change.PriceLevel), change.Allocation)
	return appendBytes(row, event.UserData[:], event.UserData != [len(event.UserData)]byte{})
}

func appendBigint(row []byte, value int64, isPresent bool) []byte {
	if !isPresent {
		return append(row, nullField...)
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(row, 8), uint64(value))
}

func appendBytes[T string | []byte](row []byte, value T, isPresent bool) []byte {
	if !isPresent {
		return append(row, nullField...)
	}
	return append(binary.BigEndian.AppendUint32(row, uint32(len(value))), value...)
}

func appendID(row []byte, id *reservation.ID) []byte { return appendBytes(row, id[:], !id.IsZero()) }

// appendText replaces what PostgreSQL would refuse with U+FFFD.
func appendText(row []byte, text string) []byte {
	return appendBytes(row, strings.ReplaceAll(strings.ToValidUTF8(text, "\uFFFD"), "\x00", "\uFFFD"), text != "")
}
