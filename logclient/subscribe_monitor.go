package logclient

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/network/resolver"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	statusInterval      = time.Second
	statusTimeout       = time.Second
	maxStatusBodySize   = 4 << 10
	keepAliveProbeCount = 5
)

var (
	errAccessRefused   = errors.New("access refused")
	errReplicaStalled  = errors.New("the replica is unreachable or has stalled")
	errReplicaPromoted = errors.New("the replica has become the primary")
)

// replicaHealth is the result of the latest status call to one replica.
type replicaHealth struct {
	status changestream.Status
	// err is the failure of that call.
	err error
	// isStalled says that the replica is behind another one and not catching up.
	isStalled bool
}

// replicaMonitor polls the status of every replica. That keeps them all recording, ready for a
// failover, and shows when the one that serves the stream has failed.
type replicaMonitor struct {
	// credentialName is set if a node subscribes on behalf of an HTTP caller.
	credentialName string

	access     Config
	httpClient *http.Client
	// clusterID and historyID are constant after the first successful poll.
	clusterID wire.ClusterID
	historyID wire.HistoryID
	// from, if not zero, restricts the first poll to the replicas with its history.
	from Offset
	// consumerName, if not empty, is reported with consumerOp once that is positive.
	consumerName string
	consumerOp   atomic.Uint64
	// requiredOp, which is set before run, makes a replica that stays below it count as stalled.
	requiredOp uint64
	// isInSnapshot says that another replica would have to build the stream's snapshot again.
	isInSnapshot atomic.Bool

	mutex    sync.Mutex
	replicas []replicaHealth
	// cancelStream ends the current stream, which comes from the replica at streamIndex.
	cancelStream context.CancelCauseFunc
	streamIndex  int
}

func newReplicaMonitor(access Config, clusterID wire.ClusterID) *replicaMonitor {
	// A stream only receives. Without probes, one whose replica lost power and came back between two
	// polls would wait on a dead connection while the changes that it needs age out.
	dialer := &net.Dialer{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: statusInterval,
		Interval: statusInterval, Count: keepAliveProbeCount}}
	// Idle connections of many consumers would use up the replicas' admin connections.
	transport := &http.Transport{
		DialContext: resolver.Default.NewDialFunc(dialer), TLSClientConfig: access.TLSConfig,
		DisableKeepAlives: true, DisableCompression: true,
	}
	return &replicaMonitor{access: access, httpClient: &http.Client{Transport: transport}, clusterID: clusterID,
		replicas: make([]replicaHealth, len(access.Addresses))}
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
	first, err := m.sendRequest(ctx, http.MethodGet, index, path+"&"+changestream.StreamIDParameter+"="+id)
	if err != nil {
		return nil, err
	}
	return changestream.NewStripeReader(first, func() (io.ReadCloser, error) {
		return m.sendRequest(ctx, http.MethodGet, index, changestream.StripesPath+id)
	}), nil
}

func (m *replicaMonitor) fetchStatus(ctx context.Context, index int) (status changestream.Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	body, err := m.sendRequest(ctx, http.MethodGet, index, changestream.StatusPath+"?"+m.getHistoryQuery())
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
	if m.historyID.IsZero() {
		return ""
	}
	return changestream.HistoryParameter + "=" + m.historyID.String()
}

// checkIdentity returns an error unless the replica with status can serve the subscription.
func (m *replicaMonitor) checkIdentity(status *changestream.Status) error {
	switch historyID := status.GetHistoryID(); {
	case m.clusterID != (wire.ClusterID{}) && status.ClusterID != m.clusterID:
		return fmt.Errorf("it belongs to cluster %s, not to cluster %s", status.ClusterID, m.clusterID)
	case m.access.Application != "" && status.Application.String() != m.access.Application:
		return fmt.Errorf("the subscription is for application %q, but the cluster runs %q",
			m.access.Application, status.Application)
	case historyID.IsZero():
		return errors.New("it has not joined a history yet; a new cluster waits for packlog bootstrap")
	case !m.historyID.IsZero() && historyID != m.historyID:
		return fmt.Errorf("%w: the replica has history %s, not %s", ErrOffsetNotRetained, historyID, m.historyID)
	case m.from != (Offset{}) && m.from.Cluster != [4]byte(historyID[:]):
		return describeForeignOffset(m.from, status.ClusterID, historyID)
	}
	return nil
}

// describeForeignOffset returns the error for an offset that does not start with historyID.
func describeForeignOffset(offset Offset, clusterID wire.ClusterID, historyID wire.HistoryID) error {
	err := fmt.Errorf("%w: %s belongs to another cluster or history than %s, which may be a restored one",
		ErrOffsetNotRetained, offset, historyID)
	if offset.Cluster != [4]byte(clusterID[:]) {
		return err
	}
	// The client of the first release puts the cluster ID into the offsets of any history.
	offset.Cluster = [4]byte(historyID[:])
	return fmt.Errorf("%w; if an older client saved it after the last bootstrap or restore, use %s", err, offset)
}

// hasOnlyOtherHistories reports whether every replica has answered the latest poll with another history.
func (m *replicaMonitor) hasOnlyOtherHistories() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return !slices.ContainsFunc(m.replicas, func(replica replicaHealth) bool {
		return !errors.Is(replica.err, ErrOffsetNotRetained)
	})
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
		if err := m.pollReplicas(ctx); err == nil || time.Since(start) < statusTimeout || ctx.Err() != nil {
			return err
		}
	}
}

// pollReplicas calls every replica once, and fails if none answers.
func (m *replicaMonitor) pollReplicas(ctx context.Context) error {
	replicas := make([]replicaHealth, len(m.access.Addresses))
	var calls sync.WaitGroup
	for index := range replicas {
		calls.Go(func() { replicas[index].status, replicas[index].err = m.fetchStatus(ctx, index) })
	}
	calls.Wait()
	previousHighestOp := max(m.getHighestOp(), m.requiredOp)

	m.mutex.Lock()
	hasAnswer := false
	for index := range replicas {
		replica, previous := &replicas[index], m.replicas[index]
		if replica.err == nil {
			if err := m.checkIdentity(&replica.status); err != nil {
				*replica = replicaHealth{err: err}
			} else if m.historyID.IsZero() {
				m.clusterID, m.historyID = replica.status.ClusterID, replica.status.GetHistoryID()
			}
		}
		replica.isStalled = replica.err == nil && replica.status.Op == previous.status.Op &&
			replica.status.Op < previousHighestOp
		hasAnswer = hasAnswer || replica.err == nil
	}
	m.checkStreamSource(&m.replicas[m.streamIndex], &replicas[m.streamIndex])
	m.replicas = replicas
	m.mutex.Unlock()
	if !hasAnswer {
		return m.getFailure()
	}
	return nil
}

// checkStreamSource ends the stream if its replica has failed, or needs its bandwidth for the replies to clients.
func (m *replicaMonitor) checkStreamSource(previous, current *replicaHealth) {
	switch {
	case m.cancelStream == nil:
	case current.err != nil || current.isStalled:
		m.cancelStream(errReplicaStalled)
	case current.status.IsPrimary && !previous.status.IsPrimary && !m.isInSnapshot.Load():
		m.cancelStream(errReplicaPromoted)
	}
}

func (m *replicaMonitor) watchStream(index int, cancel context.CancelCauseFunc) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.streamIndex, m.cancelStream = index, cancel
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
	statuses := map[int]*changestream.Status{}
	for index, replica := range m.replicas {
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
	statuses := map[int]*changestream.Status{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for index := range m.access.Addresses {
		if !isSelected(index) {
			continue
		}
		calls.Go(func() {
			if status, err := m.fetchStatus(ctx, index); err == nil && m.checkIdentity(&status) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				statuses[index] = &status
			}
		})
	}
	calls.Wait()
	return statuses
}

// getFailure returns the errors of the latest poll, or nil.
func (m *replicaMonitor) getFailure() (err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, replica := range m.replicas {
		if replica.err != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", m.access.Addresses[index], replica.err))
		}
	}
	return err
}

// getCandidates returns the healthy replicas: the backups in random order, and then the primary.
func (m *replicaMonitor) getCandidates() []int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var backups, primaries []int
	for _, index := range rand.Perm(len(m.replicas)) {
		switch replica := m.replicas[index]; {
		case replica.err != nil || replica.isStalled:
		case replica.status.IsPrimary:
			primaries = append(primaries, index)
		default:
			backups = append(backups, index)
		}
	}
	return slices.Concat(backups, primaries)
}
