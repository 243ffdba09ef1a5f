package operations_test

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

const alertRulesPath = "../../deploy/alerts.yml"

func (d *deployment) scrapeMetrics() string {
	_, body := d.callAdminListener(http.MethodGet, "/metrics", d.getBearerHeader("monitor"))
	return body
}

func TestMetricsMatchAlertRulesAndDocumentation(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	// Only replica-0 is scraped, so its own gateway must get a request.
	d.runCommand(2, "lookup", "--show", "9", "--addresses", d.cluster.Replicas[0].ClientAddress,
		"--credential", credentials.GetClientPath(d.cluster.CredentialsDirectory, "sales"))
	d.runCommand(0, "tail", "--consumer", "billing")
	metrics := d.scrapeMetrics()
	requireText(t, metrics, `packlog_gateway_results_total{status="show_not_found"} 1`)

	rules, err := os.ReadFile(alertRulesPath)
	require.NoError(t, err)
	for _, name := range regexp.MustCompile(`packlog_\w+`).FindAllString(string(rules), -1) {
		if !regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(metrics) {
			t.Errorf("the alert rules use %s, which is not exported", name)
		}
	}
	documentation, err := os.ReadFile("../../docs/reference/monitoring.md")
	require.NoError(t, err)
	typePattern := regexp.MustCompile(`# TYPE packlog_(?:replica_|gateway_|feed_)?(\w+)`)
	for _, match := range typePattern.FindAllStringSubmatch(metrics, -1) {
		if !strings.Contains(string(documentation), "`"+match[1]+"`") {
			t.Errorf("docs/reference/monitoring.md does not list %s", match[1])
		}
	}

	promtool := require.FindProgram(t, "promtool")
	for _, arguments := range [][]string{{"check", "metrics"}, {"check", "rules", alertRulesPath},
		{"test", "rules", "../../deploy/alerts_test.yml"}} {
		command := exec.CommandContext(t.Context(), promtool, arguments...)
		command.Stdin = strings.NewReader(metrics)
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", arguments, err, output)
		}
	}
}

func TestOverloadedGatewayIsRelievedByAddingOne(t *testing.T) {
	t.Parallel()
	t.Run("TCP", func(t *testing.T) { relieveOverloadedGateway(t, false) })
	t.Run("default transport", func(t *testing.T) { relieveOverloadedGateway(t, true) })
}

func relieveOverloadedGateway(t *testing.T, acceptsDatagrams bool) {
	t.Parallel()
	// The load opens one more connection than it has clients.
	const connectionLimit = loadClientCount + 1
	d := deployCluster(t, 3, 1, fmt.Sprintf("gateway.max_connection_count=%d", connectionLimit),
		fmt.Sprintf("gateway.accept_datagrams=%t", acceptsDatagrams))
	load := d.startLoad()
	connectNewClient := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		session, err := client.Connect(ctx, d.getClientConfig("sales"))
		if err == nil {
			t.Cleanup(func() { _ = session.Shutdown(t.Context()) }) // That context has ended, so it does not wait.
		}
		return err
	}
	if acceptsDatagrams {
		// The limit applies to each transport, and these clients fall back to TCP. So does one with a slow handshake,
		// and then only a new client takes the free UDP connection.
		for range connectionLimit {
			waitUntil(t, connectNewClient)
		}
	}
	waitUntil(t, func() error {
		err := connectNewClient()
		if err == nil {
			t.Fatal("the gateway accepts a client beyond its limit")
		} else if strings.Contains(err.Error(), "connections") {
			return nil
		}
		return err
	})
	d.waitForStatusText(exitCodeDegraded, "gateway-0 refuses new clients")

	d.cluster.AddNodes(nil, []string{allocateHost()}, config.DefaultBasePort)
	d.cluster.DataDirectory, d.cluster.CredentialsDirectory = "data", "credentials"
	require.NoError(t, d.cluster.Save(d.getConfigPath()))
	d.loadCluster()
	added := config.NewGatewayID(1)
	d.runCommand(0, "credentials", "renew", added.String())
	d.provisionMachine(added)
	d.startNode(added)
	d.waitForConnectionLimits(connectionLimit, config.NewGatewayID(0))
	d.connectClient("sales")
	load.stopAndVerify()
}

func TestStatusPageRendersInBrowser(t *testing.T) {
	t.Parallel()
	chromium := require.FindProgram(t, "chromium")
	d := deployCluster(t, 3, 1)
	load := d.startLoad()
	d.killNode(config.NewReplicaID(2))
	load.waitForProgress()

	// The browser trusts exactly the key of replica-0.
	path := credentials.GetNodePath(d.cluster.CredentialsDirectory, config.NewReplicaID(0))
	certificate, err := tls.LoadX509KeyPair(path, path)
	require.NoError(t, err)
	keyHash := sha256.Sum256(certificate.Leaf.RawSubjectPublicKeyInfo)
	page := renderPage(t, chromium,
		"--ignore-certificate-errors-spki-list="+base64.StdEncoding.EncodeToString(keyHash[:]),
		fmt.Sprintf("https://viewer:%s@%s/", d.loadCredential("monitor").Token, d.cluster.Replicas[0].AdminAddress))
	for _, expectedText := range []string{
		`class="badge degraded"`, "replica-2 gives no status", `<tr class="primary">`, `<tr class="unreachable">`,
		`<tr class="gateway">`,
		"held of 800,000", "Section 7",
	} {
		requireText(t, string(page), expectedText)
	}
	if plotCount := strings.Count(string(page), `<path d="M`); plotCount != 3 {
		t.Errorf("%d plots have data, expected 3:\n%s", plotCount, page)
	}
	load.stopAndVerify()
}

// renderPage returns the DOM after 20 s of the browser's virtual time, unless arguments set another budget.
func renderPage(t *testing.T, chromium string, arguments ...string) []byte {
	page, err := runBrowser(t, chromium, append([]string{"--virtual-time-budget=20000"}, arguments...)...)
	require.NoError(t, err)
	return page
}

// runBrowser returns the DOM once the page has loaded and any budget of virtual time is used up.
func runBrowser(t *testing.T, chromium string, arguments ...string) ([]byte, error) {
	arguments = append(arguments, "--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
		"--no-proxy-server", "--disable-background-networking", "--disable-component-update", "--disable-sync",
		"--user-data-dir="+t.TempDir(), "--dump-dom")
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	return exec.CommandContext(ctx, chromium, arguments...).Output()
}

func TestStatusPageOfAnIdleClusterAfterItsNodeDies(t *testing.T) {
	t.Parallel()
	chromium := require.FindProgram(t, "chromium")
	d := deployCluster(t, 3, 0)
	d.runCommand(0, "inventory", "create-show", "--show", "1")
	d.runCommand(0, "inventory", "create-section", "--show", "1", "--section-id", "65535", "--capacity", "10")
	primary, credential := d.waitForPrimary()[0], d.loadCredential("monitor")

	// The proxy kills the node at the page's fourth request for the status.
	var statusCount atomic.Int32
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Transport: &http.Transport{TLSClientConfig: credential.NewTLSConfig()},
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = "https", d.cluster.Replicas[primary.Index].AdminAddress
			request.Out.SetBasicAuth("viewer", credential.Token)
			if request.In.URL.Path != "/v1/cluster" {
				return
			}
			count := statusCount.Add(1)
			if count == 4 {
				d.killNode(primary)
			}
		},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	})
	defer proxy.Close()
	page := string(renderPage(t, chromium, proxy.URL))
	for _, expectedText := range []string{
		`class="badge disconnected"`, "This node does not answer. The data below is old.",
		`id="summary">last status at`,
		"Requests per second <b>0</b>", "p99 at the gateways, ms <b>–</b>", "Section 65535",
	} {
		requireText(t, page, expectedText)
	}
}

func TestStatusPageWithoutAMajority(t *testing.T) {
	t.Parallel()
	chromium := require.FindProgram(t, "chromium")
	d := deployCluster(t, 3, 0)
	d.runCommand(0, "inventory", "create-show", "--show", "1")
	d.runCommand(0, "inventory", "create-show", "--show", "70")
	d.runCommand(0, "sale", "pause", "--show", "70")
	d.runCommand(0, "inventory", "create-section", "--show", "1", "--section-id", "5", "--capacity", "10")
	replicas, credential := d.waitForPrimary(), d.loadCredential("monitor")
	proxy := &httputil.ReverseProxy{
		Transport: &http.Transport{TLSClientConfig: credential.NewTLSConfig()},
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = "https", d.cluster.Replicas[replicas[0].Index].AdminAddress
			request.Out.SetBasicAuth("viewer", credential.Token)
		},
	}
	waitForResponse := func(path string, expectedCode int, expectedText string) (body string) {
		waitUntil(t, func() error {
			response := httptest.NewRecorder()
			proxy.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
			if body = response.Body.String(); response.Code != expectedCode || !strings.Contains(body, expectedText) {
				return fmt.Errorf("%s: %d %q, expected %d %q", path, response.Code, body, expectedCode, expectedText)
			}
			return nil
		})
		return body
	}
	const sectionsPath = "/v1/shows/1/sections"
	firstBodies := map[string]string{
		"/v1/shows":  waitForResponse("/v1/shows", http.StatusOK, "paused"),
		sectionsPath: waitForResponse(sectionsPath, http.StatusOK, `"section_id":5`),
	}

	// The first poll of each path gets the answer of a healthy cluster, and every later one that of a lone primary.
	killBackups := sync.OnceFunc(func() {
		d.killNode(replicas[1])
		d.killNode(replicas[2])
		waitForResponse(sectionsPath, http.StatusServiceUnavailable, "")
	})
	var polledPaths sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, wasPolled := polledPaths.LoadOrStore(request.URL.Path, true); wasPolled {
			killBackups()
		} else if body, exists := firstBodies[request.URL.Path]; exists {
			fmt.Fprint(writer, body)
			return
		}
		proxy.ServeHTTP(writer, request)
	}))
	defer server.Close()
	page := string(renderPage(t, chromium, "--virtual-time-budget=1900", server.URL))
	for _, expectedText := range []string{
		`class="badge unavailable"`, "no primary", "The counts below are old.",
		`id="sections" class="bars stale"`, "Section 5",
		`id="shows" class="show-header stale"`, "Show 1 (open)", `href="?show=70&amp;cursor=0">Show 70 (paused)`,
	} {
		requireText(t, page, expectedText)
	}
	if strings.Contains(page, `<tr class="primary">`) {
		t.Errorf("the page marks a primary, expected none:\n%s", page)
	}
}
