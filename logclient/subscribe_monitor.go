package logclient

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/network/httptransport"
	"github.com/palomar-seats/packlog/internal/network/resolver"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	statusInterval = time.Second
	// The timeout of a status call grows from statusTimeout to maxStatusTimeout on a slow link.
	statusTimeout     = time.Second
	maxStatusTimeout  = 4 * time.Second
	maxStatusBodySize = 32 << 10
)

var (
	errAccessRefused   = errors.New("access refused")
	errReplicaStalled  = errors.New("the replica is unreachable or has stalled")
	errReplicaPromoted = errors.New("the replica has become the primary")
	errReplicaCutOff   = errors.New("the replica has no contact with a primary, and no majority answers")
	errReplicaRejoins  = errors.New("the replica has yet to compare its log with those of the serving replicas")
	errStreamSilent    = errors.New("the connection does not deliver the changes that the replica has")
)

// replicaHealth is the result of the latest status call to one replica.
type replicaHealth struct {
	status changestream.Status
	// err is the failure of that call.
	err error
	// previousOp is status.Op of the poll before, or of this one if that has had none.
	previousOp uint64
	// isLagging says that the replica lacks an op that another one had at the previous poll.
	isLagging bool
	// isStalled says that it is also not catching up.
	isStalled bool
	// isCutOff says that a majority may commit without this replica and without answering the subscription.
	isCutOff bool
	// isRejoining says that the replica is recovering while another one serves. Its log may have diverged.
	isRejoining bool
}

func (h *replicaHealth) isHealthy() bool { return h.err == nil && !h.isStalled && !h.isCutOff }

// canServe reports whether the replica has nextOp or will soon receive it. nextOp is 0 for a snapshot.
func (h *replicaHealth) canServe(nextOp uint64) bool {
	if h.isRejoining {
		return false
	}
	if nextOp == 0 {
		return h.err == nil && !h.isStalled
	}
	isDistant := h.isLagging && nextOp > h.status.Op+1
	return h.isHealthy() && !isDistant || h.err == nil && nextOp <= h.status.Op
}

// replicaMonitor polls the status of every replica. That keeps them all recording, ready for a
// failover, and shows when the one that serves the stream has failed.
type replicaMonitor struct {
	// credentialName is set if a node subscribes on behalf of an HTTP caller.
	credentialName string
	// knownHistoryID is the history of that node, or zero.
	knownHistoryID wire.HistoryID

	access     Config
	httpClient *http.Client
	// clusterID is constant after the first successful poll, which also sets historyID. followFork changes that.
	clusterID wire.ClusterID
	historyID atomic.Pointer[wire.HistoryID]
	// finalPosition is the offset of the first undelivered change of a subscription that has failed.
	finalPosition atomic.Pointer[Offset]
	forks         atomic.Pointer[[]changestream.EarlierHistory]
	// comparison is the last result of followComparedFork, or nil.
	comparison atomic.Pointer[forkComparison]
	// lineage is that of historyID. It is nil until a replica has reported one.
	lineage atomic.Pointer[changestream.Lineage]
	// from, if not zero, restricts the first poll to the replicas with its history.
	from Offset
	// consumerName, if not empty, is reported with consumerOp once that is positive.
	consumerName string
	consumerOp   atomic.Uint64
	// requiredOp, which is set before run, makes a replica that stays below it count as stalled.
	requiredOp uint64
	// allowsAnyHistory accepts a history that only a recovering minority reports.
	allowsAnyHistory bool
	// callTimeout is the time.Duration of a status call's timeout, if it exceeds statusTimeout.
	callTimeout atomic.Int64
	stream      streamProgress
	lag         *lagDetector

	mutex    sync.Mutex
	replicas []replicaHealth
	// isHistoryReplaced says that the cluster has another history than historyID or from.
	isHistoryReplaced bool
	// successor is the status of a replica that serves that history, or nil.
	successor *changestream.Status
	// isForked says that a replica has a fork of historyID, which need not serve yet.
	isForked bool
	// cancelStream ends the current stream, which comes from the replica at streamIndex.
	cancelStream context.CancelCauseFunc
	streamIndex  int
}

func newReplicaMonitor(access Config, clusterID wire.ClusterID) *replicaMonitor {
	transport := httptransport.New(httptransport.Options{
		TLSConfig: access.TLSConfig,
		// A stream only receives. Without probes, one whose replica lost power and came back between two
		// polls would wait on a dead connection while the changes that it needs age out.
		ProbeInterval: statusInterval,
		// Idle connections of many consumers would use up the replicas' admin connections.
		DisablesReuse: true,
	})
	return &replicaMonitor{access: access, httpClient: &http.Client{Transport: transport}, clusterID: clusterID,
		replicas: make([]replicaHealth, len(access.Addresses)), lag: newLagDetector()}
}

// sendRequest returns the body of a successful response.
func (m *replicaMonitor) sendRequest(
	ctx context.Context, method string, index int, path string, headers ...[2]string,
) (io.ReadCloser, error) {
	scheme := "http://"
	if m.access.TLSConfig != nil {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, method, scheme+m.access.Addresses[index]+path, nil)
	if err != nil {
		return nil, err
	}
	for _, header := range headers {
		request.Header.Set(header[0], header[1])
	}
	if m.access.Token != "" {
		request.Header.Set("Authorization", "Bearer "+m.access.Token)
	}
	if op := m.consumerOp.Load(); m.consumerName != "" && op > 0 {
		request.Header.Set(changestream.ConsumerNameHeader, m.consumerName)
		request.Header.Set(changestream.ConsumerOpHeader, strconv.FormatUint(op, 10))
	}
	if m.credentialName != "" {
		request.Header.Set(changestream.CredentialNameHeader, m.credentialName)
	}
	response, err := m.httpClient.Do(request)
	if err != nil {
		// errors.New hides the connection's io.EOF and timeouts from errors.Is.
		return nil, errors.New(cmp.Or(resolver.Default.CheckPending(m.access.Addresses[index]), err).Error())
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(io.LimitReader(response.Body, maxStatusBodySize))
	message := strings.TrimSpace(string(content))
	switch response.StatusCode {
	case http.StatusGone:
		return nil, fmt.Errorf("%w: %s", ErrOffsetNotRetained, message)
	case http.StatusUnauthorized, http.StatusForbidden:
		return nil, fmt.Errorf("%w: %s", errAccessRefused, message)
	}
	return nil, fmt.Errorf("%s: %s", response.Status, message)
}

// openStream returns the blocks of the stream at path, which has a query.
func (m *replicaMonitor) openStream(ctx context.Context, index int, path string) (io.ReadCloser, error) {
	if status := m.getStatuses()[index]; status == nil || !status.SupportsStripes {
		return m.sendRequest(ctx, http.MethodGet, index, path)
	}
	id := cryptorand.Text()
	m.stream.requestedID.Store(&id)
	defer m.stream.requestedID.Store(nil)
	first, err := m.sendRequest(ctx, http.MethodGet, index, path+"&"+changestream.StreamIDParameter+"="+id)
	if err != nil {
		return nil, err
	}
	return changestream.NewStripeReader(first, func() (io.ReadCloser, error) {
		return m.sendRequest(ctx, http.MethodGet, index, changestream.StripesPath+id)
	}), nil
}

func (m *replicaMonitor) fetchStatus(ctx context.Context, index int) (status changestream.Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, m.getCallTimeout())
	defer cancel()
	path := changestream.StatusPath + "?" + changestream.LineageParameter + "=true&" + m.getHistoryQuery()
	if id := m.stream.requestedID.Load(); id != nil {
		path += "&" + changestream.StreamIDParameter + "=" + *id
	}
	body, err := m.sendRequest(ctx, http.MethodGet, index, path)
	if err != nil {
		return status, err
	}
	defer body.Close()
	if err := json.NewDecoder(io.LimitReader(body, maxStatusBodySize)).Decode(&status); err != nil {
		return status, fmt.Errorf("read the status: %v", err.Error())
	}
	return status, nil
}

// getHistoryQuery returns the query parameter that names the subscription's history, once that is known.
func (m *replicaMonitor) getHistoryQuery() string {
	if m.getHistoryID().IsZero() {
		return ""
	}
	return changestream.HistoryParameter + "=" + m.getHistoryID().String()
}

func (m *replicaMonitor) run(ctx context.Context) {
	ticker := time.NewTicker(statusInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			_ = m.pollReplicas(ctx) // getFailure reports it if it lasts.
			m.checkPolledLag(ctx)
		}
	}
}

// waitForAnswer repeats pollReplicas until timeout, unless the replicas fail sooner than statusTimeout.
func (m *replicaMonitor) waitForAnswer(ctx context.Context, timeout time.Duration) error {
	// The timeout limits the retries; the first poll always has its whole statusTimeout.
	ctx, cancel := context.WithTimeout(ctx, max(timeout, statusTimeout))
	defer cancel()
	// Half of the timeout remains for the replicas whose names resolve.
	lookupCtx, cancelLookups := context.WithTimeout(ctx, timeout/2)
	defer cancelLookups()
	resolver.Default.WaitForAddresses(lookupCtx, m.access.Addresses)
	for {
		start := time.Now()
		err := m.pollReplicas(ctx)
		isTransient := time.Since(start) >= statusTimeout || errors.Is(err, errHistoryUnconfirmed)
		if err == nil || !isTransient || errors.Is(err, ErrOffsetNotRetained) || waitForRetry(ctx) != nil {
			return err
		}
	}
}

// findLaggingReplicas repeats the poll if a replica lacks requiredOp. Under load every backup lacks it for a moment.
func (m *replicaMonitor) findLaggingReplicas(ctx context.Context) error {
	for _, status := range m.getStatuses() {
		if status.Op < m.requiredOp {
			if err := waitForRetry(ctx); err != nil {
				return err
			}
			_ = m.pollReplicas(ctx) // getFailure reports it if it lasts.
			break
		}
	}
	return nil
}

func (m *replicaMonitor) getCallTimeout() time.Duration {
	return min(max(time.Duration(m.callTimeout.Load()), statusTimeout), maxStatusTimeout)
}

// callReplicas returns the results of concurrent status calls by index. A round of all replicas sets the next timeout
// to twice the duration of its slowest answer or, without a majority, to twice its own duration.
func (m *replicaMonitor) callReplicas(ctx context.Context, isSelected func(index int) bool) []replicaHealth {
	replicas := make([]replicaHealth, len(m.access.Addresses))
	durations := make([]time.Duration, len(replicas))
	startTime, isComplete := time.Now(), true
	var calls sync.WaitGroup
	for index := range replicas {
		replica := &replicas[index]
		if !isSelected(index) {
			replica.err, isComplete = errReplicaStalled, false
			continue
		}
		calls.Go(func() {
			if replica.status, replica.err = m.fetchStatus(ctx, index); replica.err == nil {
				durations[index], replica.err = time.Since(startTime), m.checkIdentity(&replica.status)
			}
		})
	}
	calls.Wait()
	if isComplete {
		duration := slices.Max(durations)
		if !hasMajority(collectStatuses(replicas)) {
			duration = time.Since(startTime)
		}
		m.callTimeout.Store(int64(2 * duration))
	}
	return replicas
}

// pollReplicas calls every replica once, and fails if none answers.
func (m *replicaMonitor) pollReplicas(ctx context.Context) error {
	replicas := m.callReplicas(ctx, func(int) bool { return true })
	previousHighestOp := max(m.getHighestOp(), m.requiredOp)

	m.mutex.Lock()
	m.excludeOtherHistories(replicas)
	statuses := collectStatuses(replicas)
	hasServingReplica := !findServingHistory(replicas).IsZero()
	for index, status := range statuses {
		replicas[index].isRejoining = status.IsRecovering && hasServingReplica
		replicas[index].previousOp = cmp.Or(m.replicas[index].status.Op, status.Op)
		replicas[index].isLagging = status.Op < previousHighestOp
		replicas[index].isStalled = replicas[index].isLagging && status.Op == m.replicas[index].status.Op
		replicas[index].isCutOff = status.IsIsolated && !hasMajority(statuses)
	}
	m.checkStreamSource(&m.replicas[m.streamIndex], &replicas[m.streamIndex])
	m.replicas = replicas
	m.mutex.Unlock()
	if len(statuses) == 0 {
		return restrictNotRetained(m.getFailure(), m.hasReplacedHistory())
	}
	return nil
}

// checkStreamSource ends the stream if its replica or its connection has failed, or if the replica needs its bandwidth
// for the replies to clients. A replica that was unhealthy before is the last resort, and may deliver what it has.
func (m *replicaMonitor) checkStreamSource(previous, current *replicaHealth) {
	nextOp, isPending := m.stream.nextOp.Load(), current.status.IsStreamPending
	// A replay may delay the response for any time, so only the replica can tell that from a stalled connection.
	isDataDue := m.stream.isOpen.Load() && nextOp <= previous.status.Op || isPending != nil && !*isPending
	silence := m.stream.measureSilence(isDataDue || !current.isHealthy())
	switch {
	case m.cancelStream == nil:
	case !current.canServe(nextOp),
		!current.isHealthy() && (previous.isHealthy() || silence > m.access.RequestTimeout):
		m.cancelStream(errReplicaStalled)
	// Another replica would have to build a snapshot again.
	case current.status.IsPrimary && !previous.status.IsPrimary && nextOp > 0:
		m.cancelStream(errReplicaPromoted)
	case isDataDue && silence > m.stream.getSilenceTimeout():
		m.stream.timeoutCount++
		m.cancelStream(errStreamSilent)
	case m.stream.isOpen.Load() && previous.isHealthy() && !isDataDue:
		m.stream.timeoutCount = 0
	}
}

// isCutOff reports whether the only replicas that answer are cut off and have no further change.
func (m *replicaMonitor) isCutOff() bool {
	return len(m.getCandidates()) == 0 && errors.Is(m.getFailure(), errReplicaCutOff)
}

func (m *replicaMonitor) watchStream(index int, cancel context.CancelCauseFunc) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.streamIndex, m.cancelStream = index, cancel
	m.stream.preferredIndex.Store(nil)
}

func (m *replicaMonitor) getHighestOp() (highestOp uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, replica := range m.replicas {
		highestOp = max(highestOp, replica.status.Op)
	}
	return highestOp
}

// getStatuses returns the answers of the latest poll by replica index.
func (m *replicaMonitor) getStatuses() map[int]*changestream.Status {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return collectStatuses(m.replicas)
}

func collectStatuses(replicas []replicaHealth) map[int]*changestream.Status {
	statuses := map[int]*changestream.Status{}
	for index, replica := range replicas {
		if replica.err == nil {
			statuses[index] = &replica.status
		}
	}
	return statuses
}

// fetchStatuses calls the selected replicas and returns their answers by index. It is not a poll,
// because a replica that has not advanced since a moment ago has not stalled.
func (m *replicaMonitor) fetchStatuses(
	ctx context.Context, isSelected func(index int) bool,
) map[int]*changestream.Status {
	statuses := collectStatuses(m.callReplicas(ctx, isSelected))
	maps.DeleteFunc(statuses, func(_ int, status *changestream.Status) bool { return m.checkHistory(status) != nil })
	for _, status := range statuses {
		m.recordLineage(status)
	}
	return statuses
}

// getFailure returns the errors of the latest poll, or nil.
func (m *replicaMonitor) getFailure() (err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, replica := range m.replicas {
		if replica.isCutOff {
			replica.err = errReplicaCutOff
		} else if replica.isRejoining {
			replica.err = errReplicaRejoins
		}
		if replica.err != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", m.access.Addresses[index], replica.err))
		}
	}
	return err
}

// getCandidates returns the choice of a probe, the current learners and then backups in random order, the primary, the
// standbys, and the other replicas that have the next op.
func (m *replicaMonitor) getCandidates() []int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var preferred, learners, backups, primaries, standbys, unhealthy []int
	nextOp, preferredIndex := m.stream.nextOp.Load(), m.stream.preferredIndex.Load()
	for _, index := range rand.Perm(len(m.replicas)) {
		switch replica := m.replicas[index]; {
		case !replica.canServe(nextOp):
		case nextOp == 0 && replica.isLagging: // Its snapshot may be empty, and precede the log that it will keep.
		case preferredIndex != nil && index == *preferredIndex:
			preferred = append(preferred, index)
		case !replica.isHealthy() || replica.isLagging:
			unhealthy = append(unhealthy, index)
		case replica.status.IsStandby:
			standbys = append(standbys, index)
		case replica.status.IsLearner:
			learners = append(learners, index)
		case replica.status.IsPrimary:
			primaries = append(primaries, index)
		default:
			backups = append(backups, index)
		}
	}
	return slices.Concat(preferred, learners, backups, primaries, standbys, unhealthy)
}
