package client

import (
	"context"
	"fmt"
	"net/url"

	"github.com/palomar-seats/packlog/reservation"
)

// GetSeatMap reads the state of every seat of a show. It may lack the writes of the last SeatMap.MaxStalenessMs.
func (c *HTTPClient) GetSeatMap(ctx context.Context, show uint32) (*reservation.SeatMap, error) {
	return fetchJSON[reservation.SeatMap](ctx, c, fmt.Sprintf("/v1/shows/%d/seat-map", show))
}

// RefreshSeatMap is GetSeatMap, but transfers only the changes since previous if the node still has that map. The
// result shares the unchanged sections of previous.
func (c *HTTPClient) RefreshSeatMap(ctx context.Context, previous *reservation.SeatMap) (*reservation.SeatMap, error) {
	path := fmt.Sprintf("/v1/shows/%d/seat-map?since=%s", previous.Show, url.QueryEscape(previous.Offset))
	seatMap, err := fetchJSON[reservation.SeatMap](ctx, c, path)
	if err != nil || seatMap.Since == "" {
		return seatMap, err
	}
	return previous.ApplyChanges(seatMap)
}

// GetShowAvailability reads the counts of a show by section and class. It may be as old as a seat map.
func (c *HTTPClient) GetShowAvailability(ctx context.Context, show uint32) (*reservation.ShowAvailability, error) {
	return fetchJSON[reservation.ShowAvailability](ctx, c, fmt.Sprintf("/v1/shows/%d/availability", show))
}

// GetSectionSeats reads the state and the class of every seat of a seated section.
// Unlike GetSeatMap, it reflects every acknowledged write.
func (c *HTTPClient) GetSectionSeats(ctx context.Context, show, section uint32) (*reservation.SectionSeats, error) {
	path := fmt.Sprintf("/v1/shows/%d/section-ids/%d/seat-map", show, section)
	return fetchJSON[reservation.SectionSeats](ctx, c, path)
}

// GetLayout reads the rows, aisles and labels of a show. It may lack the writes of the last 10 seconds.
func (c *HTTPClient) GetLayout(ctx context.Context, show uint32) (*reservation.Layout, error) {
	return fetchJSON[reservation.Layout](ctx, c, fmt.Sprintf("/v1/shows/%d/layout", show))
}

// ListReservations reads up to limit reservations with their tickets in a show. cursor is empty,
// reservation.LiveCursor or a Page.NextCursor. It needs the consumer or admin role.
func (c *HTTPClient) ListReservations(
	ctx context.Context, show uint32, cursor string, limit int,
) (*reservation.Page, error) {
	return c.fetchPage(ctx, fmt.Sprintf("/v1/shows/%d/reservations", show), cursor, limit)
}

// ListTickets reads up to limit reservations of a customer with their tickets. cursor is as in ListReservations.
func (c *HTTPClient) ListTickets(
	ctx context.Context, customerID reservation.ID, cursor string, limit int,
) (*reservation.Page, error) {
	return c.fetchPage(ctx, fmt.Sprintf("/v1/customers/%v/tickets", customerID), cursor, limit)
}

func (c *HTTPClient) fetchPage(ctx context.Context, path, cursor string, limit int) (*reservation.Page, error) {
	path = fmt.Sprintf("%s?cursor=%s&limit=%d", path, url.QueryEscape(cursor), limit)
	return fetchJSON[reservation.Page](ctx, c, path)
}
