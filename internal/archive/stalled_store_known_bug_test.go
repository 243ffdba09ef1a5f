package archive

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/feedtest"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

func TestKnownBugStalledStoreDelaysReadsOfAHealthyOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newArchivingFixture(t, 1, 64<<10, vfs.NewMemoryFileSystem(512, 1))
		f.CommitCheckpoints(20)
		f.RestartAfterPowerLoss()
		resume := make(chan struct{})
		defer close(resume)
		f.manager.options.PeerArchives = storetest.NewStores(
			feedtest.StalledFileSystem{FileSystem: vfs.NewMemoryFileSystem(512, 2), Resume: resume})
		f.Feed.Start()
		defer f.Feed.Close()
		startTime := time.Now()
		f.RequireStream(1)
		var violation error
		if duration := time.Since(startTime); duration > 10*time.Second {
			violation = fmt.Errorf("the read took %v of simulated time, expected at most 10 s", duration)
		}
		knownbug.ExpectFailure(t, violation)
	})
}
