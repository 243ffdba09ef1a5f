package knownbug

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Fatal(...any) { r.hasFailed = true }

func TestExpectFailureFailsOnlyWithoutAViolation(t *testing.T) {
	for _, violation := range []error{nil, errors.New("the seat is sold twice")} {
		recorder := &failureRecorder{TB: t}
		ExpectFailure(recorder, violation)
		if expected := violation == nil; recorder.hasFailed != expected {
			t.Errorf("hasFailed is %t for violation %v, expected %t", recorder.hasFailed, violation, expected)
		}
	}
}
