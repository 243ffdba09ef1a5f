package operations_test

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

// requireAttributions compares the operation, credential, class and operation ID of the changes in JSON lines.
func requireAttributions(t *testing.T, lines string, expected ...string) {
	t.Helper()
	var actual []string
	for line := range strings.Lines(lines) {
		var change map[string]any
		require.NoError(t, json.Unmarshal([]byte(line), &change))
		var values []string
		for _, key := range []string{"operation", "credential", "allocation", "price_level", "operation_id"} {
			if value, exists := change[key].(string); exists {
				values = append(values, value)
			}
		}
		if values != nil {
			actual = append(actual, strings.Join(values, " "))
		}
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("changes = %q, expected %q", actual, expected)
	}
}

func TestFeedNamesWhoDidWhatAlsoAfterARestore(t *testing.T) {
	t.Parallel()
	d, ctx := deployCluster(t, 3, 1), t.Context()
	d.waitForRulesVersion(wire.LatestRulesVersion)
	admin, order, payment := d.connectClient("admin"), reservation.NewID(), reservation.NewID()
	seats, firstSeat := reservation.Seats{Show: 1, Quantity: 2}, reservation.Seats{Show: 1, Quantity: 1}
	_, err := admin.ApplyAll(ctx, reservation.NewCreateShow(1, 0), reservation.NewCreateSection(1, 0, 2),
		reservation.NewSetSeatClass(seats, reservation.Class{PriceLevel: reservation.ClassName{'A'}}, false))
	require.NoError(t, err)
	_, err = d.connectClient("sales").Hold(ctx, seats, order, order, 600)
	require.NoError(t, err)
	d.callHTTP(200, "sales", "POST /v1/operations/confirm_reservation",
		fmt.Sprintf(`{"reservation_id":"%v","operation_id":"%v"}`, order, payment))
	_, err = admin.Apply(ctx, reservation.NewRefund(firstSeat, order))
	require.NoError(t, err)

	hold, confirmation := "hold sales public A", "confirm sales public A "+payment.String()
	for _, lines := range []string{d.runCommand(0, "tail"), d.callHTTP(200, "consumer", "GET /v1/changes", "")} {
		requireAttributions(t, lines, "create_show admin", "create_section admin", "set_seat_class admin A",
			hold, hold, confirmation, confirmation, "refund admin public A")
	}

	backupPath, restored := filepath.Join(d.directory, "sale.packlog"), initializeCluster(t, 3, 0)
	d.runCommand(0, "backup", backupPath)
	for _, id := range restored.cluster.GetNodeIDs() {
		arguments := []string{"restore", "--config", config.FileName, "--index", fmt.Sprint(id.Index), backupPath}
		if output, exitCode := runPacklog(t, restored.machines[id].directory, arguments...); exitCode != 0 {
			t.Fatalf("restore exited with %d:\n%s", exitCode, output)
		}
		restored.startNode(id)
	}
	restored.waitUntilHealthy()
	requireAttributions(t, restored.runCommand(0, "tail", "--from", "snapshot"), "confirm sales public A")
	refund := reservation.NewRefundReservation(order).WithOperationID(payment)
	_, err = restored.connectClient("admin").Apply(ctx, refund)
	require.NoError(t, err)
	requireAttributions(t, restored.runCommand(0, "tail", fromOldestFlag), "refund admin public A "+payment.String())
}
