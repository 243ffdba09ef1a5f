package wire

import (
	"errors"
	"testing"
)

func TestRulesVersionsAreComparedByPart(t *testing.T) {
	laterLog, laterApplication := RulesVersion(3).SetApplicationPart(1), RulesVersion(2).SetApplicationPart(4)
	if lower := laterLog.SelectLowerParts(laterApplication); lower.String() != "2.1" {
		t.Errorf("the lower parts are %v, expected 2.1", lower)
	}
	if higher := laterLog.SelectHigherParts(laterApplication); higher.String() != "3.4" {
		t.Errorf("the higher parts are %v, expected 3.4", higher)
	}
	versions := RulesVersionRange{Max: laterApplication}
	if err := versions.CheckExecutable(1, laterLog); !errors.Is(err, ErrUnknownRules) {
		t.Errorf("version 2.4 executes 3.1 with error %v, expected ErrUnknownRules", err)
	}
}
