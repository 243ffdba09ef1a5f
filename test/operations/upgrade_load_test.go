package operations_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

const (
	httpLoadShow      = 2
	releaseClientShow = 3
)

func (d *deployment) createLoadShow(show uint32) {
	_, err := d.connectClient("admin").ApplyAll(d.t.Context(),
		reservation.NewCreateShow(show, 0), reservation.NewCreateSection(show, 0, loadSeatsPerSection))
	require.NoError(d.t, err)
}

func (d *deployment) requireSeatCounts(show, heldCount, soldCount uint32) {
	d.t.Helper()
	availability, err := d.connectClient("sales").GetAvailability(d.t.Context(), show, 0)
	require.NoError(d.t, err)
	if availability.Held != heldCount || availability.Sold != soldCount {
		d.t.Fatalf("show %d has %+v, expected %d held and %d sold seats", show, availability, heldCount, soldCount)
	}
}

// startReleaseClient runs testdata/release-client. The returned function stops it and verifies its holds.
func (d *deployment) startReleaseClient(commit string) (stopAndVerify func()) {
	d.createLoadShow(releaseClientShow)
	arguments := []string{d.getCredentialPath("sales"), strconv.Itoa(releaseClientShow)}
	arguments = append(arguments, d.cluster.GetClientAddresses()...)
	command := exec.CommandContext(d.t.Context(), getReleaseBuildPath(commit, "release-client"), arguments...)
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	input, err := command.StdinPipe()
	require.NoError(d.t, err)
	require.NoError(d.t, command.Start())
	return func() {
		require.NoError(d.t, input.Close())
		if err := command.Wait(); err != nil {
			d.t.Fatalf("the client of release %s failed with %v: %s", commit, err, &output)
		}
		heldCount, err := strconv.Atoi(output.String())
		require.NoError(d.t, err)
		d.requireSeatCounts(releaseClientShow, uint32(heldCount), 0)
	}
}

// startTail runs "packlog tail --follow".
func (d *deployment) startTail() (readOutput func() string) {
	output, err := os.Create(filepath.Join(d.t.TempDir(), "changes"))
	require.NoError(d.t, err)
	defer output.Close()
	command := newCommand(d.t.Context(), d.directory, "tail", "--follow")
	command.Stdout, command.Stderr = output, output
	require.NoError(d.t, command.Start())
	d.t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
	return func() string {
		content, err := os.ReadFile(output.Name())
		require.NoError(d.t, err)
		return string(content)
	}
}

// startFeedConsumer runs startTail. The returned function waits until it has printed exactly that many sales.
func (d *deployment) startFeedConsumer() (waitForSales func(expectedCount uint32)) {
	readOutput := d.startTail()
	return func(expectedCount uint32) {
		waitUntil(d.t, func() error {
			output := readOutput()
			if count := strings.Count(output, `"state":"sold"`); count != int(expectedCount) {
				return fmt.Errorf("the feed has %d sales, expected %d; it ends with %s",
					count, expectedCount, output[max(len(output)-500, 0):])
			}
			return nil
		})
	}
}

// httpLoad buys one seat after the other, and sends each request to the next node. Like a load balancer, it
// omits the node that is being restarted. It repeats no failed request.
type httpLoad struct {
	deployment *deployment
	caller     httpCaller
	soldCount  atomic.Uint32
	isStopping atomic.Bool
	done       chan error

	// mutex is held during each request.
	mutex        sync.Mutex
	excludedNode config.NodeID
	requestCount int
}

func (d *deployment) startHTTPLoad() *httpLoad {
	d.createLoadShow(httpLoadShow)
	l := &httpLoad{deployment: d, caller: d.newHTTPCaller(), done: make(chan error, 1)}
	go func() {
		var err error
		for ticks := time.Tick(3 * loadInterval); err == nil && !l.isStopping.Load(); <-ticks {
			err = l.buyNextSeat(d.t.Context())
		}
		l.done <- err
	}()
	return l
}

// excludeNode returns once the node has no request in flight. The zero ID excludes none.
func (l *httpLoad) excludeNode(id config.NodeID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.excludedNode = id
}

// postOperation fails unless the result is "ok". A request that was applied twice would have "repeated".
func (l *httpLoad) postOperation(ctx context.Context, operation, key string, seat uint32) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	cluster := l.deployment.cluster
	ids := cluster.GetNodeIDs()
	l.requestCount++
	if ids[l.requestCount%len(ids)] == l.excludedNode {
		l.requestCount++
	}
	id := ids[l.requestCount%len(ids)]
	node, err := cluster.GetNode(id)
	if err != nil {
		return err
	}
	body := formatSeatBody(reservation.Seats{Show: httpLoadShow, Seat: seat})
	code, response, err := l.caller.postOperation(ctx, node.HTTPAddress, operation, key, body)
	if err == nil && !strings.Contains(response, `"status":"ok"`) {
		return fmt.Errorf("%s answers the %s of seat %d with %d %s", id, operation, seat, code, response)
	}
	return err
}

func (l *httpLoad) confirmSeat(ctx context.Context, seat uint32) error {
	return l.postOperation(ctx, "confirm", fmt.Sprint("confirm-", seat), seat)
}

func (l *httpLoad) buyNextSeat(ctx context.Context) error {
	seat := l.soldCount.Load()
	if err := l.postOperation(ctx, "hold", "", seat); err != nil {
		return err
	}
	if err := l.confirmSeat(ctx, seat); err != nil {
		return err
	}
	l.soldCount.Add(1)
	return l.confirmSeat(ctx, seat/2) // This retry must find its key, which is half as old as the load.
}

func (l *httpLoad) waitForProgress() {
	t, expectedCount := l.deployment.t, l.soldCount.Load()+10
	t.Helper()
	waitUntil(t, func() error {
		if len(l.done) > 0 {
			t.Fatalf("the HTTP load failed: %v", <-l.done)
		}
		if count := l.soldCount.Load(); count < expectedCount {
			return fmt.Errorf("the HTTP load has bought %d seats, expected %d", count, expectedCount)
		}
		return nil
	})
}

func (l *httpLoad) stopAndVerify() {
	l.waitForProgress()
	l.isStopping.Store(true)
	require.NoError(l.deployment.t, <-l.done)
	l.deployment.requireSeatCounts(httpLoadShow, 0, l.soldCount.Load())
}
