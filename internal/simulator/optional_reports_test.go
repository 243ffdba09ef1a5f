package simulator

import (
	"testing"
	"time"
)

func TestTicketingResultWaitsForTheExecutionOfAMajority(t *testing.T) {
	runScript(t, newScriptedParameters(3, 1), func(s *simulation) {
		const executionTime = 80 * time.Millisecond
		startTime, primary := s.now, s.findPrimary()
		s.getBackup(primary, 1).stallExecution(executionTime)
		s.getBackup(primary, 2).stallExecution(executionTime)
		s.expectProgressWithoutViewChange(primary.role.View)
		if duration := s.now - startTime; duration < executionTime {
			failf("the request took %v, so no backup had computed its results", duration)
		}
	})
}
