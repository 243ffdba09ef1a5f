package httpapi

import (
	"context"
	"net/http"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
	"github.com/palomar-seats/packlog/reservation"
)

// getShow reads a show whose lookups exceed one request from a state that includes a new lookup, and so every write
// that was acknowledged before.
func (h *handler) getShow(ctx context.Context, request *http.Request, _ credentials.Principal) (any, error) {
	selector, _, err := parseSelector(request)
	if err != nil {
		return nil, err
	}
	showID, index := *selector.Show, h.findLabelIndex(ctx, *selector.Show)
	if index != nil && index.GetSectionCount() > client.MaxEventCount {
		operations := client.NewOperations(NewQuerySubmitter(h.options.Backend))
		result, err := operations.Apply(ctx, reservation.NewLookupShow(showID))
		if err != nil {
			return nil, err
		}
		query := stateread.Query{Kind: stateread.KindShow, Show: showID, Sequence: &result.Sequence}
		if answer, err := h.options.ReadState(ctx, query); err == nil && answer.Show != nil {
			settings := answer.Show.Settings
			return jsonapi.EncodedShow{EncodedSections: answer.Show.Sections, Show: jsonapi.Show{
				Show: showID, SaleState: settings.SaleState, CustomerLimit: settings.CustomerLimit,
				HoldLimitSeconds: settings.HoldLimitSeconds, SaleSettings: answer.Show.SaleSettings,
			}}, nil
		}
	}
	return h.service.BeginRequest().UseLabelIndex(index).GetShow(ctx, showID)
}
