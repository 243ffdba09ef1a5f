package admin

import (
	"context"
	"testing"

	"github.com/palomar-seats/packlog/reservation"
)

// sectionStatuses is a show whose lookup of availability has the status at the index of its section.
type sectionStatuses []reservation.Status

func (s sectionStatuses) Submit(_ context.Context, events ...reservation.Event) ([]reservation.Result, error) {
	results := make([]reservation.Result, len(events))
	for index, event := range events {
		results[index].Status = reservation.StatusOK
		switch event.Operation {
		case reservation.OperationLookupAvailability:
			results[index].Status = s[event.Section]
		case reservation.OperationLookupShow:
			results[index] = reservation.Show{SectionIDEnd: uint32(len(s))}.EncodeResult()
			results[index].Status = reservation.StatusOK
		}
	}
	return results, nil
}

func TestPageOmitsOnlySectionsThatDoNotExist(t *testing.T) {
	statuses := sectionStatuses{reservation.StatusOK, reservation.StatusSectionNotFound, reservation.StatusOK}
	handler := &Handler{options: HandlerOptions{Queries: statuses}}
	if report, err := handler.readShow(t.Context(), 1); err != nil || len(report.Sections) != 2 {
		t.Fatalf("the report is %+v with error %v, expected 2 sections", report, err)
	}
	statuses[2] = reservation.StatusWorkLimitExceeded
	if report, err := handler.readShow(t.Context(), 1); err == nil {
		t.Fatalf("the report is %+v, expected an error for section 2", report)
	}
}
