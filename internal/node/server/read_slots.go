package server

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
)

// readSlots bounds a node's reads of one class. A credential has at most as many reads in the slots and their queue as
// there are slots.
type readSlots struct {
	*semaphore.Weighted
	turns httpserver.ReadTurns
}

func newReadSlots(slotCount int64, reportWait func(string, time.Duration)) *readSlots {
	return &readSlots{
		semaphore.NewWeighted(slotCount), httpserver.ReadTurns{TurnCount: slotCount, ReportWait: reportWait},
	}
}

// runRead calls read in a slot.
func (s *readSlots) runRead(ctx context.Context, principal credentials.Principal, read func() error) error {
	return s.turns.RunRead(ctx, principal, func() error {
		if err := s.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.Release(1)
		return read()
	})
}
