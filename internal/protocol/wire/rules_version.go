package wire

import (
	"errors"
	"fmt"
)

// RulesVersion identifies the rules of execution: those of the sessions and of the state machine. Each
// prepare names its own, so a change of rules never changes the replay of an earlier log.
type RulesVersion uint16

const (
	// RulesVersion0 is that of release 2d8a5a7, whose prepares have zeros in place of the field.
	RulesVersion0 RulesVersion = iota
	// RulesVersion1 is that of release 2924e55. It reports a success only for an effect that is in the state,
	// and bounds each request's cost.
	RulesVersion1
	// RulesVersion2 recognizes a repeated write by its identity, and never reuses the ID of a show.
	RulesVersion2

	// LatestRulesVersion is the highest version that this build can execute.
	LatestRulesVersion = RulesVersion2
)

// ErrUnknownRules means that a log needs a later build.
var ErrUnknownRules = errors.New("this build of packlog is too old")

// RulesVersionRange holds the rules with which a build creates prepares. It executes all up to Max.
type RulesVersionRange struct {
	// Min is in force at once, because every build that shares a link version with this one executes it.
	Min RulesVersion
	Max RulesVersion
}

// GetSupportedRulesVersions returns the range of this build.
func GetSupportedRulesVersions() RulesVersionRange {
	return RulesVersionRange{Min: RulesVersion1, Max: LatestRulesVersion}
}

// CheckExecutable returns ErrUnknownRules if a build with the range r cannot execute op, which has version.
func (r RulesVersionRange) CheckExecutable(op uint64, version RulesVersion) error {
	if version > r.Max {
		return fmt.Errorf("%w: op %d has rules version %d, and it executes versions up to %d",
			ErrUnknownRules, op, version, r.Max)
	}
	return nil
}
