package jsonapi

import (
	"context"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

const (
	// MaxListPageSize is the largest number of items in a page of a list.
	MaxListPageSize = 1000
	// maxProbedIDsPerSection bounds the lookups of unused section IDs that save a round trip.
	maxProbedIDsPerSection = 2
	// maxShowPageAttemptCount bounds the reads of a full page of shows.
	maxShowPageAttemptCount = 3
)

// ShowPage is a range of the shows, by ID.
type ShowPage struct {
	Shows []reservation.ListedShow `json:"shows"`
	// NextCursor is where the next page starts. It is 0 on the last page.
	NextCursor uint32 `json:"next_cursor,omitempty,string"`
}

// CheckPageSize returns an *InputError unless limit is from 1 to maxLimit.
func CheckPageSize(limit, maxLimit uint32) error {
	if limit < 1 || limit > maxLimit {
		return NewInputError("limit is %d, expected 1 to %d", limit, maxLimit)
	}
	return nil
}

// ListShows reads up to limit shows with an ID of at least cursor, from one state. The lookups after the first request
// depend on the IDs before them, so while shows are created or deleted, the page may have only those of one request.
func (s *Service) ListShows(ctx context.Context, cursor, limit uint32) (ShowPage, error) {
	events := make([]reservation.Event, min(limit, reservation.MaxListPosition)+1)
	for position := range events {
		events[position] = reservation.NewListShows(cursor, uint32(position))
	}
	var shows []reservation.ListedShow
	attemptCount := 0
	err := s.readConsistently(ctx, s.readState, events, func(reads client.Operations) (err error) {
		if attemptCount++; attemptCount > maxShowPageAttemptCount {
			limit = min(limit, reservation.MaxListPosition)
		}
		shows, err = reads.ListShows(ctx, cursor, int(limit)+1)
		return err
	})
	if len(shows) > int(limit) {
		return ShowPage{Shows: shows[:limit], NextCursor: shows[limit].ID}, err
	}
	return ShowPage{Shows: shows}, err
}

// listCandidateSections returns ascending IDs that include those of all sections of a show.
func (s *Service) listCandidateSections(ctx context.Context, show uint32, settings reservation.Show) ([]uint32, error) {
	if settings.SectionIDEnd > maxProbedIDsPerSection*settings.SectionCount {
		ids, err := s.reads.ListSections(ctx, show, 0, int(settings.SectionCount))
		// A concurrent creation may have displaced the highest IDs, and rules version 1 has no listing.
		if len(ids) > 0 && ids[len(ids)-1] == settings.SectionIDEnd-1 {
			return ids, nil
		}
		if err != nil && client.GetRejectionStatus(err) != reservation.StatusInvalidOperation {
			return nil, err
		}
	}
	ids := make([]uint32, settings.SectionIDEnd)
	for id := range settings.SectionIDEnd {
		ids[id] = id
	}
	return ids, nil
}
