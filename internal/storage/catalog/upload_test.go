package catalog

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestCatalogKeepsOneUploadPerCurrentStore(t *testing.T) {
	var c Catalog
	addStore := func(url string, id byte, otherURLs ...string) {
		added := &AddStore{Location: Location{URL: url}, ID: StoreID{id}, OtherURLs: otherURLs}
		require.NoError(t, c.Apply(Edit{AddStore: added}, 1000))
	}
	recordUpload := func(id byte, lastOp uint64, replicaIndex int) error {
		upload := Upload{StoreID: StoreID{id}, OpRange: OpRange{1, lastOp}, ReplicaIndex: replicaIndex}
		return c.Apply(Edit{RecordUploads: &RecordUploads{[]Upload{upload}}}, 1000)
	}
	addStore("/a", 1, "/b")
	addStore("/b", 2, "/a")
	for op := range uint64(999) {
		for id := range byte(3) { // Replica 2 is always second, and store 3 is unknown.
			require.NoError(t, errors.Join(recordUpload(1+id, 1+op, 1), recordUpload(1+id, 1+op, 2)))
		}
	}
	require.ErrorText(t, recordUpload(1, 1000, 1), "not a range within the logged ops")
	if upload := c.FindUpload(StoreID{1}); len(c.Uploads) != 2 || upload.LastOp != 999 || upload.ReplicaIndex != 1 {
		t.Fatalf("the uploads are %+v, expected two of op 999 by replica 1", c.Uploads)
	}
	addStore("/b", 2)
	if c.HasCurrentStore(Location{URL: "/a"}) || len(c.Uploads) != 1 || c.Uploads[0].StoreID != (StoreID{2}) {
		t.Fatalf("the catalog is %+v, expected only /b to be current", c)
	}
}
