package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/storeurl"
)

// saveObject is Save for an S3 URL.
func saveObject(input io.Reader, url string, bytesPerSecond int64) (summary *Summary, _ error) {
	storeURL, name, err := storeurl.Split(url)
	if err != nil {
		return nil, err
	}
	err = objectstore.Open(storeURL).CreateObject(name, func(writer io.Writer) (err error) {
		summary, err = Verify(io.TeeReader(input, &pacedWriter{writer, storage.Pacer{BytesPerSecond: bytesPerSecond}}))
		return err
	})
	if err != nil {
		return nil, err
	}
	return summary, nil
}

// checkNewObject returns an error unless url is a new name in an existing bucket.
func checkNewObject(url string) error {
	storeURL, name, err := storeurl.Split(url)
	if err != nil {
		return err
	}
	if _, err = objectstore.Open(storeURL).ReadObject(name, 0, 1); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, fmt.Errorf("%s: %w; a backup never overwrites an object", url, fs.ErrExist))
}

type pacedWriter struct {
	writer io.Writer
	pacer  storage.Pacer
}

func (p *pacedWriter) Write(data []byte) (int, error) {
	p.pacer.WaitForTurn(len(data))
	return p.writer.Write(data)
}
