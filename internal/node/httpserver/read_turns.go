package httpserver

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/node/credentials"
)

const (
	// maxReadTurnWait is the wait behind the reads of its own credential after which a read is refused, unless fewer
	// than minCompletedRoundCount rounds of those have ended. Then a replica has stalled, and they try the next.
	maxReadTurnWait        = 2 * time.Second
	minCompletedRoundCount = 2
	// minReportedReadWait is the shortest such wait that counts toward an overload.
	minReportedReadWait = 100 * time.Millisecond
)

// ReadTurns lets each credential run TurnCount reads at a time, so that a queue behind it serves them in turn.
type ReadTurns struct {
	TurnCount int64
	// ReportWait, if nil, is replaced by the LoadObserver of the read's Server.
	ReportWait func(credentialName string, wait time.Duration)

	mutex  sync.Mutex
	queues map[uint32]*readQueue // By the ID of the credential.
}

// readQueue has the reads of one credential.
type readQueue struct {
	turns          *semaphore.Weighted
	completedCount atomic.Int64
	readCount      int // It needs ReadTurns.mutex.
}

// RunRead calls read in a turn of principal. A read without a credential needs none.
func (s *ReadTurns) RunRead(ctx context.Context, principal credentials.Principal, read func() error) error {
	if principal.ID == 0 {
		return read()
	}
	queue := s.addReadCount(principal.ID, 1)
	defer s.addReadCount(principal.ID, -1)
	if err := s.waitForTurn(ctx, queue, principal.Name); err != nil {
		return err
	}
	defer queue.turns.Release(1)
	defer queue.completedCount.Add(1)
	return read()
}

// GetQueueCount returns the number of credentials with a read.
func (s *ReadTurns) GetQueueCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.queues)
}

func (s *ReadTurns) addReadCount(id uint32, change int) *readQueue {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queues == nil {
		s.queues = map[uint32]*readQueue{}
	}
	if s.queues[id] == nil {
		s.queues[id] = &readQueue{turns: semaphore.NewWeighted(s.TurnCount)}
	}
	queue := s.queues[id]
	if queue.readCount += change; queue.readCount == 0 {
		delete(s.queues, id)
	}
	return queue
}

func (s *ReadTurns) waitForTurn(ctx context.Context, queue *readQueue, credentialName string) error {
	if queue.turns.TryAcquire(1) {
		return nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	startTime, initialCount := time.Now(), queue.completedCount.Load()
	timer := time.AfterFunc(maxReadTurnWait, func() {
		if queue.completedCount.Load()-initialCount >= minCompletedRoundCount*s.TurnCount {
			cancel(fmt.Errorf("credential %q has too many reads waiting: %w", credentialName, gateway.ErrOverloaded))
		}
	})
	defer timer.Stop()
	err := queue.turns.Acquire(ctx, 1)
	if wait := time.Since(startTime); wait >= minReportedReadWait {
		if s.ReportWait != nil {
			s.ReportWait(credentialName, wait)
		} else if connection := getConnection(ctx); connection != nil && connection.observer != nil {
			connection.observer.AddHandlerUsage(credentialName, 1, wait)
		}
	}
	if err != nil {
		return context.Cause(ctx)
	}
	return nil
}
