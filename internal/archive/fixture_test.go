package archive

import (
	"log/slog"
	"testing"

	"go.uber.org/goleak"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/feedtest"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// OpenFeed is set by the external test package, since package changefeed imports this one.
var OpenFeed func(options Options, retentionBytes int64) (feedtest.Feed, *Manager, error)

// fixture adds the Manager of the feed to a feedtest.Fixture.
type fixture struct {
	*feedtest.Fixture
	t       *testing.T
	manager *Manager
}

func newFixture(t *testing.T, seed uint64, retentionBytes int64) *fixture {
	return newArchivingFixture(t, seed, retentionBytes, nil)
}

// newFixtureWithLateArchive returns a replica with an empty archive, whose log no longer starts at op 1, and the
// first op that it serves.
func newFixtureWithLateArchive(t *testing.T) (_ *fixture, oldestOp uint64) {
	f := newArchivingFixture(t, 1, 2<<20, vfs.NewMemoryFileSystem(512, 1))
	return f, f.EmptyArchive()
}

func newArchivingFixture(t *testing.T, seed uint64, retentionBytes int64, volume vfs.FileSystem) *fixture {
	f := &fixture{t: t}
	f.Fixture = feedtest.NewFixture(t, seed, retentionBytes, volume, func() feedtest.Feed {
		feed, manager, err := OpenFeed(Options{
			Source: f.Source, FileSystem: f.FileSystem, Executor: f.State.Executor,
			Logger: slog.New(slog.DiscardHandler), Archives: storetest.NewStores(f.Archive), GetTime: f.GetTime,
		}, f.RetentionBytes)
		require.NoError(t, err)
		f.manager = manager
		return feed
	})
	f.OpenFeed()
	return f
}
