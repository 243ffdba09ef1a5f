package vsr

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestRulesWaitForASilentLearner(t *testing.T) {
	c := newClusterWithLearners(t, 3, 1)
	for _, node := range c.nodes[:3] {
		node.Limits.RulesVersions = wire.GetApplicationRulesVersions(1)
	}
	c.nodes[3].kill()
	c.advance(2 * GetDefaultLimits().FailureTicks)
	if version := c.waitForPrimary().prepare().RulesVersion; version.GetApplicationPart() != 0 {
		t.Fatalf("rules version %v has started without the learner", version)
	}
	c.commitChange(change{Remove: []int{3}})
	c.advance(10)
	if version := c.waitForPrimary().prepare().RulesVersion; version.GetApplicationPart() != 1 {
		t.Fatalf("the rules version is %v after the removal of the learner, expected the application's 1", version)
	}
}

// Node 1 is the primary. Each build has an application version, and a ChangeRecorder from firstRecordingVersion on.
func TestRulesVersionHasTheChangesOfItsOwnBuild(t *testing.T) {
	for _, versions := range [][3]uint8{{1, 2, 2}, {2, 1, 2}, {1, 1, 1}, {2, 2, 2}, {0, 2, 2}} {
		for firstRecordingVersion := uint8(1); firstRecordingVersion <= 3; firstRecordingVersion++ {
			c := newTestCluster(t, 3)
			installBuilds := func(versions [3]uint8) *wire.PrepareHeader {
				for index, node := range c.nodes {
					node.Limits.RulesVersions = wire.GetApplicationRulesVersions(versions[index])
					node.Limits.MarksEventChanges = versions[index] < firstRecordingVersion
				}
				c.advance(10)
				return c.waitForPrimary().prepare()
			}
			installBuilds([3]uint8{})
			header := installBuilds(versions)
			version := header.RulesVersion.GetApplicationPart()
			hasEventChanges := header.Flags&wire.PrepareEventChanges != 0
			if version != slices.Min(versions[:]) || hasEventChanges != (version < firstRecordingVersion) {
				t.Errorf("builds %v, recorder from %d: version %d has hasEventChanges %t", versions,
					firstRecordingVersion, version, hasEventChanges)
			}
		}
	}
}

// The first op of a restored history has no flags to inherit.
func TestMemberWithoutARecorderKeepsTheEventChanges(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[0].Limits.MarksEventChanges = true
	c.advance(10)
	if c.nodes[1].prepare().Flags&wire.PrepareEventChanges == 0 {
		t.Fatal("the primary uses a ChangeRecorder that replica 0 lacks")
	}
}
