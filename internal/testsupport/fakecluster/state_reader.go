package fakecluster

import (
	"context"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/executor"
)

// ReadState implements packlog.StateReader.
func (c *Cluster) ReadState(_ context.Context, read func(packlog.StateMachine, packlog.PrepareInfo)) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	read(c.machine, executor.DescribePrepare(&c.header))
	return nil
}

// GetHistoryID implements packlog.StateReader.
func (c *Cluster) GetHistoryID() [16]byte { return [16]byte{} }
