// Package storage keeps a replica's durable state in one directory: the
// write-ahead log, incremental checkpoints and the view metadata. All calls
// block, and all I/O goes through the FileSystem interface, so the server and
// the simulator run the same code. docs/internals/storage.md describes the formats.
package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// Errors that callers distinguish with errors.Is, besides those of package vfs.
var (
	// ErrIncompatible means that the data belongs to another cluster, replica,
	// configuration or format version.
	ErrIncompatible = errors.New("incompatible data")
	// ErrCorrupt means that stored or received bytes failed validation.
	ErrCorrupt = errors.New("corrupt data")
	// ErrNotRetained means that the requested op or checkpoint is not stored.
	ErrNotRetained = errors.New("not retained")
)

// Limits of Options.SegmentSize.
const (
	minDefaultSegmentSize = 4 << 20
	maxDefaultSegmentSize = 128 << 20
	maxSegmentSize        = 1 << 30
)

// Identity names the only replica that may use a data directory.
type Identity struct {
	ClusterID    wire.ClusterID
	ReplicaIndex int
	ReplicaCount int
	// ConfigurationHash covers the settings that determine execution results.
	ConfigurationHash uint64
}

// Options configures a Storage. Any of them may change between restarts.
type Options struct {
	// RetentionBytes is the log size above which reclaimable segments are recycled. The log lowers
	// it to fit the disk if the FileSystem is a SpaceReporter.
	RetentionBytes int64
	// SegmentSize is the size of a log file, at most 1 GiB. A file always takes
	// one prepare, however large. 0 selects 1/128 of the retention, within 4 to 128 MiB.
	SegmentSize int
	// Archives each receive every committed op before it is recycled.
	Archives []objectstore.Store
	// ArchiveListingPassCount, if not 0, lets a simulation list and compact them more often.
	ArchiveListingPassCount uint64
	// DecodeCatalog, if not nil, returns the catalog in the arrays of a checkpoint. The caller must then call
	// Log.SetCatalog, before which nothing is written to an unknown store.
	DecodeCatalog func(readArray func(arrayID uint32) ([]byte, error)) (*catalog.Catalog, error)
	// KeepsUnarchivedOps forbids recycling an op that a store lacks, also without Archives. The log then exceeds
	// RetentionBytes, and reports LogSpace.IsFull at the limit of the disk.
	KeepsUnarchivedOps bool
	// RecyclesUnarchivedOps lets a log at the limit of its disk recycle ops that no store has, while Archives fail.
	// Otherwise it reports LogSpace.IsFull. KeepsUnarchivedOps overrides it.
	RecyclesUnarchivedOps bool
	// UseGoroutines moves segment preparation, recycling and archiving to
	// goroutines, and makes Open and Load parallel. Servers set it. Without it
	// Append does that work, and every call is deterministic.
	UseGoroutines bool
	// ObserveHistory, if set, is called by a WriteMetadata that has changed the history, before it returns.
	ObserveHistory func(wire.HistoryID)
	// CheckpointBytesPerSecond paces checkpoint writes by sleeping, so that they
	// leave the disk to the log. 0 disables pacing.
	CheckpointBytesPerSecond int64
	// MaxSalvagedBytes bounds Recovered.Salvaged. 0 selects 256 MiB.
	MaxSalvagedBytes int
	// Secret, if not 0, replaces the random secret of a new directory. Whether a
	// torn record is intact can depend on it, so a simulation must set it.
	Secret uint64
	// Watermark, if not nil, can prove the end of a log that a release before 0.4 did not close.
	Watermark WatermarkStore
}

func (o *Options) validate() error {
	if o.RetentionBytes < 0 {
		return fmt.Errorf("RetentionBytes %d is negative", o.RetentionBytes)
	}
	if o.SegmentSize < 0 || o.SegmentSize > maxSegmentSize {
		return fmt.Errorf("SegmentSize %d is outside 0 to %d", o.SegmentSize, maxSegmentSize)
	}
	return nil
}

func (o *Options) selectSegmentSize(retentionBytes int64, blockSize int) {
	if o.SegmentSize == 0 {
		o.SegmentSize = int(min(max(retentionBytes/128, minDefaultSegmentSize), maxDefaultSegmentSize))
	}
	o.SegmentSize = vfs.AlignUp(o.SegmentSize, blockSize)
}

// Recovered is what Open found. All of it is durable.
type Recovered struct {
	// IsEmpty reports that the directory has never held a verified replica.
	IsEmpty bool
	// Metadata includes the LostView and LostOp of Damage.
	Metadata Metadata
	// Checkpoint is nil if the state is that of op 0.
	Checkpoint *Manifest
	// Headers chain from the checkpoint's head to the head of the log.
	Headers []wire.PrepareHeader
	// Damage is nil unless this Open found some. Damage from an earlier Open
	// remains in Metadata until the replica clears it.
	Damage *Damage
	// Salvaged holds, in order, intact prepares that this or an earlier damage has separated from Headers.
	// ReadSalvageOverflow returns further ones.
	Salvaged []*wire.Prepare
}

// Damage describes data that was provably synced but is unreadable.
type Damage struct {
	// Reason names what is unreadable.
	Reason string
	// View and Op are the highest position that the directory is known to have held.
	View, Op uint64
}

// Storage is an open data directory. Log, Checkpoints and WriteMetadata may be
// used from different goroutines at the same time.
type Storage struct {
	Log         *Log
	Checkpoints *Checkpoints
	// Recovered is set by Open and DiscardCheckpoint.
	Recovered Recovered

	fileSystem vfs.FileSystem
	identity   Identity
	options    Options
	lock       io.Closer

	metadataMutex sync.Mutex
	metadataFile  *mirroredFile
	metadata      atomic.Pointer[Metadata]
	// hasSalvageFile says that salvageFileName or its overflow may exist. After Open, metadataMutex guards it.
	hasSalvageFile bool
	// isDiskFull says that recoverDirectory has had ErrNoSpace, and so links the salvaged segments.
	isDiskFull bool
	// secret is random and never leaves the directory, so that client bytes
	// inside a log record cannot pass for a record header.
	secret uint64
	// hasExtent is storedMetadata.hasExtent for the next WriteMetadata.
	hasExtent bool
}

// Open locks the directory, initializes it if it is empty, and recovers the
// latest checkpoint manifest and the log after it. It returns ErrLocked,
// ErrIncompatible or an I/O error, but never fails for corruption: it keeps
// the usable prefix and reports the rest in Recovered.Damage.
func Open(fileSystem vfs.FileSystem, identity Identity, options Options) (*Storage, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	lock, err := fileSystem.Lock()
	if err != nil {
		return nil, err
	}
	s := &Storage{fileSystem: fileSystem, identity: identity, options: options, lock: lock}
	err = s.recoverDirectory(false)
	if errors.Is(err, vfs.ErrNoSpace) {
		s.isDiskFull = true
		err = s.deleteExcessSegments()
		if err == nil {
			err = s.recoverDirectory(false)
		}
	}
	if err != nil {
		vfs.CloseFile(lock)
		return nil, fmt.Errorf("open data directory %s: %w", fileSystem, err)
	}
	return s, nil
}

// recoverDirectory reads the directory and then repairs it. It records damage
// in the metadata before it overwrites any evidence.
func (s *Storage) recoverDirectory(isCheckpointCorrupt bool) error {
	if err := s.fileSystem.SyncDirectory(); err != nil {
		return err
	}
	state, err := readDirectory(s.fileSystem, &s.identity, s.options, isCheckpointCorrupt)
	if err != nil {
		return err
	}
	if err := s.recoverSalvage(state); err != nil {
		return err
	}
	s.metadataFile, s.secret = state.metadataFile, cmp.Or(state.secret, s.options.Secret, drawSecret())
	s.metadata.Store(new(state.Metadata))
	s.hasExtent = state.hasExtent
	if state.Damage != nil || !state.metadataFile.areCopiesEqual {
		if err := s.WriteMetadata(state.Metadata); err != nil {
			return err
		}
	}
	if err := state.log.moveUnreadableFile(); err != nil {
		return err
	}
	checkpoints, err := openCheckpoints(s.fileSystem, s.identity.ClusterID, s.options, state.manifestFile,
		state.Checkpoint)
	if err != nil {
		return err
	}
	log, err := s.openLog(state.log, checkpoints)
	if err != nil {
		checkpoints.close()
		return err
	}
	s.Log, s.Checkpoints, s.Recovered = log, checkpoints, state.Recovered
	s.hasExtent = true // openLog has recorded it.
	return nil
}

// DiscardCheckpoint is for a replica whose Checkpoints.Load returned
// ErrCorrupt. It reopens the directory as if the manifest were unreadable, and
// replaces Log, Checkpoints and Recovered: the log is usable from op 1 if it
// is still retained, and is damage otherwise. No other call may be in progress.
func (s *Storage) DiscardCheckpoint() error {
	s.closeParts()
	err := s.recoverDirectory(true)
	if errors.Is(err, vfs.ErrNoSpace) {
		s.isDiskFull = true
		err = s.recoverDirectory(true)
	}
	return err
}

// WriteMetadata replaces the metadata atomically and durably.
func (s *Storage) WriteMetadata(metadata Metadata) error {
	s.metadataMutex.Lock()
	defer s.metadataMutex.Unlock()
	stored := storedMetadata{s.identity, s.secret, metadata, s.hasExtent}
	if !metadata.HistoryID.IsZero() {
		s.metadataFile.minValueSize = binary.Size(metadataLayout{}) // The extension may appear at any time.
	}
	if err := s.metadataFile.write(encodeMetadata(stored)); err != nil {
		return fmt.Errorf("write metadata: %w", err)
	}
	if s.metadata.Swap(&metadata).HistoryID != metadata.HistoryID && s.options.ObserveHistory != nil {
		s.options.ObserveHistory(metadata.HistoryID)
	}
	if s.hasSalvageFile && metadata.LostOp == 0 {
		s.hasSalvageFile = false
		_, _ = s.fileSystem.Remove(salvageFileName), s.removeSalvageOverflow() // The next Open repeats them.
	}
	return nil
}

// Close stops background work and unlocks the directory. No other call may be
// in progress. A crash in place of Close loses nothing.
func (s *Storage) Close() error {
	s.closeParts()
	if s.lock == nil {
		return nil
	}
	lock := s.lock
	s.lock = nil
	return lock.Close()
}

func (s *Storage) closeParts() {
	s.Log.close()
	s.Checkpoints.close()
}

var errClosed = errors.New("storage is closed")
