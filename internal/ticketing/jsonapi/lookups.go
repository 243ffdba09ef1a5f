package jsonapi

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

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

// GetShowSettings reads a show without its sections.
func (s *Service) GetShowSettings(ctx context.Context, showID uint32) (reservation.Show, error) {
	return s.reads.GetShow(ctx, showID)
}

// GetShow reads a show and all its sections.
func (s *Service) GetShow(ctx context.Context, showID uint32) (show Show, err error) {
	for isComplete := false; !isComplete; {
		if show, isComplete, err = s.readShow(ctx, showID); err != nil {
			return Show{}, err
		}
	}
	locations := make([]location, len(show.Sections))
	for index, section := range show.Sections {
		locations[index] = location{show: showID, section: section.SectionID}
	}
	labels, err := s.labels.getLabels(ctx, locations)
	for index, label := range labels {
		show.Sections[index].Section = label.String()
	}
	return show, err
}

// readShow omits the labels. isComplete is false if a section was created meanwhile.
func (s *Service) readShow(ctx context.Context, showID uint32) (show Show, isComplete bool, err error) {
	settings, err := s.reads.GetShow(ctx, showID)
	if err != nil {
		return Show{}, false, err
	}
	sectionIDs, err := s.listCandidateSections(ctx, showID, settings)
	if err != nil {
		return Show{}, false, err
	}
	events := make([]reservation.Event, len(sectionIDs))
	for index, sectionID := range sectionIDs {
		events[index] = reservation.NewLookupAvailability(showID, sectionID)
	}
	events = append(events, reservation.NewLookupShow(showID), reservation.NewLookupSaleSettings(showID),
		reservation.NewLookupAllocation(showID, 0))
	err = s.readConsistently(ctx, s.readState, events, func(reads client.Operations) (err error) {
		if settings, err = reads.GetShow(ctx, showID); err == nil {
			show, err = readSections(ctx, reads, showID, settings, events[:len(sectionIDs)])
		}
		return err
	})
	return show, len(show.Sections) >= int(settings.SectionCount), err
}

// readSections completes settings with the sale settings, and with the sections that events find.
func readSections(
	ctx context.Context, reads client.Operations, showID uint32, settings reservation.Show, events []reservation.Event,
) (Show, error) {
	results, err := reads.Read(ctx, events)
	if err != nil {
		return Show{}, err
	}
	show := Show{
		Show: showID, SaleState: settings.SaleState, CustomerLimit: settings.CustomerLimit,
		HoldLimitSeconds: settings.HoldLimitSeconds, Sections: []Section{},
	}
	show.SaleSettings, err = reads.GetSaleSettings(ctx, showID)
	if ignoreEarlierRules(err) != nil {
		return Show{}, err
	}
	for index, event := range events {
		if result := &results[index]; result.Status.IsSuccess() {
			show.Sections = append(show.Sections,
				Section{SectionID: event.Section, Availability: result.GetAvailability()})
		} else if result.Status != reservation.StatusSectionNotFound {
			return Show{}, client.NewRejectionError(reservation.OperationLookupAvailability, result)
		}
	}
	return show, nil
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

// GetSeatPage reads up to limit seats of a section from firstIndex on; selector is as for GetSection, without a
// class. A pool has no seats.
func (s *Service) GetSeatPage(ctx context.Context, selector Event, firstIndex, limit uint32) (SeatPage, error) {
	if err := CheckPageSize(limit, MaxSeatPageSize); err != nil {
		return SeatPage{}, err
	}
	return s.GetSeatRange(ctx, selector, firstIndex, limit)
}

// GetSeatRange is GetSeatPage for a limit of up to reservation.MaxSectionCapacity.
func (s *Service) GetSeatRange(ctx context.Context, selector Event, firstIndex, limit uint32) (SeatPage, error) {
	selector.Operation = reservation.OperationLookupAvailability
	events, err := s.EncodeEvents(ctx, []Event{selector})
	if err != nil {
		return SeatPage{}, err
	}
	var page SeatPage
	section := location{show: events[0].Show, section: events[0].Section}
	err = s.readConsistently(ctx, s.readState, events, func(reads client.Operations) (err error) {
		page, err = readSeatPage(ctx, reads, section, firstIndex, limit)
		return err
	})
	if err != nil {
		return SeatPage{}, err
	}
	return s.addPageLabels(ctx, section, page)
}

// ExpandSectionSeats returns the result of GetSeatRange for all seats of a section of show.
func (s *Service) ExpandSectionSeats(
	ctx context.Context, show uint32, all *reservation.SectionSeats,
) (SeatPage, error) {
	page := SeatPage{
		Section: Section{SectionID: all.SectionID, Availability: all.Availability}, Seats: make([]Seat, all.Capacity),
	}
	for index := range all.Capacity {
		if page.Seats[index] = (Seat{SeatIndex: index, State: all.GetState(index)}); all.HasClasses {
			page.Seats[index].Allocation = reservation.PublicAllocation
		}
	}
	for _, run := range all.Classes {
		for offset := range run.SeatCount {
			page.Seats[run.SeatIndex+offset].Class = run.Class
		}
	}
	return s.addPageLabels(ctx, location{show: show, section: all.SectionID}, page)
}

func (s *Service) addPageLabels(ctx context.Context, section location, page SeatPage) (SeatPage, error) {
	labels, err := s.labels.getLabels(ctx, []location{section})
	if page.Section.Section = labels[0].String(); page.Section.Section == "" {
		return page, err // An import labels a section before its seats.
	}
	locations := make([]location, len(page.Seats))
	for offset, seat := range page.Seats {
		locations[offset] = location{section.show, section.section, seat.SeatIndex, true}
	}
	labels, err = s.labels.getLabels(ctx, locations)
	for offset, label := range labels {
		page.Seats[offset].SeatLabel = newSeatLabel(label)
	}
	return page, err
}

// readSeatPage omits the labels.
func readSeatPage(
	ctx context.Context, reads client.Operations, at location, firstIndex, limit uint32,
) (SeatPage, error) {
	section, err := reads.GetAvailability(ctx, at.show, at.section)
	page := SeatPage{Section: Section{SectionID: at.section, Availability: section}, Seats: []Seat{}}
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
			Show: at.show, Section: at.section, Seat: index,
			Quantity: uint16(min(reservation.MaxQuantity, endIndex-index)),
		}))
	}
	results, err := reads.ReadAll(ctx, events)
	if err != nil {
		return page, err
	}
	for offset := range int(endIndex - firstIndex) {
		state := results[offset/reservation.MaxQuantity].GetScannedState(offset % reservation.MaxQuantity)
		page.Seats = append(page.Seats, Seat{SeatIndex: firstIndex + uint32(offset), State: state})
	}
	return page, addClasses(ctx, reads, at.show, at.section, page.Seats)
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
	var results []reservation.Result
	var classes []reservation.Class
	// A state read has no channel, so it returns no owner of a seat.
	expected := append(slices.Clone(events), reservation.NewLookupSaleSettings(seat.Show))
	err = s.readConsistently(ctx, refuseStateRead, expected, func(reads client.Operations) (err error) {
		if results, err = reads.ReadAll(ctx, events); err != nil {
			return err
		}
		classes, err = reads.GetSeatClasses(ctx, seat.Show, seat.Section, seat.Seat, 1)
		return ignoreEarlierRules(err)
	})
	if err != nil {
		return SeatDetail{}, err
	}
	seats, err := s.locateSeats(ctx, []reservation.ReservedSeat{{
		Show: seat.Show, Section: seat.Section, Seat: seat.Seat, State: results[0].State,
		ExpiresAt: results[0].ExpiresAt,
	}})
	seats[0].Class = classes[0]
	detail := SeatDetail{
		LocatedSeat: seats[0], ReservationID: results[reservation.SeatFieldReservationID].ReservationID,
		CustomerID: results[reservation.SeatFieldCustomerID].ReservationID,
	}
	lowSize := copy(detail.UserData[:], results[reservation.SeatFieldUserDataLow].GetPayload()[:])
	copy(detail.UserData[lowSize:], results[reservation.SeatFieldUserDataHigh].GetPayload()[:])
	return detail, err
}

// GetSeats is GetSeat for up to client.MaxEventCount seats. It repeats the reads until one request finds all their
// states, owners and expiry times.
func (s *Service) GetSeats(ctx context.Context, selectors []Event) ([]SeatDetail, error) {
	for index := range selectors {
		selectors[index].Operation = reservation.OperationLookup
	}
	lookups, err := s.EncodeEvents(ctx, selectors)
	if err != nil {
		return nil, err
	}
	isEqual := func(seat SeatDetail, result reservation.Result) bool {
		return seat.State == result.State && seat.ReservationID == result.ReservationID &&
			seat.ExpiresAt.Equal(result.GetExpiryTime())
	}
	for seats := make([]SeatDetail, len(selectors)); ; {
		group, groupCtx := errgroup.WithContext(ctx)
		for index, selector := range selectors {
			group.Go(func() (err error) {
				seats[index], err = s.GetSeat(groupCtx, selector)
				return err
			})
		}
		if err := group.Wait(); err != nil || len(seats) == 1 {
			return seats, err
		}
		if results, err := s.reads.ReadAll(ctx, lookups); err != nil || slices.EqualFunc(seats, results, isEqual) {
			return seats, err
		}
	}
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
