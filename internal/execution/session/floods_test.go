package session

import (
	"bytes"
	"fmt"
	"os"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/platform/sliceview"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

const floodKeyCount = 1024

func newSmallKeyTable(t *testing.T, rulesVersion wire.RulesVersion) *KeyTable {
	limits := NewDefaultLimits()
	limits.KeyTableBytes = floodKeyCount * 2 * keyCellSize
	store := arraystore.New(arraystore.Options{})
	t.Cleanup(store.Close)
	table := NewKeyTable(store, limits)
	table.BeginPrepare(1, rulesVersion)
	return table
}

func recordHolds(table *KeyTable, credentialName string, count int, hasSuccess bool) (admittedCount int) {
	results := bytes.Repeat([]byte{1}, multibatch.ResultSize)
	clear(results[multibatch.ResultSize/2:])
	for index := range count {
		batch := multibatch.NewKeyedBatch(credentialName, fmt.Sprint("key-", index), nil)
		request := &Request{Session: batch.Session, Sequence: batch.Sequence}
		request.Actor = uint32(credentialName[0])
		if table.Admit(request, results, packlog.KeyClassLow, false) == multibatch.StatusApplied {
			table.Record(request, results, packlog.KeyClassLow, hasSuccess)
			admittedCount++
		}
	}
	return admittedCount
}

func TestRejectionsTakeNoKeysOfSuccessfulHolds(t *testing.T) {
	for rulesVersion, expected := range map[wire.RulesVersion]int{
		wire.RulesVersion2: floodKeyCount / 2, wire.RulesVersion3: floodKeyCount,
	} {
		table := newSmallKeyTable(t, rulesVersion)
		recordHolds(table, "first", 2*floodKeyCount, false)
		if count := recordHolds(table, "second", floodKeyCount, true); count != expected {
			t.Errorf("rules version %d admits %d holds, expected %d", rulesVersion, count, expected)
		}
	}
}

func TestCredentialsThatFillTheKeysLeaveSomeToAnother(t *testing.T) {
	table := newSmallKeyTable(t, wire.LatestRulesVersion)
	for _, name := range []string{"first", "second", "third"} {
		// Admit needs space for the largest result, which leaves that of one key unused.
		if count := recordHolds(table, name, 2*floodKeyCount, true); count != floodKeyCount-1 {
			t.Errorf("%d holds of the %s credential are admitted, expected %d", count, name, floodKeyCount-1)
		}
	}
}

// sessionOpener has a table of overflowSetSize sessions, and as many overflow sessions.
type sessionOpener struct {
	*Table
	registrationCount int
}

func newSessionOpener(t *testing.T) *sessionOpener {
	limits := NewDefaultLimits()
	limits.MaxSessionCount, limits.OverflowSessionCount = overflowSetSize, overflowSetSize
	store := arraystore.New(arraystore.Options{})
	t.Cleanup(store.Close)
	return &sessionOpener{Table: NewTable(store, limits)}
}

func (o *sessionOpener) openSessions(
	t *testing.T, sender Sender, count int, expected multibatch.Status,
) (lastID uint64) {
	t.Helper()
	for range count {
		o.registrationCount++
		o.BeginPrepare(int64(o.registrationCount), wire.LatestRulesVersion)
		var status multibatch.Status
		if lastID, status = o.Open(0, multibatch.SecretHash{byte(o.registrationCount)}, sender); status != expected {
			t.Fatalf("registration %d has status %v, expected %v", o.registrationCount, status, expected)
		}
	}
	return lastID
}

func TestFloodOfSessionsEvictsNoClientOfAnotherCredential(t *testing.T) {
	table, flooder := newSessionOpener(t), Sender{Actor: 1}
	table.openSessions(t, flooder, overflowSetSize, multibatch.StatusApplied)
	var ids []uint64
	for _, actor := range []uint32{2, 0, 3} {
		ids = append(ids, table.openSessions(t, Sender{Actor: actor}, 1, multibatch.StatusApplied))
		table.openSessions(t, flooder, 2*overflowSetSize, multibatch.StatusApplied)
	}
	for _, id := range ids {
		if table.refreshSession(id) == nil {
			t.Errorf("session %d was evicted by later registrations", id)
		}
	}
}

func TestSessionLimitCountsOnlyTheOpenSessionsOfItsCredential(t *testing.T) {
	table, sender := newSessionOpener(t), Sender{Actor: 1, MaxEntryCount: 3}
	table.openSessions(t, Sender{Actor: 65}, 5, multibatch.StatusApplied)
	id := table.openSessions(t, sender, 3, multibatch.StatusApplied)
	if _, status := table.Open(0, *table.getSecret(id), sender); status != multibatch.StatusDuplicate {
		t.Errorf("a repeated registration has status %v, expected duplicate", status)
	}
	table.openSessions(t, sender, 1, multibatch.StatusActorLimit)
	table.Close(id)
	table.openSessions(t, sender, 1, multibatch.StatusApplied)
}

// A snapshot after an overload needs its memory in addition to these pages.
func TestReplyCacheReturnsItsMemoryAfterAnOverload(t *testing.T) {
	store := arraystore.New(arraystore.Options{})
	defer store.Close()
	table, results := NewTable(store, NewDefaultLimits()), make([]byte, multibatch.MaxEventCount*multibatch.ResultSize)
	table.BeginPrepare(1, wire.LatestRulesVersion)
	replies := table.GetReplies()
	var ids [255]uint64
	for index := range ids {
		ids[index], _ = table.Open(0, multibatch.SecretHash{byte(index + 1)}, Sender{})
		for sequence := range uint64(wire.ClientMaxInFlight) {
			request := &Request{Session: ids[index], Sequence: multibatch.FirstSequence + sequence}
			status, location := table.Admit(request, len(results), false)
			if status != multibatch.StatusApplied {
				t.Fatalf("%+v has status %v", request, status)
			}
			replies.Write(location, request, results, 0)
		}
	}
	for _, id := range ids {
		table.Close(id)
	}
	for range 100 {
		table.BeginPrepare(int64(time.Hour), wire.LatestRulesVersion)
		replies.ReleaseSegments(table.GetReleasedSegments())
	}
	memory := sliceview.Convert[byte](replies.segments.GetRange(0, len(ids)*wire.ClientMaxInFlight))
	pages := make([]byte, len(memory)/os.Getpagesize()+1)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE,
		uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory)), uintptr(unsafe.Pointer(&pages[0])))
	if errno != 0 {
		t.Fatal(errno)
	}
	if residentCount := bytes.Count(pages, []byte{1}); residentCount > len(pages)/2 {
		t.Errorf("%d of %d pages of an empty reply cache are resident", residentCount, len(pages))
	}
}

func TestEachCredentialHasKeysAfterTheFloodsOfAllOthers(t *testing.T) {
	const guaranteedKeyCount = 63 // Admit needs space for the largest result.
	for rulesVersion, isGuaranteed := range map[wire.RulesVersion]bool{
		wire.RulesVersion4: false, wire.RulesVersion5: true,
	} {
		limits := NewDefaultLimits()
		limits.KeyTableBytes, limits.IsRaisable = floodKeyCount*2*keyCellSize, true
		limits.CriticalKeyBytes, limits.OverflowKeyBytes = limits.KeyTableBytes, limits.KeyTableBytes
		store := arraystore.New(arraystore.Options{})
		t.Cleanup(store.Close)
		table, minCount := NewKeyTable(store, limits), floodKeyCount
		table.BeginPrepare(1, rulesVersion)
		for name := 'A'; name <= 'z'; name++ {
			minCount = min(minCount, recordHolds(table, string(name), 2*floodKeyCount, true))
		}
		if isGuaranteed && minCount != guaranteedKeyCount || !isGuaranteed && minCount != 0 {
			t.Errorf("rules version %d gives a credential %d keys", rulesVersion, minCount)
		}
	}
}
