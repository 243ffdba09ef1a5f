package main

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
)

const rangeHeader = "section,row,first_seat,last_seat,seat_increment\n"

// importManifest loads text into show 2.
func (s userShell) importManifest(text string, parts ...string) {
	s.t.Helper()
	s.expect(0, "import --show 2 "+writeManifest(s.t, text), parts...)
}

func TestQuantityDoesNotTakeIndexOrderForSeatOrder(t *testing.T) {
	s := newUserShell(t, fakecluster.GatewayOptions{})
	s.importManifest(rangeHeader + "S,A,3,6\nS,A,9,10\n")
	s.importManifest(rangeHeader + "S,A,1,12\n")
	const row = " --show 2 --section S --row A "
	for _, command := range []string{
		"hold", "inventory block", "inventory unblock", "confirm ORDER", "release ORDER", "refund ORDER",
		"extend ORDER --hold-timeout 1h", "transfer ORDER --to-reservation GIFT --to-customer GIFT",
	} {
		s.expect(exitCodeRejected, command+row+"--seat 1 --quantity 4", `seat "7" is not next to seat "2"`)
	}
	s.expect(0, "lookup --show 2", "S 0 seated 12 12 0 0 0")
	s.expect(0, "hold"+row+"--seat 3 --quantity 4", "A-3 to A-6 held")
}

func TestQuantityFollowsTheLatestImportedOrder(t *testing.T) {
	s := newUserShell(t, fakecluster.GatewayOptions{})
	const unchangedRows = "S,B,1,5,2\nS,B,2,6,2\nS,C,3,1\nS,D,1,2\nS,D,3,4\n"
	s.importManifest(rangeHeader + unchangedRows + "S,A,1,5,2\n")
	s.importManifest(rangeHeader + unchangedRows + "S,A,1,6\n")
	const hold = "hold --show 2 --section S --quantity 3 "
	s.expect(exitCodeRejected, hold+"--row A --seat 1", `seat "3" is not next to seat "1"`)
	s.expect(0, hold+"--row B --seat 1", "B-1, B-3, B-5 held")
	s.expect(0, hold+"--row C --seat 3", "C-3, C-2, C-1 held")
	s.expect(0, hold+"--row D --seat 1", "D-1 to D-3 held")
}

func TestOutputNamesTheSeatsOfAnIndexRange(t *testing.T) {
	s := newUserShell(t, fakecluster.GatewayOptions{})
	s.importManifest(rangeHeader + "S,A,3,6\nS,A,9,10\n")
	s.importManifest(rangeHeader + "S,A,1,12\nS,B,13,14\n")
	const expectedSeats = "A-1 to A-2, A-7 to A-8, A-11 to A-12, B-13"
	s.expect(0, "hold ORDER --show 2 --section S --seat-index 6 --quantity 7", expectedSeats+" held")
	s.expect(0, "confirm ORDER", expectedSeats+" sold")
}

func TestImportReportsNeighborsThatBestAvailableSeparates(t *testing.T) {
	s := newUserShell(t, fakecluster.GatewayOptions{})
	s.importManifest(rangeHeader + "S,A,3,6\nS,A,9,10\n")
	s.importManifest(rangeHeader+"S,A,1,12\n", "that best available does not hold together: 4")
}

func TestOmittedSeatLosesAReplacedNeighbor(t *testing.T) {
	s := newUserShell(t, fakecluster.GatewayOptions{})
	s.importManifest(rangeHeader + "S,A,1,5,2\n")
	s.importManifest(rangeHeader + "S,A,1,4\n")
	s.expect(exitCodeRejected, "hold --show 2 --section S --quantity 2", "no_adjacent_seats")
}

func TestImportWithBlockedNo(t *testing.T) {
	s := newUserShell(t, fakecluster.GatewayOptions{})
	const header = "section,row,first_seat,last_seat,blocked\n"
	s.importManifest(header + "S,A,1,70,no\nS,B,1,6,yes\n")
	s.expect(0, "hold --show 2 --section S --row A --seat 1")
	command := "import --show 2 " +
		writeManifest(t, header+"S,A,1,70,no\nS,B,1,3,no\nS,B,4,5,\nS,B,6,6,yes\nS,C,1,4,no\n")
	s.expect(exitCodeRejected, command, "blocked=no that stay blocked: 3, the first on line 3", "--unblock")
	s.expect(0, "lookup --show 2", "S 0 seated 80 73 1 0 6")
	s.expect(0, command+" --unblock", "unblocked seats: 3", "stay blocked because their blocked cell is empty: 2")
	s.expect(0, "lookup --show 2", "S 0 seated 80 76 1 0 3")
	s.expect(0, command)
}

func TestRejectedImportPrintsJSON(t *testing.T) {
	s := newUserShell(t, fakecluster.GatewayOptions{})
	s.expect(0, "hold --show 1 --section Stalls")
	s.expect(exitCodeRejected, "import --json --show 1 --customer-limit 4 "+
		writeManifest(t, "section,capacity\nPit,10\n"), `"error":"show_in_use"`)
}
