package feed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sort"
	"strconv"
	"time"

	"github.com/palomar-seats/packlog/internal/changestream"
	"github.com/palomar-seats/packlog/internal/inventory"
	"github.com/palomar-seats/packlog/internal/replay"
)

const (
	maxStreamCount = 32
	// maxReplayCount is small because each replay holds a copy of the state.
	maxReplayCount = 2
	// batchingDelay lets ops accumulate for a consumer that has caught up, so
	// that it does not cost a wake-up and a write per prepare.
	batchingDelay = time.Millisecond
)

var (
	// ErrBusy means that the replica has no capacity for another stream or replay.
	ErrBusy = errors.New("the change feed is at its limit")
	// ErrInvalidStart means that the start of a stream is malformed.
	ErrInvalidStart = errors.New("invalid start")
)

// stream is the state of one consumer.
type stream struct {
	feed   *Feed
	output io.Writer
	nextOp uint64
	// state is the replay, or nil.
	state   *replay.State
	encoder changestream.Encoder
	buffer  []byte
}

// Stream writes blocks to output until an error or the end of ctx. from is the
// value of changestream.FromParameter. An empty write announces a wait. The
// error is storage.ErrNotRetained if the next op is no longer available.
func (f *Feed) Stream(ctx context.Context, from string, output io.Writer) error {
	if !tryAcquire(f.streamSlots) {
		return fmt.Errorf("%w of %d consumers", ErrBusy, maxStreamCount)
	}
	defer func() { <-f.streamSlots }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(f.ctx, cancel)()
	s := &stream{feed: f, output: output}
	defer s.stopReplay()

	err := s.seekStart(ctx, from)
	for err == nil {
		err = s.sendNext(ctx)
	}
	return err
}

func tryAcquire(semaphore chan struct{}) bool {
	select {
	case semaphore <- struct{}{}:
		return true
	default:
		return false
	}
}

func (s *stream) seekStart(ctx context.Context, from string) (err error) {
	switch from {
	case changestream.FromOldest:
		s.nextOp = s.feed.GetOldestOp()
	case changestream.FromSnapshot:
		s.nextOp = s.feed.RegisterConsumer() + 1
		return s.sendSnapshot(ctx)
	default:
		if s.nextOp, err = strconv.ParseUint(from, 10, 64); err != nil || s.nextOp == 0 {
			return fmt.Errorf("%w: %q is not %s, %s or a positive op", ErrInvalidStart, from, changestream.FromOldest, changestream.FromSnapshot)
		}
	}
	return nil
}

// GetOldestOp returns the first op from which every later one is available.
func (f *Feed) GetOldestOp() uint64 {
	oldestOp := f.options.Source.GetOldestReplayableOp()
	if firstOp, nextOp := f.files.getLastRun(); nextOp >= oldestOp {
		return min(firstOp, oldestOp)
	}
	return oldestOp
}

// findRecent returns the blocks in memory from op to the end of its page. If op
// has not been executed yet, it returns a channel to wait on instead.
func (f *Feed) findRecent(op uint64) (found page, progress <-chan struct{}) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	found = f.openPage
	if index := sort.Search(len(f.recentPages), func(index int) bool { return f.recentPages[index].nextOp > op }); index < len(f.recentPages) {
		found = f.recentPages[index]
	}
	if found.firstOp <= op && op < found.nextOp {
		return found, nil
	}
	if op <= max(f.completedOp, f.getCheckpointOp()) {
		return page{}, nil
	}
	return page{}, f.getProgressChannel()
}

func (s *stream) sendNext(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	s.feed.prolongRecording()
	found, progress := s.feed.findRecent(s.nextOp)
	if progress != nil {
		s.stopReplay()
		return s.waitForProgress(ctx, progress)
	}
	if found.data = skipToOp(found.data, s.nextOp); len(found.data) == 0 {
		found = s.feed.files.readFrom(s.nextOp)
	}
	if len(found.data) == 0 {
		return s.sendReplayed(ctx)
	}
	s.stopReplay()
	s.nextOp = found.nextOp
	return s.writeBlocks(found.data)
}

func (s *stream) writeBlocks(data []byte) error {
	_, err := s.output.Write(data)
	return err
}

func (s *stream) waitForProgress(ctx context.Context, progress <-chan struct{}) error {
	if err := s.writeBlocks(nil); err != nil {
		return err
	}
	select {
	case <-progress:
		time.Sleep(batchingDelay)
	case <-time.After(flushInterval): // The recording is prolonged, and a state transfer is noticed.
	case <-ctx.Done():
	}
	return nil
}

// replayUntilNextOp leaves the replay's state just before nextOp.
func (s *stream) replayUntilNextOp(ctx context.Context) error {
	source := s.feed.options.Source
	if s.state == nil {
		if !tryAcquire(s.feed.replaySlots) {
			return fmt.Errorf("%w of %d replays", ErrBusy, maxReplayCount)
		}
		var err error
		if s.state, err = source.LoadStateBefore(s.nextOp); err != nil {
			<-s.feed.replaySlots
			return err
		}
	}
	for s.state.Head.Op+1 < s.nextOp {
		prepares, err := source.ReadCommitted(ctx, s.state.Head.Op+1, s.nextOp-1)
		for _, prepare := range prepares {
			if err == nil {
				err = s.state.Apply(prepare)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *stream) stopReplay() {
	if s.state != nil {
		s.state.Close()
		s.state = nil
		<-s.feed.replaySlots
	}
}

// sendReplayed executes one read of the log again and sends its changes.
func (s *stream) sendReplayed(ctx context.Context) error {
	if err := s.replayUntilNextOp(ctx); err != nil {
		return err
	}
	source := s.feed.options.Source
	prepares, err := source.ReadCommitted(ctx, s.nextOp, ^uint64(0))
	if err != nil {
		return err
	}
	s.state.Inventory.SetChangeRecording(true)
	s.buffer = s.buffer[:0]
	for index, prepare := range prepares {
		if err := s.state.Apply(prepare); err != nil {
			return err
		}
		s.buffer = appendChanges(s.buffer, &s.encoder, source.ClusterID, &prepare.PrepareHeader, s.state.Inventory.GetChanges())
		s.nextOp++
		if len(s.buffer) >= pageSize || index == len(prepares)-1 {
			if err := s.writeBlocks(s.buffer); err != nil {
				return err
			}
			s.buffer = s.buffer[:0]
		}
	}
	return nil
}

// sendSnapshot sends the held and sold seats before nextOp.
func (s *stream) sendSnapshot(ctx context.Context) error {
	// A checkpoint that completes meanwhile would leave no state before nextOp.
	source := s.feed.options.Source
	err := s.replayUntilNextOp(ctx)
	for ; err != nil && s.state == nil && s.nextOp < source.GetOldestReplayableOp(); err = s.replayUntilNextOp(ctx) {
		s.nextOp = source.GetOldestReplayableOp()
	}
	if err != nil {
		return err
	}
	s.encoder.Begin(changestream.Header{ClusterID: source.ClusterID, Op: s.state.Head.Op, Timestamp: s.state.Head.Timestamp, IsSnapshot: true})
	s.state.Inventory.ForEachTicket(func(change *inventory.Change) {
		if err != nil {
			return
		}
		if s.buffer = s.encoder.AppendChange(s.buffer, &change.Event, change.State, change.ExpiresAt); len(s.buffer) >= pageSize {
			err, s.buffer = s.writeBlocks(s.buffer), s.buffer[:0]
		}
	})
	if err != nil {
		return err
	}
	return s.writeBlocks(s.encoder.Finish(s.buffer))
}
