package storage

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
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

func TestIsolatedLogUploadsNoLostOpToASharedStore(t *testing.T) {
	f := newSharedStoreFixture(t)
	majority, diverged, commonHead := f.replicas[:2], f.replicas[2], f.head
	f.replicas = []*Storage{diverged}
	f.runPasses(3, false, 0)
	diverged.Log.ConfirmCommit()
	completeCompaction(diverged)

	f.replicas, f.head = majority, commonHead
	f.head.View++
	for range 5 {
		f.commitOp(0)
	}
	for range 3 * defaultListingPassCount { // Only the uploads add ops to this log.
		for _, replica := range majority {
			replica.Log.ConfirmCommit()
		}
		f.runPass(true, 0, 1)
	}
	expected := listArchive(t, f.volume)
	if ranges := listArchivedRanges(t, f.volume); len(ranges) != 1 || ranges[0].LastOp < commonHead.Op+5 {
		t.Fatalf("the store has %v, expected ops 1 to %d", ranges, commonHead.Op+5)
	}
	names, err := f.volume.List()
	require.NoError(t, err)
	if !slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".abandoned") }) {
		t.Fatalf("the store has %v, expected an abandoned file", names)
	}

	completeCompaction(diverged)
	if files := listArchive(t, f.volume); !slices.Equal(files, expected) {
		t.Fatalf("the store has %d files, expected the %d of the majority", len(files), len(expected))
	}
	if diverged.Log.GetStatus().ArchiveError == "" {
		t.Fatal("the diverged replica reports no ArchiveError")
	}
}

func TestKnownBugOverlappingLostObjectsAreNotRenamed(t *testing.T) {
	require.NoError(t, findLostObjectAfterRollback(t, false))
	knownbug.ExpectFailure(t, findLostObjectAfterRollback(t, true))
}

// findLostObjectAfterRollback returns an error if a shared store keeps an object of a lost log that is longer than the
// confirmed one. With hasOverlap, a second object has the last lost op.
func findLostObjectAfterRollback(t *testing.T, hasOverlap bool) error {
	f := newSharedStoreFixture(t)
	for range 10 {
		f.runPass(true, 0, 1, 2)
	}
	lost := buildChain(newRandom(1), f.head, f.head.View, 40)
	objects := [][]*wire.Prepare{lost}
	if hasOverlap {
		objects = append(objects, lost[len(lost)-1:])
	}
	var lostFiles []ArchiveFile
	for _, prepares := range objects {
		file := NewArchiveFile(testHistoryID, prepares)
		require.NoError(t, file.Upload(objectstore.NewDirectory(f.volume), ArchiveOrigin{}, prepares, nil))
		lostFiles = append(lostFiles, file)
	}

	f.replicas = f.replicas[:2]
	f.head.View++
	for range 3 {
		f.commitOp(0)
		for range 2 * defaultListingPassCount {
			for _, replica := range f.replicas {
				replica.Log.ConfirmCommit()
			}
			f.runPass(true, 0, 1)
		}
	}
	for _, file := range listArchive(t, f.volume) {
		if slices.Contains(lostFiles, file) {
			return fmt.Errorf("the store has the lost object %s after op %d is confirmed", file.GetName(), f.head.Op)
		}
	}
	return nil
}

// The majority's log is shorter than the part of the lost log that the diverged replica has compared with the store.
func TestKnownBugCachedComparisonHidesAContradiction(t *testing.T) {
	archive := vfs.NewMemoryFileSystem(testBlockSize, 1)
	lost, diverged := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 15), openArchivedStorage(t, archive, false)
	present := buildChain(newRandom(2), lost[4].PrepareHeader, 2, 3)
	uploadFile := func(prepares []*wire.Prepare) ArchiveFile {
		file := NewArchiveFile(testHistoryID, prepares)
		require.NoError(t, file.Upload(objectstore.NewDirectory(archive), ArchiveOrigin{}, prepares, nil))
		return file
	}
	commonFile, lostFile := uploadFile(lost[:5]), uploadFile(lost[5:])
	appendEach(t, diverged, lost)
	diverged.Log.MarkCommitted(lost[len(lost)-1].GetPosition())
	diverged.Log.FlushArchive()

	require.NoError(t, archive.Remove(lostFile.GetName()))
	expected := []ArchiveFile{commonFile, uploadFile(present)}
	completeCompaction(diverged)
	var violation error
	if files := listArchive(t, archive); !slices.Equal(files, expected) {
		violation = fmt.Errorf("archive is %+v, expected %+v", files, expected)
	}
	knownbug.ExpectFailure(t, violation)
}
