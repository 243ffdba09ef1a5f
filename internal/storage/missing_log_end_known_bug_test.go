package storage

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// findUndetectedLoss opens fileSystem, and returns an error if it lacks some of syncedCount ops without damage.
func findUndetectedLoss(t *testing.T, fileSystem vfs.FileSystem, syncedCount int) error {
	t.Helper()
	recovered := openStorage(t, fileSystem, testOptions).Recovered
	if recovered.Damage == nil && len(recovered.Headers) < syncedCount {
		return fmt.Errorf("the log has %d of %d synced ops, and reports no damage", len(recovered.Headers), syncedCount)
	}
	return nil
}

func TestKnownBugLogEndThatIsRemovedAfterACrashIsNotDetected(t *testing.T) {
	t.Run("segment that is not recorded yet", func(t *testing.T) {
		fileSystem, storage, prepares := createLog(t, 1, 100)
		require.NoError(t, storage.WriteMetadata(Metadata{View: 1, WasVerified: true}))
		names, err := fileSystem.List()
		require.NoError(t, err)
		extentContents := map[string][]byte{}
		for _, name := range names {
			if strings.HasPrefix(name, extentFileName) {
				extentContents[name] = slices.Clone(fileSystem.GetContent(name))
			}
		}
		previousNumber, random := storage.Log.getNewestDescriptor().fileNumber, newRandom(2)
		for storage.Log.getNewestDescriptor().fileNumber == previousNumber {
			prepares = append(prepares, buildChain(random, prepares[len(prepares)-1].PrepareHeader, 1, 1)...)
			appendEach(t, storage, prepares[len(prepares)-1:])
		}
		newestName := getSegmentName(storage.Log.getNewestDescriptor().fileNumber)
		fileSystem.LosePower()
		for name, content := range extentContents { // The crash precedes the background write of the extent.
			fileSystem.SetContent(name, content)
		}
		requireRecovered(t, openStorage(t, fileSystem.Clone(), testOptions), prepares, false)
		require.NoError(t, fileSystem.Remove(newestName))
		knownbug.ExpectFailure(t, findUndetectedLoss(t, fileSystem, len(prepares)))
	})
	t.Run("shortened segment", func(t *testing.T) {
		fileSystem, storage, prepares := createLog(t, 1, 100)
		require.NoError(t, storage.WriteMetadata(Metadata{View: 1, WasVerified: true}))
		newestName := getSegmentName(storage.Log.getNewestDescriptor().fileNumber)
		fileSystem.LosePower()
		require.NoError(t, vfs.TruncateFile(fileSystem, newestName, 3*testBlockSize))
		knownbug.ExpectFailure(t, findUndetectedLoss(t, fileSystem, len(prepares)))
	})
}
