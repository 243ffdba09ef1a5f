// Package ticketing is the ticket reservation application of packlog. Package client uses a cluster that runs it,
// and package reservation defines its events and results.
package ticketing

import (
	"net/url"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/admission"
	"github.com/palomar-seats/packlog/internal/ticketing/httpapi"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
	"github.com/palomar-seats/packlog/reservation"
)

// NewApplication returns the application for packlognode and packlogtest.
func NewApplication() *packlog.Application {
	return &packlog.Application{
		Name:              wire.DefaultApplication,
		NewStateMachine:   inventory.NewStateMachine,
		Admission:         admission.New(),
		AnswerQuery:       stateread.AnswerQuery,
		NewHTTPHandler:    httpapi.NewNodeHandler,
		NewMonitorRoutes:  httpapi.NewMonitorRoutes,
		ParseChangeFilter: parseChangeFilter,
		GetResultName:     func(firstByte uint8) string { return reservation.Status(firstByte).String() },
	}
}

func parseChangeFilter(query url.Values) (func(*[packlog.EventSize]byte) bool, error) {
	filter, err := client.ParseChangeFilter(query)
	if err != nil || filter == nil {
		return nil, err
	}
	return filter.SelectsRecord, nil
}
