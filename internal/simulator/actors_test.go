package simulator

import (
	"testing"
)

func TestSeedsWithCredentials(t *testing.T) {
	runSeeds(t, "ticketing-credentials", 1, 60)
	runSeeds(t, "eventlog-credentials", 1, 20)
}
