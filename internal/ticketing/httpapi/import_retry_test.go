package httpapi

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

const (
	importPath   = "POST /v1/shows/5/manifest"
	lawnManifest = "section,capacity\nLawn,500\n"
	// decomposedName has an acute accent as a combining character.
	decomposedName     = "Cafe\u0301"
	decomposedManifest = "section,row,seat,price_level\n" +
		decomposedName + "," + decomposedName + ",1," + decomposedName
)

func TestKeyedImportAppliesOnce(t *testing.T) {
	cluster := fakecluster.New(t)
	c := newCaller(t, cluster)
	c.expect(200, importPath+"?paused=true", "key", lawnManifest)
	c.expect(200, "POST /v1/operations/set_capacity", "", `{"show":5,"section":"Lawn","capacity":300}`)
	c.expect(200, "POST /v1/operations/set_sale_state", "", `{"show":5,"sale_state":"open"}`)
	newCaller(t, cluster).expect(200, importPath+"?paused=true", "key", lawnManifest)
	c.expect(422, importPath, "key", lawnManifest, "idempotency_key_conflict")
	c.expect(422, importPath+"?paused=true", "key", lawnManifest+"Pit,1\n", "idempotency_key_conflict")
	c.expect(200, "GET /v1/shows/5", "", "", `"sale_state":"open"`, `"capacity":300`)
}

func TestKeyedImportWithABlockConflictAppliesOnce(t *testing.T) {
	const header = "section,first_seat,last_seat,capacity,blocked\n"
	const manifest = header + "S,1,1,,yes\nS,2,400,,no\nLawn,,,500,\n"
	cluster := fakecluster.New(t)
	c := newCaller(t, cluster)
	c.expect(200, importPath, "", header+"S,1,1,,\nS,2,400,,yes\n")
	c.expect(200, holdPath, "", `{"show":5,"section":"S","seat":"1","reservation_id":"`+orderID+`"}`)
	response := c.expect(409, importPath+"?paused=true", "key", manifest, `"taken_blocked_seat_count":1`,
		`"block_conflict_count":399`)
	c.expect(200, "POST /v1/operations/set_capacity", "", `{"show":5,"section":"Lawn","capacity":300}`)
	newCaller(t, cluster).expect(409, importPath+"?paused=true", "key", manifest, response)
	c.expect(200, "GET /v1/shows/5", "", "", `"capacity":300`)
}

func TestImportKeepsAndNamesAChangedCapacity(t *testing.T) {
	const conflict = `"conflicts":[{"line":2,"section":"Lawn","column":"capacity","show_value":"300"`
	c := newCaller(t, fakecluster.New(t))
	c.expect(200, importPath, "", lawnManifest)
	c.expect(200, "POST /v1/operations/set_capacity", "", `{"show":5,"section":"Lawn","capacity":300}`)
	c.expect(200, importPath+"?dry_run=true", "", lawnManifest, conflict)
	response := c.expect(409, importPath, "key", lawnManifest+"Pit,1\n", conflict, `"created_section_count":1`)
	c.expect(409, importPath, "key", lawnManifest+"Pit,1\n", response)
	c.expect(200, "GET /v1/shows/5", "", "", `"capacity":300`)
	c.expect(200, importPath+"?overwrite=true", "", lawnManifest, `"resized_pool_count":1`)
}

func TestKeyedImportRetryRepeatsTheFirstReport(t *testing.T) {
	cluster, responses := fakecluster.New(t), map[string]string{}
	const header = "section,first_seat,last_seat,capacity,blocked\n"
	for range 2 {
		for index, lines := range []string{"S,1,3,,yes\nLawn,,,5,", "S,2,7,,\nLawn,,,6,", "T,1,70000,,"} {
			path, key := fmt.Sprint(importPath, "?overwrite=true&paused=", index == 1), fmt.Sprint("key", index)
			response := newCaller(t, cluster).expect(200, path, key, header+lines)
			if first, isRetry := responses[key]; isRetry && response != first {
				t.Errorf("second response = %s, expected %s", response, first)
			}
			responses[key] = response
		}
	}
}

func TestKeyedImportKeepsItsReportBesideAnotherImport(t *testing.T) {
	cluster, hasInterfered := fakecluster.New(t), false
	c := newNodeCaller(t, cluster, backendFunc(func(batch multibatch.Batch, complete func(multibatch.Reply, error)) {
		readsReport := batch.Kind == multibatch.KindKeyedRequest && !batch.IsKeyLookup && batch.GetEventCount() > 1
		if readsReport && !hasInterfered {
			hasInterfered = true
			newCaller(t, cluster).expect(200, importPath, "other", lawnManifest)
		}
		cluster.Submit(gateway.Sender{}, batch, complete)
	}))
	c.expect(200, importPath, "key", lawnManifest, c.expect(200, importPath, "key", lawnManifest))
	if !hasInterfered {
		t.Error("the import has made no keyed lookup of its report")
	}
}

func TestImportLimitsTheSeatCountInANode(t *testing.T) {
	newCaller(t, fakecluster.New(t)).expect(400, importPath+"?dry_run=true", "",
		"section,first_seat,last_seat\nS,1,1\nT,1,1048576\n", "the manifest exceeds the limit of 1048576 seats")
}

func TestDecomposedNamesOfAManifestAreFound(t *testing.T) {
	cluster := fakecluster.New(t)
	c := newCaller(t, cluster)
	c.expect(200, importPath, "", decomposedManifest)
	c.expect(200, holdPath, "", strings.ReplaceAll(
		`{"show":5,"section":"$","row":"$","seat":"1","price_level":"$","reservation_id":"`+orderID+`"}`,
		"$", decomposedName))
	operations := client.NewOperations(NewQuerySubmitter(cluster))
	if _, err := operations.ResolveSeat(t.Context(), 5, 0, decomposedName, "1"); err != nil {
		t.Error(err)
	}

	seat := `{"show":1,"section_id":0,"seat_index":0,"price_level":"` + decomposedName + `"`
	c.expect(200, "POST /v1/operations/set_seat_class", "", seat+"}")
	c.expect(200, holdPath, "", seat+`,"reservation_id":"`+nextOrderID+`"}`)
}

func TestBinaryEventsFindDecomposedNames(t *testing.T) {
	cluster := fakecluster.New(t)
	newCaller(t, cluster).expect(200, importPath, "", decomposedManifest+"\nS,A,1,Gold")
	var class reservation.Class
	var label reservation.Label
	copy(class.PriceLevel[:], decomposedName)
	copy(label[:], decomposedName)
	operations := client.NewOperations(NewQuerySubmitter(cluster))
	_, err := operations.ReadAll(t.Context(), []reservation.Event{
		reservation.NewLookupAvailability(5, 0).WithClass(class), reservation.NewResolveSectionLabel(5, label),
	})
	require.NoError(t, err)

	search := reservation.NewHoldBestAvailable(5, 0, 1, reservation.ID{1}, reservation.ID{1}, 0)
	gold := reservation.Class{PriceLevel: reservation.ClassName{'G', 'o', 'l', 'd'}}
	searches := []reservation.Event{search.WithClass(class), search.WithClass(gold)}
	require.NoError(t, operations.CheckSearchClasses(t.Context(), searches))
}
