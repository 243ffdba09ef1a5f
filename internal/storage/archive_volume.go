package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	// archiveVolumeFileName holds the archive's path, archiver.mountPoint and mountRoot, separated by zero bytes.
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
		if path, mount, _ := strings.Cut(string(parsed.payload), "\x00"); path == l.options.Archive.String() {
			a := &l.archiver
			a.mountPoint, a.mountRoot, _ = strings.Cut(mount, "\x00")
			a.storedMountPoint, a.storedMountRoot = a.mountPoint, a.mountRoot
		}
	}
	return nil
}

// storeArchiveVolume leaves a failed write to the next pass, because a full data disk needs the archive to proceed.
func (l *Log) storeArchiveVolume() {
	a := &l.archiver
	if a.mountPoint == a.storedMountPoint && a.mountRoot == a.storedMountRoot {
		return
	}
	payload := []byte(l.options.Archive.String() + "\x00" + a.mountPoint + "\x00" + a.mountRoot)
	content := encodeEnvelope(kindArchiveVolume, l.identity.ClusterID, payload)
	if ReplaceFile(l.fileSystem, archiveVolumeFileName, content) == nil {
		a.storedMountPoint, a.storedMountRoot = a.mountPoint, a.mountRoot
	}
}

// CheckArchiveVolume fails if the volume to which this directory has archived is not mounted.
func (l *Log) CheckArchiveVolume() error {
	l.mutex.Lock()
	mountPoint, expectedRoot := l.archiver.mountPoint, l.archiver.mountRoot
	l.mutex.Unlock()
	if mountPoint == "" {
		return nil
	}
	// systemd and container runtimes bind-mount the path even without its volume. The root is then a directory of the
	// parent file system. Conversely, a volume that is mounted late shortens the root.
	root := l.findMountRoot(mountPoint)
	isUnknown := root == vfs.UnknownMountRoot || expectedRoot == vfs.UnknownMountRoot
	if root == "/" || root != "" && (isUnknown || strings.HasSuffix(expectedRoot, root)) {
		return nil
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
