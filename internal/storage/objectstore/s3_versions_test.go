package objectstore_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/s3test"
)

func refuseVersionListings(response http.ResponseWriter, request *http.Request, backend http.Handler) {
	if request.URL.Query().Has("versions") {
		s3test.NewErrorFault(http.StatusForbidden, "AccessDenied")(response, request, backend)
	} else {
		backend.ServeHTTP(response, request)
	}
}

func checkVersions(t *testing.T, server *s3test.Server) {
	store := objectstore.WithTimeouts(t.Context(), objectstore.Open(server.GetURL("versions")))
	createObjects := func(names ...string) {
		for _, name := range names {
			require.NoError(t, objectstore.CreateIfMissing(store, name, []byte(name)))
		}
	}
	eraseBefore := func(endName string) (err error) {
		erasure := &objectstore.Erasure{
			Prefix: "a", EndName: endName, IsSelected: func(name string) bool { return name != "a-other" },
		}
		for !erasure.IsDone && err == nil {
			err = objectstore.EraseVersions(store, erasure)
		}
		return err
	}
	requireNoncurrentKeys := func(expected ...string) {
		t.Helper()
		if actual := server.ListNoncurrentKeys(t, "versions/"); !slices.Equal(actual, expected) {
			t.Fatalf("the noncurrent versions are %v, expected %v", actual, expected)
		}
	}
	createObjects("a-unversioned", "aw")
	server.SetFault(refuseVersionListings)
	require.NoError(t, eraseBefore("aw"))

	server.SetFault(nil)
	server.EnableVersioning(t)
	createObjects("a-deleted", "a-kept", "ax")
	require.NoError(t, errors.Join(store.DeleteObject("a-deleted"), store.DeleteObject("a-unversioned")))
	requireNoncurrentKeys()

	server.SetFault(s3test.RefuseVersionDeletions)
	names := []string{"a-other", "a-recreated", "ay"}
	for index := range 52 { // With their delete markers they exceed a page.
		names = append(names, fmt.Sprintf("a-%03d", index))
	}
	createObjects(names...)
	for _, name := range names {
		require.NoError(t, store.DeleteObject(name))
	}
	createObjects("a-recreated")
	for _, fault := range []s3test.Fault{s3test.RefuseVersionDeletions, refuseVersionListings} {
		server.SetFault(fault)
		require.ErrorIs(t, eraseBefore("ax"), objectstore.ErrVersionsKept, "AccessDenied")
	}
	server.SetFault(nil)
	require.NoError(t, eraseBefore("ax"))
	requireNoncurrentKeys("versions/a-other", "versions/ay")
	listed, err := store.ListObjects()
	if expected := []string{"a-kept", "a-recreated", "aw", "ax"}; err != nil || !slices.Equal(listed, expected) {
		t.Fatalf("the objects are %v with error %v, expected %v", listed, err, expected)
	}
}
