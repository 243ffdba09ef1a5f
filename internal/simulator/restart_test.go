package simulator

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/clock"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

// The time oracle fails if logged time follows the step.
func TestClockStepDuringARestartWithoutThePrimaryEndsNoTimeout(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptedParameters(3, 2), func(s *simulation) {
		primary := s.findPrimary()
		for _, node := range s.replicas {
			node.stop(stopKill)
		}
		s.setCommonClockOffset(200 * time.Second)
		s.getBackup(primary, 1).start()
		s.getBackup(primary, 2).start()
		s.waitForProgress()
	})
}

func TestPeerWithAFullDiskVerifiesARebootedReplica(t *testing.T) {
	for name, distance := range map[string]int{"primary": 0, "backup": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newScriptedParameters(3, 2)
			p.storage.SegmentSize = 4 << 10
			runScript(t, p, func(s *simulation) {
				full := s.getBackup(s.findPrimary(), distance)
				full.disk.SetCapacity(1 + full.disk.GetUsedBytes())
				for full.core.GetStatus().StorageError == "" {
					s.waitForProgress()
				}
				rebooted := s.getBackup(full, 1)
				rebooted.stop(stopPowerLoss)
				rebooted.start()
				s.waitUntil("the verification", func() bool { return rebooted.role.Status == wire.StatusNormal })
				s.waitForProgress()
			})
		})
	}
}

// corruptStoredPrepare changes the last byte of prepare in the files of the stopped node.
func (n *replicaNode) corruptStoredPrepare(prepare *wire.Prepare) {
	names, err := n.disk.List()
	requireNoError(err, "list the data directory")
	for _, name := range names {
		content, err := vfs.ReadFile(n.disk.MemoryFileSystem, name, nil)
		requireNoError(err, "read "+name)
		if offset := bytes.Index(content, prepare.Bytes); offset >= 0 {
			content[offset+len(prepare.Bytes)-1]++
			file, err := n.disk.Open(name, false)
			requireNoError(err, "open "+name)
			requireNoError(errors.Join(file.WriteDurably(content, 0), file.Close()), "write "+name)
		}
	}
}

func TestLogsThatAreDamagedAtDifferentOpsAreMerged(t *testing.T) {
	t.Parallel()
	if err := findStallAfterDamageAtDifferentOps(t, false, 0); err != nil {
		t.Fatal(err)
	}
}

func TestRestartBeforeTheMergeOfDamagedLogsKeepsTheirEnds(t *testing.T) {
	t.Parallel()
	if err := findStallAfterDamageAtDifferentOps(t, true, 0); err != nil {
		t.Fatal(err)
	}
}

func TestDamagedLogsAreMergedBeyondTheSalvageInMemory(t *testing.T) {
	t.Parallel()
	for _, isStartedTwice := range []bool{false, true} {
		for _, maxSalvagedBytes := range []int{1, 1 << 10} {
			if err := findStallAfterDamageAtDifferentOps(t, isStartedTwice, maxSalvagedBytes); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func findStallAfterDamageAtDifferentOps(t *testing.T, isStartedTwice bool, maxSalvagedBytes int) error {
	t.Helper()
	p := newScriptedParameters(3, 2)
	p.storage.MaxSalvagedBytes = maxSalvagedBytes
	return findStallWithParameters(t, p, isStartedTwice)
}

func findStallWithParameters(t *testing.T, p parameters, isStartedTwice bool) (violation error) {
	t.Helper()
	runScript(t, p, func(s *simulation) {
		startOp := len(s.oracle.log)
		for range 10 {
			s.waitForProgress()
		}
		for _, node := range s.replicas {
			node.stop(stopKill)
			node.disk.damageCount++
			node.corruptStoredPrepare(s.oracle.log[startOp+1+node.index].prepare)
			if isStartedTwice {
				node.start()
				node.stop(stopKill)
			}
		}
		s.startServers()
		s.runFor(5 * time.Second)
		if s.findPrimary() == nil {
			violation = errors.New("every op is intact on two disks, and no replica serves:\n" + s.describeNodes())
			return
		}
		s.waitForProgress()
		s.waitForConvergence()
	})
	return violation
}

// The time oracle fails if the idle time counts as a part of the outage, which logged time then omits.
func TestShortRebootAfterAnIdlePeriodProlongsNoTimeout(t *testing.T) {
	t.Parallel()
	p := newScriptedParameters(3, 1)
	p.gateway.SessionIdleTimeout = p.session.IdleTimeout
	runScript(t, p, func(s *simulation) {
		s.runFor(clock.MaxTrustedGap + 5*time.Second)
		for _, node := range s.replicas {
			node.stop(stopPowerLoss)
		}
		s.startServers()
		s.waitForProgress()
	})
}

func TestDamagedLogsAreMergedOnFullDisksAfterASecondStart(t *testing.T) {
	t.Parallel()
	p := newScriptedParameters(3, 2)
	p.storage.SegmentSize, p.storage.RetentionBytes = 4<<10, 1<<30
	p.wrapDisk = func(node *replicaNode) vfs.FileSystem { return salvageRefusingDisk{node.disk.MemoryFileSystem} }
	if err := findStallWithParameters(t, p, true); err != nil {
		t.Fatal(err)
	}
}

// salvageRefusingDisk has no space for a copy of the salvaged prepares.
type salvageRefusingDisk struct{ *vfs.MemoryFileSystem }

func (d salvageRefusingDisk) Open(name string, create bool) (vfs.File, error) {
	if create && strings.HasPrefix(name, "salvaged-") {
		return nil, vfs.ErrNoSpace
	}
	return d.MemoryFileSystem.Open(name, create)
}

// checkServiceWithFullDisks damages the logs of damagedCount replicas at different ops, leaves their disks less than a
// segment, and cuts the power of all. It returns an error if no replica then serves until the disks have space. The
// damaged disks also lose the files with removedNames.
func checkServiceWithFullDisks(t *testing.T, damagedCount int, removedNames ...string) (violation error) {
	t.Helper()
	p := newScriptedParameters(3, 2)
	p.storage.SegmentSize, p.storage.RetentionBytes = 4<<10, 1<<30
	p.replica.Protocol.CheckpointIntervalBytes = 1 << 30
	runScript(t, p, func(s *simulation) {
		startOp := len(s.oracle.log)
		for len(s.oracle.log) < startOp+200 {
			s.waitForProgress()
		}
		for _, node := range s.replicas {
			node.stop(stopPowerLoss)
		}
		for _, node := range s.replicas[:damagedCount] {
			node.disk.damageCount++
			node.corruptStoredPrepare(s.oracle.log[startOp+1+40*node.index].prepare)
			for _, name := range removedNames {
				requireNoError(node.disk.Remove(name), "remove "+name)
			}
			node.disk.SetCapacity(node.disk.GetUsedBytes() + p.storage.SegmentSize/2)
		}
		s.startServers()
		s.runFor(10 * time.Second)
		if s.findPrimary() == nil {
			violation = errors.New("every op is intact on two disks, and no replica serves:\n" + s.describeNodes())
		}
		for _, node := range s.replicas {
			node.disk.SetCapacity(0)
		}
		s.waitForProgress()
		s.waitForConvergence()
	})
	return violation
}

func TestDamagedLogOnAFullDiskRecoversFromIntactPeersAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	if err := checkServiceWithFullDisks(t, 1); err != nil {
		t.Fatal(err)
	}
}

func TestKnownBugDamagedLogsOnFullDisksWaitForSpace(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, checkServiceWithFullDisks(t, 3))
}

func TestKnownBugLogWithAnUnknownEndOnAFullDiskWaitsForSpace(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, checkServiceWithFullDisks(t, 1, "segment-range-0", "segment-range-1"))
}
