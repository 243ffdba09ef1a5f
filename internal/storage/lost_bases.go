package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// A lost base is a retained checkpoint that is corrupt, deleted or had to be released, in a log that must keep its
// unarchived ops. Its unreadable file or its marker stays until the archive has the ops up to the next checkpoint,
// because a peer that starts from that one would never fetch them.

// baseMarkerPrefix names an empty file that is created after a retained checkpoint's file, and removed before it.
// A marker without that file therefore proves a deletion, whenever a crash has occurred, unless an earlier release
// has opened the directory since.
const baseMarkerPrefix = "base-marker-"

func getBaseMarkerName(op uint64) string { return fmt.Sprintf("%s%020d", baseMarkerPrefix, op) }

// releasedPrefix replaces baseMarkerPrefix if an earlier release, which removes no marker, may have released the
// checkpoint. That is a lost base too, but no damage.
const releasedPrefix = "base-released-"

func getReleasedMarkerName(op uint64) string { return fmt.Sprintf("%s%020d", releasedPrefix, op) }

// findDeletedBases returns the op of each marker with prefix among names whose retained checkpoint is not among them.
func findDeletedBases(names []string, prefix string) (ops []uint64) {
	for _, name := range names {
		suffix, hasPrefix := strings.CutPrefix(name, prefix)
		op, isValid := parseRetainedFileName(retainedFilePrefix + suffix)
		if hasPrefix && isValid && !slices.Contains(names, getRetainedFileName(op)) {
			ops = append(ops, op)
		}
	}
	return ops
}

// renameReleasedBaseMarkers durably gives releasedPrefix to each marker without a retained checkpoint.
func renameReleasedBaseMarkers(fileSystem vfs.FileSystem) error {
	names, err := fileSystem.List()
	ops := findDeletedBases(names, baseMarkerPrefix)
	if err != nil || len(ops) == 0 {
		return err
	}
	for _, op := range ops {
		err := fileSystem.Rename(getBaseMarkerName(op), getReleasedMarkerName(op))
		if errors.Is(err, vfs.ErrNoSpace) { // A full disk must not fail the start.
			err = fileSystem.Remove(getBaseMarkerName(op))
		}
		if err != nil {
			return err
		}
	}
	return fileSystem.SyncDirectory()
}

// verifyBaseMarkers reports each deleted checkpoint from which segments could be replayed.
func (v *Verification) verifyBaseMarkers(fileSystem vfs.FileSystem, segments []*segment) error {
	extentFile, err := readMirroredFile(fileSystem, extentFileName, kindExtent)
	if err != nil || isExtentOfEarlierRelease(extentFile) {
		return err
	}
	names, err := fileSystem.List()
	for _, op := range findDeletedBases(names, baseMarkerPrefix) {
		if len(segments) == 0 || op+1 >= segments[0].firstOp {
			v.addProblem("%s is missing", getRetainedFileName(op))
		}
	}
	return err
}

// createBaseMarkers gives the file of each retained checkpoint and lost base a marker. It requires
// retained.fileMutex, or no concurrent call.
func (c *Checkpoints) createBaseMarkers() error {
	ops := c.getLostBaseOps()
	for _, manifest := range c.GetRetained() {
		ops = append(ops, manifest.Head.Op)
	}
	if !c.tracksLostBases() || len(ops) == 0 {
		return nil
	}
	names, err := c.fileSystem.List()
	if err != nil {
		return err
	}
	for _, op := range ops {
		if !slices.Contains(names, getRetainedFileName(op)) {
			continue // A new marker would report a released checkpoint as deleted.
		}
		file, err := c.fileSystem.Open(getBaseMarkerName(op), true)
		if err != nil {
			return err
		}
		vfs.CloseFile(file)
	}
	return c.fileSystem.SyncDirectory()
}

// removeRetainedFile removes the marker of op durably, and then its checkpoint's file. Either may be missing.
func (c *Checkpoints) removeRetainedFile(op uint64) error {
	err := c.fileSystem.Remove(getBaseMarkerName(op))
	if err == nil || errors.Is(err, fs.ErrNotExist) && c.tracksLostBases() { // An earlier sync may have failed.
		err = c.fileSystem.SyncDirectory()
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = c.fileSystem.Remove(getRetainedFileName(op))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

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

// HasLostBase reports whether a lost base prevents the replay of ops that the archive lacks. It does not block.
func (c *Checkpoints) HasLostBase() bool {
	minOp := c.log.GetOldestOp() - 1
	return minOp > 0 && c.CheckReplacesNoLostBase(c.FindOldest(minOp), minOp) != nil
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
		err := c.fileSystem.Remove(getReleasedMarkerName(op))
		if (err == nil || errors.Is(err, fs.ErrNotExist)) && c.removeRetainedFile(op) == nil {
			c.forgetLostBase(op)
		}
	}
}
