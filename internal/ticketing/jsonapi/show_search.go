package jsonapi

import (
	"context"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// validateShowSearch checks the fields that only reservation.OperationHoldInShow takes.
func (e *Event) validateShowSearch(fields fieldSet) error {
	switch bounds := fields & fieldsOfSectionRange; {
	case e.FirstSection != "" && e.FirstSectionID != nil, e.LastSection != "" && e.LastSectionID != nil:
		return NewInputError("a bound of the range of sections has both a label and an ID, expected one")
	case bounds != 0 && bounds != fieldsOfSectionRange:
		return NewInputError("%s needs %s", bounds.getFirstName(), (fieldsOfSectionRange &^ bounds).getFirstName())
	case bounds != 0 && e.SectionGroup != nil:
		return NewInputError("a range of sections and section_group exclude each other")
	case e.PriceLevels == nil:
	case e.PriceLevel != nil:
		return NewInputError("price_level and price_levels exclude each other")
	case len(e.PriceLevels) == 0, slices.Contains(e.PriceLevels, reservation.ClassName{}):
		return NewInputError("price_levels is empty, or has an empty element")
	}
	return nil
}

// encodeShowSearch adds the sections and the price levels of a valid event to its binary form.
func (s *Service) encodeShowSearch(ctx context.Context, event *Event, encoded *reservation.Event) error {
	bounds := []reservation.Event{
		{Show: encoded.Show, Section: getValue(event.FirstSectionID)},
		{Show: encoded.Show, Section: getValue(event.LastSectionID)},
	}
	if event.FirstSection != "" || event.LastSection != "" {
		labels := []Event{{Section: event.FirstSection}, {Section: event.LastSection}}
		if err := s.resolveLabels(ctx, labels, bounds, false); err != nil {
			return err
		}
	}
	*encoded = event.encodeSelection(*encoded, bounds[0].Section, bounds[1].Section)
	return nil
}

// encodeSelection is encodeShowSearch with the resolved bounds of the range of sections, if e has one.
func (e *Event) encodeSelection(encoded reservation.Event, firstSectionID, lastSectionID uint32) reservation.Event {
	if e.SectionGroup != nil {
		encoded = encoded.WithSectionGroup(*e.SectionGroup)
	}
	if e.FirstSection != "" || e.FirstSectionID != nil {
		encoded = encoded.WithSectionRange(firstSectionID, lastSectionID)
	}
	if e.PriceLevels != nil {
		encoded = encoded.WithPriceLevels(e.PriceLevels...)
	}
	return encoded
}

// isUnlabelledSearch reports whether result is a hold in a show whose section had no label when the index was read.
// Its request has named no section, so it is not worth a lookup in the log.
func (r *labelReader) isUnlabelledSearch(ctx context.Context, result *Result) bool {
	index := r.findIndex(ctx, *result.Show)
	if index == nil || result.Operation != reservation.OperationHoldInShow {
		return false
	}
	label, isKnown := index.FindSectionLabel(*result.SectionID)
	if label != (reservation.Label{}) {
		return false
	}
	index.MarkOutdated()
	return isKnown
}
