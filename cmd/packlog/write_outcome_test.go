package main

import (
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/eventlog/eventlogapp"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/packlogtest"
	"github.com/palomar-seats/packlog/reservation"
)

type fullDiskWriter struct{}

func (fullDiskWriter) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func hasOperation(request wire.ClientRequest, operation reservation.Operation) bool {
	return slices.ContainsFunc(eventview.ViewEvents(slices.Clone(request.Events)), func(event reservation.Event) bool {
		return event.Operation == operation
	})
}

func TestAppliedWriteWithFailedOutputHasAnUnknownOutcome(t *testing.T) {
	s := newUserShell(t, fakecluster.GatewayOptions{})
	for commandLine, expectedText := range map[string]string{
		"hold --show 1 --section Stalls":                                        "with --reservation",
		"sale set-limits --show 1 --hold-limit 1h --json":                       "applied",
		"inventory raise-limit --table seats --limit 1048576":                   "applied",
		"import --show 2 " + writeManifest(t, "section,row,seat\nStalls,A,1\n"): "applied",
	} {
		var errorOutput strings.Builder
		arguments := append(strings.Fields(commandLine), "--addresses", s.address)
		err := executeArguments(t, fullDiskWriter{}, &errorOutput, arguments...)
		if !errors.Is(err, exitCodeOutcomeUnknown) || !strings.Contains(errorOutput.String(), expectedText) {
			t.Errorf("%s has error %v and message %q, expected exit code 4", commandLine, err, &errorOutput)
		}
	}
}

func TestEveryRejectionPrintsAJSONLine(t *testing.T) {
	s := newUserShell(t, fakecluster.GatewayOptions{})
	for commandLine, expected := range map[string]string{
		"hold --show 9 --section-id 0":                               `"hold","status":"show_not_found"`,
		"inventory block --show 1 --section Stalls --seat 0":         `"block","status":"label_not_found"`,
		"transfer ORDER --to-reservation GIFT --to-customer GIFT":    `"transfer","status":"reservation_not_found"`,
		"release ORDER --expired":                                    `"status":"reservation_not_found"`,
		"inventory raise-limit --table seats --limit 1":              `{"results":[{"operation":"raise_limit"`,
		"inventory set-class --show 9 --section-id 0 --accessible":   `{"results":[{"operation":"set_seat_class"`,
		"inventory move-allocation --show 9 --from fans --to public": `{"results":[{"operation":"move_allocation"`,
		"lookup --show 9": `{"error":"show_not_found"`,
	} {
		s.expect(exitCodeRejected, commandLine+" --json", expected)
	}
}

func TestWholeReservationPrintsOnlyTheSeatsOfItsResult(t *testing.T) {
	for _, quantity := range []string{"1", "63", "64"} {
		cluster, id := fakecluster.New(t), reservation.ID{0: 1}
		swapSeat := sync.OnceFunc(func() {
			cluster.Execute(multibatch.NewKeyedBatch("", "swap", eventview.ViewEventBytes([]reservation.Event{
				reservation.NewRelease(reservation.Seats{Show: 1, Seat: 100, Quantity: 1}, id),
				reservation.NewHold(reservation.Seats{Show: 1, Seat: 120, Quantity: 1}, id, reservation.ID{}, 0),
			})))
		})
		options := fakecluster.GatewayOptions{ChooseFault: func(request wire.ClientRequest) (fault fakecluster.Fault) {
			if hasOperation(request, reservation.OperationConfirmReservation) {
				swapSeat()
			}
			return fault
		}}
		s, flag := userShell{t, cluster.StartGateway(t, options).Address}, " --reservation "+id.String()
		s.expect(0, "hold --show 1 --section-id 0 --seat-index 0 --quantity "+quantity+flag)
		s.expect(0, "hold --show 1 --section Stalls --row F --seat 1"+flag)
		var output strings.Builder
		err := executeArguments(t, &output, io.Discard, strings.Fields("confirm --addresses "+s.address+flag)...)
		if err != nil || strings.Contains(output.String(), "F-1") {
			t.Errorf("confirm has error %v and output\n%sexpected no seat F-1, which is free", err, &output)
		}
		s.expect(0, "refund"+flag, "G-1 free")
	}
}

func TestExtensionPrintsTheExpiryTimesOfAdjacentSeats(t *testing.T) {
	s := newUserShell(t, fakecluster.GatewayOptions{})
	s.expect(0, "hold ORDER --show 1 --section Stalls --row A --seat 1 --hold-timeout 1h")
	s.expect(0, "hold ORDER --show 1 --section Stalls --row A --seat 2 --hold-timeout 1m")
	s.expect(0, "extend ORDER --hold-timeout 5m", "2030-01-01T01:00:01Z", "2030-01-01T00:05:01Z")
}

func TestInterruptedSetClassHasAnUnknownOutcome(t *testing.T) {
	shell := newUserShell(t, fakecluster.GatewayOptions{})
	connection, err := client.Connect(t.Context(), client.Config{Addresses: []string{shell.address}})
	require.NoError(t, err)
	defer connection.Close()
	closed, err := client.New(client.Config{Addresses: []string{shell.address}})
	require.NoError(t, errors.Join(err, closed.Close()))
	event := jsonapi.Event{
		Operation: reservation.OperationSetSeatClass, Show: new(uint32(1)), SectionID: new(uint32(0)),
		SeatIndex: new(uint32(0)), IsAccessible: new(true),
	}
	events := slices.Repeat([]jsonapi.Event{event}, client.MaxEventCount)
	event.SectionID, event.Section = nil, "Stalls" // The second request fails in this lookup, before it is sent.
	session := &userSession{command: newRootCommand(), client: connection, service: jsonapi.NewService(closed)}
	session.command.SetOut(io.Discard)
	err = session.applyInRequests(t.Context(), append(events, event))
	require.ErrorIs(t, err, client.ErrOutcomeUnknown, "64 of 65")
}

func TestAppendWithFailedOutputNamesTheAppendedEvents(t *testing.T) {
	cluster := packlogtest.StartCluster(t, eventlogapp.NewApplication(), packlogtest.ClusterOptions{})
	var errorOutput strings.Builder
	err := executeArguments(t, fullDiskWriter{}, &errorOutput, "append", "a", "b", "--addresses",
		strings.Join(cluster.GetClientConfig().Addresses, ","))
	if !errors.Is(err, exitCodeOutcomeUnknown) || !strings.Contains(errorOutput.String(), "events 1 to 2") {
		t.Errorf("append has error %v and message %q, expected exit code 4 for events 1 to 2", err, &errorOutput)
	}
}
