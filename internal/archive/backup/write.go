package backup

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/storeurl"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	// Path is the admin endpoint that streams a backup.
	Path = "/v1/backup"
	// MinOpParameter is the query parameter for the minOp of Write.
	MinOpParameter = "min_op"

	writeBufferSize = 256 << 10
	// catchUpTimeout bounds the wait for a replica that lags behind minOp.
	catchUpTimeout = 30 * time.Second
	// archiveTimeout bounds the wait for the archive to reach the last op of a backup.
	archiveTimeout      = 10 * time.Second
	archivePollInterval = 20 * time.Millisecond
	// syncSize bounds the unsynced part of a saved file, whose writeback would
	// otherwise stall a replica on the same disk.
	syncSize = 2 << 20
)

// Write streams a backup of a running replica that includes at least minOp and
// all that the replica knows to be committed. It writes nothing before the
// replica has reached minOp.
func Write(ctx context.Context, source *replay.Source, minOp uint64, output io.Writer) error {
	var results executor.ResultsRecord
	if source.GetResultsRecord != nil {
		results = source.GetResultsRecord() // It is read first, so that the backup includes its op.
	}
	lastOp, err := waitForOp(ctx, source, minOp)
	if err != nil {
		return err
	}
	// The log after a checkpoint can be recycled during a wait. The second wait blocks only if no log is needed.
	if err := waitUntilDataIsSaved(ctx, source, minOp, lastOp); err != nil {
		return err
	}
	checkpoints := source.Storage.Checkpoints
	manifest := checkpoints.PinLatest()
	defer checkpoints.Unpin(manifest)
	var encodedManifest []byte
	if manifest != nil {
		encodedManifest = manifest.Encode()
	} else {
		manifest = &storage.Manifest{}
	}
	lastOp = max(lastOp, manifest.Head.Op)
	if err := waitUntilDataIsSaved(ctx, source, minOp, lastOp); err != nil {
		return err
	}
	header, err := json.Marshal(Header{
		FormatVersion: formatVersion,
		ClusterID:     source.ClusterID,
		HistoryID:     source.Storage.GetHistoryID(),
		Application:   wire.ApplicationName(source.Application.Name).Normalize(),
		Limits:        source.Limits,
		LastOp:        lastOp,
		Results:       results,
		HasArchive:    source.Storage.Log.GetStatus().HasArchive,
	})
	if err != nil {
		return err
	}

	// A bufio.Writer keeps its first error, so only the last write of each step is checked.
	writer := bufio.NewWriterSize(output, writeBufferSize)
	_, _ = writer.WriteString(magic)
	_ = writeFrame(writer, header)
	err = writeFrame(writer, encodedManifest)
	for nextOp := manifest.Head.Op + 1; err == nil && nextOp <= lastOp; {
		prepares, readErr := source.ReadCommitted(ctx, nextOp, lastOp)
		if readErr != nil {
			return readErr
		}
		for _, prepare := range prepares {
			err, nextOp = writeFrame(writer, prepare.Bytes), nextOp+1
		}
	}
	for index := 0; err == nil && index < len(manifest.Chunks); index++ {
		var stored []byte
		if stored, err = checkpoints.ReadStoredChunk(manifest, index); err == nil {
			err = writeFrame(writer, stored)
		}
	}
	if err != nil {
		return err
	}
	return writer.Flush()
}

// waitForOp returns the last committed op on the replica's disk once that is at least minOp.
func waitForOp(ctx context.Context, source *replay.Source, minOp uint64) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	if _, err := source.ReadCommitted(ctx, minOp, minOp); err != nil && !errors.Is(err, storage.ErrNotRetained) {
		return 0, err
	}
	_, lastOp, err := source.GetCommittedRange()
	return lastOp, err
}

// waitUntilDataIsSaved waits for the archive to reach lastOp if the application keeps its data in the log.
func waitUntilDataIsSaved(ctx context.Context, source *replay.Source, minOp, lastOp uint64) error {
	if !source.Application.KeepsDataInLog {
		return nil
	}
	// A stale backup, whose minOp is 0, may be the only way to save the ops that the archive lacks.
	if err := waitForArchive(ctx, source, lastOp, minOp == 0); err != nil {
		return fmt.Errorf("the events of application %s are saved by the archive, not by a backup file: %w",
			source.Application.Name, err)
	}
	return nil
}

// waitForArchive fails unless the replica has an archive, which must reach lastOp unless allowsLag is set.
func waitForArchive(ctx context.Context, source *replay.Source, lastOp uint64, allowsLag bool) error {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	for ; ; time.Sleep(archivePollInterval) {
		switch status := source.Storage.Log.GetStatus(); {
		case !status.HasArchive:
			return errors.New("set archive_directory or archive_stores and restart the replicas first")
		case allowsLag || status.ArchivedOp >= lastOp:
			return nil
		case ctx.Err() != nil || status.ArchiveError != "" || status.ArchiveLag > archiveTimeout:
			return fmt.Errorf("the archive ends at op %d, before op %d: %s", status.ArchivedOp, lastOp,
				cmp.Or(status.ArchiveError, "it lags"))
		}
	}
}

// Save copies a backup stream to a new file at up to bytesPerSecond (0 is
// unlimited), and verifies it on the way. The file appears only when it is
// complete and durable. Save never overwrites a file.
func Save(input io.Reader, path string, bytesPerSecond int64) (*Summary, error) {
	if storeurl.IsRemote(path) {
		return saveObject(input, path, bytesPerSecond)
	}
	return saveAndSync(input, path, bytesPerSecond, vfs.SyncDirectory)
}

func saveAndSync(
	input io.Reader, path string, bytesPerSecond int64, syncDirectory func(path string) error,
) (*Summary, error) {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-*")
	if err != nil {
		return nil, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	summary, err := Verify(io.TeeReader(input,
		&pacedFile{file: file, pacer: storage.Pacer{BytesPerSecond: bytesPerSecond}}))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return nil, err
	}
	if err := renameExclusively(file.Name(), path); err != nil {
		return nil, err
	}
	// EINVAL means that the file system has no such operation, as some SMB mounts do.
	if err := syncDirectory(filepath.Dir(path)); err != nil && !errors.Is(err, unix.EINVAL) {
		return nil, errors.Join(err, os.Remove(path))
	}
	return summary, nil
}

// renameExclusively fails with fs.ErrExist if newPath exists. oldPath may remain as a second link.
func renameExclusively(oldPath, newPath string) error {
	if unix.Renameat2(unix.AT_FDCWD, oldPath, unix.AT_FDCWD, newPath, unix.RENAME_NOREPLACE) == nil ||
		os.Link(oldPath, newPath) == nil { // NFS lacks RENAME_NOREPLACE.
		return nil
	}
	if err := checkNewPath(newPath); err != nil {
		return err
	}
	return os.Rename(oldPath, newPath) // The file system has no atomic way.
}

// checkNewPath returns an error unless path is a new name in an existing directory.
func checkNewPath(path string) error {
	if storeurl.IsRemote(path) {
		return checkNewObject(path)
	} else if strings.HasPrefix(path, "s3:") {
		return errors.New("the URL is invalid, expected s3://BUCKET/NAME")
	}
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s: %w; a backup never overwrites a file", path, fs.ErrExist)
	}
	_, err := os.Stat(filepath.Dir(path))
	return err
}

type pacedFile struct {
	file          *os.File
	pacer         storage.Pacer
	unsyncedBytes int
}

func (p *pacedFile) Write(data []byte) (int, error) {
	p.pacer.WaitForTurn(len(data))
	byteCount, err := p.file.Write(data)
	p.unsyncedBytes += byteCount
	if err == nil && p.unsyncedBytes >= syncSize {
		p.unsyncedBytes, err = 0, p.file.Sync()
	}
	return byteCount, err
}
