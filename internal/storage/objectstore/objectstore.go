// Package objectstore is the interface under the archive: a flat set of named, immutable objects.
package objectstore

import (
	"errors"
	"io"
	"io/fs"

	"github.com/palomar-seats/packlog/internal/storage/storeurl"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// WholeObject is the size with which Store.ReadObject reads all of an object. The offset must be 0.
const WholeObject = -1

// Store is safe for concurrent use, also by several processes. Any call may block without limit; see WithTimeouts.
type Store interface {
	// CreateObject stores the bytes of write, which it calls at most once. The object appears whole or not at all, and
	// is durable on return. An existing one stays unchanged, and gives fs.ErrExist. A full store gives vfs.ErrNoSpace.
	CreateObject(name string, write func(io.Writer) error) error
	// ReadObject returns up to size bytes from offset, or fs.ErrNotExist. Zeros may follow the written bytes.
	ReadObject(name string, offset int64, size int) ([]byte, error)
	// DeleteObject also succeeds if the object does not exist.
	DeleteObject(name string) error
	// ListObjects returns, in ascending order, at least the objects that exist during the whole call. It returns
	// fs.ErrNotExist if the store does not exist yet.
	ListObjects() ([]string, error)
	// String returns the URL of the store.
	String() string
}

// Open returns the store at url, which is the path of a directory or an S3 URL. It does no I/O.
func Open(url string) Store {
	if storeurl.IsRemote(url) {
		return OpenBucket(url)
	}
	return NewDirectory(vfs.NewArchiveFileSystem(url))
}

// CreateIfMissing stores content, unless an object has that name.
func CreateIfMissing(store Store, name string, content []byte) error {
	err := store.CreateObject(name, func(writer io.Writer) error {
		_, err := writer.Write(content)
		return err
	})
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// SyncObject makes an object durable whose creator may have failed before that. It returns fs.ErrNotExist if the object
// is missing.
func SyncObject(store Store, name string) error {
	if err := store.CreateObject(name, func(io.Writer) error { return fs.ErrNotExist }); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// CopyObject is CreateObject with the content of an object in source.
func CopyObject(source Store, sourceName string, target Store, targetName string) error {
	return target.CreateObject(targetName, func(writer io.Writer) error {
		for offset := int64(0); ; offset += readSize {
			data, err := source.ReadObject(sourceName, offset, readSize)
			if err == nil {
				_, err = writer.Write(data)
			}
			if err != nil || len(data) < readSize {
				return err
			}
		}
	})
}

// MeasureVolume returns the zero vfs.Volume for a store without a size, such as a bucket.
func MeasureVolume(store Store) (vfs.Volume, error) {
	if reporter, hasVolume := store.(vfs.VolumeReporter); hasVolume {
		return reporter.MeasureVolume()
	}
	return vfs.Volume{}, nil
}
