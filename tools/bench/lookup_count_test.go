package bench

import (
	"net/http"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/bench/measure"
	"github.com/palomar-seats/packlog/tools/bench/report"
	"github.com/palomar-seats/packlog/tools/checker"
)

// A lookup in a session that the history lacks leaves the same gap as a second execution without an effect.
func TestOneUnrecordedExecutionIsFoundAmongHTTPLookups(t *testing.T) {
	t.Parallel()
	ctx, w := t.Context(), loadShortTour(t)
	c := &coordinator{
		options: &Options{Workload: w, Transport: client.TransportAuto, SkipsRestoreCheck: true}, workload: w,
		samples: measure.NewSamples(), report: &report.Report{}, abortRun: func(err error) { t.Error(err) },
	}
	defer func() { require.NoError(t, c.releaseResources()) }()
	require.NoError(t, c.prepareRun(ctx))
	require.NoError(t, c.offerLoad(ctx))

	request, err := http.NewRequestWithContext(ctx, http.MethodPost,
		"http://"+c.cluster.httpAddresses[0]+"/v1/operations/lookup",
		strings.NewReader(`{"show":1,"section_id":0,"seat_index":0}`))
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	if require.NoError(t, response.Body.Close()); response.StatusCode != http.StatusOK {
		t.Fatalf("the lookup without a session has status %d, expected 200", response.StatusCode)
	}
	session, err := client.Connect(ctx, c.cluster.local.GetClientConfig())
	require.NoError(t, err)
	defer session.Close()
	_, err = session.Submit(ctx, reservation.NewLookup(1, 0, 0))
	require.NoError(t, err)

	require.NoError(t, c.runFinalChecks(ctx))
	if details := c.report.CheckDetails; details.ViolationCounts[checker.CheckAtMostOnce-1] != 1 ||
		details.GetViolationCount() != 1 || details.UnexplainedEventCount != 1 {
		t.Errorf("the checks have the result %+v, expected a violation of check 2 for exactly 1 event", details)
	}
}
