package clientcore

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

var (
	originalHistory = wire.NewBootstrapHistoryID(1<<20, wire.LatestRulesVersion)
	restoredHistory = wire.NewBootstrapHistoryID(2<<20, wire.LatestRulesVersion)
	restoredLineage = &wire.ClientLineage{
		ClusterID:   wire.ClusterID{2},
		Roots:       [][4]byte{restoredHistory.GetRootPrefix(), originalHistory.GetRootPrefix()},
		IsSuccessor: true,
	}
)

// newDisconnectedHarness has lost its connection to a cluster with the gateways g0:1, g1:1 and so on.
func newDisconnectedHarness(t *testing.T, config Config, listedCount int, seed uint64) *harness {
	var listed []wire.ClientGateway
	for index := range listedCount {
		listed = append(listed, wire.ClientGateway{Address: fmt.Sprint("g", index, ":1"), Zone: fmt.Sprint(index % 2)})
	}
	h := newHarness(t, config, seed)
	h.session.candidate.OnConnected(h.now)
	h.receive(wire.AppendClientTopology(nil, wire.ClientTopology{Sender: listed[0], Gateways: listed}))
	h.receive(append(wire.AppendClientHistory(nil, originalHistory), newWelcome()...))
	h.submit(1, 0)
	h.session.active.OnDisconnected(h.now, errors.New("reset"))
	return h
}

// refuseHellos reports whether the session has pinned another cluster within 200 attempts. A gateway without a lineage
// is down.
func (h *harness) refuseHellos(getLineage func(address string) *wire.ClientLineage) (hasFollowed bool) {
	for attempt := 0; attempt < 200 && !h.session.isFinished && !hasFollowed; attempt++ {
		h.waitForDial()
		if c := h.session.candidate; getLineage(c.GetAddress()) == nil {
			c.OnDisconnected(h.now, errors.New("refused"))
		} else {
			c.OnConnected(h.now)
			h.receive(append(wire.AppendClientLineage(nil, *getLineage(c.GetAddress())),
				newErrorFrame(wire.ClientErrorWrongCluster)...))
		}
		hasFollowed = h.session.group.directory.clusterID != [16]byte{9}
	}
	return hasFollowed
}

func TestSessionFollowsASuccessorOnceNoAddressAnswersOtherwise(t *testing.T) {
	for seed := range uint64(60) {
		config := Config{Addresses: []string{"g0:1", "standby:1"}, LearnsGateways: true}
		h := newDisconnectedHarness(t, config, 2+int(seed%12), seed)
		lineages := map[string]*wire.ClientLineage{"standby:1": nil}
		getLineage := func(address string) *wire.ClientLineage {
			if lineage, exists := lineages[address]; exists {
				return lineage
			}
			return restoredLineage
		}
		otherRestore := &wire.ClientLineage{ClusterID: wire.ClusterID{3}, Roots: restoredLineage.Roots,
			IsSuccessor: true}
		rehearsal := &wire.ClientLineage{ClusterID: wire.ClusterID{4}, Roots: restoredLineage.Roots}
		for _, lineage := range []*wire.ClientLineage{rehearsal, otherRestore, {ClusterID: restoredLineage.ClusterID}} {
			if lineages["g1:1"] = lineage; h.refuseHellos(getLineage) || h.session.isFinished {
				t.Fatalf("seed %d: the session has left its cluster while g1:1 has lineage %v", seed, lineage)
			}
		}
		lineages["standby:1"] = otherRestore
		h.refuseHellos(getLineage) // It completes the check that has found standby:1 down.
		if delete(lineages, "g1:1"); h.refuseHellos(getLineage) {
			t.Fatalf("seed %d: the session has left its cluster while an unlisted address has another", seed)
		}
		if lineages["standby:1"] = nil; !h.refuseHellos(getLineage) {
			t.Fatalf("seed %d: the session has not followed the restore: %v", seed, h.reason)
		}
		h.sent = nil
		h.connectToHistory(restoredHistory)
		require.ErrorIs(t, h.reason, ErrHistoryChanged, "")
		h.expectRequests()
		h.expectOutcomes(OutcomeUnknown)
	}
}

func TestSessionStopsAtAClusterThatItCannotCheck(t *testing.T) {
	unrelated := &wire.ClientLineage{ClusterID: wire.ClusterID{2}, Roots: slices.Clone(restoredLineage.Roots[:1]),
		IsSuccessor: true}
	both := []string{"g0:1", "g1:1"}
	for name, test := range map[string]struct {
		config      Config
		listedCount int
		lineage     *wire.ClientLineage
	}{
		"unrelated cluster":  {Config{Addresses: both}, 2, unrelated},
		"configured cluster": {Config{Addresses: both, ClusterID: [16]byte{9}}, 2, restoredLineage},
	} {
		h := newDisconnectedHarness(t, test.config, test.listedCount, 1)
		if h.refuseHellos(func(string) *wire.ClientLineage { return test.lineage }) || !h.session.isFinished {
			t.Errorf("%s: the session has not stopped", name)
		}
		require.ErrorText(t, h.reason, "wrong_cluster")
	}
}

func TestSessionFollowsASuccessorButNoRehearsal(t *testing.T) {
	rehearsal := &wire.ClientLineage{ClusterID: wire.ClusterID{4}, Roots: restoredLineage.Roots}
	both := []string{"g0:1", "g1:1"}
	for name, test := range map[string]struct {
		config         Config
		listedCount    int
		stoppedAddress string
	}{
		"every gateway":   {Config{Addresses: both}, 2, ""},
		"stopped gateway": {Config{Addresses: both}, 2, "g1:1"},
		"one gateway":     {Config{Addresses: both[:1], LearnsGateways: true}, 1, ""},
		"proxy":           {Config{Addresses: []string{"proxy:1"}, LearnsGateways: true}, 2, ""},
		"unknown gateway": {Config{Addresses: both}, 3, ""},
	} {
		h := newDisconnectedHarness(t, test.config, test.listedCount, 1)
		for _, lineage := range []*wire.ClientLineage{rehearsal, restoredLineage} {
			hasFollowed := h.refuseHellos(func(address string) *wire.ClientLineage {
				if address == test.stoppedAddress {
					return nil
				}
				return lineage
			})
			if hasFollowed != lineage.IsSuccessor || h.session.isFinished {
				t.Errorf("%s: hasFollowed is %t at %+v, and the session's error is %v", name, hasFollowed, lineage,
					h.reason)
			}
		}
	}
}

func TestKnownBugSilentGatewaysDelayABinaryClientAfterARestore(t *testing.T) {
	const requestTimeout = 30 * time.Second
	h := newDisconnectedHarness(t, Config{Addresses: []string{"g0:1"}, LearnsGateways: true}, 6, 1)
	startTime := h.now
	for h.session.group.directory.clusterID != restoredLineage.ClusterID {
		if h.session.isFinished || h.now-startTime > time.Hour {
			t.Fatalf("the session has not followed the restore: %v", h.reason)
		}
		if h.waitForDial(); h.session.candidate.GetAddress() != "g0:1" {
			h.runNextTimer() // The dial gets no answer.
			continue
		}
		h.session.candidate.OnConnected(h.now)
		h.receive(append(wire.AppendClientLineage(nil, *restoredLineage),
			newErrorFrame(wire.ClientErrorWrongCluster)...))
	}
	var violation error
	if duration := h.now - startTime; duration > requestTimeout {
		violation = fmt.Errorf("the session has followed after %s, expected at most %s", duration, requestTimeout)
	}
	knownbug.ExpectFailure(t, violation)
}
