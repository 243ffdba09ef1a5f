package logclient

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
)

// Errors that end a subscription.
var (
	// ErrOffsetNotRetained means that every replica has answered that it lacks the next change, or that the
	// offset belongs to another history. The consumer has to start again from a snapshot.
	ErrOffsetNotRetained = errors.New("the offset is not retained")
	// ErrSnapshotInterrupted means that no replica can finish the snapshot, or that From lies inside one.
	// The consumer discards what it has received and subscribes again with StartSnapshot.
	ErrSnapshotInterrupted = errors.New("the snapshot was interrupted")
)

// Start selects where a subscription without an offset begins.
type Start int

// The starts of a subscription.
const (
	// StartFirst begins at the first change of the log. Subscribe fails with ErrOffsetNotRetained if earlier changes
	// than the oldest retained one were recycled, pruned or lost, or precede a restore.
	StartFirst Start = iota
	// StartLatest begins after the last change that a reachable replica has executed, so it includes
	// every change that is committed after Subscribe.
	StartLatest
	// StartSnapshot begins with records that list the state, and continues with the later changes. Not every
	// application has snapshots.
	StartSnapshot
	// StartOldest begins at the oldest change that a replica has, also if earlier ones are gone. It needs the answers
	// of all replicas if each of those that answer may lack changes that are within the retention.
	StartOldest
)

const (
	// streamRetryDelay separates two rounds of attempts on all replicas.
	streamRetryDelay = 100 * time.Millisecond
	// minServedStreamDuration is the time after which a stream without a change counts as waiting for a commit.
	minServedStreamDuration = time.Second
	// batchQueueLength bounds how far the subscription reads ahead of its consumer.
	batchQueueLength = 2
)

// SubscribeConfig describes a subscription. Only AdminAddresses is required.
type SubscribeConfig struct {
	// Application, if set, is the only application whose feed the subscription accepts.
	Application string
	// AdminAddresses lists the admin addresses (host:port) of all replicas. A replica records
	// changes only while some consumer lists it.
	AdminAddresses []string
	// CredentialFile, TLSConfig, Token, ClusterID and MinHistoryID are as in Config. The credential needs the
	// consumer or admin role.
	CredentialFile string
	TLSConfig      *tls.Config
	Token          string
	ClusterID      [16]byte
	MinHistoryID   [16]byte

	// From is the offset of the first change to deliver. If it is zero, Start applies.
	From  Offset
	Start Start
	// Filter, if set, selects the changes to deliver. They have the same offsets as without it.
	Filter ChangeFilter
	// StopsAtEnd makes Receive return io.EOF after the changes that were acknowledged before Subscribe.
	// Subscribe then needs the answers of a majority of the replicas.
	StopsAtEnd bool
	// AllowsStaleEnd lets StopsAtEnd take the end from any replica. It may then miss the last changes.
	// It also lets StartOldest take the start from any replica.
	AllowsStaleEnd bool
	// MinEndOp makes StopsAtEnd wait for that op, if the replicas report an earlier end.
	MinEndOp uint64
	// ConsumerName, if set, makes the replicas track this consumer's offset, also while it is stopped, and
	// report its lag. A batch counts as processed at the next call of Receive.
	ConsumerName string
	// ReportsExplicitly makes only Subscription.ReportOffset advance that offset, for a consumer that receives
	// ahead of what it has stored.
	ReportsExplicitly bool
	// Timeout is how long the subscription retries while no replica serves it. The default is
	// DefaultRequestTimeout.
	Timeout time.Duration
}

// Subscription delivers committed changes in log order, without gaps or duplicates, and moves to
// another replica when its own fails or lags. One goroutine at a time may call Receive.
// C is Change, unless the subscription comes from SubscribeWithDecoder.
type Subscription[C any] struct {
	config     SubscribeConfig
	monitor    *replicaMonitor
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	closeOnce  sync.Once
	// batches is closed after err is set.
	batches chan ChangeBatch[C]
	err     error

	startOffset Offset // See GetStartOffset.
	// filterQuery is empty, or the end of each stream's query.
	filterQuery string
	// snapshotOp is the result of changestream.GetSnapshotOp.
	snapshotOp uint64
	// receivedOp is the op of the NextOffset that Receive has last returned, or 0.
	receivedOp uint64

	// The reading goroutine owns the remaining fields.
	// nextOffset.Op is 0 until a replica has finished the snapshot.
	nextOffset Offset
	// snapshotPosition holds the op of an unfinished snapshot and the number of its delivered changes.
	snapshotPosition Offset
	// startSources are the replicas that had the oldest change, until it is delivered.
	startSources []int
	// startStatuses are those from which that change was chosen.
	startStatuses map[int]*changestream.Status
	endOp         uint64
	reader        blockReader[C]
	resolveNames  NameResolver[C]
}

// Subscribe starts a subscription to the change feed. It fails if no replica answers. ctx has no
// effect on the returned subscription, which the caller must Close.
func Subscribe(ctx context.Context, config SubscribeConfig) (*Subscription[Change], error) {
	return SubscribeWithDecoder(ctx, config, copyChange)
}

// SubscribeWithDecoder is Subscribe for an application's own type of change. It saves a copy of each record.
func SubscribeWithDecoder[C any](
	ctx context.Context, config SubscribeConfig, decode ChangeDecoder[C],
) (*Subscription[C], error) {
	return SubscribeWithResolver(ctx, config, decode, nil)
}

// SubscribeWithResolver is SubscribeWithDecoder for records that refer to names. resolveNames may be nil.
func SubscribeWithResolver[C any](
	ctx context.Context, config SubscribeConfig, decode ChangeDecoder[C], resolveNames NameResolver[C],
) (*Subscription[C], error) {
	access, err := config.getAccess()
	if err != nil {
		return nil, err
	}
	if err := config.checkStart(); err != nil {
		return nil, err
	}
	config.Timeout = access.RequestTimeout
	s := &Subscription[C]{
		config:       config,
		monitor:      newReplicaMonitor(access, config.ClusterID),
		batches:      make(chan ChangeBatch[C], batchQueueLength),
		nextOffset:   config.From,
		snapshotOp:   changestream.GetSnapshotOp(ctx),
		resolveNames: resolveNames,
		reader:       blockReader[C]{decodeChange: decode, spareBuffers: make(chan []C, batchQueueLength+2)},
	}
	if s.reader.filter = config.Filter; config.Filter != nil {
		query, err := config.Filter.EncodeQuery()
		if err != nil {
			return nil, fmt.Errorf("invalid Filter: %w", err)
		}
		s.filterQuery = "&" + changestream.FilterParameter + "=" + url.QueryEscape(query.Encode())
	}
	s.monitor.from, s.monitor.consumerName = config.From, config.ConsumerName
	s.monitor.allowsAnyHistory, s.reader.findOffsetPrefix = config.AllowsStaleEnd, s.monitor.findOffsetPrefix
	s.monitor.credentialName = changestream.GetCredentialName(ctx)
	s.monitor.knownHistoryID = changestream.GetKnownHistory(ctx)
	if err := s.resolveRange(ctx); err != nil {
		return nil, fmt.Errorf("subscribe: %w", err)
	}
	if config.Start == StartLatest || config.From != (Offset{}) {
		s.startOffset = s.nextOffset
	}
	ctx, s.cancel = context.WithCancelCause(context.Background())
	s.goroutines.Go(func() { s.monitor.run(ctx) })
	s.goroutines.Go(func() { s.monitor.runLagProbes(ctx) })
	s.goroutines.Go(func() {
		s.err = s.readUntilFailure(ctx)
		s.cancel(s.err)
		close(s.batches)
	})
	return s, nil
}

// FetchApplication returns the name of the application that the replicas at config.AdminAddresses run.
func FetchApplication(ctx context.Context, config SubscribeConfig) (name string, err error) {
	access, err := config.getAccess()
	if err != nil {
		return "", err
	}
	monitor := newReplicaMonitor(access, config.ClusterID)
	monitor.allowsAnyHistory = true
	if err := monitor.waitForAnswer(ctx, access.RequestTimeout); err != nil {
		return "", err
	}
	for _, status := range monitor.getStatuses() {
		name = status.Application.String()
	}
	return name, nil
}

func (c *SubscribeConfig) getAccess() (Config, error) {
	access := Config{
		Application: c.Application,
		Addresses:   c.AdminAddresses, CredentialFile: c.CredentialFile, TLSConfig: c.TLSConfig, Token: c.Token,
		RequestTimeout: c.Timeout, MinHistoryID: c.MinHistoryID,
	}
	err := access.Normalize()
	if err == nil && len(access.Addresses) == 0 {
		err = errors.New("AdminAddresses is empty")
	}
	if err == nil && c.ConsumerName != "" {
		err = changestream.CheckConsumerName(c.ConsumerName)
	}
	return access, err
}

func (c *SubscribeConfig) checkStart() error {
	switch {
	case c.Start < StartFirst || c.Start > StartOldest:
		return fmt.Errorf("the Start is %d, expected StartFirst, StartOldest, StartLatest or StartSnapshot", c.Start)
	case c.From.IsInSnapshot():
		return fmt.Errorf("%w: offset %s lies inside it; discard its changes and start from a new snapshot",
			ErrSnapshotInterrupted, c.From)
	case c.From != Offset{} && (c.From.Op == 0 || !c.Start.isAtBeginning()):
		return fmt.Errorf("the From offset is %s, expected a positive Op and no Start", c.From)
	}
	return nil
}

// resolveRange asks the replicas where the subscription starts and ends.
func (s *Subscription[C]) resolveRange(ctx context.Context) error {
	config, monitor := &s.config, s.monitor
	if err := monitor.waitForAnswer(ctx, config.Timeout); err != nil {
		return err
	}
	statuses := monitor.getStatuses()
	startsAtOldest := config.From == (Offset{}) && config.Start.isAtBeginning()
	if startsAtOldest || config.StopsAtEnd {
		// Retry each replica without a status, which may have older or newer changes than the others.
		maps.Copy(statuses, monitor.fetchStatuses(ctx, func(index int) bool { return statuses[index] == nil }))
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	if config.StopsAtEnd && !config.AllowsStaleEnd {
		if err := monitor.confirmEnd(ctx, statuses); err != nil {
			return err
		}
	}
	s.endOp = findHighestOp(statuses)
	if config.StopsAtEnd {
		s.endOp = max(s.endOp, config.MinEndOp)
	}
	for monitor.getLineage().IsRestoreOp(s.nextOffset.Op) { // That op has no changes, and would need the archive.
		s.nextOffset.Op, s.nextOffset.Index = s.nextOffset.Op+1, 0
	}
	if config.StopsAtEnd || config.Start == StartSnapshot {
		monitor.requiredOp = s.endOp
	}
	if config.Start == StartSnapshot {
		if err := monitor.findLaggingReplicas(ctx); err != nil {
			return err
		}
	}
	if startsAtOldest {
		if err := s.confirmOldest(ctx, statuses); err != nil {
			return err
		}
		if err := s.checkHasFirstChange(ctx); err != nil {
			return err
		}
	} else if config.Start == StartLatest {
		s.nextOffset.Op = s.endOp + 1
	}
	s.nextOffset.Cluster = monitor.findOffsetPrefix(s.nextOffset.Op)
	if config.ConsumerName == "" || config.ReportsExplicitly && config.Start == StartSnapshot {
		return nil
	}
	monitor.consumerOp.Store(cmp.Or(s.nextOffset.Op, s.endOp+1))
	return monitor.registerConsumer(ctx, statuses)
}

// GetStartOffset returns the From that resumes before the first batch. It is zero without From or StartLatest.
func (s *Subscription[C]) GetStartOffset() Offset { return s.startOffset }

// Receive returns the next batch, which the caller owns. After an error of ctx it may be called again;
// every other error is final.
func (s *Subscription[C]) Receive(ctx context.Context) (ChangeBatch[C], error) {
	if s.receivedOp > 0 && !s.config.ReportsExplicitly {
		s.monitor.consumerOp.Store(s.receivedOp)
	}
	select {
	case batch, ok := <-s.batches:
		if !ok {
			return ChangeBatch[C]{}, s.err
		}
		s.receivedOp = batch.NextOffset.Op
		return batch, nil
	case <-ctx.Done():
		return ChangeBatch[C]{}, ctx.Err()
	}
}

// ReportOffset tells the replicas that a named consumer with ReportsExplicitly has processed the changes before
// nextOffset. Any goroutine may call it.
func (s *Subscription[C]) ReportOffset(nextOffset Offset) { s.monitor.consumerOp.Store(nextOffset.Op) }

// Release lets the subscription reuse the memory of batch.Changes, which the caller must no longer use or
// release again. It is optional, and saves a fast consumer most of its CPU time.
func (s *Subscription[C]) Release(batch ChangeBatch[C]) {
	select {
	case s.reader.spareBuffers <- batch.Changes:
	default:
	}
}

// Close ends the subscription. No goroutine of it survives the call. A named consumer first reports its
// offset, which takes at most the timeout of a status call: 1 s, or up to 4 s on a slow link.
func (s *Subscription[C]) Close() {
	s.cancel(ErrClosed)
	s.goroutines.Wait()
	if s.config.ConsumerName != "" {
		s.closeOnce.Do(func() { s.monitor.fetchStatuses(context.Background(), func(int) bool { return true }) })
	}
}

func (s *Subscription[C]) isAtEnd() bool { return s.config.StopsAtEnd && s.nextOffset.Op > s.endOp }

// readUntilFailure reads from one replica after the other.
func (s *Subscription[C]) readUntilFailure(ctx context.Context) error {
	lastServedTime := time.Now()
rounds:
	for {
		var failures []error
		var notRetaining []int
		isFinal := true
		if s.isAtEnd() {
			return io.EOF
		}
		s.monitor.stream.nextOp.Store(s.nextOffset.Op)
		for _, index := range s.monitor.getCandidates() {
			wasServed, err := s.readFromReplica(ctx, index)
			switch {
			case s.isAtEnd():
				return io.EOF
			case ctx.Err() != nil:
				return context.Cause(ctx)
			case errors.Is(err, errReplicaLags):
				lastServedTime = time.Now()
				continue rounds
			case wasServed:
				lastServedTime, notRetaining = time.Now(), nil
			case errors.Is(err, ErrOffsetNotRetained):
				notRetaining = append(notRetaining, index)
			}
			failures = append(failures, fmt.Errorf("%s: %w", s.config.AdminAddresses[index], err))
			isFinal = isFinal && (errors.Is(err, ErrOffsetNotRetained) || errors.Is(err, errAccessRefused))
		}
		hasAdvanced := s.skipEmptyOps(ctx, notRetaining)
		if !hasAdvanced && time.Since(lastServedTime) <= s.config.Timeout {
			hasAdvanced = s.advanceExpiredStart(ctx, notRetaining)
		}
		isLost := len(notRetaining) == len(s.config.AdminAddresses)
		if isLost && !hasAdvanced {
			_ = s.monitor.pollReplicas(ctx) // The replicas may have entered a fork since the last poll.
			isLost = !s.monitor.hasFork()
		}
		isLost = isLost || s.monitor.hasReplacedHistory()
		if mustRetry := s.followFork() || s.followComparedFork(ctx); mustRetry {
			lastServedTime, hasAdvanced = time.Now(), true
		}
		if hasAdvanced {
			continue
		}
		isFinal = isFinal && len(failures) == len(s.config.AdminAddresses) || isLost
		if isFinal || time.Since(lastServedTime) > s.config.Timeout {
			s.monitor.finalPosition.Store(new(s.nextOffset))
			err := cmp.Or(errors.Join(append(failures, s.monitor.getFailure())...), errReplicaStalled)
			if s.nextOffset.IsInSnapshot() {
				return fmt.Errorf("%w: %s", ErrSnapshotInterrupted, err.Error())
			}
			err = restrictNotRetained(err, isLost)
			if !isLost && len(notRetaining) == len(failures) && s.monitor.includesAllVoters(notRetaining) &&
				!s.monitor.hasFork() {
				err = fmt.Errorf("%w; %w", changestream.ErrNotRetainedByVoters, err)
			}
			return fmt.Errorf("no replica serves the change feed: %w", err)
		}
		if err := waitForRetry(ctx); err != nil {
			return err
		}
	}
}

// restrictNotRetained returns the joined errors of the replicas so that they match ErrOffsetNotRetained only if isLost.
func restrictNotRetained(err error, isLost bool) error {
	if isLost || !errors.Is(err, ErrOffsetNotRetained) {
		return err
	}
	return fmt.Errorf("keep the offset, since a replica that is unavailable may have it: %s", err.Error())
}

func waitForRetry(ctx context.Context) error {
	sleepUnlessDone(ctx, streamRetryDelay)
	return context.Cause(ctx)
}

// getStreamStart returns the value of changestream.FromParameter, and the first change to deliver.
func (s *Subscription[C]) getStreamStart() (from string, position Offset) {
	switch {
	case s.nextOffset.IsInSnapshot():
		return changestream.FromSnapshotAtPrefix + strconv.FormatUint(s.snapshotPosition.Op, 10), s.snapshotPosition
	case s.nextOffset.Op == 0 && s.snapshotOp > 0:
		return changestream.FromSnapshotAtPrefix + strconv.FormatUint(s.snapshotOp, 10), s.nextOffset
	case s.nextOffset.Op == 0:
		return changestream.FromSnapshot, s.nextOffset
	case s.nextOffset.Op <= s.monitor.getLineage().GetLastRestoreOp():
		return fmt.Sprintf(changestream.FromLineageFormat, len(s.monitor.getLineage()), s.nextOffset.Op), s.nextOffset
	}
	return strconv.FormatUint(s.nextOffset.Op, 10), s.nextOffset
}

// readFromReplica delivers the batches of one stream, and returns why it ended.
func (s *Subscription[C]) readFromReplica(ctx context.Context, index int) (wasServed bool, err error) {
	from, position := s.getStreamStart()
	isSnapshot := s.nextOffset.Op == 0
	streamContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	progress := &s.monitor.stream
	s.monitor.watchStream(index, cancel)
	path := changestream.StreamPath + "?" + changestream.FromParameter + "=" + from + "&" + s.monitor.getHistoryQuery()
	progress.waitCount.Add(1)
	body, err := s.monitor.openStream(streamContext, index, path+s.filterQuery)
	progress.waitCount.Add(1)
	if err != nil {
		return false, err
	}
	defer body.Close()
	progress.isOpen.Store(true)
	defer progress.isOpen.Store(false)
	s.reader.startStream(timedReader{body, s.monitor.lag}, s.monitor.clusterID, position, isSnapshot)
	for openTime := time.Now(); !s.isAtEnd(); {
		progress.waitCount.Add(1)
		batch, err := s.reader.readBatch()
		progress.waitCount.Add(1)
		if err != nil {
			// A snapshot never waits for a commit.
			wasWaiting := !isSnapshot && (streamContext.Err() != nil || time.Since(openTime) >= minServedStreamDuration)
			return wasServed || wasWaiting, cmp.Or(context.Cause(streamContext), err)
		}
		if err := s.resolveBatchNames(streamContext, index, batch.Changes); err != nil {
			return wasServed, err
		}
		if s.isStartPruned(ctx, index) {
			return false, fmt.Errorf("%w: the ops after its history were pruned", ErrOffsetNotRetained)
		}
		s.nextOffset, s.snapshotPosition, s.startSources = batch.NextOffset, s.reader.getPosition(), nil
		progress.nextOp.Store(s.nextOffset.Op)
		wasServed = wasServed || s.snapshotPosition != position
		if !batch.IsSnapshot {
			s.monitor.lag.recordBatch(s.reader.lastTimestamp)
		}
		select {
		case s.batches <- batch:
		case <-ctx.Done():
			return true, ctx.Err()
		}
	}
	return true, io.EOF
}
