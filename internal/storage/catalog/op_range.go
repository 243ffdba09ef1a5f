package catalog

import (
	"cmp"
	"fmt"
	"slices"
)

// OpRange holds the ops from FirstOp to LastOp. It is empty if LastOp is below FirstOp.
type OpRange struct {
	FirstOp uint64 `json:"first_op"`
	LastOp  uint64 `json:"last_op"`
}

// Contains reports whether op is in r.
func (r OpRange) Contains(op uint64) bool { return r.FirstOp <= op && op <= r.LastOp }

// String describes r for a message.
func (r OpRange) String() string { return fmt.Sprintf("ops %d to %d", r.FirstOp, r.LastOp) }

// MergeOpRanges sorts ranges, and returns a new slice that joins those that overlap or are adjacent.
func MergeOpRanges(ranges []OpRange) (merged []OpRange) {
	slices.SortFunc(ranges, func(a, b OpRange) int { return cmp.Compare(a.FirstOp, b.FirstOp) })
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && next.FirstOp <= merged[last].LastOp+1 {
			merged[last].LastOp = max(merged[last].LastOp, next.LastOp)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// SubtractOpRanges returns ranges without the ops of excluded. It changes neither argument.
func SubtractOpRanges(ranges, excluded []OpRange) []OpRange {
	for _, removed := range excluded {
		if removed.LastOp < removed.FirstOp {
			continue
		}
		var remaining []OpRange
		for _, r := range ranges {
			if r.FirstOp < removed.FirstOp {
				remaining = append(remaining, OpRange{r.FirstOp, min(r.LastOp, removed.FirstOp-1)})
			}
			if r.LastOp > removed.LastOp {
				remaining = append(remaining, OpRange{max(r.FirstOp, removed.LastOp+1), r.LastOp})
			}
		}
		ranges = remaining
	}
	return ranges
}

// IntersectOpRanges returns the ops of ranges that others has too. It changes neither argument.
func IntersectOpRanges(ranges, others []OpRange) []OpRange {
	return SubtractOpRanges(ranges, SubtractOpRanges(ranges, others))
}
