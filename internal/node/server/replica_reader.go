package server

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// shortReadTimeout applies to a query with IsShort.
	shortReadTimeout = time.Second
	// laggingReadDuration after the start of a short read, further ones try another backup. A commit needs only a
	// majority, so in an overload a backup may lag although it answers.
	laggingReadDuration = 150 * time.Millisecond
	// slowReadTimeout bounds every other read from one replica.
	slowReadTimeout = 3 * time.Second
	// A round that a replica has refused is repeated after readRetryDelay, for up to readRetryTimeout. All replicas
	// refuse reads from a view change to the first commit of the new view.
	readRetryDelay   = 20 * time.Millisecond
	readRetryTimeout = time.Second
	// concurrentShortReadCount bounds a node's short reads in flight. concurrentReadCount bounds its stateless reads,
	// and separately the others.
	concurrentShortReadCount, concurrentReadCount = 8, 2
	// gatewaysPerBackup consecutive gateways start with the same backup. It computes each shared answer once, and the
	// other backups, of which a commit needs one, do not interrupt their execution.
	gatewaysPerBackup = 8
	// learnerRetryInterval separates the returns from a voter to a learner, and the probes of a failed one.
	learnerRetryInterval = 10 * time.Second
)

// replicaReader reads the state of a backup, or else of the primary, through its admin address.
type replicaReader struct {
	process                       *process
	shortReadSlots, slowReadSlots *readSlots
	statelessReadSlots            *readSlots
	// preferredIndex is the backup that answered last or follows the last failure, modulo the replica count.
	preferredIndex atomic.Int64
	// learnerRetryTime is the uptime from which a read may return to a learner.
	learnerRetryTime atomic.Int64
	// silentLearners has the index of each learner that has answered no call since one timed out.
	silentLearners sync.Map

	mutex      sync.Mutex
	client     *admin.Client
	cluster    *config.Cluster // Of client.
	generation uint64          // Of the credentials of client.
}

func newReplicaReader(p *process) *replicaReader {
	reportWait := func(credentialName string, wait time.Duration) {
		p.gateway.uplink.AddHandlerUsage(credentialName, 1, wait)
	}
	reader := &replicaReader{
		process:            p,
		shortReadSlots:     newReadSlots(concurrentShortReadCount, reportWait),
		statelessReadSlots: newReadSlots(concurrentReadCount, reportWait),
		slowReadSlots:      newReadSlots(concurrentReadCount, reportWait),
	}
	if reader.preferredIndex.Store(int64(p.Index)); p.id.Kind == config.KindGateway {
		reader.preferredIndex.Store(int64(p.Index / gatewaysPerBackup))
	}
	p.closers = append(p.closers, func() { reader.getClient().Close() })
	return reader
}

func (r *replicaReader) getClient() *admin.Client {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	cluster, generation := r.process.Cluster.GetCurrent(), r.process.credentials.GetGeneration()
	if cluster != r.cluster || generation != r.generation {
		if r.client != nil {
			r.client.Close()
		}
		r.client = admin.NewClient(cluster, r.process.credentials.NewMonitorClient())
		r.cluster, r.generation = cluster, generation
	}
	return r.client
}

// QueryState implements httpserver.Replicas.
func (r *replicaReader) QueryState(ctx context.Context, query packlog.StateQuery, answer any) error {
	if r.process.Application.AnswerQuery == nil {
		return errors.New("the application has no AnswerQuery")
	}
	slots, timeout := r.slowReadSlots, slowReadTimeout
	if query.IsShort {
		slots, timeout = r.shortReadSlots, shortReadTimeout
	}
	if query.IsStateless {
		slots = r.statelessReadSlots
	}

	for deadline := (time.Time{}); ; {
		var wasRefused bool
		err := slots.runRead(ctx, httpserver.GetPrincipal(ctx), func() (err error) { // Others run between two rounds.
			if deadline.IsZero() {
				deadline = time.Now().Add(readRetryTimeout)
			}
			wasRefused, err = r.queryEachReplica(ctx, query, timeout, answer)
			return err
		})
		if !wasRefused || query.IsStateless || time.Now().After(deadline) {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(readRetryDelay):
		}
	}
}

// orderReplicas returns the replica indexes from preferredIndex on. Once in learnerRetryInterval, it starts with a
// learner instead of a voter. The voters precede every other learner, and it omits the standbys of other regions.
func (r *replicaReader) orderReplicas() []int {
	cluster := r.process.Cluster.GetCurrent()
	own, _ := cluster.GetNode(r.process.id)
	indexes := slices.DeleteFunc(cluster.GetReplicaIndexes(), func(index int) bool {
		return cluster.Replicas[index].Region != own.Region && cluster.IsInStandbyRegion(cluster.Replicas[index])
	})
	first, _ := slices.BinarySearch(indexes, int(r.preferredIndex.Load())%len(cluster.Replicas))
	isLearner := func(index int) bool { return cluster.Replicas[index].Role == config.RoleLearner }
	isUnusable := func(index int) bool { return !isLearner(index) || r.isSilent(index) }
	learners := slices.DeleteFunc(slices.Clone(indexes), isUnusable)
	if uptime := time.Since(r.process.startTime); int64(uptime) >= r.learnerRetryTime.Load() {
		r.learnerRetryTime.Store(int64(uptime + learnerRetryInterval))
		r.probeSilentLearners(cluster)
		if len(learners) > 0 && !slices.Contains(learners, indexes[first%len(indexes)]) {
			first = slices.Index(indexes, learners[r.process.Index/gatewaysPerBackup%len(learners)])
		}
	}
	rotated := slices.Concat(indexes[first:], indexes[:first])
	var early, late []int
	for position, index := range rotated {
		if !isLearner(index) || position == 0 && !r.isSilent(index) {
			early = append(early, index)
		} else {
			late = append(late, index)
		}
	}
	return append(early, late...)
}

func (r *replicaReader) isSilent(index int) bool {
	_, isSilent := r.silentLearners.Load(index)
	return isSilent
}

// probeSilentLearners does not wait for the answers.
func (r *replicaReader) probeSilentLearners(cluster *config.Cluster) {
	for index := range cluster.IterateReplicas {
		if r.isSilent(index) {
			go func(client *admin.Client) {
				if _, err := client.GetStatus(context.Background(), config.NewReplicaID(index)); err == nil {
					r.silentLearners.Delete(index)
				}
			}(r.getClient())
		}
	}
}

// getHistoryID returns zero until the gateway has started and has reached a primary.
func (r *replicaReader) getHistoryID() wire.HistoryID {
	if r.process.gateway == nil {
		return wire.HistoryID{}
	}
	return r.process.gateway.uplink.GetHistoryID()
}

// queryEachReplica returns after the first answer. wasRefused says that there is none, and that a replica sent 503.
func (r *replicaReader) queryEachReplica(
	ctx context.Context, query packlog.StateQuery, timeout time.Duration, answer any,
) (wasRefused bool, _ error) {
	queryText, err := json.Marshal(query.Body)
	if err != nil {
		return false, err
	}
	var failures []error
	isUnsupported, path := false, stateReadPath+"?"
	if query.IsShort {
		path += shortReadParameter + "&"
	}
	if id := r.getHistoryID(); !id.IsZero() { // Each response names that history.
		path += stateHistoryParameter + "=" + id.String() + "&"
	}
	primaryIndex := -1
	for _, index := range r.orderReplicas() {
		var lagTimer *time.Timer
		if query.IsShort {
			lagTimer = time.AfterFunc(laggingReadDuration, func() { r.preferredIndex.Store(int64(index + 1)) })
		}
		err := r.callReplica(ctx, index, path, queryText, timeout, answer)
		isLagging := lagTimer != nil && !lagTimer.Stop()
		if err == nil {
			if !isLagging {
				r.preferredIndex.Store(int64(index))
			}
			return false, nil
		}
		// Otherwise callers that cancel before the timeout would all start with the same paused replica.
		if !isLagging {
			r.preferredIndex.Store(int64(index + 1))
		}
		if ctx.Err() != nil {
			return false, fmt.Errorf("no replica serves its state: %s", errors.Join(append(failures, err)...).Error())
		}
		failures = append(failures, err)
		if refusal, ok := errors.AsType[*admin.RefusalError](err); ok && refusal.StatusCode == http.StatusConflict {
			primaryIndex = index
		} else if ok && refusal.StatusCode == http.StatusNotFound {
			isUnsupported = true // The replica's build has no AnswerQuery.
		}
	}
	if primaryIndex >= 0 {
		if query.PrimaryBody != nil {
			if queryText, err = json.Marshal(query.PrimaryBody); err != nil {
				return false, err
			}
		}
		err := r.callReplica(ctx, primaryIndex, path+allowsPrimaryParameter, queryText, timeout, answer)
		if err == nil {
			return false, nil
		}
		failures = append(failures, err)
	}
	if isUnsupported {
		return false, fmt.Errorf("no replica serves its state: %w: %s", errors.ErrUnsupported,
			errors.Join(failures...).Error())
	}
	wasRefused = slices.ContainsFunc(failures, func(err error) bool {
		refusal, ok := errors.AsType[*admin.RefusalError](err)
		return ok && refusal.StatusCode == http.StatusServiceUnavailable
	})
	return wasRefused, fmt.Errorf("no replica serves its state: %s", errors.Join(failures...).Error())
}

func (r *replicaReader) callReplica(
	ctx context.Context, index int, path string, queryText []byte, timeout time.Duration, answer any,
) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := r.getClient().CallWithBody(ctx, config.NewReplicaID(index), http.MethodGet, path, queryText, answer)
	if errors.Is(ctx.Err(), context.DeadlineExceeded) &&
		r.process.Cluster.GetCurrent().Replicas[index].Role == config.RoleLearner {
		r.silentLearners.Store(index, true)
	}
	return err
}

// GetFeedEndpoints implements httpserver.Replicas.
func (r *replicaReader) GetFeedEndpoints() packlog.FeedEndpoints {
	cluster := r.process.Cluster.GetCurrent()
	endpoints := packlog.FeedEndpoints{
		ClusterID: cluster.ClusterID, TLSConfig: r.process.credentials.NewMonitorClient().NewTLSConfig(),
	}
	if endpoints.TLSConfig != nil { // A stream can outlast the certificate with which it began.
		endpoints.TLSConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &r.process.credentials.NewMonitorClient().NewTLSConfig().Certificates[0], nil
		}
	}
	for _, node := range cluster.IterateReplicas {
		endpoints.AdminAddresses = append(endpoints.AdminAddresses, node.AdminAddress)
	}
	return endpoints
}
