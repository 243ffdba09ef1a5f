package objectstore

import (
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/palomar-seats/packlog/internal/storage/storeurl"
)

// readSize is the size of one request of a sequential read.
const readSize = 8 << 20

// OpenFile opens a local file, or the object at an S3 URL. An empty object, with which some servers represent a
// directory, gives fs.ErrNotExist.
func OpenFile(location string) (io.ReadSeekCloser, error) {
	if !storeurl.IsRemote(location) {
		return os.Open(location)
	}
	storeURL, name, err := storeurl.Split(location)
	if err != nil {
		return nil, err
	}
	bucket := OpenBucket(storeURL)
	metadata, err := bucket.readMetadata(name)
	if err != nil {
		return nil, err
	}
	if metadata == nil || aws.ToInt64(metadata.ContentLength) == 0 {
		return nil, fmt.Errorf("%s: %w", location, fs.ErrNotExist)
	}
	return objectFile{io.NewSectionReader(&objectReader{store: bucket, name: name}, 0, *metadata.ContentLength)}, nil
}

type objectFile struct{ *io.SectionReader }

func (objectFile) Close() error { return nil }

// objectReader caches the last range that it has read. It is not safe for concurrent use.
type objectReader struct {
	store       Store
	name        string
	cache       []byte
	cacheOffset int64
}

func (r *objectReader) ReadAt(buffer []byte, offset int64) (byteCount int, _ error) {
	for byteCount < len(buffer) {
		position := offset + int64(byteCount)
		if position < r.cacheOffset || position >= r.cacheOffset+int64(len(r.cache)) {
			data, err := r.store.ReadObject(r.name, position, readSize)
			if err != nil {
				return byteCount, err
			} else if len(data) == 0 {
				return byteCount, io.EOF
			}
			r.cache, r.cacheOffset = data, position
		}
		byteCount += copy(buffer[byteCount:], r.cache[position-r.cacheOffset:])
	}
	return byteCount, nil
}
