package system

import (
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Checkpoint identifies the replicated state after Op.
type Checkpoint struct {
	Op        uint64        `json:"op"`
	StateHash wire.Checksum `json:"state_hash"`
}

func (s *State) confirmCheckpoint(checkpoint Checkpoint, header *wire.PrepareHeader) error {
	previous := s.ConfirmedCheckpoint
	if checkpoint != previous && (checkpoint.Op <= previous.Op || checkpoint.Op >= header.Op) {
		return fmt.Errorf("the checkpoint has op %d, expected one after %d and before %d", checkpoint.Op, previous.Op,
			header.Op)
	}
	s.ConfirmedCheckpoint = checkpoint
	return nil
}
