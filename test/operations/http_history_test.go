package operations_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/historyheader"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

// deploySellingRegions returns once west is promoted, and east, whose peer links to it are cut, holds seat 1 of
// loadShow. beforePromotion is called while east is the only region that serves.
func deploySellingRegions(t *testing.T, beforePromotion func(*deployment)) (d *deployment, east []config.NodeID) {
	d, east = deployRegions(t)
	setBlocked := d.installRegionFirewalls()
	_, err := d.connectClient("admin").ApplyAll(t.Context(),
		reservation.NewCreateShow(loadShow, 0), reservation.NewCreateSection(loadShow, 0, 10))
	require.NoError(t, err)
	eastClient := d.connectToReplicas(east)
	d.waitUntilCommitIsReplicated()
	beforePromotion(d)
	setBlocked(true)
	d.signalNodes(east, syscall.SIGSTOP)
	d.runCommand(0, "recover", "--promote-region", "west")
	d.signalNodes(east, syscall.SIGCONT)
	requireHoldStatus(t, eastClient, 1, reservation.StatusOK)
	return d, east
}

// callInHistory repeats a request until its response has expectedCode, and returns its history and its body.
func (d *deployment) callInHistory(index int, history, methodAndPath, body string, expectedCode int) (string, string) {
	method, path, _ := strings.Cut(methodAndPath, " ")
	credential := d.loadCredential("admin")
	transport := &http.Transport{TLSClientConfig: credential.NewTLSConfig(), DisableKeepAlives: true}
	var responseHistory, responseBody string
	waitUntil(d.t, func() error {
		request, err := http.NewRequestWithContext(d.t.Context(), method,
			"https://"+d.cluster.Replicas[index].HTTPAddress+path, strings.NewReader(body))
		require.NoError(d.t, err)
		if request.Header.Set("Authorization", "Bearer "+credential.Token); history != "" {
			request.Header.Set(historyheader.Name, history)
		}
		response, err := transport.RoundTrip(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		if err == nil && response.StatusCode != expectedCode {
			err = fmt.Errorf("%s has status %d and %s, expected %d", path, response.StatusCode, text, expectedCode)
		}
		responseHistory, responseBody = response.Header.Get(historyheader.Name), string(text)
		return err
	})
	return responseHistory, responseBody
}

func TestHTTPCallerRefusesAReplacedHistory(t *testing.T) {
	t.Parallel()
	const eastIndex, westIndex = 0, 3
	var oldHistory string
	d, _ := deploySellingRegions(t, func(d *deployment) {
		oldHistory, _ = d.callInHistory(eastIndex, "", "GET /v1/shows/1", "", http.StatusOK)
	})
	newHistory, _ := d.callInHistory(westIndex, oldHistory, "GET /v1/shows/1", "", http.StatusOK)
	if oldHistory == "" || newHistory == oldHistory {
		t.Fatalf("the regions name the histories %q and %q, expected two", oldHistory, newHistory)
	}
	hold := `{"show":1,"section_id":0,"seat_index":2,"reservation_id":"3f6a1c0e8b7d4925a4c2e9d05b1f7386"}`
	for call, body := range map[string]string{
		"POST /v1/operations/hold": hold, "GET /v1/shows/1": "", "GET /v1/shows/1/seat-map": "", "GET /v1/changes": "",
	} {
		_, text := d.callInHistory(eastIndex, newHistory, call, body, http.StatusMisdirectedRequest)
		requireText(t, text, `"error":"wrong_history"`)
		requireText(t, text, `"outcome":"not_applied"`)
	}
	_, text := d.callInHistory(eastIndex, oldHistory, "POST /v1/operations/hold", hold, http.StatusOK)
	requireText(t, text, `"status":"ok"`)

	// The nodes of west have the earlier cluster file, and reach the admin addresses of east.
	for index := westIndex; index < len(d.cluster.Replicas); index++ {
		for _, call := range []string{"GET /v1/shows/1/reservations", "GET /v1/changes"} {
			_, text := d.callInHistory(index, newHistory, call, "", http.StatusOK)
			if strings.Contains(text, `"held"`) {
				t.Errorf("%s at replica %d has a hold of the replaced history: %s", call, index, text)
			}
		}
	}

	clientConfig := d.getClientConfig("sales")
	clientConfig.Addresses = []string{d.cluster.Replicas[westIndex].HTTPAddress}
	var isRedirected atomic.Bool
	clientConfig.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if isRedirected.Load() {
			address = d.cluster.Replicas[eastIndex].HTTPAddress
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	reader, err := client.NewHTTPClient(clientConfig)
	require.NoError(t, err)
	defer reader.Close()
	_, err = reader.GetShowJSON(t.Context(), loadShow)
	require.NoError(t, err)
	reader.Close()
	isRedirected.Store(true)
	_, err = reader.GetShowJSON(t.Context(), loadShow)
	require.ErrorText(t, err, "the node serves history "+oldHistory[:32])
}
