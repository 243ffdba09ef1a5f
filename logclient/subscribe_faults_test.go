package logclient

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// mockReplica answers with a constant status after statusDelay. Without serveStream it is down.
type mockReplica struct {
	status      changestream.Status
	statusDelay time.Duration
	serveStream func(writer http.ResponseWriter, firstOp uint64)
	// keepsStreamOpen makes the stream wait after serveStream, as for a commit.
	keepsStreamOpen bool
}

func (r mockReplica) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch {
	case r.serveStream == nil || strings.HasPrefix(request.URL.Path, changestream.SkipPath):
		serveBusy(writer, 0)
	case request.URL.Path == changestream.StatusPath:
		if !request.URL.Query().Has(changestream.StreamIDParameter) {
			r.status.IsStreamPending = nil
		}
		select {
		case <-time.After(r.statusDelay):
			_ = json.NewEncoder(writer).Encode(r.status)
		case <-request.Context().Done():
		}
	default:
		firstOp, _ := strconv.ParseUint(request.URL.Query().Get(changestream.FromParameter), 10, 64)
		if r.serveStream(writer, firstOp); r.keepsStreamOpen {
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
		}
	}
}

// startMockReplicas fills in the cluster of each status, and feedOpCount unless it has an op.
func startMockReplicas(t *testing.T, replicas ...mockReplica) (addresses []string) {
	for index, replica := range replicas {
		status := &replica.status
		status.ClusterID, status.ReplicaIndex, status.ReplicaCount = feedClusterID, index, len(replicas)
		status.HistoryID = cmp.Or(status.HistoryID, &feedHistoryID)
		if status.Op == 0 {
			status.Op = feedOpCount
		}
		status.HeadOp = status.Op
		server := httptest.NewServer(replica)
		t.Cleanup(server.Close)
		addresses = append(addresses, server.Listener.Addr().String())
	}
	return addresses
}

func serveBusy(writer http.ResponseWriter, _ uint64) {
	http.Error(writer, "busy", http.StatusServiceUnavailable)
}

// serveFeedWithGap serves every op but missingOp.
func serveFeedWithGap(missingOp uint64) func(http.ResponseWriter, uint64) {
	return func(writer http.ResponseWriter, firstOp uint64) {
		switch blocks := encodeFeed(firstOp, false); {
		case firstOp == missingOp:
			serveGone(writer, firstOp)
		case firstOp < missingOp:
			_, _ = writer.Write(blocks[:len(blocks)-len(encodeFeed(missingOp, false))])
		default:
			_, _ = writer.Write(blocks)
		}
	}
}

func requireOpCount(t *testing.T, config SubscribeConfig, opCount int) {
	t.Helper()
	config.StopsAtEnd = true
	if count, err := countChanges(t, config); !errors.Is(err, io.EOF) || count != opCount*feedChangesPerOp {
		t.Fatalf("received %d changes and error %v, expected %d and io.EOF", count, err, opCount*feedChangesPerOp)
	}
}

// countChanges returns context.DeadlineExceeded if the subscription hangs.
func countChanges(t *testing.T, config SubscribeConfig) (changeCount int, err error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	subscription, err := Subscribe(ctx, config)
	if err != nil {
		return 0, err
	}
	defer subscription.Close()
	for err == nil {
		var batch ChangeBatch[Change]
		batch, err = subscription.Receive(ctx)
		changeCount += len(batch.Changes)
	}
	return changeCount, err
}

func TestOldestNeedsASilentReplicaOnlyIfTheOthersMayLackOps(t *testing.T) {
	t.Parallel()
	replaced := mockReplica{
		status: changestream.Status{OldestOp: 4, MayLackOlderOps: true}, serveStream: serveWholeFeed,
	}
	config := SubscribeConfig{AdminAddresses: startMockReplicas(t, mockReplica{}, replaced, replaced)}
	config.Timeout, config.StopsAtEnd, config.Start = time.Second, true, StartOldest
	if _, err := countChanges(t, config); !strings.Contains(err.Error(), "start at offset 01020304-4-0") {
		t.Fatalf("error is %v, expected one about older changes", err)
	}
	config.AllowsStaleEnd = true
	requireOpCount(t, config, 2)
	config = SubscribeConfig{AdminAddresses: startMockReplicas(t, replaced, replaced, replaced), Start: StartOldest}
	requireOpCount(t, config, 2)
	recycled := mockReplica{status: changestream.Status{OldestOp: 2}, serveStream: serveWholeFeed}
	config.AdminAddresses = startMockReplicas(t, mockReplica{}, recycled, replaced)
	requireOpCount(t, config, 4)
}

func TestOldestCrossesTheGapOfEachReplicaOrFails(t *testing.T) {
	t.Parallel()
	var replicas []mockReplica
	for missingOp := uint64(2); missingOp <= 4; missingOp++ {
		replicas = append(replicas, mockReplica{serveStream: serveFeedWithGap(missingOp),
			status: changestream.Status{OldestOp: missingOp + 1, EarlierRanges: [][2]uint64{{1, missingOp - 1}}}})
	}
	requireOpCount(t, SubscribeConfig{AdminAddresses: startMockReplicas(t, replicas...)}, feedOpCount)

	archived := replicas[1]
	archived.status.EarlierRanges = [][2]uint64{{1, 3}}
	_, err := receiveSeats(t, SubscribeConfig{AdminAddresses: startMockReplicas(t, archived, archived, archived)})
	require.ErrorIs(t, err, ErrOffsetNotRetained, "gone")
}

func TestFencedProcessConfirmsNoEnd(t *testing.T) {
	t.Parallel()
	lagging := mockReplica{serveStream: serveWholeFeed}
	fenced := lagging
	lagging.status.Generations = &wire.RecoveryGenerations{1, 1, 2}
	fenced.status.Generations = &wire.RecoveryGenerations{1, 1, 1}
	addresses := startMockReplicas(t, lagging, mockReplica{}, fenced)
	_, err := receiveSeats(t, SubscribeConfig{AdminAddresses: addresses, Timeout: time.Second})
	if !strings.Contains(err.Error(), "no majority") {
		t.Fatalf("error is %v, expected one about the majority", err)
	}
	requireOpCount(t, SubscribeConfig{AdminAddresses: startMockReplicas(t, lagging, lagging, fenced)}, feedOpCount)
}

func TestOnlyTheVotersOfTheLatestEpochConfirmTheEnd(t *testing.T) {
	voter := changestream.Status{VoterCount: 3, Epoch: 2, HeadOp: 5}
	for _, test := range []struct {
		other      changestream.Status
		expectedOp uint64
	}{
		{changestream.Status{VoterCount: 3, Epoch: 2, HeadOp: 7}, 7},
		{changestream.Status{VoterCount: 3, Epoch: 2, IsLearner: true}, unknownOp},
		{changestream.Status{VoterCount: 3, Epoch: 2, IsChangingMembers: true}, unknownOp},
		{changestream.Status{VoterCount: 3, Epoch: 1}, unknownOp},
	} {
		test.other.ReplicaIndex = 13
		if op := findMajorityHeadOp(map[int]*changestream.Status{0: &voter, 1: &test.other}); op != test.expectedOp {
			t.Errorf("the end with %+v is op %d, expected op %d", test.other, op, test.expectedOp)
		}
	}
}

func TestSubscriptionFollowsOnlyTheServingHistory(t *testing.T) {
	t.Parallel()
	serving := mockReplica{status: changestream.Status{HistoryID: &wire.HistoryID{8}}, serveStream: serveWholeFeed}
	refused := mockReplica{serveStream: serveGone, status: changestream.Status{HistoryID: &wire.HistoryID{7}}}
	refused.status.IsIsolated = true
	for _, refused.status.IsRecovering = range []bool{false, true} {
		config := SubscribeConfig{AdminAddresses: startMockReplicas(t, refused, serving, serving)}
		requireOpCount(t, config, feedOpCount)
		config.From = Offset{Cluster: [4]byte{7}, Op: 1}
		_, err := countChanges(t, config)
		require.ErrorIs(t, err, ErrOffsetNotRetained, "subscribe:")
	}
	addresses := startMockReplicas(t, refused, mockReplica{}, mockReplica{})
	_, err := countChanges(t, SubscribeConfig{AdminAddresses: addresses, Timeout: time.Second})
	if !strings.HasPrefix(err.Error(), "subscribe:") {
		t.Fatalf("error is %v, expected Subscribe to refuse the history of one recovering replica", err)
	}
}

func TestOffsetIsLostOnlyIfEveryReplicaLacksIt(t *testing.T) {
	t.Parallel()
	gone := mockReplica{serveStream: serveGone}
	for name, other := range map[string]mockReplica{"busy": {serveStream: serveBusy}, "down": {}} {
		_, err := countChanges(t, SubscribeConfig{AdminAddresses: startMockReplicas(t, gone, gone, other),
			From: Offset{Cluster: [4]byte(feedClusterID[:]), Op: 1}, Timeout: 200 * time.Millisecond})
		if errors.Is(err, ErrOffsetNotRetained) {
			t.Errorf("the offset is reported as lost beside a replica that is %s: %v", name, err)
		}
	}
}

func TestStalledReplicaDeliversTheChangesThatOnlyItHas(t *testing.T) {
	t.Parallel()
	current := mockReplica{status: changestream.Status{OldestOp: 2}, serveStream: serveFeedWithGap(1)}
	stalled := mockReplica{status: changestream.Status{OldestOp: 1, Op: 2}, keepsStreamOpen: true}
	stalled.serveStream = func(writer http.ResponseWriter, firstOp uint64) {
		time.Sleep(statusInterval * 3 / 2) // The replay takes longer than the detection of the stall.
		serveFeedWithGap(3)(writer, firstOp)
	}
	requireOpCount(t, SubscribeConfig{AdminAddresses: startMockReplicas(t, current, current, stalled)}, feedOpCount)
}

func TestSubscriptionOnACutOffReplicaFails(t *testing.T) {
	t.Parallel()
	isolated := mockReplica{
		status: changestream.Status{IsIsolated: true}, serveStream: serveWholeFeed, keepsStreamOpen: true,
	}
	addresses := startMockReplicas(t, isolated, mockReplica{}, mockReplica{})
	count, err := countChanges(t, SubscribeConfig{AdminAddresses: addresses, Timeout: 2 * time.Second})
	if expected := feedOpCount * feedChangesPerOp; count != expected || errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("received %d changes and error %v, expected %d and a failure", count, err, expected)
	}
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	var wasCalled atomic.Bool
	replica := mockReplica{keepsStreamOpen: true, serveStream: func(writer http.ResponseWriter, firstOp uint64) {
		if wasCalled.Swap(true) {
			serveWholeFeed(writer, firstOp)
		}
	}}
	requireOpCount(t, SubscribeConfig{AdminAddresses: startMockReplicas(t, replica)}, feedOpCount)
}

func TestStatusTimeoutGrowsOnASlowLink(t *testing.T) {
	t.Parallel()
	near := mockReplica{serveStream: serveWholeFeed}
	far := mockReplica{serveStream: serveWholeFeed, statusDelay: statusTimeout * 6 / 5}
	for _, first := range []mockReplica{far, near} {
		requireOpCount(t, SubscribeConfig{AdminAddresses: startMockReplicas(t, first, far, far)}, feedOpCount)
	}
}

func TestRequestIsRepeatedOnlyIfTheReplicaIsNotWorkingOnIt(t *testing.T) {
	t.Parallel()
	for isPending, expectedCount := range map[bool]int64{true: 1, false: 2} {
		t.Run(strconv.FormatBool(isPending), func(t *testing.T) {
			t.Parallel()
			var requestCount atomic.Int64
			replica := mockReplica{status: changestream.Status{SupportsStripes: true, IsStreamPending: &isPending}}
			replica.serveStream = func(writer http.ResponseWriter, firstOp uint64) {
				if isFirst := requestCount.Add(1) == 1; isFirst && isPending {
					time.Sleep(5 * statusInterval) // The replay takes longer than streamSilenceTimeout.
				} else if isFirst {
					<-t.Context().Done()
				}
				serveGone(writer, firstOp)
			}
			_, err := countChanges(t, SubscribeConfig{AdminAddresses: startMockReplicas(t, replica)})
			if count := requestCount.Load(); !errors.Is(err, ErrOffsetNotRetained) || count != expectedCount {
				t.Fatalf("error is %v after %d requests, expected status 410 after %d", err, count, expectedCount)
			}
		})
	}
}

func TestOldestWaitsForAReplicaAtOpZeroIfTheOthersMayLackOps(t *testing.T) {
	t.Parallel()
	replaced := mockReplica{
		status: changestream.Status{OldestOp: 4, MayLackOlderOps: true}, serveStream: serveWholeFeed,
	}
	addresses := startMockReplicas(t, mockReplica{}, replaced, replaced)
	var callCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		archiving := mockReplica{serveStream: serveWholeFeed,
			status: changestream.Status{ClusterID: feedClusterID, HistoryID: &feedHistoryID,
				ReplicaCount: 3, OldestOp: 1, IsRecovering: true}}
		if callCount.Add(1) > 2 {
			archiving.status.Op = feedOpCount
		}
		archiving.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	addresses[0] = server.Listener.Addr().String()
	requireOpCount(t, SubscribeConfig{AdminAddresses: addresses}, feedOpCount)
}

func TestSubscriptionFailsIfEveryStreamEndsWithoutAChange(t *testing.T) {
	for name, data := range map[string][]byte{
		"malformed": make([]byte, changestream.HeaderSize), "another op": encodeFeed(2, false), "empty": nil,
	} {
		replica := mockReplica{serveStream: func(writer http.ResponseWriter, _ uint64) { _, _ = writer.Write(data) }}
		config := SubscribeConfig{AdminAddresses: startMockReplicas(t, replica), Timeout: time.Second}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, err := countChanges(t, config)
			require.ErrorText(t, err, "no replica serves the change feed")
		})
	}
}

func TestIdleStreamThatEndsRestartsTheTimeout(t *testing.T) {
	var streamCount atomic.Int32
	replica := mockReplica{serveStream: func(writer http.ResponseWriter, firstOp uint64) {
		if streamCount.Add(1) > 1 {
			serveWholeFeed(writer, firstOp)
			return
		}
		_ = http.NewResponseController(writer).Flush()
		time.Sleep(2 * minServedStreamDuration)
	}}
	config := SubscribeConfig{AdminAddresses: startMockReplicas(t, replica), Timeout: minServedStreamDuration}
	requireOpCount(t, config, feedOpCount)
}

func TestRecoveringReplicaIsReadOnlyWhileNoOtherServes(t *testing.T) {
	t.Parallel()
	recovering := mockReplica{status: changestream.Status{IsRecovering: true}, serveStream: serveWholeFeed}
	for _, isIsolated := range []bool{false, true} {
		gone := mockReplica{status: changestream.Status{IsIsolated: isIsolated}, serveStream: serveGone}
		count, err := countChanges(t, SubscribeConfig{
			AdminAddresses: startMockReplicas(t, gone, gone, recovering), StopsAtEnd: true, AllowsStaleEnd: true,
			From: Offset{Cluster: [4]byte(feedHistoryID[:]), Op: 1}, Timeout: time.Second,
		})
		if count > 0 != isIsolated || errors.Is(err, ErrOffsetNotRetained) {
			t.Errorf("received %d changes and error %v beside replicas with IsIsolated %t", count, err, isIsolated)
		}
	}
}
