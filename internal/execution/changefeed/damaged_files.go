package changefeed

import "github.com/palomar-seats/packlog/internal/storage/catalog"

// getExpectedEndOp returns the op after the last one that files[index] is known to have held. The caller holds mutex.
func (s *fileSet) getExpectedEndOp(index int) uint64 {
	if index+1 < len(s.files) && s.files[index+1].runStartOp < s.files[index+1].firstOp {
		return s.files[index+1].firstOp
	}
	return s.files[index].getNextOp()
}

// recordDamage makes the unreadable ops of file a gap, until the process ends.
func (s *fileSet) recordDamage(file *changeFile, damage catalog.OpRange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := file.damage; previous.LastOp != 0 {
		damage.FirstOp, damage.LastOp = min(damage.FirstOp, previous.FirstOp), max(damage.LastOp, previous.LastOp)
	}
	file.damage = damage
}

// getDamagedRanges returns the ops that recordDamage has received, without those that a later file holds again.
func (s *fileSet) getDamagedRanges() (ranges []catalog.OpRange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, file := range s.files {
		if file.damage.LastOp == 0 {
			continue
		}
		if endOp := s.getExpectedEndOp(index); file.damage.FirstOp < endOp {
			ranges = append(ranges,
				catalog.OpRange{FirstOp: file.damage.FirstOp, LastOp: min(file.damage.LastOp, endOp-1)})
		}
	}
	return ranges
}
