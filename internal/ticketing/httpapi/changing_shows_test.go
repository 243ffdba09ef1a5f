package httpapi

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/reservation"
)

func TestShowsAreListedWhileOthersAreCreated(t *testing.T) {
	const firstShow, showCount, maxCreatedCount = 1000, 200, 100
	cluster, createdCount, listedCount := fakecluster.New(t), uint32(0), uint32(0)
	for offset := range uint32(showCount) {
		applyAsAdmin(t, cluster, reservation.NewCreateShow(firstShow+offset, 0))
	}
	c := newNodeCaller(t, cluster, newTogglingBackend(t, cluster, func(reservation.SaleState) []reservation.Event {
		createdCount = min(createdCount+1, maxCreatedCount)
		return []reservation.Event{reservation.NewCreateShow(firstShow-createdCount, 0)}
	}))
	for cursor := uint32(1); cursor != 0; {
		var page jsonapi.ShowPage
		require.NoError(t, json.Unmarshal([]byte(c.expect(200, fmt.Sprint("GET /v1/shows?cursor=", cursor), "", "")),
			&page))
		for _, show := range page.Shows {
			if show.ID == firstShow+listedCount {
				listedCount++
			} else if show.ID >= firstShow {
				t.Fatalf("show = %d, expected %d", show.ID, firstShow+listedCount)
			}
		}
		cursor = page.NextCursor
	}
	if listedCount != showCount || createdCount == maxCreatedCount {
		t.Errorf("%d shows are listed after %d creations, expected %d after fewer than %d",
			listedCount, createdCount, showCount, maxCreatedCount)
	}
}
