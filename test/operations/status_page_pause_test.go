package operations_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// The browser's virtual time stops while a request is pending, so this test runs in real time. The script report.js
// posts the DOM periodically, and the pending request for wait.js delays the load event, at which the browser exits.
const (
	injectedScripts = `<script async src="report.js"></script><script async src="wait.js"></script>`
	reportScript    = `setInterval(() => fetch("dom", {method: "POST", body: document.body.outerHTML}), 200);`
)

func TestStatusPageWhileItsNodeIsPaused(t *testing.T) {
	t.Parallel()
	chromium := require.FindProgram(t, "chromium")
	d := deployCluster(t, 3, 0)
	d.runCommand(0, "inventory", "create-show", "--show", "1")
	d.runCommand(0, "inventory", "create-section", "--show", "1", "--section-id", "5", "--capacity", "10")
	backup, credential := d.waitForPrimary()[1:2], d.loadCredential("monitor")
	proxy := &httputil.ReverseProxy{
		Transport: &http.Transport{TLSClientConfig: credential.NewTLSConfig()},
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = "https", d.cluster.Replicas[backup[0].Index].AdminAddress
			request.Out.SetBasicAuth("viewer", credential.Token)
		},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}

	var mutex sync.Mutex
	var reports []string
	finished := make(chan struct{})
	mux := http.NewServeMux()
	mux.Handle("/", proxy)
	mux.HandleFunc("/{$}", func(writer http.ResponseWriter, request *http.Request) {
		response := httptest.NewRecorder()
		proxy.ServeHTTP(response, request)
		fmt.Fprint(writer, response.Body, injectedScripts)
	})
	mux.HandleFunc("/report.js", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, reportScript) })
	mux.HandleFunc("/wait.js", func(http.ResponseWriter, *http.Request) { <-finished })
	mux.HandleFunc("/dom", func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // An incomplete report matches nothing.
		mutex.Lock()
		defer mutex.Unlock()
		reports = append(reports, string(body))
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	var browser sync.WaitGroup
	browser.Go(func() {
		if _, err := runBrowser(t, chromium, server.URL); err != nil {
			t.Errorf("the browser failed: %v", err)
		}
	})
	defer browser.Wait()
	defer close(finished)

	// waitForReport consumes the reports up to the first that has all of expectedTexts.
	waitForReport := func(expectedTexts ...string) {
		t.Helper()
		var report string
		waitUntil(t, func() error {
			mutex.Lock()
			defer mutex.Unlock()
			for len(reports) > 0 {
				report, reports = reports[0], reports[1:]
				isMissing := func(text string) bool { return !strings.Contains(report, text) }
				if !slices.ContainsFunc(expectedTexts, isMissing) {
					return nil
				}
			}
			return fmt.Errorf("no DOM has all of %q; the last is:\n%s", expectedTexts, report)
		})
	}
	currentTexts := []string{
		`id="summary">primary`, `id="shows" class="show-header"`, "Show 1 (open)",
		`id="sections" class="bars">`, "Section 5",
	}
	waitForReport(currentTexts...)
	d.signalNodes(backup, syscall.SIGSTOP)
	// The page has this badge and this class of the summary only while its requests are pending.
	waitForReport(`<body class="stale">`, `class="badge waiting"`, "The data below is old.",
		`id="shows" class="show-header stale"`, `id="sections" class="bars stale"`,
		`id="show-summary" class="muted stale"`)
	d.signalNodes(backup, syscall.SIGCONT)
	waitForReport(currentTexts...)
}
