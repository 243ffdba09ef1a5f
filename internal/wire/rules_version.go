package wire

// RulesVersion identifies the rules of execution: those of the sessions and of the state machine. Each
// prepare names its own, so a change of rules never changes the replay of an earlier log.
type RulesVersion uint16

const (
	// RulesVersion0 is that of release 2d8a5a7, whose prepares have zeros in place of the field.
	RulesVersion0 RulesVersion = iota
	// RulesVersion1 reports a success only for an effect that is in the state, and bounds each request's cost.
	RulesVersion1

	// LatestRulesVersion is the highest version that this build can execute.
	LatestRulesVersion = RulesVersion1
)
