package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/commands"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestPresaleFromAManifest(t *testing.T) {
	s, path := newUserShell(t, fakecluster.GatewayOptions{}), filepath.Join(t.TempDir(), "venue.csv")
	flags := ""
	importLines := func(expectedCode commands.ExitCodeError, lines string, parts ...string) {
		t.Helper()
		const header = "section,row,first_seat,last_seat,capacity,allocation,price_level,accessible\n"
		require.NoError(t, os.WriteFile(path, []byte(header+lines), 0o600))
		s.expect(expectedCode, "import --show 2 --customer-limit 8 --allow-anonymous "+flags+path, parts...)
	}
	importLines(0, "Stalls,A,1,2,,presale,Gold,yes\nStalls,B,1,4,,,Gold,\nCircle,A,1,4,,presale,Silver,\n"+
		"Pit,,,,70,Public,Standing,\nPit,,,,30,presale,Standing,\n")
	s.expect(0, "sale set-limit-scope --show 2 --limit-group 7 --count-transfers")
	s.expect(0, "sale pause --show 2 --allocation public")
	s.expect(0, "sale open --show 2 --allocation presale")
	s.expect(0, "lookup --show 2", "public: sale paused", "presale: sale open", "Limit group 7", "Pit 2 pool 100")
	s.expect(exitCodeRejected, "hold --show 2 --section Stalls", "sale_paused")
	const search = "hold ORDER --show 2 --sections Stalls,Circle --quantity 2 --allocation presale"
	s.expect(exitCodeRejected, search+" --price-level gold,Silver", "class_not_found", `"gold"`)
	s.expect(0, search+" --price-level Gold,Silver", "ok 2 Circle A-1 to A-2")
	s.expect(0, search+" --price-level Gold,Silver", "repeated 2 Circle A-1 to A-2")
	s.expect(0, search+" --line-index 1 --accessible", "ok 2 Stalls A-1 to A-2")
	s.expect(exitCodeRejected, search+" --line-index 2 --price-level gold", "class_not_found")
	s.expect(1, search+" --row A --seat 1", "does not take seat")
	s.expect(0, "hold --show 2 --section Pit --quantity 5 --allocation presale --price-level Standing")
	s.expect(0, "inventory set-capacity --show 2 --section Pit --allocation presale --capacity 90")
	s.expect(0, "lookup --show 2 --section Pit --allocation public", "pool 10 10 0")

	for _, flags = range []string{"--dry-run ", ""} {
		importLines(exitCodeRejected, "Pit,,,,40,artist,,\nPit,,,,20,presale,,\n", "--overwrite",
			`line 2: section "Pit": capacity of allocation "presale" is "90" in the show and "20" in the manifest`)
		s.expect(0, "lookup --show 2 --section Pit --allocation presale", "pool 90 85 5")
	}
	flags = "--overwrite "
	importLines(0, "Pit,,,,40,artist,,\nPit,,,,20,presale,,\n")
	s.expect(0, "lookup --show 2 --section Pit --allocation presale", "pool 20 15 5")
	importLines(1, "Pit,,,,100,public,,\nPit,,,,4,presale,,\n", "5 tickets are held or sold")
	importLines(1, "Pit,,,,1,presale,,\nPit,,,,1,presale,,\n", "one per allocation")
	importLines(1, "Box,A,1,2,,,Gold,\nBox,B,1,2,,,GOLD,\n", "use one spelling")

	s.expect(0, "inventory move-allocation --show 2 --from presale --to public")
	s.expect(0, "inventory set-class --show 2 --section Circle --price-level Bronze")
	s.expect(0, "inventory set-class --show 2 --section Stalls --row A --seat 2 --accessible=false")
	s.expect(0, "lookup --show 2 --section Circle --all-seats", "held presale Bronze", "A 3 2 free public Bronze")
	s.expect(0, "lookup --show 2 --section Stalls --all-seats", "0 held presale Gold true", "1 held presale Gold -")
	s.expect(0, "lookup --show 2 --section Pit --allocation public", "pool 15 15 0")
}

func TestCancelledShowIsRefundedByReservation(t *testing.T) {
	s := newUserShell(t, fakecluster.GatewayOptions{})
	s.expect(0, "inventory create-show --show 2")
	s.expect(0, "inventory create-section --show 2 --section-id 0 --capacity 10")
	s.expect(0, "hold ORDER --show 1 --section Stalls --quantity 2")
	s.expect(0, "confirm ORDER", "confirm ok 1 Stalls A-1 to A-2 sold")
	s.expect(0, "hold ORDER --show 2 --section-id 0")
	s.expect(exitCodeRejected, "confirm ORDER", "operation_id_required")
	s.expect(0, "confirm ORDER --operation-id GIFT", "#0 sold")
	s.expect(0, "sale cancel --show 2")
	s.expect(exitCodeRejected, "transfer ORDER --to-reservation GIFT --to-customer GIFT", "show_cancelled")
	s.expect(0, "refund ORDER --show 2", "refund ok 2 #0 #0 free")
	s.expect(0, "lookup ORDER", "Stalls A 2 1 sold")
}

func TestCommandOfSeveralRequestsPrintsOneJSONValue(t *testing.T) {
	s := newUserShell(t, fakecluster.GatewayOptions{})
	s.expect(0, "inventory create-section --show 1 --section-id 5 --capacity 4097")
	const setClass = "inventory set-class --show 1 --section-id 5 --price-level Gold"
	s.expect(0, setClass+" --seat-index 4096")
	s.expect(0, setClass+" --json", `{"results":[{"operation":"set_seat_class","status":"ok","show":1,"section_id":5,`+
		`"sequence":223},{"operation":"set_seat_class","status":"repeated","show":1,"section_id":5,"sequence":287}]}`)
}

func TestClassCommandWithoutSeatsIsRejected(t *testing.T) {
	s := newUserShell(t, fakecluster.GatewayOptions{})
	s.expect(0, "inventory create-show --show 2")
	s.expect(exitCodeRejected, "inventory move-allocation --show 2 --from missing --to public --json",
		`"move_allocation","status":"section_not_found"`)
	s.expect(0, "inventory create-section --show 2 --section-id 0 --capacity 0")
	s.expect(exitCodeRejected, "inventory set-class --show 2 --section-id 0 --price-level Gold --json",
		`"set_seat_class","status":"seat_not_found"`)
}

func TestHoldWithoutASectionSearchesTheShow(t *testing.T) {
	s, path := newUserShell(t, fakecluster.GatewayOptions{}), filepath.Join(t.TempDir(), "venue.csv")
	const manifest = "section,row,first_seat,last_seat,price_level\n" +
		"Stalls,A,1,2,Gold\nCircle,A,1,2,Silver\nBox,A,1,4,Gold\n"
	require.NoError(t, os.WriteFile(path, []byte(manifest), 0o600))
	s.expect(0, "import --show 2 "+path)
	s.expect(0, "inventory set-ranking --show 2 --section Box --rank 1 --group boxes")
	s.expect(0, "inventory set-ranking --show 2 --section Box --rank 2") // An omitted flag keeps its setting.
	s.expect(0, "inventory set-ranking --show 2 --section Box --group boxes")
	s.expect(1, "inventory set-ranking --show 2 --section Box", "rank")
	s.expect(0, "inventory set-ranking --show 2 --section Circle --group box")
	s.expect(0, "inventory set-ranking --show 2 --section Circle --no-group")
	const search = "hold --show 2 --quantity 2 "
	s.expect(exitCodeRejected, search+"--price-level gold,Silver", "class_not_found")
	s.expect(exitCodeRejected, search+"--section-group box", "section_not_found")
	s.expect(1, search+"--row A --seat 1", "section")
	s.expect(1, search+"--section=", "section")
	s.expect(1, search+"--section Stalls --section-group boxes", "section_group")
	s.expect(1, search+"--first-section Circle", "last_section")
	s.expect(0, search+"ORDER --price-level Silver,Gold", "ok 2 Box A-1 to A-2")
	s.expect(0, search+"ORDER --price-level Silver,Gold", "repeated 2 Box A-1 to A-2")
	s.expect(0, search+"--first-section Stalls --last-section-id 1", "ok 2 Stalls A-1 to A-2")
	s.expect(0, search+"--section-group boxes", "ok 2 Box A-3 to A-4")
	s.expect(exitCodeRejected, search+"--price-level Gold", "temporarily_held")
}
