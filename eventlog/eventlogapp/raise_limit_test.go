package eventlogapp

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

func TestKnownBugEventLogCannotRaiseALimit(t *testing.T) {
	var violation error
	if _, canRaise := any(new(stateMachine)).(packlog.SessionLimitRaiser); !canRaise {
		violation = errors.New("the event log has no event that raises a session limit")
	}
	knownbug.ExpectFailure(t, violation)
}
