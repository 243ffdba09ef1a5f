package storage

import (
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestRolledBackLogReplacesItsAbandonedArchiveFiles(t *testing.T) {
	for _, newCount := range []int{1, 10, 20} {
		for _, archivesEachOp := range []bool{false, true} {
			archive := vfs.NewMemoryFileSystem(testBlockSize, 1)
			abandoned := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 15)
			commitAndArchive(t, openArchivedStorage(t, archive, false), abandoned)
			expected := slices.Concat(abandoned[:5], buildChain(newRandom(2), abandoned[4].PrepareHeader, 2, newCount))
			rolledBack, lastIndex := openArchivedStorage(t, archive, false), len(expected)-1
			if archivesEachOp {
				commitAndArchive(t, rolledBack, expected[:lastIndex])
			} else {
				appendEach(t, rolledBack, expected[:lastIndex])
			}
			commitAndArchive(t, rolledBack, expected[lastIndex:])

			completeCompaction(rolledBack)
			var actual []*wire.Prepare
			for _, file := range listArchive(t, archive) {
				prepares, err := file.Read(objectstore.NewDirectory(archive))
				require.NoError(t, err)
				actual = append(actual, prepares...)
			}
			if !slices.Equal(getHeaders(actual), getHeaders(expected)) {
				t.Errorf("the archive has %d ops, expected the %d ops of the log", len(actual), len(expected))
			}
			names, err := archive.List()
			require.NoError(t, err)
			if !slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".abandoned") }) {
				t.Errorf("the archive has %v, expected an abandoned file", names)
			}
		}
	}
}

func TestReplacedDiskKeepsTheArchiveFilesThatItsLogConfirms(t *testing.T) {
	archive := vfs.NewMemoryFileSystem(testBlockSize, 1)
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 16)
	first := openArchivedStorage(t, archive, false)
	commitAndArchive(t, first, prepares[:15])
	completeCompaction(first)
	commitAndArchive(t, openArchivedStorage(t, archive, false), prepares)
	expected := []ArchiveFile{
		NewArchiveFile(testHistoryID, prepares[:15]), NewArchiveFile(testHistoryID, prepares[15:]),
	}
	if files := listArchive(t, archive); !slices.Equal(files, expected) {
		t.Fatalf("archive is %+v, expected %+v", files, expected)
	}
}

func TestUnconfirmedLogChangesNoStoreThatContradictsIt(t *testing.T) {
	archive := vfs.NewMemoryFileSystem(testBlockSize, 1)
	present := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 15)
	commitAndArchive(t, openArchivedStorage(t, archive, false), present)
	expected := listArchive(t, archive)
	lost := slices.Concat(present[:5], buildChain(newRandom(2), present[4].PrepareHeader, 2, 3))
	diverged := openArchivedStorage(t, archive, false)
	appendEach(t, diverged, lost)
	for _, prepare := range lost[5:] { // The commit of a recovering replica also advances.
		diverged.Log.MarkCommitted(prepare.GetPosition())
		diverged.Log.FlushArchive()
	}
	if files := listArchive(t, archive); !slices.Equal(files, expected) {
		t.Fatalf("archive is %+v, expected %+v", files, expected)
	}
}
