package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/node/commands"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// userShell runs command lines in process against one gateway.
type userShell struct {
	t       *testing.T
	address string
}

func newUserShell(t *testing.T, options fakecluster.GatewayOptions) userShell {
	return userShell{t, fakecluster.New(t).StartGateway(t, options).Address}
}

// expect checks the exit code, and that the output with single spaces contains each part.
func (s userShell) expect(expectedCode commands.ExitCodeError, commandLine string, parts ...string) {
	s.t.Helper()
	commandLine = strings.NewReplacer("ORDER", exampleReservationFlag, "GIFT",
		strings.Repeat("7", 32)).Replace(commandLine)
	var output strings.Builder
	root := newRootCommand()
	root.SetOut(&output)
	root.SetErr(&output)
	root.SetArgs(append(strings.Fields(commandLine), "--addresses", s.address))
	err := root.ExecuteContext(s.t.Context())
	code, hasCode := errors.AsType[commands.ExitCodeError](err)
	if err != nil && !hasCode {
		code = 1
		output.WriteString(err.Error())
	}
	text := strings.Join(strings.Fields(output.String()), " ")
	for _, part := range append(parts, "") {
		if code != expectedCode || !strings.Contains(text, part) {
			s.t.Fatalf("packlog %s\nexit code %d with output\n%s\nexpected %d with %q", commandLine, code, &output,
				expectedCode, part)
		}
	}
}

func TestUserCommandsRunASale(t *testing.T) {
	s := newUserShell(t, fakecluster.GatewayOptions{})
	s.expect(0, "hold ORDER --show 1 --section Stalls --row B --seat 3,4,9 --user-data c0ffee",
		"hold ok 1 Stalls B-3 held", "B-9")
	s.expect(exitCodeRejected, "hold --show 1 --section Stalls --row B --seat 2,3", "linked_event_failed",
		"held by another reservation")
	s.expect(0, "hold ORDER --show 1 --section Lawn --quantity 2", "Lawn #0 to #1")
	s.expect(0, "hold --show 1 --section-id 0 --quantity 4 --json", `"seats":[{"row":"A","seat":"1"},`)
	s.expect(0, "extend ORDER --hold-timeout 1h", "2030-01-01T01:00:01Z")
	s.expect(0, "release ORDER --show 1 --section Stalls --row B --seat 9", "B-9 free")
	s.expect(0, "confirm ORDER", "B-3 to B-4 sold", "Lawn #0 to #1 sold")
	s.expect(0, "confirm ORDER", "confirm repeated")
	s.expect(exitCodeRejected, "release ORDER", "already_confirmed")
	s.expect(0, "lookup --show 1 --section Stalls --row B --seat 4", "Stalls B 4 23 sold 0b5e", "c0ffee00")
	s.expect(0, "lookup --show 1 --section Stalls --all-seats", "B 3 22 sold", "J 20 199 free")
	s.expect(0, "lookup --show 1", "sale open", "Stalls 0 seated 200 194 4 2 0", "Lawn 1 pool 1000 998 0 2 0")
	s.expect(0, "transfer ORDER --to-reservation GIFT --to-customer GIFT")
	s.expect(exitCodeRejected, "lookup ORDER", "reservation_not_found")
	s.expect(0, "lookup --reservation GIFT", "Stalls B 3 22 sold")
	s.expect(0, "transfer --reservation GIFT --to-reservation "+strings.Repeat("8", 32)+" --to-customer GIFT")
	giveBack := "transfer --reservation " + strings.Repeat("8", 32) + " --to-reservation GIFT --to-customer GIFT" +
		" --operation-id GIFT"
	s.expect(0, giveBack)
	s.expect(0, giveBack, "already_applied")
	s.expect(0, "refund --reservation GIFT", "B-3 to B-4 free")
}

func TestConfirmationWithAnUnknownLabelStaysRejected(t *testing.T) {
	s, path := newUserShell(t, fakecluster.GatewayOptions{}), filepath.Join(t.TempDir(), "venue.csv")
	const seats = " ORDER --show 1 --section Box --row A --seat 1"
	s.expect(exitCodeRejected, "confirm --operation-id GIFT"+seats, "label_not_found")
	require.NoError(t, os.WriteFile(path, []byte("section,row,seat\nBox,A,1\n"), 0o600))
	s.expect(0, "import --show 1 "+path)
	s.expect(0, "hold"+seats)
	s.expect(exitCodeRejected, "confirm --operation-id GIFT"+seats, "reservation_ended")
}

func TestAdminCommands(t *testing.T) {
	s := newUserShell(t, fakecluster.GatewayOptions{})
	s.expect(0, "inventory create-show --show 2 --customer-limit 2 --paused")
	s.expect(exitCodeRejected, "inventory create-show --show 1 --customer-limit 2 --paused", "show_conflict")
	s.expect(0, "inventory create-section --show 2 --section-id 0 --capacity 10 --row-length 5")
	s.expect(0, "inventory create-section --show 2 --section-id 4 --capacity 10 --pool")
	s.expect(0, "inventory set-capacity --show 2 --section-id 4 --capacity 30")
	s.expect(0, "inventory block --show 2 --section-id 0 --seat-index 0 --quantity 3")
	s.expect(0, "inventory unblock --show 2 --section-id 0 --seat-index 2")
	s.expect(exitCodeRejected, "hold --show 2 --section-id 0", "sale_paused")
	s.expect(0, "sale open --show 2")
	s.expect(exitCodeRejected, "hold --show 2 --section-id 0", "customer_id_required")
	s.expect(0, "lookup --show 2", "Each hold needs a customer ID")
	s.expect(1, "sale set-limits --show 2 --hold-limit 5m --allow-anonymous", "needs --customer-limit")
	s.expect(0, "sale set-limits --show 2 --customer-limit 2 --allow-anonymous")
	s.expect(exitCodeRejected, "hold --show 2 --section-id 0 --quantity 3", "customer_limit_exceeded")
	s.expect(0, "sale set-limits --show 2 --customer-limit 3 --hold-limit 5m")
	s.expect(0, "hold --show 2 --section-id 0 --quantity 3", "#2 to #4")
	s.expect(0, "sale close --show 2")
	s.expect(0, "lookup --show 2", "sale closed, customer limit 3, hold limit 5m0s", "0 seated 10 5 3 0 2", "4 pool 30")
}

func TestUserCommandsNameBadInput(t *testing.T) {
	s := newUserShell(t, fakecluster.GatewayOptions{})
	s.expect(1, "hold --section Stalls", `"show"`)
	s.expect(1, "hold --show 1 --section Stalls --quantity 70000", "--quantity", "0 to 65535")
	s.expect(1, "hold --show 1 --section Stalls --hold-timeout 600", "--hold-timeout", "15m")
	s.expect(1, "hold --show 1 --section Stalls --row B", "seat")
	s.expect(1, "confirm --reservation order-1", "order-1")
	s.expect(1, "confirm ORDER --show 1 --seat-index 0", "needs section")
	s.expect(1, "lookup ORDER --show 1", "excludes")
	s.expect(exitCodeRejected, "hold --show 1 --section Stall", `section "Stall" of show 1`)
}

func TestReleaseOfExpiredHoldsTakesAShow(t *testing.T) {
	cluster := fakecluster.New(t)
	s := userShell{t, cluster.StartGateway(t, fakecluster.GatewayOptions{}).Address}
	s.expect(0, "hold ORDER --show 1 --section Stalls --row A --seat 1 --hold-timeout 1m")
	s.expect(0, "hold ORDER --show 1 --section Stalls --row A --seat 2 --hold-timeout 24h")
	cluster.AdvanceTime(2 * time.Minute)
	s.expect(1, "release ORDER --expired --show 1 --section Stalls", "excludes the section")
	s.expect(exitCodeRejected, "release ORDER --expired --show 2")
	s.expect(0, "release ORDER --expired --show 1", "A-1 expired")
	s.expect(0, "confirm ORDER --show 1", "A-2 sold")
}

func TestOrderWithAnExpiredHoldIsSoldInPartOnlyOnPurpose(t *testing.T) {
	cluster := fakecluster.New(t)
	s := userShell{t, cluster.StartGateway(t, fakecluster.GatewayOptions{}).Address}
	s.expect(0, "hold ORDER --show 1 --section Stalls --row A --seat 1 --hold-timeout 1m")
	s.expect(0, "hold ORDER --show 1 --section Stalls --row A --seat 2 --hold-timeout 24h")
	s.expect(exitCodeRejected, "release ORDER --expired", "no expired hold")
	for range 3 {
		cluster.AdvanceTime(62 * time.Minute)
		s.expect(exitCodeRejected, "confirm ORDER", "hold_expired")
		s.expect(exitCodeRejected, "extend ORDER --hold-timeout 48h", "hold_expired")
	}
	s.expect(0, "release ORDER --expired", "A-1 expired")
	s.expect(exitCodeRejected, "confirm ORDER --customer GIFT", "customer_mismatch")
	s.expect(0, "confirm ORDER", "A-2 sold")
}

func TestAmbiguousFlagsChangeNothing(t *testing.T) {
	s := newUserShell(t, fakecluster.GatewayOptions{})
	s.expect(0, "hold ORDER --show 1 --section Stalls --row B --seat 3 --seat 4")
	s.expect(1, "release ORDER --seat=", "empty")
	s.expect(1, "release ORDER --section=", "empty")
	s.expect(1, "release ORDER --row=", "needs show")
	s.expect(1, "confirm ORDER --user-data=", "empty")
	s.expect(1, "confirm --reservation GIFT ORDER", "given twice")
	s.expect(1, "hold --show 1 --section Stalls --seat=", "empty")
	s.expect(1, "hold --show 1 --section Stalls --row A --seat 1 --row C --seat 2", "given twice")
	s.expect(1, "hold --show 1 --section Stalls --row A --seat 1,1", "repeated")
	s.expect(1, "hold --show 1 --section Stalls --row A --seat 1,5 --quantity 2", "lists 2 seats")
	s.expect(exitCodeRejected, "hold --show 1 --section Stalls --row A --seat 20 --quantity 2", `end of row "A"`)
	s.expect(0, "lookup --show 1", "Stalls 0 seated 200 198 2 0 0")
}

func writeManifest(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "venue.csv")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestImportReportsWhatItDidNotDo(t *testing.T) {
	s := newUserShell(t, fakecluster.GatewayOptions{})
	path := writeManifest(t, "section,row,seat,blocked,No\x1b[2Jte,\nStalls,A,1,yes,,x\nStalls,A,9\n")
	s.expect(0, "import --dry-run "+path, `"No\x1b[2Jte, column 6 (no header)"`, "aisles: 1, the first on line 3")
	s.expect(1, "import --dry-run --column row=Row --column row=Seat "+path, "once per column")
	s.expect(0, "hold ORDER --show 1 --section Stalls --row A --seat 1")
	s.expect(exitCodeRejected, "import --show 1 "+path, "held or sold: 1")
	s.expect(exitCodeRejected, "import --show 1 --customer-limit 2 "+path, "show_in_use")
	s.expect(0, "release ORDER")
	s.expect(0, "import --show 1 --paused --customer-limit 2 "+path)
	s.expect(0, "lookup --show 1", "sale paused, customer limit 2")
}

func TestTablesEscapeControlCharacters(t *testing.T) {
	var output strings.Builder
	table := userTable{headers: []string{"SECTION"}, rows: [][]string{{"Pit\x1b[2J"}, {"Café"}}}
	if err := table.write(&output); err != nil || output.String() != "SECTION\n\"Pit\\x1b[2J\"\nCafé\n" {
		t.Errorf("output is %q with error %v, expected an escaped label", output.String(), err)
	}
}

func TestUserCommandsReportTheOutcome(t *testing.T) {
	corrupting := newUserShell(t, fakecluster.GatewayOptions{ChooseFault: func(wire.ClientRequest) fakecluster.Fault {
		return fakecluster.FaultCorruptReply
	}})
	corrupting.expect(exitCodeOutcomeUnknown, "hold --show 1 --section-id 0 --seat-index 0",
		"repeat the command with --reservation")
	corrupting.expect(exitCodeNotApplied, "hold --show 1 --section-id 0")
	corrupting.expect(exitCodeNotApplied, "lookup --show 1")

	_, node := fakecluster.NewCredentials(t)
	newUserShell(t, fakecluster.GatewayOptions{Credentials: node}).expect(exitCodeNotApplied, "lookup --show 1",
		"expects TLS")
}

func TestEveryUserCommandHasAnExample(t *testing.T) {
	var checkCommand func(*cobra.Command)
	checkCommand = func(command *cobra.Command) {
		if !strings.Contains(command.Example, command.CommandPath()) {
			t.Errorf("%s has no example", command.CommandPath())
		}
		for _, subcommand := range command.Commands() {
			checkCommand(subcommand)
		}
	}
	for _, command := range newRootCommand().Commands() {
		if command.GroupID == groupUse {
			checkCommand(command)
		}
	}
}

func TestOrderThatSpansADeletedShowIsNotSoldInPart(t *testing.T) {
	s := newUserShell(t, fakecluster.GatewayOptions{})
	s.expect(0, "inventory create-show --show 2")
	s.expect(0, "inventory create-section --show 2 --section-id 0 --capacity 10")
	s.expect(0, "hold ORDER --show 1 --section Stalls --quantity 2")
	s.expect(0, "hold ORDER --show 2 --section-id 0 --quantity 2")
	s.expect(exitCodeRejected, "inventory delete-show --show 2 --force", "sale_not_closed", "packlog sale close")
	s.expect(0, "sale close --show 2")
	s.expect(0, "list shows", "1 open 2 none 168h0m0s 2 closed 1")
	s.expect(0, "inventory delete-show --show 2 --force")
	s.expect(exitCodeRejected, "inventory create-show --show 2", "show_deleted")
	s.expect(exitCodeRejected, "confirm ORDER", "hold_expired")
	s.expect(0, "lookup ORDER", "held", "expired")
	s.expect(0, "release ORDER --expired")
	s.expect(0, "confirm ORDER", "sold")
}
