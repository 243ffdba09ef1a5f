package clients

import (
	"cmp"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"maps"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/localcluster"
)

var firstGatewayID = config.NodeID{Kind: config.KindGateway}

func TestCredentialDecidesWhichNodesAreTrusted(t *testing.T) {
	t.Parallel()
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		cluster, otherAuthority := startCluster(t, 1), startCluster(t, 0).Credential.Authority
		cluster.importShow(1, conformanceManifest)
		certificatePath := filepath.Join(cluster.Config.CredentialsDirectory, "gateway-0.pem")
		certificate, err := tls.LoadX509KeyPair(certificatePath, certificatePath)
		require.NoError(t, err)
		revokeRange := func(nodeName string, offset time.Duration) object {
			endTime := certificate.Leaf.NotBefore.Add(offset).Format(time.RFC3339)
			return object{"revoked_ranges": []string{nodeName + " before " + endTime}}
		}
		serialNumbers := []string{certificate.Leaf.SerialNumber.Text(16)}
		denied := object{"error": "not_applied", "code": "unauthenticated"}
		accepted, refused := object{}, object{"error": "not_applied", "code": "unreachable"}
		for name, test := range map[string]struct{ fields, expected object }{
			"two authorities":       {object{"authority": otherAuthority + cluster.Credential.Authority}, accepted},
			"other authority":       {object{"authority": otherAuthority}, refused},
			"revoked serial number": {object{"revoked_certificates": serialNumbers}, refused},
			"revoked range":         {revokeRange("gateway-0", time.Second), refused},
			"earlier range":         {revokeRange("gateway-0", 0), accepted},
			"range of another node": {revokeRange("gateway-1", time.Second), accepted},
			"unknown token":         {object{"token": "0123"}, denied},
		} {
			t.Run(name, func(t *testing.T) {
				fields := object{"token": cluster.Credential.Token, "authority": cluster.Credential.Authority}
				maps.Copy(fields, test.fields)
				content, err := json.Marshal(fields)
				require.NoError(t, err)
				target := cluster.getEndpoints("admin", cluster.Config.Gateways...)
				target.credentialFile = filepath.Join(t.TempDir(), "edited.credential")
				require.NoError(t, os.WriteFile(target.credentialFile, []byte("\ufeff"+string(content)+"\r\n"), 0o600))
				startDriver(t, current, target).expectAnswer(t, "apply", object{"event": newHold()}, test.expected)
			})
		}
	})
}

func TestWritesAndFeedMoveToALearnedGateway(t *testing.T) {
	t.Parallel()
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		cluster := startCluster(t, 2)
		cluster.importShow(1, conformanceManifest)
		d := startDriver(t, current, cluster.getEndpoints("admin", cluster.Config.Gateways[0]))
		start := d.expectAnswer(t, "read_changes", object{"show": 1, "start": "oldest"}, object{})["next_offset"]
		var reader errgroup.Group
		var answer object
		reader.Go(func() error {
			arguments := object{"show": 1, "start": start, "until": "set_sale_state"}
			return d.getAnswer(t.Context(), "read_changes", arguments, &answer)
		})
		var expected []any
		for index := range 100 {
			if index == 50 {
				require.NoError(t, cluster.Kill(firstGatewayID))
			}
			hold := newHold()
			d.expectAnswer(t, "apply", object{"event": hold}, object{})
			expected = append(expected, object{"reservation_id": hold["reservation_id"].(reservation.ID).String()})
		}
		closure := object{"operation": "set_sale_state", "show": 1.0, "sale_state": "closed"}
		d.expectAnswer(t, "apply", object{"event": closure}, object{})
		require.NoError(t, reader.Wait())
		if !containsValue(answer["result"], object{"changes": append(expected, closure)}) {
			t.Errorf("the feed returned %v, expected %v and %v", answer, expected, closure)
		}
	})
}

func TestIdleConnectionsToARestartedGatewayAreReplaced(t *testing.T) {
	t.Parallel()
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		cluster := startCluster(t, 1)
		cluster.importShow(1, buildManifest(1000))
		d := startDriver(t, current, cluster.getEndpoints("sales", cluster.Config.Gateways...))
		var callers errgroup.Group
		callers.SetLimit(64)
		for range 640 {
			callers.Go(func() error {
				_, err := d.checkAnswer(t.Context(), "apply", object{"event": newHold()}, object{})
				return err
			})
		}
		require.NoError(t, callers.Wait())
		require.NoError(t, cluster.Kill(firstGatewayID))
		require.NoError(t, cluster.Restart(firstGatewayID))
		require.NoError(t, cluster.WaitUntilReady(t.Context()))
		d.expectAnswer(t, "apply", object{"event": newHold(), "timeout_ms": 15_000}, object{})
	})
}

func TestClientRefusesANodeOfAnotherCluster(t *testing.T) {
	t.Parallel()
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		var addresses [2]string
		for index := range addresses {
			cluster, err := localcluster.Start(t.Context(),
				localcluster.Options{Overrides: []string{"retention_bytes=256MiB"}})
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, cluster.Close()) })
			addresses[index] = cluster.Config.Replicas[0].HTTPAddress
		}
		var clusterIndex atomic.Int32
		var hasClusterID atomic.Bool
		proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
			hasClusterID.CompareAndSwap(false, request.In.Header.Get("Packlog-Cluster") != "")
			request.SetURL(&url.URL{Scheme: "http", Host: addresses[clusterIndex.Load()]})
		}})
		t.Cleanup(proxy.Close)
		d := startDriver(t, current, endpoints{httpAddresses: []string{proxy.Listener.Addr().String()}})
		checkHold := func(timeoutMs int, expectedCode string) error {
			var answer writeAnswer
			err := d.getAnswer(t.Context(), "apply", object{"event": newHold(), "timeout_ms": timeoutMs}, &answer)
			if err == nil && (cmp.Or(answer.Status, answer.Code) != expectedCode || !hasClusterID.Load()) {
				return fmt.Errorf("a hold returned %+v, expected %s and a cluster ID", answer, expectedCode)
			}
			return err
		}
		waitUntil(t, func() error { return checkHold(30_000, "show_not_found") })
		clusterIndex.Store(1)
		require.NoError(t, checkHold(30_000, "wrong_cluster"))
		clusterIndex.Store(0)
		require.NoError(t, checkHold(30_000, "show_not_found"))
	})
}
