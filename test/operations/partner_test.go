package operations_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

// deployTwoShows returns a cluster in which one reservation of the credential agency holds a seat in shows 1 and 2.
// Its customer has the same ID.
func deployTwoShows(t *testing.T) (d *deployment, agency *client.Client, order reservation.ID) {
	d, order = deployCluster(t, 3, 1), reservation.NewID()
	d.runCommand(0, "credentials", "add", "agency", "--channel", "0", "--reservations", "any")
	agency = d.connectClient("agency")
	for _, show := range []uint32{1, 2} {
		d.callHTTP(200, "admin", fmt.Sprintf("POST /v1/shows/%d/manifest", show), smallManifest)
		_, err := agency.Hold(t.Context(), reservation.Seats{Show: show, Quantity: 1}, order, order, 600)
		require.NoError(t, err)
	}
	return d, agency, order
}

// waitForResponse repeats a request until it gets expectedCode, and returns the body.
func (d *deployment) waitForResponse(expectedCode int, credentialName, methodAndPath string) string {
	d.t.Helper()
	var body []byte
	waitUntil(d.t, func() (err error) {
		response := d.openHTTP(credentialName, methodAndPath, "")
		defer response.Body.Close()
		if body, err = io.ReadAll(response.Body); response.StatusCode != expectedCode {
			return fmt.Errorf("%s has status %d, expected %d", methodAndPath, response.StatusCode, expectedCode)
		}
		return err
	})
	return string(body)
}

func TestCommandConfirmsAReservationWithinAShowScope(t *testing.T) {
	t.Parallel()
	d, _, order := deployTwoShows(t)
	d.runCommand(0, "credentials", "set", "agency", "--shows", "1")
	d.runCommand(0, "confirm", "--reservation", order.String(), "--show", "1",
		"--credential", credentials.GetClientPath(d.cluster.CredentialsDirectory, "agency"))
	requireText(t, d.callHTTP(200, "agency", firstSeatPath, ""), "sold")
}

func TestShowScopeCoversEveryReadAndWrite(t *testing.T) {
	t.Parallel()
	d, agency, order := deployTwoShows(t)
	d.runCommand(0, "credentials", "set", "agency", "consumer", "--shows", "1")
	for _, event := range []reservation.Event{
		reservation.NewReleaseReservation(order), reservation.NewReleaseReservation(order).WithShow(2),
		reservation.NewLookupReservation(order, 1), reservation.NewLookupShow(2),
	} {
		_, err := agency.Apply(t.Context(), event)
		require.ErrorIs(t, err, client.ErrForbidden, "its shows")
	}
	for _, path := range []string{"", "/seat-map", "/layout", "/availability", "/reservations", "/sections/Stalls"} {
		d.callHTTP(200, "admin", "GET /v1/shows/2"+path, "") // It fills the cache.
		requireText(t, d.callHTTP(403, "consumer", "GET /v1/shows/2"+path, ""), "show 2 is not one of its shows")
		d.callHTTP(200, "consumer", "GET /v1/shows/1"+path, "")
	}
	for _, path := range []string{
		"shows", "changes", "reservations/" + order.String(), "customers/" + order.String() + "/tickets",
	} {
		body := d.callHTTP(200, "consumer", "GET /v1/"+path, "")
		if !strings.Contains(body, `"show":1`) || strings.Contains(body, `"show":2`) {
			t.Errorf("/v1/%s is %s, expected only show 1", path, body)
		}
	}
	d.callHTTP(403, "consumer", "GET /v1/changes?show=2", "")
	requireText(t, d.runCommand(1, "tail", "--credential", d.getCredentialPath("consumer")), "its shows")
	const releasePath = "POST /v1/operations/release_reservation"
	d.callHTTP(403, "agency", releasePath, fmt.Sprintf(`{"reservation_id":"%s"}`, order))
	d.callHTTP(200, "agency", releasePath, fmt.Sprintf(`{"reservation_id":"%s","show":1}`, order))
	d.callHTTP(404, "agency", "GET /v1/reservations/"+order.String(), "")

	d.runCommand(0, "credentials", "set", "agency", "--shows", "any")
	if seats, err := agency.GetReservation(t.Context(), order); err != nil || len(seats) != 1 || seats[0].Show != 2 {
		t.Errorf("the reservation has seats %v (error %v), expected the one in show 2", seats, err)
	}
}

func TestConnectionsStreamsAndLifetimeOfACredentialAreLimited(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	d.runCommand(0, "credentials", "set", "sales", "--max-connections", "1")
	salesConfig := d.getClientConfig("sales")
	salesConfig.Addresses, salesConfig.DisableStandby = []string{d.cluster.Gateways[0].ClientAddress}, true
	session, err := client.Connect(t.Context(), salesConfig)
	require.NoError(t, err)
	requireText(t, d.callHTTP(429, "sales", "GET /v1/shows", ""), "max-connections of 1")
	waitUntil(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := client.Connect(ctx, salesConfig)
		if require.ErrorText(t, err, "not applied"); strings.Contains(err.Error(), "max-connections of 1") {
			return nil
		}
		return err
	})
	require.NoError(t, session.Close())
	for range 2 {
		d.waitForResponse(200, "sales", "GET /v1/shows")
	}

	d.runCommand(0, "credentials", "set", "consumer", "--max-streams", "1")
	stream := d.openHTTP("consumer", "GET /v1/changes?from=latest&follow=true", "")
	defer stream.Body.Close()
	requireText(t, d.callHTTP(429, "consumer", "GET /v1/changes", ""), "max-streams of 1")
	d.runCommand(0, "credentials", "set", "consumer", "--expires", "2s")
	_, err = io.ReadAll(stream.Body)
	require.NoError(t, err) // The expiry, and not the client's timeout, has ended the stream.
	d.callHTTP(401, "consumer", "GET /v1/shows", "")
}

func TestPartnerIsThrottledScopedAndRevokedDuringASale(t *testing.T) {
	t.Parallel()
	const show = loadShow + 1
	d, order := deployCluster(t, 3, 1), reservation.NewID()
	load, seats := d.startLoad(), reservation.Seats{Show: show, Quantity: 1}
	d.callHTTP(200, "admin", fmt.Sprintf("POST /v1/shows/%d/manifest", show), smallManifest)
	d.runCommand(0, "credentials", "add", "agency", "--channel", "3", "--reservations", "any")
	agency, agencyHeader := d.connectClient("agency"), d.getBearerHeader("agency")
	_, err := agency.ApplyAll(t.Context(),
		reservation.NewHold(reservation.Seats{Show: show, Quantity: 2}, order, order, 600),
		reservation.NewConfirmReservation(order), reservation.NewRefund(seats, order))
	require.NoError(t, err)

	d.runCommand(0, "credentials", "set", "agency", "--max-rate", "1")
	lookup := fmt.Sprintf(`{"operation":"lookup","show":%d,"section_id":0,"seat_index":0}`, show)
	lookups := `{"events":[` + strings.Repeat(lookup+",", 63) + lookup + "]}"
	d.callHTTP(200, "agency", "POST /v1/requests", lookups)
	requireText(t, d.callHTTP(429, "agency", "POST /v1/requests", lookups), "rate of 1 ")
	load.waitForProgress()

	requireText(t, d.runCommand(1, "credentials", "set", "agency", "--operations", "refnud"), "expected one of")
	d.runCommand(0, "credentials", "set", "agency", "--max-rate", "any", "--operations", "hold,confirm",
		"--allocations", "public", "--max-hold-time", "2m")
	seats.Seat = 1
	freeSeat, nextOrder := reservation.Seats{Show: show, Seat: 5, Quantity: 1}, reservation.NewID()
	hold := reservation.NewHold(freeSeat, nextOrder, nextOrder, 120)
	for expectedText, event := range map[string]reservation.Event{
		"its operations":    reservation.NewRefund(seats, order),
		"its allocations":   hold.WithClass(reservation.Class{Allocation: reservation.ClassName{'v', 'i', 'p'}}),
		"its max-hold-time": reservation.NewHold(freeSeat, nextOrder, nextOrder, 121),
	} {
		_, err := agency.Apply(t.Context(), event)
		require.ErrorIs(t, err, client.ErrForbidden, expectedText)
		require.ErrorIs(t, err, client.ErrNotApplied, "not applied")
	}
	d.callHTTP(403, "agency", "POST /v1/operations/refund_reservation", fmt.Sprintf(`{"reservation_id":"%s"}`, order))
	result, err := agency.Hold(t.Context(), freeSeat, nextOrder, nextOrder, 0)
	if err != nil || time.Until(result.GetExpiryTime()) > 3*time.Minute {
		t.Errorf("a default hold ends at %v (error %v), expected in 2 minutes", result.GetExpiryTime(), err)
	}
	load.waitForProgress()

	d.runCommand(0, "credentials", "revoke", "agency")
	for _, id := range d.cluster.GetNodeIDs() {
		if code := d.getStatusCode(id, agencyHeader); code != http.StatusUnauthorized {
			t.Errorf("%s answers the revoked credential with status %d", id, code)
		}
	}
	waitUntil(t, func() error {
		if _, err := agency.Lookup(t.Context(), show, 0, 0); !errors.Is(err, client.ErrAccessDenied) {
			return fmt.Errorf("the revoked client is not denied: %w", err)
		}
		return nil
	})
	var refunds []string
	for line := range strings.Lines(d.callHTTP(200, "consumer", fmt.Sprint("GET /v1/changes?show=", show), "")) {
		if strings.Contains(line, `"operation":"refund"`) {
			refunds = append(refunds, line)
		}
	}
	if len(refunds) != 1 || !strings.Contains(refunds[0], `"credential":"agency"`) {
		t.Errorf("the refunds are %q, expected one, by agency", refunds)
	}
	load.stopAndVerify()
}
