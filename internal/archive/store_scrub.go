package archive

import (
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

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
	file File
	base Base
}

func (l *replicaListing) findStoredObjects(url string) (objects []storedObject) {
	part := l.log.SelectStore(url)
	for _, file := range part.Files {
		objects = append(objects, storedObject{file: file})
	}
	for _, base := range part.Checkpoints {
		objects = append(objects, storedObject{base: base})
	}
	return objects
}

func (m *Manager) runScrubber() {
	for delay := scrubStartDelay; m.options.HasArchive() && m.sleepUnlessClosed(delay); {
		startTime := time.Now()
		m.scrubStores(func(byteCount int64) (isOpen bool) {
			byteCount = max(byteCount, minScrubbedSize)
			return m.sleepUnlessClosed(time.Duration(byteCount) * (time.Second / scrubBytesPerSecond))
		})
		delay = scrubInterval - time.Since(startTime)
	}
}

func (m *Manager) sleepUnlessClosed(delay time.Duration) (isOpen bool) {
	select {
	case <-m.ctx.Done():
		return false
	case <-time.After(delay):
		return true
	}
}

// scrubStores reads in random order, so that frequent restarts omit no object.
func (m *Manager) scrubStores(waitAfterRead func(byteCount int64) (isOpen bool)) {
	var objects []storedObject
	for _, url := range m.options.getArchiveURLs() {
		objects = append(objects, m.getListing().findStoredObjects(url)...)
	}
	for _, index := range rand.Perm(len(objects)) {
		if !waitAfterRead(m.checkObject(objects[index])) {
			return
		}
	}
}

// checkFailedReads checks the own objects in which a consumer's read has met a corruption.
func (m *Manager) checkFailedReads() {
	corruptOps, corruptBases := m.corruptOps.getRanges(), m.corruptBases.getRanges()
	if len(corruptOps)+len(corruptBases) == 0 {
		return
	}
	for _, url := range m.options.getArchiveURLs() {
		for _, object := range m.getListing().findStoredObjects(url) {
			ops, failed := object.file.GetOps(), corruptOps
			if object.file.Store == nil {
				ops, failed = catalog.OpRange{FirstOp: object.base.Op, LastOp: object.base.Op}, corruptBases
			}
			hasFailed := slices.ContainsFunc(failed, func(r catalog.OpRange) bool { return ops.Contains(r.FirstOp) })
			if hasFailed && !m.damaged.hasObject(object) {
				m.checkObject(object)
			}
		}
	}
}

// recheckDamage follows a refill, or a repair by the operator.
func (m *Manager) recheckDamage() {
	for _, url := range m.options.getArchiveURLs() {
		for _, object := range m.damaged.findObjects(m.getListing(), url) {
			m.checkObject(object)
		}
	}
	m.corruptOps.recheckRanges(m.getListing().hasCorruptOps)
	m.corruptBases.recheckRanges(m.getListing().hasOnlyCorruptBases)
}

// checkObject reads object, and records a change of its state. Any other read failure changes nothing.
func (m *Manager) checkObject(object storedObject) (byteCount int64) {
	var err error
	if object.file.Store != nil {
		byteCount, err = int64(object.file.RawSize), m.checkFile(object.file)
	} else {
		byteCount, err = m.checkBase(object.base)
	}
	key, hasChanged := object.getKey(), false
	if errors.Is(err, storage.ErrCorrupt) || errors.Is(err, syscall.EIO) {
		if hasChanged = m.damaged.setDamage(key, true); hasChanged {
			m.options.Logger.Warn("an archived object is damaged", "store", key.URL, "name", key.Name, "error", err)
		}
	} else if !IsReadFailure(err) {
		hasChanged = m.damaged.setDamage(key, false)
	}
	if hasChanged {
		_, _ = m.list() // After a failure, maintain lists again and reports that.
	}
	return byteCount
}

// checkFile repairs a corrupt file from the log if it can.
func (m *Manager) checkFile(file File) error {
	prepares, err := file.Read(file.Store)
	if !errors.Is(err, storage.ErrCorrupt) {
		return err
	}
	if m.options.Source.Storage.Log.RestoreArchiveFile(file.Store, file.ArchiveFile) == nil {
		m.options.Logger.Warn("repaired an archived object from the log", "store", file.Store.String(), "error", err)
		return nil
	}
	corruptOp, listing := file.FirstOp+uint64(len(prepares)), m.getListing()
	_, readErr := listing.readPrepares(corruptOp)
	if corrupt, exists := listing.findCorruptRange(corruptOp, readErr); exists {
		m.corruptOps.addRange(corrupt)
	}
	return err
}

func (m *Manager) checkBase(base Base) (byteCount int64, err error) {
	manifest, err := base.ReadManifest(base.Store)
	if err == nil {
		_, byteCount = manifest.SumChunkSizes()
		err = base.Load(base.Store, manifest, func(uint64, []byte) error { return m.ctx.Err() })
	}
	ops := catalog.OpRange{FirstOp: base.Op, LastOp: base.Op}
	if errors.Is(err, storage.ErrCorrupt) && m.getListing().hasOnlyCorruptBases(ops) {
		m.corruptBases.addRange(ops)
	}
	return byteCount, err
}
