package operations_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestStatusPageShowsAnExistingShowAndNoUnknownValue(t *testing.T) {
	t.Parallel()
	chromium := require.FindProgram(t, "chromium")
	d := deployCluster(t, 3, 1)
	d.runCommand(0, "inventory", "create-show", "--show", "7")
	d.runCommand(0, "inventory", "create-section", "--show", "7", "--section-id", "5", "--capacity", "10")
	credential := d.loadCredential("monitor")
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Transport: &http.Transport{TLSClientConfig: credential.NewTLSConfig()},
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = "https", d.cluster.Gateways[0].AdminAddress
			request.Out.SetBasicAuth("viewer", credential.Token)
		},
	})
	defer proxy.Close()
	requireText(t, string(renderPage(t, chromium, proxy.URL)), "Section 5")
	for _, id := range d.getReplicaIDs() {
		d.killNode(id)
	}
	requireText(t, string(renderPage(t, chromium, proxy.URL)), `id="summary">no replica answers<`)
}
