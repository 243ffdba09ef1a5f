package wire

import (
	"cmp"
	"slices"
)

// MaxAbandonedForkCount is the number of IDs that ForkOmissions keeps.
const MaxAbandonedForkCount = 16

// ForkOmissions says what the forced quorums of a ForkRecord have given up. It is zero if version 0.5 has begun the
// history.
type ForkOmissions struct {
	// MinForkNumber is the lowest from which each fork that they knew is an ancestor or one of AbandonedIDs.
	MinForkNumber uint32
	// AbandonedIDs has the forks that they knew and did not continue, the latest first, and then zeros.
	AbandonedIDs [MaxAbandonedForkCount]HistoryID
	// UnknownMembers has, for each of ForkRecord.Forks, the members that were silent or had lost their logs.
	UnknownMembers [MaxForkCount]MemberIDSet
}

// MemberIDSet has one bit for each member ID.
type MemberIDSet [32]byte

// AddID adds the member id.
func (s *MemberIDSet) AddID(id int) { s[id/8] |= 1 << (id % 8) }

// ListIDs returns the members in ascending order.
func (s *MemberIDSet) ListIDs() (ids []int) {
	for id := range 8 * len(s) {
		if s[id/8]&(1<<(id%8)) != 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

// ListAbandonedIDs returns a copy of the AbandonedIDs that are not zero.
func (o *ForkOmissions) ListAbandonedIDs() []HistoryID {
	return slices.DeleteFunc(slices.Clone(o.AbandonedIDs[:]), HistoryID.IsZero)
}

// KnowsFork reports whether a forced quorum of the record has continued or abandoned the fork id. It is also true if
// the record is too short to tell.
func (r *ForkRecord) KnowsFork(id HistoryID) bool {
	_, isAncestor := r.FindFork(id)
	minNumber := r.Omissions.MinForkNumber
	return isAncestor || minNumber == 0 || id.GetForkNumber() < minNumber ||
		slices.Contains(r.Omissions.AbandonedIDs[:], id)
}

// AddOmissions follows AddFork. knownIDs may include zeros, ancestors and unrelated histories.
func (r *ForkRecord) AddOmissions(knownIDs []HistoryID, unknownMembers MemberIDSet) {
	o, parentID := &r.Omissions, r.Forks[0].ParentID
	if o.UnknownMembers[0] = unknownMembers; o.MinForkNumber == 0 {
		o.MinForkNumber = max(parentID.GetForkNumber(), 1)
	}
	var ids []HistoryID
	for _, id := range slices.Concat(o.ListAbandonedIDs(), knownIDs) {
		if _, isAncestor := r.FindFork(id); id.IsRelatedFork(parentID) && !isAncestor &&
			id.GetForkNumber() >= o.MinForkNumber && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	slices.SortStableFunc(ids, func(a, b HistoryID) int { return cmp.Compare(b.GetForkNumber(), a.GetForkNumber()) })
	clear(o.AbandonedIDs[:])
	if count := copy(o.AbandonedIDs[:], ids); count < len(ids) {
		o.forgetFork(ids[count])
	}
}

// forgetFork precedes the removal of id from the record.
func (o *ForkOmissions) forgetFork(id HistoryID) {
	if o.MinForkNumber > 0 {
		o.MinForkNumber = max(o.MinForkNumber, id.GetForkNumber()+1)
	}
}
