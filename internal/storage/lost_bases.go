package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

// A lost base is a retained checkpoint that is corrupt or had to be released, in a log that must keep its unarchived
// ops. Its unreadable file stays until the archive has the ops up to the next checkpoint, because a peer that starts
// from that one would never fetch them.

func (c *Checkpoints) tracksLostBases() bool {
	return c.options.KeepsUnarchivedOps && c.options.Archive != nil
}

// isOldestBase reports whether the replay of a log that lacks op 1 starts from manifest.
func (c *Checkpoints) isOldestBase(manifest *Manifest) bool {
	oldestOp := c.log.GetOldestOp()
	return oldestOp > 1 && manifest == c.FindOldest(oldestOp-1)
}

func (c *Checkpoints) getLostBaseOps() []uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.retained.lostOps)
}

func (c *Checkpoints) forgetLostBase(op uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.retained.lostOps = slices.DeleteFunc(c.retained.lostOps, func(lostOp uint64) bool { return lostOp == op })
}

// CheckReplacesNoLostBase returns an error if manifest, the result of FindOldest(minOp), is that only because an
// earlier checkpoint is lost, and the archive lacks ops before it. It does not block.
func (c *Checkpoints) CheckReplacesNoLostBase(manifest *Manifest, minOp uint64) error {
	if manifest == nil || !c.tracksLostBases() {
		return nil
	}
	for _, op := range c.getLostBaseOps() {
		if minOp <= op && op < manifest.Head.Op && c.log.GetStatus().ArchivedOp < manifest.Head.Op {
			return fmt.Errorf("the checkpoint at op %d is unreadable, and the archive lacks ops up to op %d",
				op, manifest.Head.Op)
		}
	}
	return nil
}

// removeObsoleteLostBases requires retained.fileMutex, or no concurrent call.
func (c *Checkpoints) removeObsoleteLostBases() {
	for _, op := range c.getLostBaseOps() {
		if c.tracksLostBases() && op+1 >= c.log.GetOldestOp() {
			if next := c.FindOldest(op + 1); next == nil || c.CheckReplacesNoLostBase(next, op) != nil {
				continue
			}
		}
		// After an error, the next call tries again.
		if err := c.fileSystem.Remove(getRetainedFileName(op)); err == nil || errors.Is(err, fs.ErrNotExist) {
			c.forgetLostBase(op)
		}
	}
}
