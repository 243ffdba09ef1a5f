package executor_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

// raiseFixture has small limits, and a session of an administrator.
type raiseFixture struct {
	*fixture
	adminSession, adminSequence uint64
}

func newRaiseFixture(t *testing.T) *raiseFixture {
	limits := newSmallLimits()
	limits.IsRaisable, limits.OverflowSessionCount, limits.ReplyCacheBytes, limits.IdleTimeout = true, 16, 0, time.Hour
	f := newFixture(t, limits, func(store *arraystore.Store) packlog.StateMachine {
		return inventory.New((*statestore.Store)(store), inventory.Limits{MaxSeatCount: 4096})
	})
	f.rulesVersion = wire.RulesVersion1
	return &raiseFixture{fixture: f, adminSession: f.openSessions(0, 1)[0]}
}

func (f *raiseFixture) newAdminRequest(events ...reservation.Event) multibatch.Batch {
	f.adminSequence++
	batch := newRequest(f.adminSession, f.adminSequence, f.adminSequence, eventview.ViewEventBytes(events))
	batch.Privileged = true
	return batch
}

func (f *raiseFixture) requireEventStatus(batch multibatch.Batch, expected reservation.Status) multibatch.Reply {
	f.t.Helper()
	reply := f.requireStatus(batch, multibatch.StatusApplied)
	if actual := eventview.ViewResults(reply.Results)[0].Status; actual != expected {
		f.t.Fatalf("event status = %v, expected %v", actual, expected)
	}
	return reply
}

func (f *raiseFixture) raiseLimit(table reservation.Table, limit uint64, expected reservation.Status) {
	f.t.Helper()
	f.requireEventStatus(f.newAdminRequest(reservation.NewRaiseLimit(table, limit)), expected)
}

func (f *raiseFixture) requireLimit(table reservation.Table, expected uint64) {
	f.t.Helper()
	statistics := f.GetStatistics()
	tables := statistics.Tables.CopyEntries()
	index := slices.IndexFunc(tables, func(usage statestore.TableUsage) bool { return usage.Name == table.String() })
	if tables[index].Limit != expected {
		f.t.Fatalf("usage = %+v, expected the limit %d", tables[index], expected)
	}
}

// restart replaces the executor by one that is loaded from a checkpoint.
func (f *raiseFixture) restart(t *testing.T) {
	chunks := checkpoint{}
	chunks.addSnapshot(f.store.BeginSnapshot())
	restarted := newRaiseFixture(t).fixture
	restarted.restoreCheckpoint(chunks)
	restarted.op, restarted.now = f.op, f.now
	f.fixture = restarted
}

func TestOnlyALonePrivilegedEventRaisesASessionLimit(t *testing.T) {
	f, raise := newRaiseFixture(t), reservation.NewRaiseLimit(reservation.TableSessions, 100)
	unprivileged := f.newAdminRequest(raise)
	unprivileged.Privileged = false
	f.requireEventStatus(unprivileged, reservation.StatusPermissionDenied)
	f.requireEventStatus(f.newAdminRequest(raise, raise), reservation.StatusInvalidValue)
	keyed := multibatch.NewKeyedBatch("admin", "key", unprivileged.Events)
	keyed.Privileged = true
	f.requireEventStatus(keyed, reservation.StatusInvalidValue)
	f.raiseLimit(reservation.TableSessions, 3, reservation.StatusLimitOutOfRange)
	f.raiseLimit(reservation.TableSessions, 1<<24, reservation.StatusLimitOutOfRange)
	f.raiseLimit(reservation.TableSessions, 4, reservation.StatusRepeated)
	f.rulesVersion = wire.RulesVersion0
	f.raiseLimit(reservation.TableSessions, 100, reservation.StatusInvalidOperation)
	f.requireLimit(reservation.TableSessions, 4)

	f.rulesVersion = wire.RulesVersion1
	request := f.newAdminRequest(raise)
	f.requireDuplicate(request, f.requireEventStatus(request, reservation.StatusOK))
	f.requireLimit(reservation.TableSessions, 100)
}

func TestRaisedSessionLimitProtectsMoreSessions(t *testing.T) {
	const sessionCount = 1000
	f := newRaiseFixture(t)
	f.raiseLimit(reservation.TableSessions, sessionCount+1, reservation.StatusOK)
	ids := f.openSessions(1, sessionCount)
	f.restart(t)
	f.requireLimit(reservation.TableSessions, sessionCount+1)
	f.openSessions(1+sessionCount, 100) // These evict only each other.
	if repeatedIDs := f.openSessions(1, sessionCount); !slices.Equal(repeatedIDs, ids) {
		t.Fatal("a repeated registration has got another session")
	}
	for _, id := range ids {
		f.requireStatus(multibatch.Batch{Kind: multibatch.KindCloseSession, Session: id}, multibatch.StatusApplied)
	}
	f.requireStatus(newOpenBatch(0, sessionCount), multibatch.StatusApplied)
}

// AdmitBatches must use the raised limit for the very next request, however far it runs ahead of Apply.
func TestRaisedReplyCacheAppliesFromTheNextRequest(t *testing.T) {
	f := newRaiseFixture(t)
	id, events := f.openSessions(1, 1)[0], newEvents(1, multibatch.MaxEventCount)
	var prepares []*wire.Prepare
	for _, batch := range []multibatch.Batch{
		newRequest(id, 1, 1, events), newRequest(id, 2, 1, events),
		f.newAdminRequest(reservation.NewRaiseLimit(reservation.TableReplyCacheBytes, 1<<20)),
		newRequest(id, 2, 1, events),
	} {
		prepares = append(prepares, f.newPrepare(buildPacks([]multibatch.Batch{batch}, 1)))
	}
	var statuses []multibatch.Status
	for index, resultPacks := range f.executePipelined(prepares, true) {
		statuses = append(statuses, f.decodeReplies(prepares[index], resultPacks)[0].Status)
	}
	const applied = multibatch.StatusApplied
	expected := []multibatch.Status{applied, multibatch.StatusBusy, applied, applied}
	if !slices.Equal(statuses, expected) {
		t.Fatalf("statuses = %v, expected %v", statuses, expected)
	}
}

func TestRaisedKeyTableKeepsItsKeysAndTakesMore(t *testing.T) {
	const entrySize, initialBytes, raiseCount = 64, 1 << 12, 16
	f := newRaiseFixture(t)
	setup := f.newAdminRequest(reservation.NewCreateShow(0, 0), reservation.NewCreatePool(0, 0, 1<<20))
	f.requireEventStatus(setup, reservation.StatusOK)
	newKeyedHold := func(number int) multibatch.Batch {
		id := reservation.ID{1, byte(number), byte(number >> 8)}
		hold := reservation.NewHold(reservation.Seats{Quantity: 1}, id, id, 3600)
		events := eventview.ViewEventBytes([]reservation.Event{hold})
		return multibatch.NewKeyedBatch("", strconv.Itoa(number), events)
	}
	var replies []multibatch.Reply
	for limit := initialBytes; limit <= (1+raiseCount)*initialBytes; limit += initialBytes {
		if limit != initialBytes {
			f.raiseLimit(reservation.TableIdempotencyKeyBytes, uint64(limit), reservation.StatusOK)
		}
		for len(replies) < limit/entrySize {
			replies = append(replies, f.requireEventStatus(newKeyedHold(len(replies)), reservation.StatusOK))
		}
		f.requireStatus(newKeyedHold(len(replies)), multibatch.StatusTableFull)
	}
	f.raiseLimit(reservation.TableIdempotencyKeyBytes, 1<<20, reservation.StatusLimitOutOfRange)
	f.restart(t)
	for number, reply := range replies {
		f.requireDuplicate(newKeyedHold(number), reply)
	}
	f.advanceTime(11 * time.Minute)
	f.executeBatches()
	if usedBytes := f.GetStatistics().KeyTableBytes; usedBytes != 0 {
		t.Fatalf("%d bytes of keys remain after the window, expected 0", usedBytes)
	}
}
