package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	// archiveVolumeFileName holds the archive's path, archiver.mountPoint, mountRoot, the name of the EndMarker and
	// its LastOp, separated by zero bytes.
	archiveVolumeFileName = "archive-volume"
	kindArchiveVolume     = envelopeKind("PLOGAVOL")
	// volumeStorePassCount is the number of passes after which the file gets a higher LastOp.
	volumeStorePassCount = 60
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
		if path, mount, _ := strings.Cut(string(parsed.payload), "\x00"); path == l.options.Archive.String() {
			a := &l.archiver
			fields := append(strings.Split(mount, "\x00"), "", "", "")
			a.mountPoint, a.mountRoot = fields[0], fields[1]
			a.storedMountPoint, a.storedMountRoot = a.mountPoint, a.mountRoot
			a.storedMarker, _ = ParseEndMarkerName(fields[2])
			a.storedEndOp, _ = strconv.ParseUint(fields[3], 10, 64)
		}
	}
	return nil
}

// storeArchiveVolume leaves a failed write to the next pass, because a full data disk needs the archive to proceed.
func (l *Log) storeArchiveVolume() {
	a := &l.archiver
	marker := l.getEndMarker()
	isUnchanged := a.mountPoint == a.storedMountPoint && a.mountRoot == a.storedMountRoot
	isMarkerDue := marker != a.storedMarker || a.writtenEndOp < a.storedEndOp ||
		a.writtenEndOp > a.storedEndOp && a.passCount%volumeStorePassCount == 0
	if isUnchanged && (a.mountPoint == "" || !isMarkerDue) {
		return
	}
	payload := strings.Join([]string{l.options.Archive.String(), a.mountPoint, a.mountRoot, marker.GetName(),
		strconv.FormatUint(a.writtenEndOp, 10)}, "\x00")
	content := encodeEnvelope(kindArchiveVolume, l.identity.ClusterID, []byte(payload))
	if ReplaceFile(l.fileSystem, archiveVolumeFileName, content) == nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		a.storedMountPoint, a.storedMountRoot = a.mountPoint, a.mountRoot
		a.storedMarker, a.storedEndOp = marker, a.writtenEndOp
	}
}

// CheckArchiveVolume fails if the volume to which this directory has archived is not mounted.
func (l *Log) CheckArchiveVolume() error {
	l.mutex.Lock()
	mountPoint, expectedRoot := l.archiver.mountPoint, l.archiver.mountRoot
	marker, endOp, wasOpened := l.archiver.storedMarker, l.archiver.storedEndOp, l.archiver.openCount > 0
	l.mutex.Unlock()
	if mountPoint == "" {
		return nil
	}
	// systemd and container runtimes bind-mount the path even without its volume. The root is then a directory of the
	// parent file system. Conversely, a volume that is mounted late shortens the root.
	root := l.findMountRoot(mountPoint)
	isUnknown := root == vfs.UnknownMountRoot || expectedRoot == vfs.UnknownMountRoot
	if root == "/" {
		return nil
	}
	if root != "" && (isUnknown || strings.HasSuffix(expectedRoot, root)) {
		if wasOpened || marker.HistoryID.IsZero() {
			return nil
		}
		// Both file systems may have a directory with that path. Only the volume has the marker.
		switch end, err := marker.ReadEnd(l.options.Archive); {
		case err == nil && end.LastOp >= endOp, errors.Is(err, ErrCorrupt):
			return nil
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return err
		}
	}
	return fmt.Errorf("the archive's volume is no longer available at %s; mount it or, if the archive has left it "+
		"for good, delete %s in %s and restart the replica", mountPoint, archiveVolumeFileName, l.fileSystem)
}

func (l *Log) findMountRoot(mountPoint string) string {
	if l.options.findMountRoot != nil {
		return l.options.findMountRoot(mountPoint)
	}
	return vfs.FindMountRoot(mountPoint)
}
