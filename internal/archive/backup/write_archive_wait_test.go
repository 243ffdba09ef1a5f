package backup

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

func TestBackupSurvivesRecyclingDuringItsWaitForTheArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica := replaytest.NewReplica(t, 1,
			storage.Options{
				SegmentSize: 16 << 10, RetentionBytes: 1,
				Archives: storetest.NewStores(vfs.NewMemoryFileSystem(512, 1)),
			})
		replica.Source.Application.KeepsDataInLog = true
		executePrepares(t, replica, 3)
		var output bytes.Buffer
		result := make(chan error, 1)
		go func() { result <- Write(t.Context(), replica.Source, 3, &output) }()
		synctest.Wait()
		executePrepares(t, replica, 30)
		replica.WriteCheckpoint()
		executePrepares(t, replica, 30)
		require.NoError(t, <-result)
		if oldestOp := replica.Source.Storage.Log.GetStatus().OldestOp; oldestOp <= 3 {
			t.Fatalf("the log starts at op %d, expected ops 1 to 3 to be recycled", oldestOp)
		}
		_, err := Verify(&output)
		require.NoError(t, err)
	})
}
