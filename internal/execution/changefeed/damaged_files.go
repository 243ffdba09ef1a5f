package changefeed

// getExpectedEndOp returns the op after the last one that files[index] is known to have held. The caller holds mutex.
func (s *fileSet) getExpectedEndOp(index int) uint64 {
	if index+1 < len(s.files) && s.files[index+1].runStartOp < s.files[index+1].firstOp {
		return s.files[index+1].firstOp
	}
	return s.files[index].getNextOp()
}

// recordDamage makes the unreadable ops of file a gap, until the process ends.
func (s *fileSet) recordDamage(file *changeFile, damage opRange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := file.damage; previous.lastOp != 0 {
		damage = opRange{min(damage.firstOp, previous.firstOp), max(damage.lastOp, previous.lastOp)}
	}
	file.damage = damage
}

// getDamagedRanges returns the ops that recordDamage has received, without those that a later file holds again.
func (s *fileSet) getDamagedRanges() (ranges []opRange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, file := range s.files {
		if file.damage.lastOp == 0 {
			continue
		}
		if endOp := s.getExpectedEndOp(index); file.damage.firstOp < endOp {
			ranges = append(ranges, opRange{file.damage.firstOp, min(file.damage.lastOp, endOp-1)})
		}
	}
	return ranges
}
