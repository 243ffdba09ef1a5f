package objectstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	// uploadNameFormat has the Unix time at which CreateObject began, and a random number.
	uploadNameFormat = "upload-%d-%016x.partial"
	// maxUploadDuration is the age at which the temporary file of CreateObject counts as abandoned.
	maxUploadDuration = 6 * time.Hour
)

// directory stores each object as one file.
type directory struct{ fileSystem vfs.FileSystem }

// NewDirectory returns a store of the files in fileSystem.
func NewDirectory(fileSystem vfs.FileSystem) Store { return directory{fileSystem} }

// IsAbandonedUpload reports whether name is the remainder of a CreateObject whose process has ended.
func IsAbandonedUpload(name string) bool {
	if !strings.HasSuffix(name, ".partial") {
		return false
	}
	var startSeconds int64
	var nonce uint64
	_, err := fmt.Sscanf(name, uploadNameFormat, &startSeconds, &nonce)
	return err == nil && name == fmt.Sprintf(uploadNameFormat, startSeconds, nonce) &&
		time.Since(time.Unix(startSeconds, 0)) > maxUploadDuration
}

func (d directory) CreateObject(name string, write func(io.Writer) error) error {
	if err := d.checkIsMissing(name); err != nil {
		return err
	}
	temporaryName := fmt.Sprintf(uploadNameFormat, time.Now().Unix(), rand.Uint64())
	file, err := d.fileSystem.Open(temporaryName, true)
	if errors.Is(err, fs.ErrNotExist) {
		if err = d.fileSystem.SyncDirectory(); err == nil { // It creates the directory.
			file, err = d.fileSystem.Open(temporaryName, true)
		}
	}
	if err != nil {
		return err
	}
	err = cmp.Or(vfs.WriteVerified(file, d.fileSystem.GetBlockSize(), write), file.Close())
	if err == nil {
		err = d.checkIsMissing(name)
	}
	if err == nil {
		err = vfs.PublishFile(d.fileSystem, temporaryName, name)
	}
	if err != nil {
		_ = d.fileSystem.Remove(temporaryName) // After a failure, it becomes an abandoned upload.
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return cmp.Or(d.fileSystem.SyncDirectory(), err)
}

// checkIsMissing makes an existing object durable, since its creator may have ended before that.
func (d directory) checkIsMissing(name string) error {
	file, err := d.fileSystem.Open(name, false)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	vfs.CloseFile(file)
	return cmp.Or(d.fileSystem.SyncDirectory(), fmt.Errorf("create %s in %s: %w", name, d, fs.ErrExist))
}

func (d directory) ReadObject(name string, offset int64, size int) ([]byte, error) {
	if size == WholeObject {
		return vfs.ReadFile(d.fileSystem, name, nil)
	}
	return vfs.ReadRange(d.fileSystem, name, offset, size)
}

func (d directory) DeleteObject(name string) error {
	if err := d.fileSystem.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d directory) ListObjects() ([]string, error) { return d.fileSystem.List() }

func (d directory) String() string { return d.fileSystem.String() }

func (d directory) MeasureVolume() (vfs.Volume, error) {
	if reporter, hasVolume := d.fileSystem.(vfs.VolumeReporter); hasVolume {
		return reporter.MeasureVolume()
	}
	return vfs.Volume{}, nil
}
