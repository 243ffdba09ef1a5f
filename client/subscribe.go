package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"strconv"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/changestream"
)

// Errors that end a subscription.
var (
	// ErrOffsetNotRetained means that no reachable replica can deliver the next change, or that the
	// offset belongs to another cluster. The consumer has to start again from a snapshot.
	ErrOffsetNotRetained = errors.New("the offset is not retained")
	// ErrSnapshotInterrupted means that a replica failed while it sent the snapshot. The consumer
	// discards what it has received and subscribes again.
	ErrSnapshotInterrupted = errors.New("the snapshot was interrupted")
)

// Start selects where a subscription without an offset begins.
type Start int

// The starts of a subscription.
const (
	// StartOldest begins at the oldest change that a reachable replica has.
	StartOldest Start = iota
	// StartLatest begins with the changes that are committed after Subscribe.
	StartLatest
	// StartSnapshot begins with every held and sold seat, and continues with the later changes.
	StartSnapshot
)

const (
	// streamRetryDelay separates two rounds of attempts on all replicas.
	streamRetryDelay = 100 * time.Millisecond
	// batchQueueLength bounds how far the subscription reads ahead of its consumer.
	batchQueueLength = 2
)

// SubscribeConfig describes a subscription. Only AdminAddresses is required.
type SubscribeConfig struct {
	// AdminAddresses lists the admin addresses (host:port) of all replicas. A replica records
	// changes only while some consumer lists it.
	AdminAddresses []string
	// CredentialFile, TLSConfig, Token and ClusterID are as in Config. The credential needs the
	// consumer or admin role.
	CredentialFile string
	TLSConfig      *tls.Config
	Token          string
	ClusterID      [16]byte

	// From is the offset of the first change to deliver. If it is zero, Start applies.
	From  Offset
	Start Start
	// StopsAtEnd makes Receive return io.EOF after the changes that were acknowledged before Subscribe.
	StopsAtEnd bool
	// Timeout is how long the subscription retries while no replica serves it. The default is
	// DefaultRequestTimeout.
	Timeout time.Duration
}

// Subscription delivers committed changes in log order, without gaps or duplicates, and moves to
// another replica when its own fails or lags. One goroutine at a time may call Receive.
type Subscription struct {
	config     SubscribeConfig
	monitor    *replicaMonitor
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	// batches is closed after err is set.
	batches chan ChangeBatch
	err     error

	// The reading goroutine owns the remaining fields.
	// nextOffset is zero until a replica has finished the snapshot.
	nextOffset Offset
	// startSources are the replicas that had the first change of StartOldest, until it is delivered.
	startSources []int
	// startStatuses are those from which that change was chosen.
	startStatuses      map[int]*changestream.Status
	endOp              uint64
	hasSnapshotStarted bool
	reader             blockReader
}

// Subscribe starts a subscription to the change feed. It fails if no replica answers. ctx has no
// effect on the returned subscription, which the caller must Close.
func Subscribe(ctx context.Context, config SubscribeConfig) (*Subscription, error) {
	access := Config{Addresses: config.AdminAddresses, CredentialFile: config.CredentialFile, TLSConfig: config.TLSConfig, Token: config.Token, RequestTimeout: config.Timeout}
	if err := access.normalize(); err != nil {
		return nil, err
	}
	switch {
	case len(access.Addresses) == 0:
		return nil, errors.New("AdminAddresses is empty")
	case config.Start < StartOldest || config.Start > StartSnapshot:
		return nil, fmt.Errorf("the Start is %d, expected StartOldest, StartLatest or StartSnapshot", config.Start)
	case config.From != Offset{} && (config.From.Op == 0 || config.Start != StartOldest):
		return nil, fmt.Errorf("the From offset is %s, expected a positive Op and no Start", config.From)
	}
	config.Timeout = access.RequestTimeout
	s := &Subscription{config: config, monitor: newReplicaMonitor(access, config.ClusterID), batches: make(chan ChangeBatch, batchQueueLength), nextOffset: config.From}
	if err := s.monitor.waitForAnswer(ctx, config.Timeout); err != nil {
		return nil, fmt.Errorf("subscribe: %w", err)
	}
	cluster := [4]byte(s.monitor.clusterID[:])
	if config.From != (Offset{}) && config.From.Cluster != cluster {
		return nil, fmt.Errorf("%w: %s belongs to another cluster than %s, which may be a restored one", ErrOffsetNotRetained, config.From, s.monitor.clusterID)
	}
	statuses := s.monitor.getStatuses()
	startsAtOldest := config.From == (Offset{}) && config.Start == StartOldest
	if startsAtOldest || config.StopsAtEnd {
		// A replica that has missed one call may have a longer or a later history.
		maps.Copy(statuses, s.monitor.fetchStatuses(ctx, func(index int) bool { return statuses[index] == nil }))
		if err := ctx.Err(); err != nil {
			return nil, fmt.Errorf("subscribe: %w", err)
		}
	}
	for _, status := range statuses {
		s.endOp = max(s.endOp, status.Op)
	}
	if config.StopsAtEnd {
		s.monitor.requiredOp = s.endOp
	}
	if startsAtOldest {
		s.nextOffset.Cluster = cluster
		s.resolveOldest(statuses)
	} else if config.Start == StartLatest {
		s.nextOffset = Offset{Cluster: cluster, Op: s.endOp + 1}
	}
	ctx, s.cancel = context.WithCancelCause(context.Background())
	s.goroutines.Go(func() { s.monitor.run(ctx) })
	s.goroutines.Go(func() {
		s.err = s.readUntilFailure(ctx)
		s.cancel(s.err)
		close(s.batches)
	})
	return s, nil
}

// Receive returns the next batch, which the caller owns. After an error of ctx it may be called again;
// every other error is final.
func (s *Subscription) Receive(ctx context.Context) (ChangeBatch, error) {
	select {
	case batch, ok := <-s.batches:
		if !ok {
			return ChangeBatch{}, s.err
		}
		return batch, nil
	case <-ctx.Done():
		return ChangeBatch{}, ctx.Err()
	}
}

// Close ends the subscription. No goroutine of it survives the call.
func (s *Subscription) Close() {
	s.cancel(ErrClosed)
	s.goroutines.Wait()
}

func (s *Subscription) isAtEnd() bool { return s.config.StopsAtEnd && s.nextOffset.Op > s.endOp }

// readUntilFailure reads from one replica after the other.
func (s *Subscription) readUntilFailure(ctx context.Context) error {
	lastServedTime := time.Now()
	for {
		var failures []error
		var notRetaining []int
		isFinal := true
		if s.isAtEnd() {
			return io.EOF
		}
		for _, index := range s.monitor.getCandidates() {
			wasServed, err := s.readFromReplica(ctx, index)
			switch {
			case s.isAtEnd():
				return io.EOF
			case ctx.Err() != nil:
				return context.Cause(ctx)
			case s.hasSnapshotStarted && s.nextOffset.Op == 0:
				return fmt.Errorf("%w: %v", ErrSnapshotInterrupted, err.Error())
			case wasServed:
				lastServedTime = time.Now()
			case errors.Is(err, ErrOffsetNotRetained):
				notRetaining = append(notRetaining, index)
			}
			failures = append(failures, fmt.Errorf("%s: %w", s.config.AdminAddresses[index], err))
			isFinal = isFinal && (errors.Is(err, ErrOffsetNotRetained) || errors.Is(err, errAccessRefused))
		}
		if time.Since(lastServedTime) <= s.config.Timeout && s.advanceExpiredStart(ctx, notRetaining) {
			continue
		}
		if isFinal && len(failures) == len(s.config.AdminAddresses) || time.Since(lastServedTime) > s.config.Timeout {
			return fmt.Errorf("no replica serves the change feed: %w", cmp.Or(errors.Join(append(failures, s.monitor.getFailure())...), errReplicaStalled))
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(streamRetryDelay):
		}
	}
}

// readFromReplica delivers the batches of one stream, and returns why it ended.
func (s *Subscription) readFromReplica(ctx context.Context, index int) (wasServed bool, err error) {
	from := strconv.FormatUint(s.nextOffset.Op, 10)
	if s.nextOffset.Op == 0 {
		from = changestream.FromSnapshot
	}
	streamContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s.monitor.watchStream(index, cancel)
	body, err := s.monitor.sendRequest(streamContext, index, changestream.StreamPath+"?"+changestream.FromParameter+"="+from)
	if err != nil {
		return false, err
	}
	defer body.Close()
	s.reader.startStream(body, s.monitor.clusterID, s.nextOffset, from == changestream.FromSnapshot)
	for !s.isAtEnd() {
		batch, err := s.reader.readBatch()
		if err != nil {
			return true, cmp.Or(context.Cause(streamContext), err)
		}
		s.nextOffset, s.startSources, s.hasSnapshotStarted = batch.NextOffset, nil, s.hasSnapshotStarted || batch.IsSnapshot
		select {
		case s.batches <- batch:
		case <-ctx.Done():
			return true, ctx.Err()
		}
	}
	return true, io.EOF
}
