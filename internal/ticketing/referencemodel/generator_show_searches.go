package referencemodel

import "github.com/palomar-seats/packlog/reservation"

var sectionGroupNames = []reservation.ClassName{{}, {'g'}, {'g'}, {'h'}}

var priceLevelSets = [][]reservation.ClassName{
	{}, {{'1'}, {'1'}}, {{'1'}, {}}, {{'2'}, {'2'}}, {{'1'}, {'2'}}, {{'1'}, {'2'}}, {{'2'}, {'1'}},
	{{'2'}, {'1'}, {'2'}}, {{'1'}, {'3'}},
}

// drawShowSearchOperation replaces a part of the operations by showSearchOperations.
func (g *Generator) drawShowSearchOperation(operation reservation.Operation) reservation.Operation {
	switch {
	case !g.options.HasShowSearches || g.drawChance(75):
		return operation
	case g.drawChance(65):
		return reservation.OperationHoldInShow
	}
	return showSearchOperations[g.drawBelow(len(showSearchOperations))]
}

func (g *Generator) drawSectionGroup() reservation.ClassName {
	return sectionGroupNames[g.drawBelow(len(sectionGroupNames))]
}

// drawShowSearchArguments follows drawClassArguments.
func (g *Generator) drawShowSearchArguments(event *reservation.Event) {
	if event.Operation == reservation.OperationSetSectionRanking {
		ranking := reservation.SectionRanking{Rank: g.drawBelow(4), Group: g.drawSectionGroup()}
		*event = reservation.NewSetSectionRanking(event.Show, event.Section, ranking)
	}
	if event.Operation != reservation.OperationHoldInShow {
		return
	}
	event.Seat, event.Section = g.drawBelow(2), 0
	if g.options.HasClasses && g.drawChance(25) {
		*event = event.WithPriceLevels(priceLevelSets[g.drawBelow(len(priceLevelSets))]...)
	}
	if g.drawChance(20) {
		first := g.drawBelow(g.options.SectionsPerShow)
		*event = event.WithSectionRange(first, first+g.drawBelow(g.options.SectionsPerShow+3)-1)
	}
	if g.drawChance(15) {
		*event = event.WithSectionGroup(g.drawSectionGroup())
	}
}
