package eventloop

import (
	"testing"
	"time"
)

func TestLoopSpinsOnlyForARequestAfterAnIdleInterval(t *testing.T) {
	var policy spinPolicy
	now := time.Second
	for range 1000 {
		policy.observeRequest(now)
		now += minSpinInterval - 1
	}
	if expected := time.Second + spinDuration; policy.endTime != expected {
		t.Errorf("endTime is %v under load, expected %v", policy.endTime, expected)
	}
	policy.observeRequest(now + 1)
	if expected := now + 1 + spinDuration; policy.endTime != expected {
		t.Errorf("endTime is %v after minSpinInterval, expected %v", policy.endTime, expected)
	}
}

func TestRequestDoesNotEndBusyPolling(t *testing.T) {
	policy := spinPolicy{endTime: NoDeadline}
	policy.observeRequest(time.Second)
	if policy.endTime != NoDeadline {
		t.Errorf("endTime is %v, expected NoDeadline", policy.endTime)
	}
}

func TestSpinAfterWorkIsBoundedByItsDuration(t *testing.T) {
	for _, duration := range []time.Duration{time.Microsecond, time.Second} {
		var policy spinPolicy
		policy.observeWork(time.Hour-duration, time.Hour)
		if expected := time.Hour + min(duration, maxWorkSpinDuration); policy.endTime != expected {
			t.Errorf("endTime is %v after %v of work, expected %v", policy.endTime, duration, expected)
		}
	}
}
