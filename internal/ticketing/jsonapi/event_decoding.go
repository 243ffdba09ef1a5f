package jsonapi

import "github.com/palomar-seats/packlog/internal/node/httpjson"

// Request is a body with several events.
type Request struct {
	Events []Event `json:"events"`
}

// CreateObjects implements httpjson.ObjectList. It reuses the array of r.Events.
func (r *Request) CreateObjects(name []byte, count int) bool {
	r.Events = append(r.Events[:0], make([]Event, count)...)
	return string(name) == "events"
}

// GetObject implements httpjson.ObjectList.
func (r *Request) GetObject(index int) httpjson.FieldSetter { return &r.Events[index] }

// RemoveObjects implements httpjson.ObjectList.
func (r *Request) RemoveObjects() { r.Events = nil }

// SetField implements httpjson.FieldSetter for the fields that are frequent in a sale.
func (e *Event) SetField(name []byte, value httpjson.Scalar) bool {
	switch string(name) {
	case "operation":
		return httpjson.SetName(&e.Operation, value)
	case "show":
		return httpjson.SetNumber(&e.Show, value)
	case "section":
		return httpjson.SetString(&e.Section, value)
	case "section_id":
		return httpjson.SetNumber(&e.SectionID, value)
	case "row":
		return httpjson.SetString(&e.Row, value)
	case "seat":
		return httpjson.SetString(&e.Seat, value)
	case "seat_index":
		return httpjson.SetNumber(&e.SeatIndex, value)
	case "quantity":
		return httpjson.SetNumber(&e.Quantity, value)
	case "line_index":
		return httpjson.SetNumber(&e.LineIndex, value)
	case "attempt":
		return httpjson.SetNumber(&e.Attempt, value)
	case "timeout_seconds":
		return httpjson.SetNumber(&e.TimeoutSeconds, value)
	case "allocation":
		return httpjson.SetText(&e.Allocation, value)
	case "price_level":
		return httpjson.SetText(&e.PriceLevel, value)
	case "reservation_id":
		return httpjson.SetText(&e.ReservationID, value)
	case "customer_id":
		return httpjson.SetText(&e.CustomerID, value)
	case "operation_id":
		return httpjson.SetText(&e.OperationID, value)
	case "user_data":
		return httpjson.SetText(&e.UserData, value)
	}
	return false
}
