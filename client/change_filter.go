package client

import (
	"fmt"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/logclient"
	"github.com/palomar-seats/packlog/reservation"
)

// The limits of a ChangeFilter.
const (
	MaxFilterShowCount = 256
	MaxPartitionCount  = 64
)

// ChangeFilter is a SubscribeConfig.Filter that selects the changes which match all of its fields. A zero field matches
// every change. Do not modify it during its subscription.
type ChangeFilter struct {
	Shows []uint32
	// Operations selects by effect: each kind of hold matches all holds, and an operation on a whole reservation is
	// the same as that on seats.
	Operations []reservation.Operation
	// A seat belongs to the partition (show + section) mod PartitionCount. Administrative changes belong to all.
	PartitionIndex, PartitionCount uint32
}

// ParseChangeFilter reads the parameters show (such as 1,2), operation (confirm,refund) and partition (0/4) of query.
// It returns nil if query has none of them.
func ParseChangeFilter(query url.Values) (logclient.ChangeFilter, error) {
	if !query.Has("show") && !query.Has("operation") && !query.Has("partition") {
		return nil, nil
	}
	var filter ChangeFilter
	for _, text := range splitLists(query["show"]) {
		show, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return nil, fmt.Errorf("show is %q, expected an integer from 0 to %d", text, uint32(math.MaxUint32))
		}
		filter.Shows = append(filter.Shows, uint32(show))
	}
	for _, text := range splitLists(query["operation"]) {
		var operation reservation.Operation
		if operation.UnmarshalText([]byte(text)) != nil {
			return nil, newOperationError(text)
		}
		filter.Operations = append(filter.Operations, operation)
	}
	if text := query.Get("partition"); query.Has("partition") {
		indexText, countText, _ := strings.Cut(text, "/")
		index, indexError := strconv.ParseUint(indexText, 10, 32)
		count, countError := strconv.ParseUint(countText, 10, 32)
		if indexError != nil || countError != nil || count == 0 {
			return nil, fmt.Errorf("partition is %q, expected INDEX/COUNT such as 0/4", text)
		}
		filter.PartitionIndex, filter.PartitionCount = uint32(index), uint32(count)
	}
	return &filter, filter.validate()
}

func splitLists(lists []string) (elements []string) {
	for _, list := range lists {
		for element := range strings.SplitSeq(list, ",") {
			elements = append(elements, strings.TrimSpace(element))
		}
	}
	return elements
}

func newOperationError(name string) error {
	return fmt.Errorf("operation is %q, expected hold, confirm, release, extend, refund, transfer, expire or an "+
		"administrative operation", name)
}

func (f *ChangeFilter) validate() error {
	for _, operation := range f.Operations {
		if operation.IsReadOnly() || !operation.IsValid() && operation != reservation.OperationExpire {
			return newOperationError(operation.String())
		}
	}
	switch {
	case len(f.Shows) > MaxFilterShowCount:
		return fmt.Errorf("show has %d IDs, expected at most %d", len(f.Shows), MaxFilterShowCount)
	case f.PartitionCount > MaxPartitionCount || f.PartitionIndex >= max(f.PartitionCount, 1):
		return fmt.Errorf("partition is %d/%d, expected an index below the count, and a count of at most %d",
			f.PartitionIndex, f.PartitionCount, MaxPartitionCount)
	}
	return nil
}

// EncodeQuery implements logclient.ChangeFilter. It is the inverse of ParseChangeFilter.
func (f *ChangeFilter) EncodeQuery() (url.Values, error) {
	query := url.Values{}
	for _, show := range f.Shows {
		query.Add("show", strconv.FormatUint(uint64(show), 10))
	}
	for _, operation := range slices.Compact(slices.Sorted(slices.Values(f.Operations))) {
		query.Add("operation", operation.String())
	}
	if f.PartitionCount > 0 {
		query.Set("partition", fmt.Sprintf("%d/%d", f.PartitionIndex, f.PartitionCount))
	}
	return query, f.validate()
}

// SelectsRecord implements logclient.ChangeFilter.
func (f *ChangeFilter) SelectsRecord(record *logclient.Record) bool {
	var event reservation.Event
	state, _ := eventview.DecodeChange(record, &event)
	if state != 0 && f.PartitionCount > 0 &&
		(uint64(event.Show)+uint64(event.Section))%uint64(f.PartitionCount) != uint64(f.PartitionIndex) {
		return false
	}
	effect := normalizeOperation(event.Operation)
	hasEffect := func(operation reservation.Operation) bool { return normalizeOperation(operation) == effect }
	return (len(f.Operations) == 0 || slices.ContainsFunc(f.Operations, hasEffect)) &&
		(len(f.Shows) == 0 || slices.Contains(f.Shows, event.Show))
}

func normalizeOperation(operation reservation.Operation) reservation.Operation {
	if operation.IsHold() {
		return reservation.OperationHold
	}
	return operation.GetSeatOperation()
}
