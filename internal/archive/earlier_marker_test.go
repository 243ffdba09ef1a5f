package archive

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// The source of the refill has no marker. A target with a file of the earlier history may have lost the other ones.
func TestRefillMarksThePruneOfAnEarlierHistoryOnlyInANewCopy(t *testing.T) {
	for _, isNewCopy := range []bool{true, false} {
		f := newCatalogFixture(t)
		op, store := f.pruneFiles(), f.Source.Storage
		f.commitEdit(catalog.Edit{PruneLog: &catalog.PruneLog{FirstOp: op + 1}})
		marker, head := storage.StartMarker{HistoryID: store.GetHistoryID(), Op: op}, f.State.Head.GetPosition()
		metadata := storage.Metadata{WasVerified: true, HistoryID: wire.NewForkHistoryID(1, marker.HistoryID, 0)}
		metadata.ForkRecord.AddFork(wire.Fork{ParentID: marker.HistoryID, Head: head, Common: head})
		require.NoError(t, store.WriteMetadata(metadata))
		f.RecycleOp(head.Op+20, true)
		sourcePath := f.replaceStore()
		require.NoError(t, os.Remove(filepath.Join(sourcePath, marker.GetName())))
		if kept := f.Prepares[op : op+1]; !isNewCopy {
			file := storage.NewArchiveFile(marker.HistoryID, kept)
			require.NoError(t, file.Upload(f.GetStore(), storage.ArchiveOrigin{}, kept, nil))
		}
		f.requireRefill(op+1, sourcePath)
		names, err := f.GetStore().ListObjects()
		if require.NoError(t, err); slices.Contains(names, marker.GetName()) != isNewCopy {
			t.Errorf("with isNewCopy=%t the store has %q, expected %s only in a new copy", isNewCopy, names,
				marker.GetName())
		}
	}
}
