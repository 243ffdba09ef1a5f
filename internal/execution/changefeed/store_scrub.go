package changefeed

import (
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// A scrub reads the objects of this replica's stores, so that a corrupt one is refilled while another copy exists.

const (
	scrubStartDelay = time.Minute
	// scrubInterval is the shortest time between the starts of two scrubs.
	scrubInterval       = 24 * time.Hour
	scrubBytesPerSecond = 2 << 20
	// minScrubbedSize bounds the rate of small reads.
	minScrubbedSize = 64 << 10
)

// storedObject is a file or, if that has no store, a checkpoint.
type storedObject struct {
	file archive.File
	base archive.Base
}

func (l *archiveListing) findStoredObjects(url string) (objects []storedObject) {
	part := l.log.SelectStore(url)
	for _, file := range part.Files {
		objects = append(objects, storedObject{file: file})
	}
	for _, base := range part.Checkpoints {
		objects = append(objects, storedObject{base: base})
	}
	return objects
}

func (f *Feed) runScrubber() {
	for delay := scrubStartDelay; f.options.hasArchive() && f.sleepUnlessClosed(delay); {
		startTime := time.Now()
		f.scrubStores(func(byteCount int64) (isOpen bool) {
			byteCount = max(byteCount, minScrubbedSize)
			return f.sleepUnlessClosed(time.Duration(byteCount) * (time.Second / scrubBytesPerSecond))
		})
		delay = scrubInterval - time.Since(startTime)
	}
}

func (f *Feed) sleepUnlessClosed(delay time.Duration) (isOpen bool) {
	select {
	case <-f.ctx.Done():
		return false
	case <-time.After(delay):
		return true
	}
}

// scrubStores reads in random order, so that frequent restarts omit no object.
func (f *Feed) scrubStores(waitAfterRead func(byteCount int64) (isOpen bool)) {
	var objects []storedObject
	for _, url := range f.options.getArchiveURLs() {
		objects = append(objects, f.archive.getListing().findStoredObjects(url)...)
	}
	for _, index := range rand.Perm(len(objects)) {
		if !waitAfterRead(f.checkObject(objects[index])) {
			return
		}
	}
}

// checkFailedReads checks the own objects in which a consumer's read has met a corruption.
func (f *Feed) checkFailedReads() {
	corruptOps, corruptBases := f.archive.corruptOps.getRanges(), f.archive.corruptBases.getRanges()
	if len(corruptOps)+len(corruptBases) == 0 {
		return
	}
	for _, url := range f.options.getArchiveURLs() {
		for _, object := range f.archive.getListing().findStoredObjects(url) {
			ops, failed := object.file.GetOps(), corruptOps
			if object.file.Store == nil {
				ops, failed = catalog.OpRange{FirstOp: object.base.Op, LastOp: object.base.Op}, corruptBases
			}
			hasFailed := slices.ContainsFunc(failed, func(r catalog.OpRange) bool { return ops.Contains(r.FirstOp) })
			if hasFailed && !f.archive.damaged.hasObject(object) {
				f.checkObject(object)
			}
		}
	}
}

// recheckDamage follows a refill, or a repair by the operator.
func (f *Feed) recheckDamage() {
	for _, url := range f.options.getArchiveURLs() {
		for _, object := range f.archive.damaged.findObjects(f.archive.getListing(), url) {
			f.checkObject(object)
		}
	}
	f.archive.corruptOps.recheckRanges(f.archive.getListing().hasCorruptOps)
	f.archive.corruptBases.recheckRanges(f.archive.getListing().hasOnlyCorruptBases)
}

// checkObject reads object, and records a change of its state. Any other read failure changes nothing.
func (f *Feed) checkObject(object storedObject) (byteCount int64) {
	var err error
	if object.file.Store != nil {
		byteCount, err = int64(object.file.RawSize), f.checkFile(object.file)
	} else {
		byteCount, err = f.checkBase(object.base)
	}
	key, hasChanged := object.getKey(), false
	if errors.Is(err, storage.ErrCorrupt) || errors.Is(err, syscall.EIO) {
		if hasChanged = f.archive.damaged.setDamage(key, true); hasChanged {
			f.options.Logger.Warn("an archived object is damaged", "store", key.URL, "name", key.Name, "error", err)
		}
	} else if !archive.IsReadFailure(err) {
		hasChanged = f.archive.damaged.setDamage(key, false)
	}
	if hasChanged {
		_, _ = f.archive.list() // After a failure, maintain lists again and reports that.
	}
	return byteCount
}

// checkFile repairs a corrupt file from the log if it can.
func (f *Feed) checkFile(file archive.File) error {
	prepares, err := file.Read(file.Store)
	if !errors.Is(err, storage.ErrCorrupt) {
		return err
	}
	if f.options.Source.Storage.Log.RestoreArchiveFile(file.Store, file.ArchiveFile) == nil {
		f.options.Logger.Warn("repaired an archived object from the log", "store", file.Store.String(), "error", err)
		return nil
	}
	corruptOp, listing := file.FirstOp+uint64(len(prepares)), f.archive.getListing()
	_, readErr := listing.readPrepares(corruptOp)
	if corrupt, exists := listing.findCorruptRange(corruptOp, readErr); exists {
		f.archive.corruptOps.addRange(corrupt)
	}
	return err
}

func (f *Feed) checkBase(base archive.Base) (byteCount int64, err error) {
	manifest, err := base.ReadManifest(base.Store)
	if err == nil {
		_, byteCount = manifest.SumChunkSizes()
		err = base.Load(base.Store, manifest, func(uint64, []byte) error { return f.ctx.Err() })
	}
	ops := catalog.OpRange{FirstOp: base.Op, LastOp: base.Op}
	if errors.Is(err, storage.ErrCorrupt) && f.archive.getListing().hasOnlyCorruptBases(ops) {
		f.archive.corruptBases.addRange(ops)
	}
	return byteCount, err
}
