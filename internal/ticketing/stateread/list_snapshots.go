package stateread

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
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
// replica knows the ID, and a node asks each in turn. See journal/1251-list-fails-during-steady-transfers.md.

const (
	// snapshotIdleTimeout is the time after its latest page at which a snapshot is deleted.
	snapshotIdleTimeout = 30 * time.Second
	// maxSnapshotTicketCount is the number of kept tickets from which a process keeps no further snapshot.
	maxSnapshotTicketCount = 1 << 22
	// maxPrimarySnapshotTicketCount bounds a copy on the primary, because the copy delays all writes.
	maxPrimarySnapshotTicketCount = 1 << 15
)

var (
	errUnknownSnapshot      = errors.New("this replica has no list snapshot for the cursor")
	errSnapshotLimit        = fmt.Errorf("this replica keeps %d or more tickets of lists", maxSnapshotTicketCount)
	errPrimarySnapshotLimit = fmt.Errorf("only a backup copies a list of more than %d tickets",
		maxPrimarySnapshotTicketCount)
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
	pages       []inventory.ScanPage
	ticketCount int
	idleTimer   *time.Timer
}

type snapshotTable struct {
	maxTicketCount int

	mutex       sync.Mutex
	snapshots   map[string]*listSnapshot // By ID.
	ticketCount int
}

var listSnapshots = newSnapshotTable(maxSnapshotTicketCount)

func newSnapshotTable(maxTicketCount int) *snapshotTable {
	return &snapshotTable{maxTicketCount: maxTicketCount, snapshots: map[string]*listSnapshot{}}
}

func (t *snapshotTable) readFirstPage(ctx context.Context, state replicaState, query Query) (*reservation.Page, error) {
	id := rand.Text()
	var pages []inventory.ScanPage
	var limitError error
	err := state.readAcceptedState(ctx, &query, func(machine *inventory.Machine, head packlog.PrepareInfo) {
		maxTicketCount := math.MaxInt
		if !t.hasRoom() {
			maxTicketCount, limitError = 0, errSnapshotLimit
		} else if query.IsForPrimary {
			maxTicketCount, limitError = maxPrimarySnapshotTicketCount, errPrimarySnapshotLimit
		}
		pages = machine.CopyScanPages(query.Scan, inventory.GetCalendarOffset(head), maxTicketCount)
		if len(pages) > 1 { // Here, so that the next read of the same group counts it.
			t.addSnapshot(id, &listSnapshot{scan: query.Scan, pages: pages})
		}
	})
	if err != nil {
		t.deleteSnapshot(id)
		return nil, err
	}
	if pages == nil {
		return nil, limitError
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

func formatSnapshotPage(id string, pages []inventory.ScanPage, index int) *reservation.Page {
	page := &reservation.Page{Reservations: pages[index].FormatReservations()}
	if index+1 < len(pages) {
		page.NextCursor = fmt.Sprintf("%s.%s.%d", reservation.SnapshotCursor, id, index+1)
	}
	return page
}

func (t *snapshotTable) hasRoom() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.ticketCount < t.maxTicketCount
}

func (t *snapshotTable) addSnapshot(id string, snapshot *listSnapshot) {
	for _, page := range snapshot.pages {
		snapshot.ticketCount += page.GetTicketCount()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	snapshot.idleTimer = time.AfterFunc(snapshotIdleTimeout, func() { t.deleteSnapshot(id) })
	t.snapshots[id], t.ticketCount = snapshot, t.ticketCount+snapshot.ticketCount
}

// findPages returns nil unless snapshot id has the show, the customer and the channel of scan, which the node has
// authorized.
func (t *snapshotTable) findPages(id string, scan inventory.ReservationScan) []inventory.ScanPage {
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
	return snapshot.pages
}

func (t *snapshotTable) deleteSnapshot(id string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if snapshot := t.snapshots[id]; snapshot != nil {
		snapshot.idleTimer.Stop()
		t.ticketCount -= snapshot.ticketCount
		delete(t.snapshots, id)
	}
}
