package operations_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

const (
	loadShow            = 1
	loadClientCount     = 8
	loadSeatsPerSection = 100_000
	// loadInterval caps each client's rate, so that parallel tests fit on two cores.
	loadInterval = 2 * time.Millisecond
)

// load is a set of clients, each of which holds the seats of its own section one
// after the other. Any failed request fails the test.
type load struct {
	deployment *deployment
	group      errgroup.Group
	isStopping atomic.Bool
	// expectsFork lets each client repeat one request whose session has ended with its history.
	expectsFork       atomic.Bool
	acknowledgedCount [loadClientCount]atomic.Uint32
}

func getReservationID(section, seat uint32) (id reservation.ID) {
	copy(id[:], fmt.Sprintf("%d/%d", section, seat))
	return id
}

func (d *deployment) getClientConfig(credentialName string) client.Config {
	credential := d.loadCredential(credentialName)
	return client.Config{Addresses: d.cluster.GetClientAddresses(), TLSConfig: credential.NewTLSConfig(),
		Token: credential.Token, RequestTimeout: 2 * waitTimeout}
}

func (d *deployment) connectClient(credentialName string) *client.Client {
	d.t.Helper()
	session, err := client.Connect(d.t.Context(), d.getClientConfig(credentialName))
	require.NoError(d.t, err)
	d.t.Cleanup(func() {
		// The context of the test has ended, so this does not wait for the cluster.
		_ = session.Shutdown(d.t.Context())
	})
	return session
}

func (d *deployment) startLoad() *load {
	d.t.Helper()
	events := []reservation.Event{reservation.NewCreateShow(loadShow, 0)}
	for section := range uint32(loadClientCount) {
		events = append(events, reservation.NewCreateSection(loadShow, section, loadSeatsPerSection))
	}
	_, err := d.connectClient("admin").ApplyAll(d.t.Context(), events...)
	require.NoError(d.t, err)
	l := &load{deployment: d}
	for section := range uint32(loadClientCount) {
		session := d.connectClient("sales")
		l.group.Go(func() error { return l.holdSeats(d.t.Context(), session, section) })
	}
	l.waitForProgress()
	return l
}

func (l *load) holdSeats(ctx context.Context, session *client.Client, section uint32) error {
	ticks := time.Tick(loadInterval)
	hasSeenFork := false
	for seat := uint32(0); seat < loadSeatsPerSection && !l.isStopping.Load(); seat++ {
		<-ticks
		id := getReservationID(section, seat)
		seats := reservation.Seats{Show: loadShow, Section: section, Seat: seat, Quantity: 1}
		result, err := session.Hold(ctx, seats, id, id, 3600)
		isRepeated := errors.Is(err, client.ErrHistoryChanged) && errors.Is(err, client.ErrOutcomeUnknown) &&
			l.expectsFork.Load() && !hasSeenFork
		if isRepeated {
			hasSeenFork = true
			result, err = session.Hold(ctx, seats, id, id, 3600)
		}
		if err != nil {
			return fmt.Errorf("hold seat %d of section %d: %w", seat, section, err)
		}
		// A request that was applied twice would report StatusRepeated.
		if result.Status != reservation.StatusOK && (!isRepeated || result.Status != reservation.StatusRepeated) {
			return fmt.Errorf("the hold of seat %d of section %d has status %v", seat, section, result.Status)
		}
		l.acknowledgedCount[section].Add(1)
	}
	return nil
}

// waitForProgress waits until every client has had new requests acknowledged.
func (l *load) waitForProgress() {
	l.deployment.t.Helper()
	var expectedCounts [loadClientCount]uint32
	for section := range expectedCounts {
		expectedCounts[section] = l.acknowledgedCount[section].Load() + 10
	}
	waitUntil(l.deployment.t, func() error {
		for section, expectedCount := range expectedCounts {
			if count := l.acknowledgedCount[section].Load(); count < expectedCount {
				return fmt.Errorf("client %d has %d acknowledgements, expected %d", section, count, expectedCount)
			}
		}
		return nil
	})
}

func (l *load) stopAndVerify() {
	l.deployment.t.Helper()
	l.waitForProgress()
	l.isStopping.Store(true)
	require.NoError(l.deployment.t, l.group.Wait())
	l.verifySeats()
}

// verifySeats checks that the cluster holds exactly the acknowledged seats, on
// every running replica.
func (l *load) verifySeats() {
	d := l.deployment
	d.t.Helper()
	session := d.connectClient("sales")
	for section := range uint32(loadClientCount) {
		availability, err := session.GetAvailability(d.t.Context(), loadShow, section)
		require.NoError(d.t, err)
		if expectedCount := l.acknowledgedCount[section].Load(); availability.Held != expectedCount {
			d.t.Errorf("section %d has %d held seats, expected %d", section, availability.Held, expectedCount)
		}
	}
	d.compareStateHashes()
}
