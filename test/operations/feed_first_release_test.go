package operations_test

import (
	"errors"
	"net/http"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
)

// The client of version 0.1 sends only the op of its offset, so it would skip the changes of a second history.
func TestConsumerThatNamesNoHistoryCannotResume(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	d.eraseHistory()
	d.runCommand(0, "bootstrap")
	d.waitUntilHealthy()
	adminClient := admin.NewClient(d.cluster, d.loadCredential(credentials.AdminClientName))
	defer adminClient.Close()
	for _, from := range []string{"2", changestream.FromSnapshotAtPrefix + "1"} {
		path := changestream.StreamPath + "?" + changestream.FromParameter + "=" + from
		_, err := adminClient.OpenStream(t.Context(), config.NewReplicaID(0), http.MethodGet, path)
		if refusal, isRefusal := errors.AsType[*admin.RefusalError](err); !isRefusal ||
			refusal.StatusCode != http.StatusBadRequest {
			t.Fatalf("%s gets error %v, expected status 400", path, err)
		}
	}
	requireReleaseBuild(t, firstReleaseCommit)
	installRelease(t, d.directory, firstReleaseCommit)
	offset := d.cluster.ClusterID.String()[:8] + "-2-0"
	requireText(t, d.runCommand(1, "tail", "--from", offset, "--follow", "--timeout", "2s"), "upgrade the consumer")
}
