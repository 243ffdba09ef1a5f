package admission

// LargeSectionSeatCount is the size above which a section is in the weight hint.
const LargeSectionSeatCount = 1 << 16

// LargeClassifiedSectionSeatCount is the same for a section with classes, which each search and count scans.
const LargeClassifiedSectionSeatCount = 1 << 13

// GetSectionBitIndex returns the bit of a section in the weight hint, from 0 to 63.
func GetSectionBitIndex(show, section uint32) uint32 { return (show*0x9e3779b1>>26 + section) % 64 }
