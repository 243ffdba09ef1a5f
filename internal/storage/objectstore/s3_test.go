package objectstore_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/s3test"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

func TestS3Store(t *testing.T) {
	server := s3test.StartServer(t)
	for name, check := range map[string]func(*testing.T, *s3test.Server, objectstore.Store){
		"contract": func(t *testing.T, _ *s3test.Server, store objectstore.Store) {
			storetest.CheckContract(t, store)
		},
		"multipart": checkMultipartUpload, "pagination": checkPagination, "retries": checkLostResponses,
		"errors": checkErrors, "checksum": checkCorruptedUpload, "truncation": checkTruncatedResponses,
		"pages": checkForeignResponses, "copied": checkObjectWithoutNonce,
	} {
		t.Run(name, func(t *testing.T) {
			server.SetFault(nil)
			check(t, server, objectstore.Open(server.GetURL(name)))
		})
	}
	server.SetFault(nil)
	t.Run("versions", func(t *testing.T) { checkVersions(t, server) }) // Versioning cannot be disabled again.
}

func newContentWriter(content []byte) func(io.Writer) error {
	return func(writer io.Writer) error {
		_, err := writer.Write(content)
		return err
	}
}

func checkMultipartUpload(t *testing.T, server *s3test.Server, store objectstore.Store) {
	content := make([]byte, 17<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	if err := store.CreateObject("raced", func(writer io.Writer) error {
		require.NoError(t, store.CreateObject("raced", newContentWriter(content)))
		return newContentWriter(content[1:])(writer)
	}); !errors.Is(err, fs.ErrExist) {
		t.Errorf("the second upload returned %v, expected fs.ErrExist", err)
	}
	file, err := objectstore.OpenFile(server.GetURL("multipart/raced"))
	require.NoError(t, err)
	for _, offset := range []int64{9 << 20, 0} {
		_, err := file.Seek(offset, io.SeekStart)
		require.NoError(t, err)
		if actual, err := io.ReadAll(file); err != nil || !bytes.Equal(actual, content[offset:]) {
			t.Errorf("the %d bytes from offset %d differ, with error %v", len(actual), offset, err)
		}
	}
	if data, err := store.ReadObject("raced", int64(len(content)), 1); err != nil || len(data) > 0 {
		t.Errorf("a read at the end returned %q with error %v, expected neither", data, err)
	}
}

func checkPagination(t *testing.T, _ *s3test.Server, store objectstore.Store) {
	var expected []string
	for index := range 1000 {
		expected = append(expected, fmt.Sprintf("%04d", index))
	}
	expected = append(expected, "a b+c%20ü")
	for _, name := range append([]string{"subdirectory/object"}, expected...) {
		require.NoError(t, objectstore.CreateIfMissing(store, name, nil))
	}
	if names, err := store.ListObjects(); err != nil || !slices.Equal(names, expected) {
		t.Errorf("the objects are %q with error %v, expected the %d created ones", names, err, len(expected))
	}
}

func checkLostResponses(t *testing.T, server *s3test.Server, store objectstore.Store) {
	var putCount, getCount atomic.Int32
	server.SetFault(func(response http.ResponseWriter, request *http.Request, backend http.Handler) {
		switch {
		case request.Method == http.MethodPut && putCount.Add(1) == 1:
			backend.ServeHTTP(httptest.NewRecorder(), request)
			response.WriteHeader(http.StatusBadGateway)
		case request.Method == http.MethodGet && getCount.Add(1) == 1:
			response.Header().Set("Content-Length", "7")
			fmt.Fprint(response, "con")
		default:
			backend.ServeHTTP(response, request)
		}
	})
	require.NoError(t, store.CreateObject("a", newContentWriter([]byte("content"))))
	if data, err := store.ReadObject("a", 0, objectstore.WholeObject); err != nil || string(data) != "content" {
		t.Errorf("the object is %q with error %v, expected content", data, err)
	}
}

// checkTruncatedResponses omits Content-Length, so that the HTTP client cannot detect the truncation.
func checkTruncatedResponses(t *testing.T, server *s3test.Server, store objectstore.Store) {
	require.NoError(t, store.CreateObject("a", newContentWriter([]byte("content"))))
	for _, maxBodySize := range []int64{0, 3, 1 << 20} {
		server.SetFault(func(response http.ResponseWriter, request *http.Request, backend http.Handler) {
			recorder := httptest.NewRecorder()
			backend.ServeHTTP(recorder, request)
			maps.Copy(response.Header(), recorder.Header())
			if request.Method == http.MethodGet {
				response.Header().Del("Content-Length")
			}
			response.WriteHeader(recorder.Code)
			_ = http.NewResponseController(response).Flush()
			_, _ = io.CopyN(response, recorder.Body, maxBodySize)
		})
		whole, wholeErr := store.ReadObject("a", 0, objectstore.WholeObject)
		part, partErr := store.ReadObject("a", 1, 100)
		_, listErr := store.ListObjects()
		isTruncated := maxBodySize <= 3
		for index, err := range []error{wholeErr, partErr, listErr} {
			if (err != nil) != isTruncated || errors.Is(err, fs.ErrNotExist) {
				t.Errorf("call %d returned the error %v with maxBodySize=%d", index, err, maxBodySize)
			}
		}
		if !isTruncated && (string(whole) != "content" || string(part) != "ontent") {
			t.Errorf("the reads returned %q and %q, expected content and ontent", whole, part)
		}
	}
}

func checkCorruptedUpload(t *testing.T, server *s3test.Server, store objectstore.Store) {
	server.SetFault(func(response http.ResponseWriter, request *http.Request, backend http.Handler) {
		if request.Method == http.MethodPut {
			request.Body = io.NopCloser(strings.NewReader("corrupt"))
		}
		backend.ServeHTTP(response, request)
	})
	err := store.CreateObject("a", newContentWriter([]byte("content")))
	if _, readErr := store.ReadObject("a", 0, 1); err == nil || !errors.Is(readErr, fs.ErrNotExist) {
		t.Errorf("the upload returned %v and the read %v, expected an error and no object", err, readErr)
	}
}

func checkErrors(t *testing.T, server *s3test.Server, store objectstore.Store) {
	requireFailure := func(url, expectedText string) {
		t.Helper()
		_, readErr := objectstore.Open(url).ReadObject("a", 0, 1)
		_, listErr := objectstore.Open(url).ListObjects()
		for _, err := range []error{readErr, listErr} {
			require.ErrorText(t, err, expectedText)
			if errors.Is(err, fs.ErrNotExist) || strings.Contains(err.Error(), s3test.SecretKey) {
				t.Errorf("the error %q matches fs.ErrNotExist or contains the secret key", err)
			}
		}
	}
	if _, err := store.ListObjects(); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the listing of a new store returned %v, expected fs.ErrNotExist", err)
	}
	requireFailure(strings.Replace(store.String(), "s3://", "s3://missing-", 1), "NoSuchBucket")
	server.SetFault(s3test.RefuseUploads)
	if err := objectstore.CreateIfMissing(store, "a", nil); !errors.Is(err, vfs.ErrNoSpace) {
		t.Errorf("a full bucket returned %v, expected vfs.ErrNoSpace", err)
	}
	server.SetFault(s3test.NewErrorFault(http.StatusNotFound, "UnknownRoute"))
	requireFailure(store.String(), "UnknownRoute")
	server.SetFault(nil)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "incorrect-secret")
	requireFailure(store.String(), "SignatureDoesNotMatch")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	requireFailure(store.String(), "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
}

// newPageFault answers the selected requests like a web server with one static page.
func newPageFault(page string, isSelected func(*http.Request) bool) s3test.Fault {
	return func(response http.ResponseWriter, request *http.Request, backend http.Handler) {
		if !isSelected(request) {
			backend.ServeHTTP(response, request)
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		request.Header.Del("If-None-Match")
		response.Header().Set("ETag", `"page"`)
		http.ServeContent(response, request, "", time.Time{}, strings.NewReader(page))
	}
}

func checkForeignResponses(t *testing.T, server *s3test.Server, store objectstore.Store) {
	require.NoError(t, objectstore.CreateIfMissing(store, "existing", []byte("content")))
	createSmall := func() error { return objectstore.CreateIfMissing(store, "small", []byte("content")) }
	createLarge := func() error { return objectstore.CreateIfMissing(store, "large", make([]byte, 17<<20)) }
	readRange := func() error {
		_, err := store.ReadObject("existing", 0, 100)
		return err
	}
	for _, page := range []string{"<html>Maintenance</html>", `<?xml version="1.0" encoding="UTF-8"?>  `} {
		for index, test := range []struct {
			method, parameter string
			call              func() error
		}{
			{http.MethodHead, "", createSmall}, {http.MethodPut, "", createSmall},
			{http.MethodPost, "uploads", createLarge}, {http.MethodPost, "uploadId", createLarge},
			{http.MethodGet, "", readRange},
			{http.MethodDelete, "", func() error { return store.DeleteObject("existing") }},
		} {
			server.SetFault(newPageFault(page, func(request *http.Request) bool {
				query := request.URL.Query()
				return request.Method == test.method && !query.Has("list-type") &&
					(test.parameter == "" || query.Has(test.parameter))
			}))
			if err := test.call(); err == nil || errors.Is(err, fs.ErrNotExist) {
				t.Errorf("call %d with the response %q to %s returned %v, expected a failure", index, page, test.method,
					err)
			}
		}
	}
}

// checkObjectWithoutNonce has an object as another program copies it, in a bucket whose ETags are no MD5.
func checkObjectWithoutNonce(t *testing.T, server *s3test.Server, store objectstore.Store) {
	setHeaderFault := func(omittedName string) {
		server.SetFault(func(response http.ResponseWriter, request *http.Request, backend http.Handler) {
			recorder := httptest.NewRecorder()
			backend.ServeHTTP(recorder, request)
			maps.Copy(response.Header(), recorder.Header())
			response.Header().Del(omittedName)
			response.WriteHeader(recorder.Code)
			_, _ = io.Copy(response, recorder.Body)
		})
	}
	setHeaderFault("ETag")
	for _, name := range []string{"a b", "a b.sha256"} {
		require.NoError(t, store.CreateObject(name, newContentWriter([]byte(name))))
	}
	setHeaderFault("X-Amz-Meta-Packlog-Nonce")
	require.NoError(t, objectstore.SyncObject(store, "a b"))
	if data, err := store.ReadObject("a b", 2, 100); err != nil || string(data) != "b" {
		t.Errorf("the read returned %q with error %v, expected b", data, err)
	}
}
