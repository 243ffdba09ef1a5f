package operations_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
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

	// One node of west, which has the earlier cluster file, now reaches only the admin addresses of east.
	const cutOffIndex = westIndex + 1
	path := filepath.Join(d.machines[config.NewReplicaID(cutOffIndex)].directory, config.FileName)
	cluster, err := config.Load(path)
	require.NoError(t, err)
	for index := westIndex; index < len(cluster.Replicas); index++ {
		cluster.Replicas[index].AdminAddress = allocateHost() + ":1"
	}
	require.NoError(t, cluster.Save(path))
	for call, expected := range map[string]string{
		"GET /v1/shows/1/reservations": "the replica has history ", "GET /v1/changes": "it has the earlier history ",
	} {
		waitUntil(t, func() error {
			_, text := d.callInHistory(cutOffIndex, newHistory, call, "", http.StatusServiceUnavailable)
			if !strings.Contains(text, expected+oldHistory[:32]) {
				return fmt.Errorf("%s fails with %s, expected %q", call, text, expected)
			}
			return nil
		})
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
