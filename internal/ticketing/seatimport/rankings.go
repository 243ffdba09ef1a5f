package seatimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// addRanking takes the section_rank and section_group of a line. The nonempty cells of a section must agree.
func (b *builder) addRanking(s *sectionBuilder, cells *record, line int) error {
	if cells[columnSectionRank] == "" && cells[columnSectionGroup] == "" {
		return nil
	}
	group, groupError := b.parseName(cells, columnSectionGroup, line)
	cells[columnSectionRank] = wholeNumberPattern.ReplaceAllString(cells[columnSectionRank], "$1")
	rank, rankError := parseCount(cells, columnSectionRank, 1, math.MaxInt32)
	if cells[columnSectionRank] == "" {
		rank = 0
	}
	switch {
	case groupError != nil || rankError != nil:
		return cmp.Or(groupError, rankError)
	case rank != 0 && s.Ranking.Rank != 0 && uint32(rank) != s.Ranking.Rank:
		return fmt.Errorf("section_rank is %d, but an earlier line of section %q has %d", rank, s.Label, s.Ranking.Rank)
	case !group.IsZero() && !s.Ranking.Group.IsZero() && group != s.Ranking.Group:
		return fmt.Errorf("section_group is %q, but an earlier line of section %q has %q", group, s.Label,
			s.Ranking.Group)
	}
	s.Ranking = mergeRankings(reservation.SectionRanking{Rank: uint32(rank), Group: group}, s.Ranking)
	return nil
}

// mergeRankings returns current with the nonzero parts of change.
func mergeRankings(change, current reservation.SectionRanking) reservation.SectionRanking {
	return reservation.SectionRanking{
		Rank: cmp.Or(change.Rank, current.Rank), Group: cmp.Or(change.Group, current.Group),
	}
}

func (plan *sectionPlan) hasRanking() bool { return plan.Ranking != reservation.SectionRanking{} }

// checkRankingSupport precedes the first write, so that an import during an upgrade leaves no staged seats.
func (im *importer) checkRankingSupport(ctx context.Context) error {
	if !slices.ContainsFunc(im.plans, (*sectionPlan).hasRanking) {
		return nil
	}
	results, err := im.submitter.Submit(ctx, reservation.NewLookupSectionRanking(im.Show, 0))
	if err == nil && results[0].Status == reservation.StatusInvalidOperation {
		return &client.RequestError{Cause: errors.New(
			"section_rank and section_group need rules version 4: upgrade all replicas to version 0.5 or later")}
	}
	return err
}

func (im *importer) rankSections(ctx context.Context) error {
	plans := im.filterPlans((*sectionPlan).hasRanking)
	rankings := map[*sectionPlan]reservation.SectionRanking{}
	err := submitAll(ctx, im, "reading rankings", plans,
		func(plan *sectionPlan) reservation.Event {
			return reservation.NewLookupSectionRanking(im.Show, plan.id)
		},
		func(plan *sectionPlan, result *reservation.Result) error {
			rankings[plan] = mergeRankings(plan.Ranking, result.GetSectionRanking())
			return plan.checkStatus(reservation.OperationLookupSectionRanking, result)
		})
	if err != nil {
		return err
	}
	return submitAll(ctx, im, "writing rankings", plans,
		func(plan *sectionPlan) reservation.Event {
			return reservation.NewSetSectionRanking(im.Show, plan.id, rankings[plan])
		},
		func(plan *sectionPlan, result *reservation.Result) error {
			return plan.checkStatus(reservation.OperationSetSectionRanking, result)
		})
}
