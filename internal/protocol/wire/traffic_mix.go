package wire

// TrafficKind says whose requests some packs contain.
type TrafficKind uint8

// The kinds. TrafficShared is what a gateway of version 0.4 reports.
const (
	TrafficShared    TrafficKind = iota // requests of light connections, or of several credentials
	TrafficNone                         // only probes and the like
	TrafficExclusive                    // only requests of the busy connections of one credential
)

// TrafficMix tells the primary whether a queue would delay anybody but those who cause it.
type TrafficMix struct {
	Kind TrafficKind
	// CredentialID is 0 unless Kind is TrafficExclusive.
	CredentialID uint32
}

// MergeMix returns the mix of both m and other.
func (m TrafficMix) MergeMix(other TrafficMix) TrafficMix {
	switch {
	case m == other || other.Kind == TrafficNone:
		return m
	case m.Kind == TrafficNone:
		return other
	default:
		return TrafficMix{Kind: TrafficShared}
	}
}
