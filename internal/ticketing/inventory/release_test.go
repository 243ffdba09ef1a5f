package inventory

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

// releaseDigests were computed by versions 0.1 to 0.4 from this file. They never change, and neither does
// frozenGenerator: a difference means that a log of that release no longer replays as it did.
var releaseDigests = map[wire.RulesVersion]map[string]string{
	wire.RulesVersion0: {
		"results": "a597d2f31086cb10f375800eeaa149ae42c54580ec20b3de702699bd02e39422",
		"changes": "6cb7d1a0d699f62915aad1ce15942c032fe53716175efb28e251fafc8be63227",
		"state":   "80f479e743782382f76200de955aad448e06571e3c17394182ba0ad9ba7d97b9",
	},
	wire.RulesVersion1: {
		"results": "7afbe261051f5ff35bd5e27ac250e6fb805c21a384e685e667aa18f58c927147",
		"changes": "116a03a4ea66e8f40c8a078989ae3991e168237810294b999d533af7f03f63ee",
		"state":   "789d29323937203d9e551c51bb002633a70f4f13dab90b9f80a9e06f67731cb7",
	},
	wire.RulesVersion2: {
		"results": "4d8b6c9582e1cc9941f492e98fcf2e22064131171332a6581d95a9cce1e1bbc7",
		"changes": "0b1720f8c0e03530915dbec7b1d87b54b77140fe4ce62a82b9f0700c8c93478e",
		"state":   "c6c7c67abf1bd6f90a9d44ffa3876e7ddb7b0ccd72a285a5008f6e203ee32801",
	},
	wire.RulesVersion3: {
		"results": "c7acecb3c53d8e8340fdfb558e118ec459fda60cd72d1857a6b4a6730ba52623",
		"changes": "670dfdb9ff1e8c39c7bc96e657793866c81d6575656402dddd4f9e0f5f74d3c0",
		"state":   "776f8dbc58fd5700cc4449ab633a7d582b9cb897ee070fe30e2cfc4ae9ff161a",
	},
}

// frozenGenerator draws requests from numeric operations and flags, so that its output does not depend
// on which ones the current release defines.
type frozenGenerator struct {
	random           *rand.PCG
	seatCount        uint32
	reservationCount uint32
	secondShow       uint32 // See extendRequest.
	recentEvents     [16]reservation.Event
}

func (g *frozenGenerator) drawBelow(limit uint32) uint32 {
	return uint32(g.random.Uint64() % uint64(limit))
}

func (g *frozenGenerator) generateSetup() (events []reservation.Event) {
	for show := range uint32(2) {
		events = append(events,
			reservation.Event{Operation: 64, Show: show, Value: show * (2 + g.drawBelow(g.seatCount))},
			reservation.Event{Operation: 65, Show: show, Section: 0, Value: g.seatCount},
			reservation.Event{Operation: 65, Show: show, Section: 1, Value: g.seatCount, Quantity: 7},
			reservation.Event{Operation: 66, Show: show, Section: 2, Value: g.seatCount})
	}
	return events
}

func (g *frozenGenerator) generateEvent() reservation.Event {
	number := g.drawBelow(g.reservationCount)
	event := reservation.Event{
		Show: g.drawBelow(2), Section: g.drawBelow(3), Seat: g.drawBelow(1 + g.drawBelow(g.seatCount)),
		Quantity: uint16(1 + g.drawBelow(4)), ReservationID: reservation.ID{byte(number + 1)},
		CustomerID: reservation.ID{byte(number % 4)},
	}
	operations := []reservation.Operation{1, 1, 1, 1, 2, 2, 2, 3, 3, 4, 5, 5, 6, 6, 7, 7, 32, 33, 34}
	event.Operation = operations[g.drawBelow(19)]
	isHold := event.Operation == 1 || event.Operation == 7
	if recent := g.recentEvents[g.drawBelow(16)]; g.drawBelow(10) < 2 || !isHold && g.drawBelow(10) < 9 {
		recent.Operation, recent.Flags = event.Operation, 0
		event = recent
	}
	event.TimeoutSeconds, event.Value, event.UserData[0] = 1+g.drawBelow(8), g.drawBelow(4), byte(g.drawBelow(3))
	event.TargetReservationID = reservation.ID{byte(g.drawBelow(g.reservationCount + 1))}
	switch g.drawBelow(50) {
	case 0, 1:
		event.CustomerID[0] = byte(g.drawBelow(4))
	case 2, 3:
		event.Quantity = uint16(g.drawBelow(4))
	case 4:
		event.Operation = reservation.Operation(g.drawBelow(96))
	case 5:
		event.Flags = 2 << g.drawBelow(7)
	case 6, 7: // Administration, also of missing shows and sections.
		event.Operation, event.Flags = reservation.Operation(64+g.drawBelow(11)), reservation.Flags(2*g.drawBelow(4))
		event.Show, event.Section, event.Value = g.drawBelow(4), g.drawBelow(5), g.drawBelow(3*g.seatCount)
		event.TimeoutSeconds += 5
	case 8:
		event.Operation, event.Value = 68, max(g.drawBelow(40), 36)-36+1 // Mostly opens the sale.
	}
	return event
}

func (g *frozenGenerator) generateRequest() []reservation.Event {
	events := make([]reservation.Event, 1+g.drawBelow(8))
	isRun, isChain := g.drawBelow(4) == 0, g.drawBelow(5) == 0
	for index := range events {
		if isRun && index > 0 {
			events[index] = events[index-1]
			events[index].Seat++
		} else {
			events[index] = g.generateEvent()
		}
		if isRun {
			events[index].Quantity = 1
		}
		events[index].Flags &^= 1
		if isChain && g.drawBelow(2) == 0 {
			events[index].Flags |= 1
		}
	}
	return events
}

// extendRequest adds what wire.RulesVersion2 has introduced: exchanges, whole reservations, operation IDs, limit
// groups and deletions. Show 1 of the events becomes g.secondShow.
func (g *frozenGenerator) extendRequest(events []reservation.Event) []reservation.Event {
	if g.secondShow == 0 || g.drawBelow(400) == 0 {
		deletedShow := max(g.secondShow, 1)
		g.secondShow = deletedShow + 1
		return []reservation.Event{
			{Operation: 68, Show: deletedShow, Value: 3},
			{Operation: 75, Show: deletedShow, Value: 1},
			{Operation: 64, Show: g.secondShow, Value: 8},
			{Operation: 65, Show: g.secondShow, Value: g.seatCount},
			{Operation: 66, Show: g.secondShow, Section: 2, Value: g.seatCount},
			{Operation: 81, Value: 1, Quantity: 1},
			{Operation: 81, Show: g.secondShow, Value: 1, Quantity: 1},
		}
	}
	if g.drawBelow(8) == 0 {
		events = slices.Repeat(events[:1], 3)
		events[0].Operation, events[1].Operation, events[2].Operation = 5, 1, 2
		events[0].Flags, events[1].Flags, events[2].Flags = 1, 1, 0
		events[1].CustomerID[0] += byte(g.drawBelow(4) / 3)
		events = events[g.drawBelow(2):]
	}
	for index := range events {
		event := &events[index]
		if event.Show == 1 {
			event.Show = g.secondShow
		}
		if event.Operation >= 2 && event.Operation <= 5 {
			event.OperationID[0] = byte(g.drawBelow(2) * g.drawBelow(4))
			if g.drawBelow(3) == 0 {
				event.Operation, event.Flags = event.Operation+6, event.Flags|reservation.Flags(64*g.drawBelow(2))
			}
		}
	}
	return events
}

// observeResults makes later events address the tickets of successful holds and transfers.
func (g *frozenGenerator) observeResults(events []reservation.Event, results []reservation.Result) {
	for index, event := range events {
		if results[index].Status != 1 || !slices.Contains([]reservation.Operation{1, 6, 7}, event.Operation) {
			continue
		}
		if event.Operation == 6 {
			event.ReservationID = event.TargetReservationID
		}
		event.Seat = results[index].Seat
		g.recentEvents[g.drawBelow(16)] = event
	}
}

// digestState hashes the chunks that are not all zero, as the state hash of a checkpoint does.
func digestState(t *testing.T, digest hash.Hash, store *arraystore.Store, chunks map[uint64][]byte) {
	snapshot := store.BeginSnapshot()
	require.NoError(t, snapshot.ForEachDirtyChunk(func(id uint64, data []byte) error {
		chunks[id] = slices.Clone(data)
		return nil
	}))
	snapshot.Finish(true)
	for _, id := range slices.Sorted(maps.Keys(chunks)) {
		if slices.Max(chunks[id]) != 0 {
			digest.Write(binary.LittleEndian.AppendUint64(nil, id))
			digest.Write(chunks[id])
		}
	}
}

func replayFrozenTraffic(t *testing.T, seed uint64, rulesVersion wire.RulesVersion, digests map[string]hash.Hash) {
	g := &frozenGenerator{random: rand.NewPCG(seed, 0)}
	g.seatCount, g.reservationCount = 4+g.drawBelow(150), 2+g.drawBelow(100)
	limits := Limits{MaxSeatCount: 8192, ExpiredRetentionSeconds: int(1 + seed%6), SweepBudget: int(1 + seed%7)}
	if seed%4 == 0 { // The traffic reaches these limits.
		limits.MaxSeatCount, limits.MaxSectionCount, limits.MaxTicketCount, limits.MaxExpiredTicketCount = 512, 7, 60, 5
	}
	store, chunks := arraystore.New(arraystore.Options{ChunkSize: 1024}), map[uint64][]byte{}
	defer store.Close()
	machine, now := New((*statestore.Store)(store), limits), 1_800_000_000*time.Second
	machine.SetChangeRecording(true)
	events := g.generateSetup()
	for op := range uint64(600) {
		now += time.Duration(g.drawBelow(4)/2*g.drawBelow(8)) * time.Second / 4
		machine.AdvanceTime(int64(now), rulesVersion)
		for range 1 + g.drawBelow(8) {
			results := make([]reservation.Result, len(events))
			commands := machine.CompileBatch(nil, eventview.ViewEventBytes(events))
			machine.Execute(commands, eventview.ViewResultBytes(results), op == 0 || g.drawBelow(10) != 0)
			digests["results"].Write(eventview.ViewResultBytes(results))
			g.observeResults(events, results)
			events = g.generateRequest()
			if rulesVersion >= wire.RulesVersion2 {
				events, machine.channel = g.extendRequest(events), uint8(seed%2)*uint8(g.drawBelow(2))
			}
		}
		for _, change := range machine.GetChanges() {
			digests["changes"].Write(eventview.ViewEventBytes([]reservation.Event{change.Event}))
			digests["changes"].Write(binary.LittleEndian.AppendUint32([]byte{byte(change.State)}, change.ExpiresAt))
		}
		if op%50 == 49 {
			digestState(t, digests["state"], store, chunks)
		}
	}
}

func TestRulesVersion0EqualsTheRelease(t *testing.T) { verifyReleaseDigests(t, wire.RulesVersion0) }

func TestRulesVersion1EqualsTheRelease(t *testing.T) { verifyReleaseDigests(t, wire.RulesVersion1) }

func TestRulesVersion2EqualsTheRelease(t *testing.T) { verifyReleaseDigests(t, wire.RulesVersion2) }

func TestRulesVersion3EqualsTheRelease(t *testing.T) { verifyReleaseDigests(t, wire.RulesVersion3) }

func verifyReleaseDigests(t *testing.T, rulesVersion wire.RulesVersion) {
	digests := map[string]hash.Hash{"results": sha256.New(), "changes": sha256.New(), "state": sha256.New()}
	for seed := range uint64(100) {
		replayFrozenTraffic(t, seed, rulesVersion, digests)
	}
	for name, expected := range releaseDigests[rulesVersion] {
		if actual := fmt.Sprintf("%x", digests[name].Sum(nil)); actual != expected {
			t.Errorf("digest of the %s = %s, expected %s", name, actual, expected)
		}
	}
}
