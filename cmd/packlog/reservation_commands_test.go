package main

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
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
	shell.expect(0, "confirm --operation-id GIFT"+seats, "already_applied")
	shell.expect(0, "sale close --show 2")
	shell.expect(0, "inventory delete-show --show 2")
	shell.expect(exitCodeOutcomeUnknown, "refund --operation-id GIFT"+seats, "this operation ID was applied")
	shell.expect(exitCodeRejected, "release --operation-id GIFT"+seats, "show")
}

func TestRepeatedTransferOfAReservationIsAlreadyApplied(t *testing.T) {
	s := newUserShell(t, fakecluster.GatewayOptions{})
	const transfer = "transfer ORDER --to-reservation GIFT --to-customer GIFT --operation-id GIFT"
	s.expect(0, "hold ORDER --show 1 --section Stalls --row A --seat 1,6")
	s.expect(0, "confirm ORDER --show 1 --section Stalls --row A --seat 1")
	s.expect(0, transfer, "A-1 sold")
	s.expect(0, transfer, "already_applied")
	s.expect(0, "release ORDER")
	s.expect(0, transfer, "already_applied")
	s.expect(exitCodeRejected, transfer+" --user-data 01", "operation_id_conflict")
}

func TestSecondTransferOfReturnedSeatsNeedsAnOperationID(t *testing.T) {
	s := userShell{t, fakecluster.New(t).StartGateway(t, fakecluster.GatewayOptions{}).Address}
	const transfer = "transfer ORDER --to-reservation GIFT --to-customer GIFT"
	s.expect(0, "hold ORDER --show 1 --section Stalls --row A --seat 1,6")
	s.expect(0, "confirm ORDER")
	s.expect(0, transfer, "A-1 sold")
	s.expect(0, "transfer --reservation GIFT --to-customer GIFT --to-reservation "+
		strings.Fields(exampleReservationFlag)[1])
	s.expect(exitCodeRejected, transfer, "transfer operation_id_required", "--operation-id")
	s.expect(0, transfer+" --operation-id GIFT", "A-1 sold", "A-6 sold")
}
