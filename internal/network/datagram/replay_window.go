package datagram

const (
	replayWindowSize = 64
	// reorderingThreshold is the number of later packets that show a missing one to be lost (RFC 9002, 6.1.1).
	reorderingThreshold = 3
)

// replayWindow accepts each packet number once, in any order within replayWindowSize (RFC 4303, 3.4.3).
type replayWindow struct {
	// Bit i of missingMask is set if packet highestNumber-i has not arrived.
	missingMask   uint64
	highestNumber uint32
}

func (w *replayWindow) isNew(number uint32) bool {
	return number > w.highestNumber || w.missingMask>>(w.highestNumber-number)&1 != 0
}

// addNumber takes a new number, and reports whether it puts a missing packet beyond reorderingThreshold.
func (w *replayWindow) addNumber(number uint32) (showsLoss bool) {
	if number < w.highestNumber {
		w.missingMask &^= 1 << (w.highestNumber - number)
		return false
	}
	distance := min(number-w.highestNumber, replayWindowSize)
	skippedMask := uint64(1)<<distance - 2
	undecidedMask := w.missingMask & (1<<reorderingThreshold - 1)
	w.highestNumber, w.missingMask = number, w.missingMask<<distance|skippedMask
	return (undecidedMask<<distance|skippedMask)>>reorderingThreshold != 0
}
