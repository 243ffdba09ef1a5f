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
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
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
	results := make([]byte, multibatch.ResultSize)
	for index := range count {
		batch := multibatch.NewKeyedBatch(credentialName, fmt.Sprint("key-", index), nil)
		request := &Request{Session: batch.Session, Sequence: batch.Sequence}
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

func TestKnownBugOneCredentialUsesUpTheKeys(t *testing.T) {
	table := newSmallKeyTable(t, wire.LatestRulesVersion)
	var violation error
	if count := recordHolds(table, "first", floodKeyCount, true); recordHolds(table, "second", 1, true) == 0 {
		violation = fmt.Errorf("after %d holds of one credential, that of another is refused", count)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugFloodOfSessionsEvictsALaterClient(t *testing.T) {
	limits := NewDefaultLimits()
	limits.MaxSessionCount, limits.OverflowSessionCount = overflowSetSize, overflowSetSize
	store := arraystore.New(arraystore.Options{})
	defer store.Close()
	table, sessionCount := NewTable(store, limits), byte(0)
	openSessions := func(count int) (lastID uint64) {
		for range count {
			sessionCount++
			table.BeginPrepare(int64(sessionCount), wire.LatestRulesVersion)
			var status multibatch.Status
			if lastID, status = table.Open(0, multibatch.SecretHash{sessionCount}); status != multibatch.StatusApplied {
				t.Fatalf("registration %d has status %v", sessionCount, status)
			}
		}
		return lastID
	}
	id := openSessions(limits.MaxSessionCount + 1)
	openSessions(overflowSetSize)
	var violation error
	if table.refreshSession(id) == nil {
		violation = fmt.Errorf("session %d was evicted by later registrations", id)
	}
	knownbug.ExpectFailure(t, violation)
}

// A snapshot after an overload needs its memory in addition to these pages.
func TestKnownBugReplyCacheStaysResidentAfterAnOverload(t *testing.T) {
	store := arraystore.New(arraystore.Options{})
	defer store.Close()
	table, results := NewTable(store, NewDefaultLimits()), make([]byte, multibatch.MaxEventCount*multibatch.ResultSize)
	table.BeginPrepare(1, wire.LatestRulesVersion)
	replies := table.GetReplies()
	var ids [255]uint64
	for index := range ids {
		ids[index], _ = table.Open(0, multibatch.SecretHash{byte(index + 1)})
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
	table.BeginPrepare(int64(time.Hour), wire.LatestRulesVersion)
	memory := sliceview.Convert[byte](replies.segments.GetRange(0, len(ids)*wire.ClientMaxInFlight))
	pages := make([]byte, len(memory)/os.Getpagesize()+1)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE,
		uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory)), uintptr(unsafe.Pointer(&pages[0])))
	if errno != 0 {
		t.Fatal(errno)
	}
	var violation error
	if residentCount := bytes.Count(pages, []byte{1}); residentCount > len(pages)/2 {
		violation = fmt.Errorf("%d of %d pages of an empty reply cache are resident", residentCount, len(pages))
	}
	knownbug.ExpectFailure(t, violation)
}
