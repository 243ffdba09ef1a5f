package operations_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// interceptForkRequests returns a cluster file beside the record, with proxies that close each request for a fork
// without forwarding it. deliverRequests forwards them, and returns the status codes.
func (d *deployment) interceptForkRequests(ids []config.NodeID) (path string, deliverRequests func() []int) {
	var mutex sync.Mutex
	var deliveries []func() int
	cluster, path := *d.cluster, filepath.Join(filepath.Dir(d.getConfigPath()), "proxied-"+config.FileName)
	cluster.Replicas = slices.Clone(cluster.Replicas)
	for _, id := range ids {
		address := &cluster.Replicas[id.Index].AdminAddress
		target := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: *address})
		proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/v1/force-quorum" {
				target.ServeHTTP(writer, request)
				return
			}
			delayed := request.Clone(context.WithoutCancel(request.Context()))
			mutex.Lock()
			defer mutex.Unlock()
			deliveries = append(deliveries, func() int {
				recorder := httptest.NewRecorder()
				target.ServeHTTP(recorder, delayed)
				return recorder.Code
			})
			panic(http.ErrAbortHandler)
		}))
		d.t.Cleanup(proxy.Close)
		*address = proxy.Listener.Addr().String()
	}
	require.NoError(d.t, cluster.Save(path))
	return path, func() (codes []int) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, deliver := range deliveries {
			codes = append(codes, deliver())
		}
		return codes
	}
}

// West does not reach east, so it cannot know that the earlier history serves again.
func TestLateRequestBeginsNoWithdrawnFork(t *testing.T) {
	t.Parallel()
	d, east := deployRegions(t, "--no-tls")
	d.installRegionFirewalls()(true)
	for _, id := range east {
		d.killNode(id)
	}
	path, deliverRequests := d.interceptForkRequests(d.cluster.GetNodeIDs()[3:])
	d.runCommand(1, "recover", "--promote-region", "west", "--config", path)
	for _, id := range east {
		d.startNode(id)
	}
	waitUntil(t, func() error {
		for _, report := range d.getStatus().Replicas {
			if report.Status != nil && report.Status.Replica.IsPrimary {
				return nil
			}
		}
		return errors.New("east has no primary")
	})
	requireText(t, d.runCommand(1, "recover", "--promote-region", "west"), "is removed from the record")
	codes := deliverRequests()
	if len(codes) == 0 {
		t.Fatal("the first command has requested no fork")
	}
	for _, code := range codes {
		if code != http.StatusConflict {
			t.Errorf("a withdrawn request has status %d, expected %d", code, http.StatusConflict)
		}
	}
}
