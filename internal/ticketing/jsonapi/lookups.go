package jsonapi

import (
	"cmp"
	"context"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// MaxSeatPageSize is the largest number of seats that GetSeatPage returns.
const MaxSeatPageSize = 4096

// Show is a show's settings and the availability of its sections.
type Show struct {
	Show             uint32                `json:"show"`
	SaleState        reservation.SaleState `json:"sale_state"`
	CustomerLimit    uint32                `json:"customer_limit"`
	HoldLimitSeconds uint32                `json:"hold_limit_seconds"`
	Sections         []Section             `json:"sections"`
	client.SaleSettings
}

// Section is the availability of one section.
type Section struct {
	SectionID uint32 `json:"section_id"`
	Section   string `json:"section,omitempty"`
	reservation.Availability
}

// Seat is the state of one seat, or of one ticket of a pool.
type Seat struct {
	SeatIndex uint32 `json:"seat_index"`
	SeatLabel
	State reservation.SeatState `json:"state"`
	// Class is set in a SeatPage and a SeatDetail, if the show has classes.
	reservation.Class
}

// SeatPage is a range of the seats of a section.
type SeatPage struct {
	Section
	Seats []Seat `json:"seats"`
	// NextSeatIndex is where the next page starts. It is 0 on the last page.
	NextSeatIndex uint32 `json:"next_seat_index,omitempty"`
}

// LocatedSeat is a Seat with its show, section and expiry time.
type LocatedSeat struct {
	Show      uint32 `json:"show"`
	SectionID uint32 `json:"section_id"`
	Section   string `json:"section,omitempty"`
	Seat
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

// SeatDetail is everything that the cluster stores about a seat.
type SeatDetail struct {
	LocatedSeat
	ReservationID reservation.ID `json:"reservation_id,omitzero"`
	CustomerID    reservation.ID `json:"customer_id,omitzero"`
	UserData      UserData       `json:"user_data,omitzero"`
}

// Reservation is the seats of a reservation, oldest first.
type Reservation struct {
	ReservationID reservation.ID `json:"reservation_id"`
	Seats         []LocatedSeat  `json:"seats"`
}

// GetShow reads a show and all its sections.
func (s *Service) GetShow(ctx context.Context, showID uint32) (Show, error) {
	settings, err := s.reads.GetShow(ctx, showID)
	if err != nil {
		return Show{}, err
	}
	sectionIDs, err := s.listCandidateSections(ctx, showID, settings)
	if err != nil {
		return Show{}, err
	}
	events := make([]reservation.Event, len(sectionIDs))
	for index, sectionID := range sectionIDs {
		events[index] = reservation.NewLookupAvailability(showID, sectionID)
	}
	results, err := s.reads.Read(ctx, events)
	if err != nil {
		return Show{}, err
	}
	show := Show{
		Show: showID, SaleState: settings.SaleState, CustomerLimit: settings.CustomerLimit,
		HoldLimitSeconds: settings.HoldLimitSeconds, Sections: []Section{},
	}
	show.SaleSettings, err = s.reads.GetSaleSettings(ctx, showID)
	if ignoreEarlierRules(err) != nil {
		return Show{}, err
	}
	var locations []location
	for index, sectionID := range sectionIDs {
		if result := &results[index]; result.Status.IsSuccess() {
			show.Sections = append(show.Sections, Section{SectionID: sectionID, Availability: result.GetAvailability()})
			locations = append(locations, location{show: showID, section: sectionID})
		} else if result.Status != reservation.StatusSectionNotFound {
			return Show{}, client.NewRejectionError(reservation.OperationLookupAvailability, result)
		}
	}
	labels, err := s.labels.getLabels(ctx, locations)
	for index, label := range labels {
		show.Sections[index].Section = label.String()
	}
	return show, err
}

// GetSection reads the availability of the section that the Show and Section or SectionID of
// selector name. The class fields of selector restrict it.
func (s *Service) GetSection(ctx context.Context, selector Event) (Section, error) {
	selector.Operation = reservation.OperationLookupAvailability
	events, err := s.EncodeEvents(ctx, []Event{selector})
	if err != nil {
		return Section{}, err
	}
	show, sectionID := events[0].Show, events[0].Section
	result, err := s.reads.Apply(ctx, events[0])
	if err != nil {
		return Section{}, err
	}
	labels, err := s.labels.getLabels(ctx, []location{{show: show, section: sectionID}})
	return Section{SectionID: sectionID, Section: labels[0].String(), Availability: result.GetAvailability()}, err
}

// GetSeatPage reads up to limit seats of a section from firstIndex on; selector is as for GetSection.
// The states of one page are read atomically. A pool has no seats.
func (s *Service) GetSeatPage(ctx context.Context, selector Event, firstIndex, limit uint32) (SeatPage, error) {
	if err := CheckPageSize(limit, MaxSeatPageSize); err != nil {
		return SeatPage{}, err
	}
	section, err := s.GetSection(ctx, selector)
	page := SeatPage{Section: section, Seats: []Seat{}}
	if err != nil || section.IsPool || firstIndex >= section.Capacity {
		return page, err
	}
	endIndex := min(firstIndex+limit, section.Capacity)
	if endIndex < section.Capacity {
		page.NextSeatIndex = endIndex
	}
	var events []reservation.Event
	for index := firstIndex; index < endIndex; index += reservation.MaxQuantity {
		events = append(events, reservation.NewScanSeats(reservation.Seats{
			Show: *selector.Show, Section: section.SectionID, Seat: index,
			Quantity: uint16(min(reservation.MaxQuantity, endIndex-index)),
		}))
	}
	results, err := s.reads.ReadAll(ctx, events)
	if err != nil {
		return page, err
	}
	var locations []location
	for offset := range int(endIndex - firstIndex) {
		state := results[offset/reservation.MaxQuantity].GetScannedState(offset % reservation.MaxQuantity)
		page.Seats = append(page.Seats, Seat{SeatIndex: firstIndex + uint32(offset), State: state})
		locations = append(locations, location{*selector.Show, section.SectionID, firstIndex + uint32(offset), true})
	}
	if err := s.addClasses(ctx, *selector.Show, section.SectionID, page.Seats); err != nil {
		return page, err
	}
	if section.Section == "" {
		return page, nil // An import labels a section before its seats.
	}
	labels, err := s.labels.getLabels(ctx, locations)
	for offset, label := range labels {
		page.Seats[offset].SeatLabel = newSeatLabel(label)
	}
	return page, err
}

// GetSeat reads the seat that the show, section and seat fields of selector name.
func (s *Service) GetSeat(ctx context.Context, selector Event) (SeatDetail, error) {
	selector.Operation = reservation.OperationLookup
	events, err := s.EncodeEvents(ctx, []Event{selector})
	if err != nil {
		return SeatDetail{}, err
	}
	seat := events[0]
	for field := reservation.SeatFieldCustomerID; field <= reservation.SeatFieldUserDataHigh; field++ {
		events = append(events, reservation.NewLookupField(seat.Show, seat.Section, seat.Seat, field))
	}
	results, err := s.reads.ReadAll(ctx, events)
	if err != nil {
		return SeatDetail{}, err
	}
	seats, err := s.locateSeats(ctx, []reservation.ReservedSeat{{
		Show: seat.Show, Section: seat.Section, Seat: seat.Seat, State: results[0].State,
		ExpiresAt: results[0].ExpiresAt,
	}})
	classes, classError := s.reads.GetSeatClasses(ctx, seat.Show, seat.Section, seat.Seat, 1)
	seats[0].Class, err = classes[0], cmp.Or(err, ignoreEarlierRules(classError))
	detail := SeatDetail{
		LocatedSeat: seats[0], ReservationID: results[reservation.SeatFieldReservationID].ReservationID,
		CustomerID: results[reservation.SeatFieldCustomerID].ReservationID,
	}
	lowSize := copy(detail.UserData[:], results[reservation.SeatFieldUserDataLow].GetPayload()[:])
	copy(detail.UserData[lowSize:], results[reservation.SeatFieldUserDataHigh].GetPayload()[:])
	return detail, err
}

// GetReservation reads the seats of a reservation.
func (s *Service) GetReservation(ctx context.Context, reservationID reservation.ID) (Reservation, error) {
	reservedSeats, err := s.reads.GetReservation(ctx, reservationID)
	if err != nil {
		return Reservation{}, err
	}
	seats, err := s.locateSeats(ctx, reservedSeats)
	return Reservation{ReservationID: reservationID, Seats: seats}, err
}

// locateSeats adds labels to seats. It returns every seat even after an error.
func (s *Service) locateSeats(ctx context.Context, seats []reservation.ReservedSeat) ([]LocatedSeat, error) {
	var locations []location
	for _, seat := range seats {
		locations = append(locations, location{show: seat.Show, section: seat.Section},
			location{seat.Show, seat.Section, seat.Seat, true})
	}
	labels, err := s.labels.getLabels(ctx, locations)
	located := make([]LocatedSeat, len(seats))
	for index, seat := range seats {
		located[index] = LocatedSeat{
			Show: seat.Show, SectionID: seat.Section, Section: labels[2*index].String(),
			Seat:      Seat{SeatIndex: seat.Seat, SeatLabel: newSeatLabel(labels[2*index+1]), State: seat.State},
			ExpiresAt: (&reservation.Result{ExpiresAt: seat.ExpiresAt}).GetExpiryTime(),
		}
	}
	return located, err
}
