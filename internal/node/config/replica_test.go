package config

import (
	"strings"
	"testing"
	"time"
)

func TestMinFailureTimeoutFollowsARaisedFailureTimeout(t *testing.T) {
	const ms = Duration(time.Millisecond)
	for _, c := range []struct{ timeout, minTimeout, expected Duration }{
		{280 * ms, 0, 50 * ms}, {100 * ms, 0, 50 * ms}, {30000 * ms, 0, 29770 * ms}, {30000 * ms, 80 * ms, 80 * ms},
	} {
		tuning := NewDefaultReplicaTuning()
		tuning.FailureTimeout, tuning.MinFailureTimeout = c.timeout, c.minTimeout
		if actual, err := tuning.GetMinFailureTimeout(), tuning.validate(); actual != c.expected || err != nil {
			t.Errorf("%+v gives %v with error %v, expected %v", c, actual, err, c.expected)
		}
		tuning.MinFailureTimeout = c.timeout + 1
		if err := tuning.validate(); err == nil || !strings.Contains(err.Error(), "replica.min_failure_timeout") {
			t.Errorf("a lower bound above the upper one gives the error %v, expected one that names the key", err)
		}
	}
}
