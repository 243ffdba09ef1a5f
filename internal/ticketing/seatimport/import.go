package seatimport

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// concurrentRequestCount is the number of requests that an import keeps in flight.
const concurrentRequestCount = 64

// ImportOptions selects the show and its settings. A nil limit keeps the show's value, or the default.
type ImportOptions struct {
	Show             uint32
	CustomerLimit    *uint32
	HoldLimitSeconds *uint32
	// AllowsAnonymous is the argument of reservation.Event.WithAnonymousHolds. It needs CustomerLimit.
	AllowsAnonymous *bool
	// IsPaused pauses the sale before the first change, and leaves it paused.
	IsPaused bool
	// Unblocks puts existing blocked seats on sale if their line has blocked=no. It is off by default, because
	// a repeated import would then undo the blocks that operators have set since.
	Unblocks bool
	// Overwrites replaces the capacities of pools, and the classes and rankings, in which the show differs from the
	// manifest. It is off by default for the same reason.
	Overwrites bool
	// ReportProgress, if not nil, is called after each request of a step, one call at a time.
	ReportProgress func(step string, doneCount, totalCount int)
}

// sectionPlan relates a section of the manifest to the cluster.
type sectionPlan struct {
	*Section
	id          uint32
	exists      bool
	oldCapacity uint32
	newCapacity uint32
	rowLength   uint16
	isLabeled   []bool   // By seat index, up to oldCapacity.
	isStaged    []bool   // As isLabeled. A staged seat has no label, and only an import has blocked it.
	wasBlocked  []bool   // As isLabeled. It is false for a staged seat.
	seatIndexes []uint32 // By position in Seats.
	// unlistedIndexes has the labeled seats that the manifest omits.
	unlistedIndexes []uint32
	poolParts       []*poolPartPlan
	poolClassChange ClassChange
	// newRanking is nil if the import does not write the ranking of an existing section.
	newRanking *reservation.SectionRanking
	// omittedAllocations has the nonempty allocations of a pool that keep their tickets without a line.
	omittedAllocations []reservation.ClassName
}

const unassigned = ^uint32(0)

// seatReference is a position in a plan's Seats, or a seat index.
type seatReference struct {
	plan  *sectionPlan
	index int
}

// Report is the outcome of an import. ValueConflictCount is the length of Conflicts.
type Report struct {
	reservation.ImportReport
	Conflicts []Conflict `json:"conflicts,omitempty"`
}

type importStep func(context.Context) error

type importer struct {
	ImportOptions
	submitter        *fencedSubmitter
	operations       client.Operations
	saleState        reservation.SaleState              // Before the import.
	classNames       map[column][]reservation.ClassName // Of the show, without the public allocation.
	classUses        map[column][]firstUse              // Of the manifest.
	plans            []*sectionPlan
	hasLiteralLabels bool
	sectionIDEnd     uint32 // Before the import.
	classUpdates     []classUpdate
	conflicts        conflictSet
	report           reservation.ImportReport
}

// Import makes the show contain the manifest. It needs the administrator role. It reads what exists
// before it writes, keeps the index and the state of every seat that it finds by label, and removes
// nothing, and by default replaces no conflicting value. So a failed import is completed by calling Import again.
// A new show is paused until it is complete, and stays paused if the call that created it fails. A new seat is blocked
// until it has its label, its aisle and its class. An import fails once a later one of the same show has begun.
// A failure after the first change is an *IncompleteError.
func Import(
	ctx context.Context, submitter client.Submitter, manifest *Manifest, options ImportOptions,
) (Report, error) {
	im := newImporter(submitter, manifest, options)
	return im.runSteps(ctx, slices.Concat([]importStep{im.beginImport}, im.listReadSteps(), []importStep{
		im.findRowLengths, im.configureShow, im.writeSections, im.rankSections, im.skipRemovedSeats, im.blockSeats,
		im.classifyExistingSeats, im.separateReplacedNeighbors, im.updateExistingGaps, im.writeNewSeats,
		im.unblockSeats, im.openSale,
	}))
}

// FindConflicts returns the conflicts that Import would report, those of blocked=no included, or the error that it
// would return before its first change. It writes nothing.
func FindConflicts(
	ctx context.Context, submitter client.Submitter, manifest *Manifest, options ImportOptions,
) ([]Conflict, error) {
	im := newImporter(submitter, manifest, options)
	_, err := im.operations.GetShow(ctx, im.Show)
	if client.GetRejectionStatus(err) == reservation.StatusShowNotFound {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	im.submitter.generation = eventview.FirstImportGeneration // A lookup accepts any generation.
	report, err := im.runSteps(ctx, append(im.listReadSteps(), im.addBlockConflicts))
	return report.Conflicts, err
}

func newImporter(submitter client.Submitter, manifest *Manifest, options ImportOptions) *importer {
	fenced := &fencedSubmitter{target: submitter}
	im := &importer{
		ImportOptions: options, submitter: fenced, operations: client.NewOperations(fenced),
		hasLiteralLabels: manifest.hasLiteralLabels, classUses: manifest.classUses, conflicts: conflictSet{},
	}
	for _, section := range manifest.Sections {
		im.plans = append(im.plans, &sectionPlan{
			Section: section, newCapacity: uint32(section.Capacity), poolClassChange: section.PoolClass,
		})
	}
	return im
}

// listReadSteps returns the steps that compare the manifest with an existing show.
func (im *importer) listReadSteps() []importStep {
	return []importStep{
		im.findSections, im.checkSectionSpellings, im.readClassNames, im.checkClassNames, im.readCapacities,
		im.readPoolParts, im.findSeats, im.findUnlistedSeats, im.checkSeatSpellings, im.assignSeatIndexes,
		im.findBlockedSeats, im.planExistingClasses, im.planExistingRankings,
	}
}

func (im *importer) runSteps(ctx context.Context, steps []importStep) (Report, error) {
	for _, runStep := range steps {
		if err := runStep(ctx); err != nil {
			if im.submitter.mayHaveApplied.Load() {
				err = &IncompleteError{err}
			}
			return Report{ImportReport: im.report}, err
		}
	}
	im.report.ValueConflictCount = len(im.conflicts)
	return Report{im.report, im.conflicts.listConflicts()}, nil
}

// submitAll is submitChains with one event per item.
func submitAll[T any](ctx context.Context, im *importer, step string, items []T,
	buildEvent func(T) reservation.Event, handleResult func(T, *reservation.Result) error,
) error {
	return submitChains(ctx, im, step, items,
		func(item T) []reservation.Event { return []reservation.Event{buildEvent(item)} },
		func(item T, _ []reservation.Event, results []reservation.Result) error {
			return handleResult(item, &results[0])
		})
}

// submitChains sends the events of each item, in concurrent requests of whole consecutive items, and calls
// handleResults for one item at a time.
func submitChains[T any](ctx context.Context, im *importer, step string, items []T,
	buildChain func(T) []reservation.Event, handleResults func(T, []reservation.Event, []reservation.Result) error,
) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrentRequestCount)
	var mutex sync.Mutex
	doneCount := 0
	for remaining := items; len(remaining) > 0 && groupContext.Err() == nil; {
		events, offsets := fillRequest(remaining, buildChain)
		chunk := remaining[:len(offsets)-1]
		remaining = remaining[len(chunk):]
		group.Go(func() error {
			results, err := im.submitter.Submit(groupContext, events...)
			if err != nil {
				return fmt.Errorf("%s: %w", step, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for index, item := range chunk {
				start, end := offsets[index], offsets[index+1]
				if err := handleResults(item, events[start:end], results[start:end]); err != nil {
					return err
				}
			}
			doneCount += len(chunk)
			if im.ReportProgress != nil {
				im.ReportProgress(step, doneCount, len(items))
			}
			return nil
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// fillRequest returns the events of the first items that fit one request. Item n has events[offsets[n]:offsets[n+1]].
func fillRequest[T any](items []T, buildChain func(T) []reservation.Event) (events []reservation.Event, offsets []int) {
	events, offsets = make([]reservation.Event, 0, client.MaxEventCount), []int{0}
	for _, item := range items {
		chain := buildChain(item)
		if len(events)+len(chain) > client.MaxEventCount {
			break
		}
		events = append(events, chain...)
		offsets = append(offsets, len(events))
	}
	return events, offsets
}

// checkStatus returns nil for a success, and otherwise an error that names the section.
func (plan *sectionPlan) checkStatus(operation reservation.Operation, result *reservation.Result) error {
	if result.Status.IsSuccess() {
		return nil
	}
	return &LineError{plan.Line, fmt.Errorf("section %q: %w", plan.Label, client.NewRejectionError(operation, result))}
}

// checkStatus returns nil for a success, and otherwise an error that names the seat.
func (r seatReference) checkStatus(operation reservation.Operation, result *reservation.Result) error {
	if result.Status.IsSuccess() {
		return nil
	}
	seat, rejection := r.getSeat(), client.NewRejectionError(operation, result)
	return &LineError{int(seat.Line), fmt.Errorf("section %q %s: %w", r.plan.Label, seat.formatName(), rejection)}
}

func (r seatReference) getSeat() *Seat { return &r.plan.Seats[r.index] }

func (im *importer) filterPlans(isMatch func(*sectionPlan) bool) []*sectionPlan {
	return slices.DeleteFunc(slices.Clone(im.plans), func(plan *sectionPlan) bool { return !isMatch(plan) })
}

func (im *importer) filterSeats(isMatch func(seatReference) bool) (references []seatReference) {
	for _, plan := range im.plans {
		for position := range plan.Seats {
			if reference := (seatReference{plan, position}); isMatch(reference) {
				references = append(references, reference)
			}
		}
	}
	return references
}

// findSections resolves the section labels, and gives unused IDs to the new sections.
func (im *importer) findSections(ctx context.Context) error {
	err := submitAll(ctx, im, "finding sections", im.plans,
		func(plan *sectionPlan) reservation.Event {
			return reservation.NewResolveSectionLabel(im.Show, plan.Label)
		},
		func(plan *sectionPlan, result *reservation.Result) error {
			if result.Status == reservation.StatusLabelNotFound {
				return nil
			}
			plan.id, plan.exists = result.Seat, true
			return plan.checkStatus(reservation.OperationResolveSectionLabel, result)
		})
	if err != nil {
		return err
	}
	show, err := im.operations.GetShow(ctx, im.Show)
	if err != nil {
		return err
	}
	im.sectionIDEnd = show.SectionIDEnd
	for offset, plan := range im.filterPlans(func(plan *sectionPlan) bool { return !plan.exists }) {
		plan.id = show.SectionIDEnd + uint32(offset)
		if plan.id > reservation.MaxSectionID {
			return &LineError{plan.Line,
				fmt.Errorf("section %q needs ID %d: the limit is %d", plan.Label, plan.id, reservation.MaxSectionID)}
		}
	}
	return nil
}

func (im *importer) readCapacities(ctx context.Context) error {
	return submitAll(ctx, im, "reading sections", im.filterPlans(func(plan *sectionPlan) bool { return plan.exists }),
		func(plan *sectionPlan) reservation.Event { return reservation.NewLookupAvailability(im.Show, plan.id) },
		func(plan *sectionPlan, result *reservation.Result) error {
			availability := result.GetAvailability()
			plan.oldCapacity = availability.Capacity
			switch takenCount := int(availability.Held + availability.Sold); {
			case !result.Status.IsSuccess():
				return plan.checkStatus(reservation.OperationLookupAvailability, result)
			case availability.IsPool != plan.IsPool:
				return &LineError{plan.Line,
					fmt.Errorf("section %q cannot change between a pool and a seated section", plan.Label)}
			case im.Overwrites && plan.IsPool && len(plan.PoolParts) == 0 && plan.Capacity < takenCount:
				return &LineError{plan.Line, fmt.Errorf("pool %q has capacity %d, but %d tickets are held or sold",
					plan.Label, plan.Capacity, takenCount)}
			case !plan.IsPool:
				plan.isLabeled, plan.isStaged = make([]bool, plan.oldCapacity), make([]bool, plan.oldCapacity)
			}
			return nil
		})
}

func (im *importer) findSeats(ctx context.Context) error {
	for _, plan := range im.plans {
		plan.seatIndexes = slices.Repeat([]uint32{unassigned}, len(plan.Seats))
	}
	return submitAll(ctx, im, "finding seats", im.filterSeats(func(r seatReference) bool { return r.plan.exists }),
		func(r seatReference) reservation.Event {
			return reservation.NewResolveSeatLabel(im.Show, r.plan.id, r.getSeat().Label)
		},
		func(r seatReference, result *reservation.Result) error {
			switch {
			case result.Status == reservation.StatusLabelNotFound:
				return nil
			case result.Status == reservation.StatusSeatNotFound:
				return fmt.Errorf("%w; raise the section's capacity to restore the seat",
					r.checkStatus(reservation.OperationResolveSeatLabel, result))
			case !result.Status.IsSuccess():
				return r.checkStatus(reservation.OperationResolveSeatLabel, result)
			case result.Seat >= r.plan.oldCapacity:
				return errSuperseded
			}
			r.plan.seatIndexes[r.index], r.plan.isLabeled[result.Seat] = result.Seat, true
			im.report.ExistingSeatCount++
			return nil
		})
}

// findUnlistedSeats tells the seats of an earlier manifest from the seats that an interrupted import
// left without a label.
func (im *importer) findUnlistedSeats(ctx context.Context) error {
	var unmatched []seatReference
	for _, plan := range im.plans {
		for index, isLabeled := range plan.isLabeled {
			if !isLabeled {
				unmatched = append(unmatched, seatReference{plan, index})
			}
		}
	}
	return im.markLabeledIndexes(ctx, unmatched)
}

// markLabeledIndexes records those of the seat indexes that have a label as unlisted.
func (im *importer) markLabeledIndexes(ctx context.Context, indexes []seatReference) error {
	return submitAll(ctx, im, "finding unlisted seats", indexes,
		func(r seatReference) reservation.Event {
			lookup := reservation.NewLookupSeatLabel(im.Show, r.plan.id, uint32(r.index))[0]
			eventview.SetImportGeneration(&lookup, im.submitter.generation) // State then reports an operator's block.
			return lookup
		},
		func(r seatReference, result *reservation.Result) error {
			if result.Status == reservation.StatusLabelNotFound {
				r.plan.isStaged[r.index] = result.State != reservation.SeatBlocked
				return nil
			}
			r.plan.isLabeled[r.index] = true
			r.plan.unlistedIndexes = append(r.plan.unlistedIndexes, uint32(r.index))
			return r.plan.checkStatus(reservation.OperationLookupSeatLabel, result)
		})
}

// assignSeatIndexes gives the new seats the lowest indexes without a label, in order. After an
// interruption this repeats the first assignment, whichever labels were written.
func (im *importer) assignSeatIndexes(context.Context) error {
	im.report.CreatedSeatCount, im.report.UnlistedSeatCount = 0, 0
	for _, plan := range im.plans {
		var next uint32
		for position := range plan.Seats {
			if plan.seatIndexes[position] != unassigned {
				continue
			}
			for next < plan.oldCapacity && plan.isLabeled[next] {
				next++
			}
			plan.seatIndexes[position] = next
			next++
			im.report.CreatedSeatCount++
		}
		if plan.IsPool {
			continue
		}
		plan.newCapacity = max(plan.oldCapacity, next)
		im.report.UnlistedSeatCount += int(plan.newCapacity) - len(plan.Seats)
		if plan.newCapacity > reservation.MaxSectionCapacity {
			return &LineError{plan.Line,
				fmt.Errorf("section %q would have %d seats with its existing ones: the limit is %d",
					plan.Label, plan.newCapacity, reservation.MaxSectionCapacity)}
		}
	}
	return nil
}
