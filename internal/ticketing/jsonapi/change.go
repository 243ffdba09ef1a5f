package jsonapi

import (
	"encoding/hex"
	"encoding/json"
	"strconv"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// ChangeEncoder writes the change feed as JSON Lines. It formats by hand, because encoding/json is
// several times slower than a cluster at peak load. The zero value is ready to use.
type ChangeEncoder struct {
	loggedTime, expiryTime             timeCache
	credential, priceLevel, allocation fieldCache
}

// fieldCache holds the text of one string field by its value.
type fieldCache map[string][]byte

// appendField omits an empty value.
func (c *fieldCache) appendField(output []byte, key, value string) []byte {
	if value == "" {
		return output
	}
	text := (*c)[value]
	if text == nil {
		if *c == nil {
			*c = fieldCache{}
		}
		text = appendLabel(nil, key, value)
		(*c)[value] = text
	}
	return append(output, text...)
}

// timeCache holds the text of the last formatted time; consecutive changes mostly share theirs.
type timeCache struct {
	nanoseconds int64
	text        []byte
}

func (c *timeCache) appendTime(output []byte, nanoseconds int64) []byte {
	if c.text == nil || c.nanoseconds != nanoseconds {
		c.nanoseconds, c.text = nanoseconds, time.Unix(0, nanoseconds).UTC().AppendFormat(c.text[:0], time.RFC3339Nano)
	}
	return append(output, c.text...)
}

// AppendBatch appends one line per change. A snapshot ends with a line that gives the offset of
// the changes after it.
func (e *ChangeEncoder) AppendBatch(output []byte, batch client.ChangeBatch) []byte {
	for index := range batch.Changes {
		output = e.appendChange(output, &batch.Changes[index], batch.IsSnapshot)
	}
	if batch.IsSnapshot && batch.NextOffset.Op > 0 {
		output = append(output, `{"snapshot":true,"next_offset":"`+batch.NextOffset.String()+"\"}\n"...)
	}
	return output
}

func (e *ChangeEncoder) appendChange(output []byte, change *client.Change, isSnapshot bool) []byte {
	event := &change.Event
	if isSnapshot {
		output = append(output, `{"snapshot":true,"time":"`...)
	} else {
		output, _ = change.Offset.AppendText(append(output, `{"offset":"`...))
		output = append(output, `","time":"`...)
	}
	output = append(e.loggedTime.appendTime(output, change.Timestamp), '"')
	output = e.credential.appendField(output, "credential", change.Credential)
	output = appendName(output, "operation", event.Operation.String())
	if event.Operation != reservation.OperationRaiseLimit {
		output = appendNumber(output, "show", event.Show)
	}
	if change.State == 0 {
		return append(appendAdministration(output, event), "}\n"...)
	}
	output = appendName(appendSeatIndex(output, event), "state", change.State.String())
	if change.ExpiresAt != 0 {
		output = append(e.expiryTime.appendTime(append(output, `,"expires_at":"`...),
			int64(change.ExpiresAt)*int64(time.Second)), '"')
	}
	output = appendHex(appendHex(output, "reservation_id", event.ReservationID[:]), "customer_id", event.CustomerID[:])
	if channel := change.GetChannel(); channel != 0 {
		output = appendNumber(output, "channel", uint32(channel))
	}
	if !event.OperationID.IsZero() {
		output = appendHex(output, "operation_id", event.OperationID[:])
	}
	output = e.priceLevel.appendField(output, "price_level", change.PriceLevel)
	output = e.allocation.appendField(output, "allocation", change.Allocation)
	if event.Operation == reservation.OperationTransfer {
		output = appendHex(output, "target_reservation_id", event.TargetReservationID[:])
		if event.Value != 0 {
			output = appendNumber(output, "target_seat_index", event.Value-1)
		}
	}
	return append(appendHex(output, "user_data", event.UserData[:]), "}\n"...)
}

func appendCustomerLimit(output []byte, event *reservation.Event) []byte {
	output = appendNumber(output, "customer_limit", event.Value)
	if event.Flags&(reservation.FlagAllowAnonymous|reservation.FlagRequireCustomerID) == 0 {
		return output
	}
	return appendBool(output, "allow_anonymous", event.Flags&reservation.FlagAllowAnonymous != 0)
}

func appendAdministration(output []byte, event *reservation.Event) []byte {
	switch event.Operation {
	case reservation.OperationCreateShow:
		state := reservation.SaleOpen
		if event.Flags&reservation.FlagPaused != 0 {
			state = reservation.SalePaused
		}
		output = appendCustomerLimit(appendName(output, "sale_state", state.String()), event)
		return appendNumber(output, "hold_limit_seconds", event.TimeoutSeconds)
	case reservation.OperationCreateSection, reservation.OperationCreatePool, reservation.OperationSetCapacity:
		output = appendNumber(appendNumber(output, "section_id", event.Section), "capacity", event.Value)
		if event.Operation == reservation.OperationCreateSection && event.Quantity != 0 {
			output = appendNumber(output, "row_length", uint32(event.Quantity))
		}
		return output
	case reservation.OperationSetSaleState:
		return appendName(output, "sale_state", reservation.SaleState(event.Value).String())
	case reservation.OperationSetCustomerLimit:
		return appendCustomerLimit(output, event)
	case reservation.OperationSetHoldLimit:
		return appendNumber(output, "hold_limit_seconds", event.TimeoutSeconds)
	case reservation.OperationDeleteShow:
		return appendBool(output, "force", event.Value != 0)
	case reservation.OperationRaiseLimit:
		table, limit := event.GetRaisedLimit()
		return strconv.AppendUint(appendKey(appendName(output, "table", table.String()), "limit"), limit, 10)
	case reservation.OperationSetSeatClass, reservation.OperationSetAllocationState,
		reservation.OperationSetAllocationCapacity, reservation.OperationMoveAllocation,
		reservation.OperationSetLimitScope:
		return appendClassChange(output, event)
	case reservation.OperationSetSectionRanking:
		ranking := event.GetSectionRanking()
		output = appendNumber(appendNumber(output, "section_id", event.Section), "rank", ranking.Rank)
		if !ranking.Group.IsZero() {
			output = appendLabel(output, "group", ranking.Group.String())
		}
		return output
	case reservation.OperationSetSectionLabel:
		return appendLabel(appendNumber(output, "section_id", event.Section), "section", event.GetLabel().String())
	case reservation.OperationSetSeatLabel:
		row, seat := event.GetLabel().SplitRowAndSeat()
		output = appendLabel(appendLabel(appendSeatIndex(output, event), "row", row), "seat", seat)
		if event.Flags&reservation.FlagGapBefore != 0 {
			output = appendBool(output, "gap_before", true)
		}
		return output
	default:
		return appendNumber(appendSeatIndex(output, event), "quantity", uint32(event.Quantity))
	}
}

func appendSeatIndex(output []byte, event *reservation.Event) []byte {
	return appendNumber(appendNumber(output, "section_id", event.Section), "seat_index", event.Seat)
}

func appendKey(output []byte, key string) []byte {
	return append(append(append(output, ',', '"'), key...), '"', ':')
}

func appendNumber(output []byte, key string, value uint32) []byte {
	return strconv.AppendUint(appendKey(output, key), uint64(value), 10)
}

func appendBool(output []byte, key string, value bool) []byte {
	return strconv.AppendBool(appendKey(output, key), value)
}

// appendName appends a string that needs no escaping.
func appendName(output []byte, key, name string) []byte {
	return append(append(append(appendKey(output, key), '"'), name...), '"')
}

func appendHex(output []byte, key string, value []byte) []byte {
	output = append(appendKey(output, key), '"')
	return append(hex.AppendEncode(output, value), '"')
}

func appendLabel(output []byte, key, label string) []byte {
	text, _ := json.Marshal(label) // A string always has an encoding.
	return append(appendKey(output, key), text...)
}
