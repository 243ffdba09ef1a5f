package httpapi

import (
	"net/http"
	"slices"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/ticketing/admission"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/reservation"
)

// checkPathScope covers every route that has a show in its path.
func checkPathScope(request *http.Request, principal credentials.Principal) error {
	if len(principal.GetPolicy().Shows) == 0 {
		return nil
	}
	show, err := parseNumber("show", request.PathValue("show"), nil)
	if err != nil {
		return err
	}
	return checkOptionalShow(principal, show)
}

func checkOptionalShow(principal credentials.Principal, show *uint32) error {
	if show == nil {
		return nil
	}
	return principal.CheckShow(*show)
}

// checkShowScope precedes the lookups that encode event, whose errors would describe the show.
func checkShowScope(principal credentials.Principal, event *jsonapi.Event) error {
	if event.Operation == reservation.OperationLookupReservation || event.Operation == reservation.OperationListShows {
		return checkEventScope(principal, reservation.Event{Operation: event.Operation})
	}
	return checkOptionalShow(principal, event.Show)
}

func checkEventScope(principal credentials.Principal, events ...reservation.Event) error {
	policy := principal.GetPolicy()
	if !policy.HasEventScope() {
		return nil
	}
	err := admission.ScopeChecker{}.CheckEvents((*packlog.Scope)(&policy.Scope), eventview.ViewEventBytes(events))
	if err != nil {
		return principal.NewScopeRefusal(err)
	}
	return nil
}

// filterByShow returns the elements that belong to the shows of principal.
func filterByShow[T any](principal credentials.Principal, elements []T, getShow func(T) uint32) []T {
	policy := principal.GetPolicy()
	if len(policy.Shows) == 0 {
		return elements
	}
	return slices.DeleteFunc(slices.Clone(elements), func(e T) bool { return !policy.PermitsShow(getShow(e)) })
}

func filterReservationPage(
	principal credentials.Principal, page reservation.Page,
) reservation.Page {
	all := page.Reservations
	page.Reservations = make([]reservation.ListedReservation, 0, len(all))
	for _, listed := range all {
		listed.Tickets = filterByShow(principal, listed.Tickets, func(t reservation.Ticket) uint32 { return t.Show })
		if len(listed.Tickets) > 0 {
			page.Reservations = append(page.Reservations, listed)
		}
	}
	return page
}
