package wire

// Regions holds the region of the member in each slot, as the cluster file names it. The empty name is a region like
// any other. Regions select senders and sources, and no quorum, so replicas may disagree on them.
type Regions [MaxMemberCount]string

// FindRegion returns the slots in the region of slot.
func (r *Regions) FindRegion(slot int) (region MemberSet) {
	for other, name := range r {
		if name == r[slot] {
			region |= 1 << other
		}
	}
	return region
}

// FindStandbys returns the learners of membership in regions without a voter.
func (r *Regions) FindStandbys(membership *Membership) (standbys MemberSet) {
	for slot := range (membership.Members &^ membership.Voters).IterateSlots {
		if r.FindRegion(slot)&membership.Voters == 0 {
			standbys |= 1 << slot
		}
	}
	return standbys
}
