package seatimport

import (
	"cmp"
	"context"
	"fmt"
	"math"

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

// planExistingRankings sets newRanking of each plan. A new section gets its ranking in the chain that creates it.
func (im *importer) planExistingRankings(ctx context.Context) error {
	plans := im.filterPlans(func(plan *sectionPlan) bool { return plan.exists && plan.hasRanking() })
	return submitAll(ctx, im, "reading rankings", plans,
		func(plan *sectionPlan) reservation.Event {
			return reservation.NewLookupSectionRanking(im.Show, plan.id)
		},
		func(plan *sectionPlan, result *reservation.Result) error {
			current, location := result.GetSectionRanking(), plan.locateConflict()
			merged := mergeRankings(plan.Ranking, current)
			replacesRank := shouldReplaceValue(im, location, columnSectionRank, current.Rank, merged.Rank)
			if shouldReplaceValue(im, location, columnSectionGroup, current.Group, merged.Group) || replacesRank {
				plan.newRanking = &merged
			}
			return plan.checkStatus(reservation.OperationLookupSectionRanking, result)
		})
}

func (im *importer) rankSections(ctx context.Context) error {
	plans := im.filterPlans(func(plan *sectionPlan) bool { return plan.newRanking != nil })
	return submitAll(ctx, im, "writing rankings", plans,
		func(plan *sectionPlan) reservation.Event {
			return reservation.NewSetSectionRanking(im.Show, plan.id, *plan.newRanking)
		},
		func(plan *sectionPlan, result *reservation.Result) error {
			return plan.checkStatus(reservation.OperationSetSectionRanking, result)
		})
}
