package stateread

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/reservation"
)

// A replica copies a whole list from one state, and keeps that snapshot until its last page is read. The cursor of a
// later page is reservation.SnapshotCursor, the snapshot's random ID and the page index, separated by periods. Only one
// replica knows the ID, and a node asks each in turn. See journal/bugs/1251-list-fails-during-steady-transfers.md.

const (
	// snapshotIdleTimeout is the time after its latest page at which a snapshot is deleted.
	snapshotIdleTimeout = 30 * time.Second
	// maxSnapshotTicketCount is the number of kept tickets from which a process keeps no further snapshot.
	maxSnapshotTicketCount = 1 << 22
	// unreadSnapshotTimeout replaces snapshotIdleTimeout in a full table, until the second page is requested.
	unreadSnapshotTimeout = 2 * time.Second
)

var (
	errUnknownSnapshot = errors.New("this replica has no list snapshot for the cursor")
	errSnapshotLimit   = fmt.Errorf("this replica keeps %d or more tickets of lists; retry, or use cursor=live",
		maxSnapshotTicketCount)
)

// ReadSnapshotPage answers a query of KindSnapshotPage.
func (s Source) ReadSnapshotPage(ctx context.Context, query Query) (*reservation.Page, error) {
	answer, err := s(ctx, query)
	if err != nil && strings.Contains(err.Error(), errUnknownSnapshot.Error()) {
		err = fmt.Errorf("%w: %s", client.ErrSnapshotInterrupted, err.Error())
	}
	return answer.Page, err
}

func readSnapshotPage(ctx context.Context, state replicaState, query Query, answer *Answer) (err error) {
	if query.Cursor == reservation.SnapshotCursor {
		answer.Page, err = listSnapshots.readFirstPage(ctx, state, query)
	} else {
		answer.Page, err = listSnapshots.readLaterPage(query)
	}
	return err
}

type listSnapshot struct {
	scan        inventory.ReservationScan
	pages       []inventory.ListPage
	ticketCount int
	idleTimer   *time.Timer
	// evictionTime is the end of unreadSnapshotTimeout. It is zero once a later page is requested.
	evictionTime time.Time
}

type snapshotTable struct {
	maxTicketCount int

	mutex       sync.Mutex
	snapshots   map[string]*listSnapshot // By ID.
	ticketCount int                      // Includes the unfinished copies.
}

var listSnapshots = newSnapshotTable(maxSnapshotTicketCount)

func newSnapshotTable(maxTicketCount int) *snapshotTable {
	return &snapshotTable{maxTicketCount: maxTicketCount, snapshots: map[string]*listSnapshot{}}
}

func (t *snapshotTable) readFirstPage(ctx context.Context, state replicaState, query Query) (*reservation.Page, error) {
	listCopy, reservedCount := inventory.NewListCopy(query.Scan), 0
	defer listCopy.Close()
	defer t.reserveTickets(&reservedCount, 0)
	for isFinished := false; !isFinished; {
		if count := listCopy.GetTicketCount(); count > inventory.MaxPageTicketCount &&
			!t.reserveTickets(&reservedCount, count) {
			return nil, errSnapshotLimit
		}
		err := state.readAcceptedState(ctx, &query, func(machine *inventory.Machine, head packlog.PrepareInfo) {
			isFinished = machine.AdvanceListCopy(listCopy, inventory.GetCalendarOffset(head))
		})
		if err != nil {
			return nil, err
		}
	}
	id, pages := rand.Text(), listCopy.BuildPages()
	if len(pages) > 1 {
		if !t.reserveTickets(&reservedCount, listCopy.GetTicketCount()) {
			return nil, errSnapshotLimit
		}
		t.addSnapshot(id, &listSnapshot{scan: query.Scan, pages: pages, ticketCount: reservedCount})
		reservedCount = 0
	}
	return formatSnapshotPage(id, pages, 0), nil
}

func (t *snapshotTable) readLaterPage(query Query) (*reservation.Page, error) {
	id, indexText, _ := strings.Cut(strings.TrimPrefix(query.Cursor, reservation.SnapshotCursor+"."), ".")
	index, err := strconv.Atoi(indexText)
	pages := t.findPages(id, query.Scan)
	if err != nil || index < 1 || index >= len(pages) {
		return nil, errUnknownSnapshot
	}
	if index == len(pages)-1 {
		t.deleteSnapshot(id)
	}
	return formatSnapshotPage(id, pages, index), nil
}

func formatSnapshotPage(id string, pages []inventory.ListPage, index int) *reservation.Page {
	page := &reservation.Page{Reservations: pages[index].FormatReservations()}
	if index+1 < len(pages) {
		page.NextCursor = fmt.Sprintf("%s.%s.%d", reservation.SnapshotCursor, id, index+1)
	}
	return page
}

// reserveTickets changes *reservedCount, the part of t.ticketCount that one copy has, to ticketCount. If other lists
// fill the table, it changes it to 0 and reports false.
func (t *snapshotTable) reserveTickets(reservedCount *int, ticketCount int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.ticketCount, *reservedCount = t.ticketCount-*reservedCount, 0
	for id, snapshot := range t.snapshots {
		if t.ticketCount < t.maxTicketCount || ticketCount == 0 {
			break
		}
		if !snapshot.evictionTime.IsZero() && time.Now().After(snapshot.evictionTime) {
			t.deleteSnapshotLocked(id)
		}
	}
	if t.ticketCount >= t.maxTicketCount {
		return false
	}
	t.ticketCount, *reservedCount = t.ticketCount+ticketCount, ticketCount
	return true
}

// addSnapshot takes over a reservation of snapshot.ticketCount tickets.
func (t *snapshotTable) addSnapshot(id string, snapshot *listSnapshot) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	snapshot.idleTimer = time.AfterFunc(snapshotIdleTimeout, func() { t.deleteSnapshot(id) })
	snapshot.evictionTime = time.Now().Add(unreadSnapshotTimeout)
	t.snapshots[id] = snapshot
}

// findPages returns nil unless snapshot id has the show, the customer and the channel of scan, which the node has
// authorized.
func (t *snapshotTable) findPages(id string, scan inventory.ReservationScan) []inventory.ListPage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	snapshot := t.snapshots[id]
	if snapshot == nil {
		return nil
	}
	if scan.Limit = snapshot.scan.Limit; !reflect.DeepEqual(scan, snapshot.scan) {
		return nil
	}
	snapshot.idleTimer.Reset(snapshotIdleTimeout)
	snapshot.evictionTime = time.Time{}
	return snapshot.pages
}

func (t *snapshotTable) deleteSnapshot(id string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deleteSnapshotLocked(id)
}

func (t *snapshotTable) deleteSnapshotLocked(id string) {
	if snapshot := t.snapshots[id]; snapshot != nil {
		snapshot.idleTimer.Stop()
		t.ticketCount -= snapshot.ticketCount
		delete(t.snapshots, id)
	}
}
