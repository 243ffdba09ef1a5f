package interfaces

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

const stadiumSectionCapacity = 1000

func formatStadiumManifest(sectionCount int) string {
	lines := []string{"section,row,first_seat,last_seat"}
	for row := range sectionCount * stadiumSectionCapacity / 25 {
		lines = append(lines, fmt.Sprintf("Block %d,%d,1,25", row/40, 1+row%40))
	}
	return strings.Join(lines, "\n")
}

// holdEverySeat gives each pair of seats its own reservation and customer.
func holdEverySeat(b *testing.B, session *client.Client, show, sectionCount uint32) {
	var group errgroup.Group
	group.SetLimit(32)
	for first := uint32(0); first < sectionCount*stadiumSectionCapacity; first += 100 {
		var events []reservation.Event
		for index := first; index < first+100; index += 2 {
			seats, id := reservation.Seats{Show: show, Quantity: 2}, reservation.NewID()
			seats.Section, seats.Seat = index/stadiumSectionCapacity, index%stadiumSectionCapacity
			events = append(events, reservation.NewHold(seats, id, id, 0))
		}
		group.Go(func() error {
			_, err := session.ApplyAll(b.Context(), events...)
			return err
		})
	}
	require.NoError(b, group.Wait())
}

// BenchmarkHTTPReads times each route on a full show of 1,000, 50,000 and 1,000,000 seats.
func BenchmarkHTTPReads(b *testing.B) {
	cluster, session := startArena(b, false)
	callRoute := func(b *testing.B, method, path, body string) {
		url := "http://" + cluster.Config.Gateways[0].HTTPAddress + path
		request, err := http.NewRequestWithContext(b.Context(), method, url, strings.NewReader(body))
		require.NoError(b, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(b, err)
		defer response.Body.Close()
		content, err := io.ReadAll(io.LimitReader(response.Body, 500))
		if err != nil || response.StatusCode != http.StatusOK {
			b.Fatalf("%s: status %d, error %v and body %s", path, response.StatusCode, err, content)
		}
		size, err := io.Copy(io.Discard, response.Body)
		require.NoError(b, err)
		b.ReportMetric(float64(size)+float64(len(content)), "bytes")
	}
	show := uint32(100)
	for _, sectionCount := range []int{1, 50, 1000} {
		suffix := fmt.Sprint("/seats=", sectionCount*stadiumSectionCapacity)
		b.Run("import"+suffix, func(b *testing.B) {
			for b.Loop() {
				show++
				callRoute(b, http.MethodPost, fmt.Sprintf("/v1/shows/%d/manifest", show),
					formatStadiumManifest(sectionCount))
			}
		})
		holdEverySeat(b, session, show, uint32(sectionCount))
		for _, route := range [][2]string{
			{"shows", "/v1/shows"},
			{"seat_map", "/v1/shows/SHOW/seat-map"},
			{"layout", "/v1/shows/SHOW/layout"},
			{"reservations", "/v1/shows/SHOW/reservations?limit=1000"},
			{"tickets", "/v1/customers/" + reservation.NewID().String() + "/tickets"},
			{"snapshot", "/v1/changes?from=snapshot&show=SHOW"},
			{"snapshot_with_labels", "/v1/changes?from=snapshot&show=SHOW&labels=true"},
		} {
			b.Run(route[0]+suffix, func(b *testing.B) {
				for b.Loop() {
					callRoute(b, http.MethodGet, strings.Replace(route[1], "SHOW", fmt.Sprint(show), 1), "")
				}
			})
		}
	}
}
