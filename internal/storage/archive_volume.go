package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	// archiveVolumeFileName holds the archive's path, a zero byte, and archiver.mountPoint.
	archiveVolumeFileName = "archive-volume"
	kindArchiveVolume     = envelopeKind("PLOGAVOL")
)

// loadArchiveVolume precedes the first archive pass. It ignores a corrupt file, and that of another path.
func (l *Log) loadArchiveVolume() error {
	if l.options.Archive == nil {
		return nil
	}
	data, err := vfs.ReadFile(l.fileSystem, archiveVolumeFileName, nil)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if parsed, err := parseEnvelope(kindArchiveVolume, data); err == nil {
		if path, mountPoint, _ := strings.Cut(string(parsed.payload), "\x00"); path == l.options.Archive.String() {
			l.archiver.mountPoint, l.archiver.storedMountPoint = mountPoint, mountPoint
		}
	}
	return nil
}

// storeArchiveVolume leaves a failed write to the next pass, because a full data disk needs the archive to proceed.
func (l *Log) storeArchiveVolume() {
	a := &l.archiver
	if a.mountPoint == a.storedMountPoint {
		return
	}
	payload := []byte(l.options.Archive.String() + "\x00" + a.mountPoint)
	content := encodeEnvelope(kindArchiveVolume, l.identity.ClusterID, payload)
	if ReplaceFile(l.fileSystem, archiveVolumeFileName, content) == nil {
		a.storedMountPoint = a.mountPoint
	}
}

// CheckArchiveVolume fails if the volume to which this directory has archived is not mounted.
func (l *Log) CheckArchiveVolume() error {
	l.mutex.Lock()
	mountPoint := l.archiver.mountPoint
	l.mutex.Unlock()
	if mountPoint == "" || vfs.IsMountPoint(mountPoint) {
		return nil
	}
	return fmt.Errorf("the archive's volume is no longer available at %s; mount it or, if the archive has left it "+
		"for good, delete %s in %s and restart the replica", mountPoint, archiveVolumeFileName, l.fileSystem)
}
