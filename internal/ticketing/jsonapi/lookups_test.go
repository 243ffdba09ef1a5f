package jsonapi

import (
	"context"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// limitedShow has three unlabeled sections, of which section 1 exceeds the work limit limitedCount times.
type limitedShow struct{ limitedCount int }

func (s *limitedShow) Submit(_ context.Context, events ...reservation.Event) ([]reservation.Result, error) {
	results := make([]reservation.Result, len(events))
	for index, event := range events {
		switch {
		case event.Operation == reservation.OperationLookupShow:
			results[index] = reservation.Show{SaleState: reservation.SaleOpen, SectionCount: 3,
				SectionIDEnd: 3}.EncodeResult()
			results[index].Status = reservation.StatusOK
		case event.Operation == reservation.OperationLookupSaleSettings: // As under rules version 1.
			results[index].Status = reservation.StatusInvalidOperation
		case event.Operation != reservation.OperationLookupAvailability:
			results[index].Status = reservation.StatusLabelNotFound
		case event.Section == 1 && s.limitedCount > 0:
			s.limitedCount--
			results[index].Status = reservation.StatusWorkLimitExceeded
		default:
			results[index].Status = reservation.StatusOK
		}
	}
	return results, nil
}

func TestShowNeverOmitsASectionThatExceededTheWorkLimit(t *testing.T) {
	show, err := NewService(&limitedShow{limitedCount: 3}).GetShow(t.Context(), 1)
	if err != nil || len(show.Sections) != 3 {
		t.Errorf("%d sections and error %v after a transient limit, expected 3", len(show.Sections), err)
	}
	_, err = NewService(&limitedShow{limitedCount: 1000}).GetShow(t.Context(), 1)
	if client.GetRejectionStatus(err) != reservation.StatusWorkLimitExceeded {
		t.Errorf("error is %v after a lasting limit, expected work_limit_exceeded", err)
	}
}
