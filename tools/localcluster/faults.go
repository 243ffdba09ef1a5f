package localcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/server"
)

// Partition silently drops all messages between replicas on different sides.
// With isOneWay it drops only those from a side to a later side. It replaces
// the previous partition. Clients and gateways still reach every replica.
func (c *Cluster) Partition(sides [][]int, isOneWay bool) error {
	var droppedLinks uint64
	for sideIndex, side := range sides {
		if err := c.checkReplicas(side...); err != nil {
			return err
		}
		for _, earlierSide := range sides[:sideIndex] {
			for _, from := range earlierSide {
				for _, to := range side {
					droppedLinks |= getLinkBit(from, to)
					if !isOneWay {
						droppedLinks |= getLinkBit(to, from)
					}
				}
			}
		}
	}
	c.updateFaults(func(state *faultState) { state.droppedLinks.Store(droppedLinks) })
	return nil
}

// Heal ends the partition.
func (c *Cluster) Heal() {
	c.updateFaults(func(state *faultState) { state.droppedLinks.Store(0) })
}

// updateFaults does nothing after Close, which unmaps the table.
func (c *Cluster) updateFaults(update func(*faultState)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		update(c.faults.faultState)
	}
}

// SetDiskFull makes every write of a replica fail with "no space", or work
// again. It needs Options.HasDiskFaults.
func (c *Cluster) SetDiskFull(replicaIndex int, isFull bool) error {
	if err := c.checkDiskFaults(replicaIndex); err != nil {
		return err
	}
	c.updateFaults(func(state *faultState) {
		if isFull {
			state.fullDisks.Or(1 << replicaIndex)
		} else {
			state.fullDisks.And(^(1 << replicaIndex))
		}
	})
	return nil
}

// PowerLoss kills the replicas, all at once, and discards their unsynced writes
// and their watermarks. It needs Options.HasDiskFaults.
func (c *Cluster) PowerLoss(replicaIndexes ...int) error {
	if err := c.checkDiskFaults(replicaIndexes...); err != nil {
		return err
	}
	var ids []config.NodeID
	for _, index := range replicaIndexes {
		ids = append(ids, config.NewReplicaID(index))
	}
	if err := c.Kill(ids...); err != nil {
		return err
	}
	for _, index := range replicaIndexes {
		err := errors.Join(discardUnsyncedWrites(c.Config.GetDataDirectory(index),
			getUndoDirectory(c.directory, index)), server.DeleteWatermark(c.Config, index))
		if err != nil {
			return err
		}
	}
	return nil
}

// CopyDisk saves a replica's data directory for RestoreDisk. A running replica
// is paused during the copy, so that the copy is a state that the disk had.
func (c *Cluster) CopyDisk(replicaIndex int) (err error) {
	if err := c.checkReplicas(replicaIndex); err != nil {
		return err
	}
	if id := config.NewReplicaID(replicaIndex); c.isExpectedToAnswer(id) {
		if err := c.Pause(id); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, c.Resume(id)) }()
	}
	return replaceDirectory(c.getSavedDirectory(replicaIndex), c.Config.GetDataDirectory(replicaIndex))
}

// RestoreDisk replaces the data directory of a replica, which must not be
// running, with the last copy of CopyDisk. The watermark stays.
func (c *Cluster) RestoreDisk(replicaIndex int) error {
	if _, err := os.Stat(c.getSavedDirectory(replicaIndex)); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("replica-%d has no saved disk to restore", replicaIndex)
	}
	if err := c.EraseDisk(replicaIndex); err != nil {
		return err
	}
	return replaceDirectory(c.Config.GetDataDirectory(replicaIndex), c.getSavedDirectory(replicaIndex))
}

// EraseDisk deletes the data directory of a replica, which must not be
// running. The watermark stays.
func (c *Cluster) EraseDisk(replicaIndex int) error {
	if err := c.checkReplicas(replicaIndex); err != nil {
		return err
	}
	if c.GetProcessID(config.NewReplicaID(replicaIndex)) != 0 {
		return fmt.Errorf("replica-%d is running: kill it before replacing its disk", replicaIndex)
	}
	return errors.Join(os.RemoveAll(getUndoDirectory(c.directory, replicaIndex)),
		os.RemoveAll(c.Config.GetDataDirectory(replicaIndex)))
}

func (c *Cluster) getSavedDirectory(replicaIndex int) string {
	return filepath.Join(c.directory, "saved", config.NewReplicaID(replicaIndex).String())
}

func replaceDirectory(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}

func (c *Cluster) checkReplicas(replicaIndexes ...int) error {
	if c.options.IsNullServer {
		return errors.New("a null server has no replicas")
	}
	for _, index := range replicaIndexes {
		if _, err := c.WithSpares.GetNode(config.NewReplicaID(index)); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) checkDiskFaults(replicaIndexes ...int) error {
	if !c.options.HasDiskFaults {
		return errors.New("this fault needs a cluster started with Options.HasDiskFaults")
	}
	return c.checkReplicas(replicaIndexes...)
}
