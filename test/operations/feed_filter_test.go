package operations_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
	"github.com/palomar-seats/packlog/reservation"
)

type filteredLine struct {
	tailLine
	Show    uint32 `json:"show"`
	Section uint32 `json:"section_id"`
	Seat    uint32 `json:"seat_index"`
}

func parseFilteredLines(t *testing.T, output string) (lines []filteredLine) {
	t.Helper()
	for text := range strings.Lines(output) {
		var line filteredLine
		if require.NoError(t, json.Unmarshal([]byte(text), &line)); line.Operation != "" {
			lines = append(lines, line)
		}
	}
	return lines
}

// countingFilter counts the records that a replica has sent although the filter does not select them.
type countingFilter struct {
	client.ChangeFilter
	rejectedCount atomic.Int64
}

func (f *countingFilter) SelectsRecord(record *logclient.Record) bool {
	isSelected := f.ChangeFilter.SelectsRecord(record)
	if !isSelected {
		f.rejectedCount.Add(1)
	}
	return isSelected
}

func TestFeedFiltersAndPartitions(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	session := d.connectClient("admin")
	for index := range uint32(9) {
		show, section, id := index/3+1, index%3, reservation.NewID()
		seats := reservation.Seats{Show: show, Section: section, Quantity: 3}
		_, err := session.ApplyAll(t.Context(), reservation.NewCreateShow(show, 0),
			reservation.NewCreateSection(show, section, 10), reservation.NewHold(seats, id, id, 3600),
			reservation.NewHoldBestAvailable(show, section, 2, reservation.NewID(), id, 3600),
			reservation.NewConfirmReservation(id))
		require.NoError(t, err)
	}
	credential := d.loadCredential("consumer")
	caller := &http.Client{Transport: &http.Transport{TLSClientConfig: credential.NewTLSConfig()}}
	defer caller.CloseIdleConnections()
	readOverHTTP := func(query string, expectedStatusCode int) string {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet,
			"https://"+d.cluster.Replicas[0].HTTPAddress+"/v1/changes?"+query, nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+credential.Token)
		response, err := caller.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err != nil || response.StatusCode != expectedStatusCode {
			t.Fatalf("%s has status %d and error %v, expected %d", query, response.StatusCode, err, expectedStatusCode)
		}
		return string(body)
	}
	listFlags := func(query string) []string {
		return strings.Fields("tail --" + strings.ReplaceAll(query, "&", " --"))
	}
	mostShows := "show=2" + strings.Repeat(",4000000000", client.MaxFilterShowCount-1)
	for _, from := range []string{"oldest", "snapshot", d.runTail()[14].Offset} {
		all := parseFilteredLines(t, d.runCommand(0, "tail", "--from", from))
		for query, isSelected := range map[string]func(filteredLine) bool{
			"show=1,3":                      func(line filteredLine) bool { return line.Show != 2 },
			mostShows:                       func(line filteredLine) bool { return line.Show == 2 },
			"operation=hold":                func(line filteredLine) bool { return line.State == "held" },
			"operation=confirm_reservation": func(line filteredLine) bool { return line.State == "sold" },
			"partition=1/4": func(line filteredLine) bool {
				return line.State == "" || (line.Show+line.Section)%4 == 1
			},
			"show=3&operation=confirm,expire&partition=0/2": func(line filteredLine) bool {
				return line.Show == 3 && line.Section == 1 && line.State == "sold"
			},
		} {
			query = "from=" + from + "&" + query
			expected := slices.DeleteFunc(slices.Clone(all), func(line filteredLine) bool { return !isSelected(line) })
			for _, output := range []string{d.runCommand(0, listFlags(query)...), readOverHTTP(query, http.StatusOK)} {
				if actual := parseFilteredLines(t, output); len(actual) == 0 || !slices.Equal(actual, expected) {
					t.Fatalf("%.60s gives %v, expected %v", query, actual, expected)
				}
				if from == "snapshot" {
					requireText(t, output, `{"snapshot":true,"next_offset"`)
				}
			}
		}
	}
	for _, query := range []string{"show=1,,2", "show=-1", mostShows + ",1", "operation=lookup", "operation=sell",
		"partition=4/4", "partition=0/0", "partition=1", fmt.Sprint("partition=0/", client.MaxPartitionCount+1)} {
		name, _, _ := strings.Cut(query, "=")
		requireText(t, d.runCommand(1, listFlags(query)...), "--"+name)
		requireText(t, readOverHTTP(query, http.StatusBadRequest), name)
	}

	filter := &countingFilter{ChangeFilter: client.ChangeFilter{Shows: []uint32{2}}}
	subscription, changeCount := d.subscribe(client.SubscribeConfig{Filter: filter, StopsAtEnd: true}), 0
	batch, err := subscription.Receive(t.Context())
	for ; err == nil; batch, err = subscription.Receive(t.Context()) {
		changeCount += len(batch.Changes)
	}
	if require.ErrorIs(t, err, io.EOF, ""); changeCount != 28 || filter.rejectedCount.Load() != 0 {
		t.Errorf("got %d changes and %d others, expected 28 and 0", changeCount, filter.rejectedCount.Load())
	}
}
