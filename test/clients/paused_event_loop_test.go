package clients

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/historyheader"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestKnownBugPausedEventLoopNeverFollowsARestore(t *testing.T) {
	t.Parallel()
	requireLanguage(t, "python")
	const expectedCode = "show_not_found"
	g := startRestoredGateway(t, nil)
	silentAddress := startNodes(t, 1, serveNothing)[0]
	address := startNodes(t, 1, func(writer http.ResponseWriter, request *http.Request) {
		cluster := g.current.Load()
		if request.URL.Path != "/v1/shows/1" || request.Header.Get(wire.ClusterHeader) != cluster.id {
			cluster.serveRequest(writer, request, []string{request.Host, silentAddress})
			return
		}
		g.current.Store(g.restored) // The restore follows the first read.
		writer.Header().Set(historyheader.Name, historyheader.FormatValue(cluster.history))
		respondWithError(404, expectedCode, "not_applied")(writer, request)
	})[0]
	command := exec.CommandContext(t.Context(), pythonPath, resolvePath("python/tests/paused_event_loop.py"), address)
	command.Stderr = os.Stderr
	output, err := command.Output()
	require.NoError(t, err)
	codes := strings.Fields(string(output))
	if len(codes) < 2 || codes[0] != expectedCode {
		t.Fatalf("the reads ended with %v, expected %s before the restore", codes, expectedCode)
	}
	var violation error
	if !slices.Contains(codes[1:], expectedCode) {
		violation = fmt.Errorf("the reads after the restore ended with %v, expected %s", codes[1:], expectedCode)
	}
	knownbug.ExpectFailure(t, violation)
}
