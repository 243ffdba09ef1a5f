package simulator

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
)

func TestStalledLogWriteIsAStorageErrorAfterFiveSeconds(t *testing.T) {
	t.Parallel()
	for distance := range 2 {
		runScript(t, newScriptedParameters(3, 2), func(s *simulation) {
			node := s.getBackup(s.findPrimary(), distance)
			node.workerTimes[replica.WorkerLog] = s.now + 7*time.Second
			for _, isStalled := range []bool{false, true, false} {
				s.measureLongestWait(3 * time.Second)
				if text := node.core.GetStatus().StorageError; (text != "") != isStalled {
					failf("%s has the storage error %q, expected one: %t", node.name, text, isStalled)
				}
			}
		})
	}
}
