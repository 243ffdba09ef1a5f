// Package storetest supports the tests of an objectstore.Store and of its users.
package storetest

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// NewStores returns a store for each of fileSystems that is not nil.
func NewStores(fileSystems ...vfs.FileSystem) (stores []objectstore.Store) {
	for _, fileSystem := range fileSystems {
		if fileSystem != nil {
			stores = append(stores, objectstore.NewDirectory(fileSystem))
		}
	}
	return stores
}

// CheckContract tests the documented behavior of store, which is empty.
func CheckContract(t *testing.T, store objectstore.Store) {
	content := bytes.Repeat([]byte("0123456789"), 100_000)
	requireError(t, objectstore.CreateIfMissing(store, "b", content), nil)
	requireError(t, objectstore.CreateIfMissing(store, "a", nil), nil)
	requireError(t, store.CreateObject("b", func(io.Writer) error { return nil }), fs.ErrExist)
	requireError(t, store.CreateObject("failed", func(writer io.Writer) error {
		_, err := writer.Write(content)
		return errors.Join(err, io.ErrNoProgress)
	}), io.ErrNoProgress)
	requireError(t, store.CreateObject("raced", func(io.Writer) error {
		return objectstore.CreateIfMissing(store, "raced", content)
	}), fs.ErrExist)
	for _, name := range []string{"b", "raced"} {
		whole, err := store.ReadObject(name, 0, objectstore.WholeObject)
		requireError(t, err, nil)
		part, err := store.ReadObject(name, 5003, 4)
		if err != nil || string(part) != "3456" || !bytes.Equal(bytes.TrimRight(whole, "\x00"), content) {
			t.Errorf("%s has %d bytes, and %q at offset 5003 with error %v", name, len(whole), part, err)
		}
	}
	requireError(t, errors.Join(store.DeleteObject("raced"), store.DeleteObject("raced")), nil)
	_, err := store.ReadObject("raced", 0, 1)
	requireError(t, err, fs.ErrNotExist)
	if names, err := store.ListObjects(); err != nil || !slices.Equal(names, []string{"a", "b"}) {
		t.Errorf("the objects are %q with error %v, expected a and b", names, err)
	}
}

func requireError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("the error is %v, expected %v", err, expected)
	}
}
