package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

func TestRepeatedTransferOfAReservationLeavesLaterSeats(t *testing.T) {
	s := newUserShell(t, fakecluster.GatewayOptions{})
	const transfer = "transfer ORDER --to-reservation GIFT --to-customer GIFT"
	s.expect(0, "hold ORDER --show 1 --section Stalls --row A --seat 1,6")
	s.expect(0, "confirm ORDER --show 1 --section Stalls --row A --seat 1")
	s.expect(0, transfer, "A-1 sold")
	s.expect(0, "confirm ORDER")
	s.expect(exitCodeRejected, transfer, "--operation-id")
	s.expect(0, transfer+" --operation-id GIFT", "A-6 sold")
}

func TestExtensionOfAReservationPrintsEachExpiryTime(t *testing.T) {
	s := newUserShell(t, fakecluster.GatewayOptions{})
	s.expect(0, "hold ORDER --show 1 --section Stalls --hold-timeout 1m")
	s.expect(0, "hold ORDER --show 1 --section Lawn --hold-timeout 24h")
	s.expect(0, "extend ORDER --hold-timeout 1h", "2030-01-01T01:00:01Z", "2030-01-02T00:00:01Z")
}

func TestReleaseOfAReservationPrintsExpiredHolds(t *testing.T) {
	s := newUserShell(t, fakecluster.GatewayOptions{})
	s.expect(0, "inventory create-show --show 2")
	s.expect(0, "inventory create-section --show 2 --section-id 0 --capacity 10")
	s.expect(0, "hold ORDER --show 2 --section-id 0")
	s.expect(0, "hold ORDER --show 1 --section Stalls")
	s.expect(0, "sale close --show 2")
	s.expect(0, "inventory delete-show --show 2 --force")
	s.expect(0, "release ORDER", "A-1 free", "#0 expired")
}

func TestRedeliveredCommandWithLabelsReportsItsOperationID(t *testing.T) {
	shell := newUserShell(t, fakecluster.GatewayOptions{})
	const seats = " ORDER --show 2 --section S --row A --seat 1 --quantity 2"
	shell.expect(0, "import --show 2 "+writeManifest(t, "section,row,seat,aisle_before\nS,A,1,\nS,A,3,no\n"))
	shell.expect(0, "hold"+seats)
	shell.expect(0, "confirm --operation-id GIFT"+seats)
	shell.expect(0, "refund --operation-id GIFT"+seats)
	shell.expect(0, "import --show 2 "+writeManifest(t, "section,row,seat,aisle_before\nS,A,1,\nS,A,3,yes\n"))
	shell.expect(exitCodeRejected, "confirm --operation-id GIFT"+seats, "already_applied")
	shell.expect(0, "sale close --show 2")
	shell.expect(0, "inventory delete-show --show 2")
	shell.expect(exitCodeOutcomeUnknown, "refund --operation-id GIFT"+seats, "this operation ID was applied")
	shell.expect(exitCodeRejected, "release --operation-id GIFT"+seats, "show")
}

// The command selects its seats from the current state, so the repetition has other events than the first request.
func TestKnownBugRepeatedTransferOfAReservationConflicts(t *testing.T) {
	s := newUserShell(t, fakecluster.GatewayOptions{})
	id := strings.Repeat("7", 32)
	transfer := fmt.Sprintf("transfer %s --to-reservation %[2]s --to-customer %[2]s --operation-id %[2]s",
		exampleReservationFlag, id)
	s.expect(0, "hold ORDER --show 1 --section Stalls --row A --seat 1,6")
	s.expect(0, "confirm ORDER --show 1 --section Stalls --row A --seat 1")
	s.expect(0, transfer, "A-1 sold")
	s.expect(exitCodeRejected, transfer)
	var output strings.Builder
	root := newRootCommand()
	root.SetOut(&output)
	root.SetErr(&output)
	root.SetArgs(append(strings.Fields(transfer), "--addresses", s.address))
	var violation error
	if err := root.ExecuteContext(t.Context()); !strings.Contains(output.String(), "already_applied") {
		violation = fmt.Errorf("the output is %q, expected already_applied: %w", &output, err)
	}
	knownbug.ExpectFailure(t, violation)
}
