package httpapi

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

func TestKeyedRejectionOfALabelIsFinal(t *testing.T) {
	searchBody := `{"show":1,"quantity":2,"reservation_id":"` + orderID + `",%s}`
	const searchPath = operationsPath + "hold_best_available"
	for _, test := range []struct{ expectedError, path, body, showID, manifest string }{
		{"show_not_found", holdPath, strings.Replace(seatsBody, `"show":1`, `"show":5`, 1), "5",
			"section,row,seat\nStalls,B,3\nStalls,B,4\n"},
		{"label_not_found", holdPath, strings.Replace(seatsBody, "Stalls", "Box", 1), "1",
			"section,row,seat\nBox,B,3\nBox,B,4\n"},
		{"section_not_found", searchPath, fmt.Sprintf(searchBody, `"section_ids":[2,0]`), "1",
			"section,row,seat\nBox,B,3\nBox,B,4\n"},
		{"class_not_found", searchPath, fmt.Sprintf(searchBody, `"section_id":0,"price_levels":["Gold","Silver"]`), "1",
			"section,row,seat,price_level\nStalls,B,3,Gold\nStalls,B,4,Gold\nStalls,B,5,Silver\n"},
	} {
		t.Run(test.expectedError, func(t *testing.T) {
			cluster := fakecluster.New(t)
			c := newNodeCaller(t, cluster, cluster)
			first := c.expect(404, test.path, "key", test.body, test.expectedError, `"final":true`)
			c.expect(404, test.path, "key", test.body, first)
			c.expect(200, "POST /v1/shows/"+test.showID+"/manifest", "", test.manifest)
			for _, node := range []caller{c, newNodeCaller(t, cluster, cluster)} {
				node.expect(404, test.path, "key", addFields(test.body, `"timeout_seconds":0`), test.expectedError,
					`"outcome":"not_applied"`, `"final":true`)
				node.expect(422, test.path, "key", strings.Replace(test.body, orderID, nextOrderID, 1))
			}
			c.expect(404, "GET /v1/reservations/"+orderID, "", "")
			c.expect(200, test.path, "new key", test.body, `"status":"ok"`)
		})
	}
}

func TestKeyedRejectionKeepsItsStatus(t *testing.T) {
	cluster, c := newRowZCluster(t)
	applyAsAdmin(t, cluster, newRowZLabel(t, 201, "5", true))
	c.expect(404, operationsPath+"confirm", "key", rowZBody, "seat_not_found")
	applyAsAdmin(t, cluster, newRowZLabel(t, 201, "5", false))
	c.expect(404, operationsPath+"confirm", "key", rowZBody, "seat_not_found")
	c.expect(200, "GET /v1/shows/1/sections/Stalls", "", "", `"held":2`)
	deleteSampleShow(t, cluster)
	c.expect(404, operationsPath+"confirm", "key", rowZBody, "seat_not_found")
}

// newScopedCaller is newNodeCaller with a sales credential that has scope.
func newScopedCaller(t *testing.T, cluster *fakecluster.Cluster, scope credentials.Scope) caller {
	directory, _ := fakecluster.NewCredentials(t)
	editor, err := credentials.OpenEditor(directory)
	require.NoError(t, err)
	require.NoError(t, editor.AddCredentials([]string{"kiosk"}, credentials.RoleSales, 0,
		credentials.Policy{Scope: scope}))
	require.NoError(t, editor.Close())
	options := newNodeOptions(t, cluster, cluster)
	options.Credentials, err = credentials.LoadNode(directory, config.NewReplicaID(0))
	require.NoError(t, err)
	return caller{t, NewHandler(options), loadCredential(t, directory, "kiosk").Token}
}

func TestScopeChangesNoAnswerToARedelivery(t *testing.T) {
	for name, scope := range map[string]credentials.Scope{
		"shows": {Shows: []uint32{1}}, "operations": {Operations: []string{"hold", "confirm", "refund"}},
		"allocations": {Allocations: []string{"public"}}, "own reservations": {IsOwnerOnly: true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := fakecluster.New(t)
			applyAsAdmin(t, cluster, reservation.NewSetCapacity(1, 0, 202), newRowZLabel(t, 200, "3", true),
				newRowZLabel(t, 201, "5", false))
			c, refund := newScopedCaller(t, cluster, scope), addOperationID(rowZBody, 1)
			mistyped := strings.Replace(refund, `"Z"`, `"Y"`, 1)
			c.expect(404, operationsPath+"refund", "mistyped", mistyped, "label_not_found")
			c.expect(404, operationsPath+"refund", "", mistyped, "label_not_found")
			c.expect(200, holdPath, "", rowZBody)
			c.expect(200, operationsPath+"confirm", "key", rowZBody)
			c.expect(200, operationsPath+"refund", "", refund)

			applyAsAdmin(t, cluster, reservation.NewSetCapacity(1, 0, 200))
			c.expect(409, holdPath, "", rowZBody, "reservation_ended")
			c.expect(409, operationsPath+"confirm", "", rowZBody, "operation_id_required")
			deleteSampleShow(t, cluster)
			c = newScopedCaller(t, cluster, scope) // It has cached no label.
			c.expect(200, operationsPath+"confirm", "key", rowZBody, `"status":"ok"`)
			c.expect(200, operationsPath+"refund", "", refund, "already_applied")
		})
	}
}
