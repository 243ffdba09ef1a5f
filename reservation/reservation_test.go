package reservation

import (
	"encoding"
	"strings"
	"testing"
	"time"
	"unsafe"
)

func TestFieldsHaveTheirDocumentedOffsets(t *testing.T) {
	var e Event
	var r Result
	actual := [...]uintptr{
		unsafe.Offsetof(e.Flags), unsafe.Offsetof(e.Quantity), unsafe.Offsetof(e.Seat), unsafe.Offsetof(e.Show),
		unsafe.Offsetof(e.Section),
		unsafe.Offsetof(e.TimeoutSeconds), unsafe.Offsetof(e.Value), unsafe.Offsetof(e.ReservationID),
		unsafe.Offsetof(e.CustomerID),
		unsafe.Offsetof(e.UserData), unsafe.Offsetof(e.TargetReservationID), unsafe.Offsetof(e.OperationID),
		unsafe.Offsetof(e.Reserved),
		unsafe.Offsetof(r.State), unsafe.Offsetof(r.Quantity), unsafe.Offsetof(r.Seat), unsafe.Offsetof(r.Sequence),
		unsafe.Offsetof(r.ExpiresAt), unsafe.Offsetof(r.ReservationID),
	}
	expected := [...]uintptr{1, 2, 4, 8, 12, 16, 20, 24, 40, 56, 88, 104, 120, 1, 2, 4, 8, 12, 16}
	if actual != expected {
		t.Fatalf("offsets = %v, expected %v", actual, expected)
	}
}

func verifyNames[T interface {
	~uint8
	encoding.TextMarshaler
}, P interface {
	*T
	encoding.TextUnmarshaler
}](t *testing.T) {
	for value := range 256 {
		var parsed T
		name, _ := T(value).MarshalText()
		if err := P(&parsed).UnmarshalText(name); err != nil || parsed != T(value) {
			t.Errorf("name %q of value %d parses as %d, %v", name, value, uint8(parsed), err)
		}
	}
	if err := P(new(T)).UnmarshalText([]byte("bogus")); err == nil || !strings.Contains(err.Error(), `"bogus"`) {
		t.Errorf("error = %v, expected one that names the value", err)
	}
}

func TestNamesAreUniqueAndParse(t *testing.T) {
	verifyNames[Operation](t)
	verifyNames[Status](t)
	verifyNames[SeatState](t)
	verifyNames[SaleState](t)
	if Status(0).IsSuccess() || Operation(0).IsValid() {
		t.Error("a zero value is a success or a valid operation")
	}
}

func TestParseID(t *testing.T) {
	id := NewID()
	if parsed, err := ParseID(id.String()[:8] + "-" + strings.ToUpper(id.String()[8:])); err != nil || parsed != id {
		t.Errorf("ParseID = %v, %v; expected %v", parsed, err, id)
	}
	for _, text := range []string{"", "12", id.String() + "00", strings.Repeat("g", 32)} {
		if _, err := ParseID(text); err == nil {
			t.Errorf("ParseID(%q) succeeded", text)
		}
	}
}

func TestNewIDIsAUUIDv7OfTheCurrentTime(t *testing.T) {
	example, err := ParseID("017F22E2-79B0-7CC3-98C4-DC0C0C07398F") // From RFC 9562.
	if milliseconds, isUUIDv7 := example.GetUnixMilliseconds(); err != nil || !isUUIDv7 ||
		milliseconds != 1645557742000 || example.WithUnixMilliseconds(milliseconds) != example {
		t.Errorf("the example has time %d and error %v, expected a UUIDv7 of 1645557742000", milliseconds, err)
	}
	start, id := time.Now().UnixMilli(), NewID()
	milliseconds, isUUIDv7 := id.GetUnixMilliseconds()
	if !isUUIDv7 || milliseconds < start || milliseconds > time.Now().UnixMilli() || id == NewID() {
		t.Errorf("NewID = %v, expected a unique UUIDv7 from %d", id, start)
	}
}

func TestPayloadsRoundTrip(t *testing.T) {
	availability := Availability{Capacity: 10, Free: 1, Held: 2, Sold: 3, Blocked: 4, IsPool: true}
	show := Show{SaleState: SaleClosed, CustomerLimit: 1, HoldLimitSeconds: 2, SectionCount: 3, SectionIDEnd: 4}
	seat := ReservedSeat{Show: 1, Section: 2, Seat: 3, State: SeatExpired, ExpiresAt: 4}
	results := []Result{availability.EncodeResult(), show.EncodeResult(), seat.EncodeResult(5)}
	if results[0].GetAvailability() != availability || results[1].GetShow() != show ||
		results[2].GetReservedSeat() != seat {
		t.Errorf("results = %+v do not decode to their sources", results)
	}
}

func FuzzSeatLabel(f *testing.F) {
	f.Add("AA", "101")
	f.Add("", strings.Repeat("é", 23))
	f.Add(strings.Repeat("r", 46), "s")
	f.Add(strings.Repeat("r", 46), "ss")
	f.Add("A\x1f", "1\x00")
	f.Fuzz(func(t *testing.T, row, seat string) {
		label, err := NewSeatLabel(row, seat)
		if err != nil {
			return
		}
		event := NewSetSeatLabel(1, 2, 3, label, false)
		if actualRow, actualSeat := event.GetLabel().SplitRowAndSeat(); actualRow != row || actualSeat != seat {
			t.Fatalf("row %q and seat %q became %q and %q", row, seat, actualRow, actualSeat)
		}
	})
}
