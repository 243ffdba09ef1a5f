package seatimport

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/palomar-seats/packlog/reservation"
)

// ClassChange is the class cells of a line. An empty cell keeps that part of the class.
type ClassChange struct {
	reservation.Class
	SetsAccessible bool
}

// PoolPart is one line of a pool that has an allocation cell.
type PoolPart struct {
	Allocation reservation.ClassName
	Capacity   int
}

// classParser shares one ClassChange among the lines with equal cells.
type classParser struct {
	changes map[[3]string]*ClassChange
	// firstUses is keyed by the folded names of a column.
	firstUses map[column]map[string]firstUse
}

var maxClassNameCounts = map[column]int{
	columnAllocation: reservation.MaxAllocationCount - 1, columnPriceLevel: reservation.MaxPriceLevelCount,
	columnSectionGroup: reservation.MaxSectionID + 1,
}

func newClassParser() classParser {
	return classParser{
		changes:   map[[3]string]*ClassChange{},
		firstUses: map[column]map[string]firstUse{columnAllocation: {}, columnPriceLevel: {}, columnSectionGroup: {}},
	}
}

// parseClass returns nil for a line without class cells.
func (p *classParser) parseClass(cells *record, line int) (*ClassChange, error) {
	key := [3]string{cells[columnAllocation], cells[columnPriceLevel], cells[columnAccessible]}
	if change := p.changes[key]; change != nil || key == [3]string{} {
		return change, nil
	}
	allocation, allocationError := p.parseName(cells, columnAllocation, line)
	priceLevel, priceLevelError := p.parseName(cells, columnPriceLevel, line)
	isAccessible, accessibleError := parseBoolean(cells, columnAccessible, false)
	if err := cmp.Or(allocationError, priceLevelError, accessibleError); err != nil {
		return nil, err
	}
	class := reservation.Class{Allocation: allocation, PriceLevel: priceLevel, IsAccessible: isAccessible}
	p.changes[key] = &ClassChange{Class: class, SetsAccessible: cells[columnAccessible] != ""}
	return p.changes[key], nil
}

func (p *classParser) parseName(cells *record, c column, line int) (name reservation.ClassName, err error) {
	text := cells[c]
	if text == "" {
		return name, nil
	}
	if c == columnAllocation && strings.EqualFold(text, reservation.PublicAllocation.String()) {
		return reservation.PublicAllocation, nil
	}
	name, err = reservation.NewClassName(text)
	switch first, exists := p.firstUses[c][foldName(text)]; {
	case err != nil:
		return name, fmt.Errorf("%v: %w", c, err)
	case exists && first.name != text:
		return name, fmt.Errorf("%v %q is spelled %q on line %d: use one spelling", c, text, first.name, first.line)
	case !exists && len(p.firstUses[c]) == maxClassNameCounts[c]:
		return name, fmt.Errorf("%v %q exceeds the limit of %d names", c, text, maxClassNameCounts[c])
	case !exists:
		p.firstUses[c][foldName(text)] = firstUse{text, line}
	}
	return name, checkVisible(c, text)
}

// addPoolLine adds capacity tickets to a pool, which has one line, or one line per allocation.
func (s *sectionBuilder) addPoolLine(class *ClassChange, capacity, line int) error {
	poolClass := *cmp.Or(class, &ClassChange{})
	part := PoolPart{Allocation: poolClass.Allocation, Capacity: capacity}
	poolClass.Allocation = reservation.ClassName{}
	isListed := slices.ContainsFunc(s.PoolParts, func(other PoolPart) bool {
		return other.Allocation == part.Allocation
	})
	switch {
	case s.Line != line && (len(s.PoolParts) == 0 || part.Allocation.IsZero() || isListed):
		return fmt.Errorf("section %q already appears on line %d, and a pool has one line, or one per allocation",
			s.Label, s.Line)
	case s.Line != line && poolClass != s.PoolClass:
		return fmt.Errorf("pool %q has another price_level or accessible on line %d", s.Label, s.Line)
	case s.Capacity+capacity > reservation.MaxPoolCapacity:
		return fmt.Errorf("pool %q exceeds the limit of %d tickets", s.Label, reservation.MaxPoolCapacity)
	case !part.Allocation.IsZero():
		s.PoolParts = append(s.PoolParts, part)
	}
	s.PoolClass = poolClass
	s.Capacity += capacity
	return nil
}
