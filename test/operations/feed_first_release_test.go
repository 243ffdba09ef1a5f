package operations_test

import (
	"errors"
	"net/http"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// The client of 2d8a5a7 sends only the op of its offset.
func TestKnownBugConsumerOfTheFirstReleaseResumesInASecondHistory(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	d.eraseHistory()
	d.runCommand(0, "bootstrap")
	d.waitUntilHealthy()
	adminClient := admin.NewClient(d.cluster, d.loadCredential(credentials.AdminClientName))
	defer adminClient.Close()
	path := changestream.StreamPath + "?" + changestream.FromParameter + "=2"
	stream, err := adminClient.OpenStream(t.Context(), config.NewReplicaID(0), http.MethodGet, path)
	var violation error
	if refusal, isRefusal := errors.AsType[*admin.RefusalError](err); !isRefusal ||
		refusal.StatusCode != http.StatusGone {
		require.NoError(t, err)
		require.NoError(t, stream.Close())
		violation = errors.New("the second history serves an offset of the first")
	}
	knownbug.ExpectFailure(t, violation)
}
