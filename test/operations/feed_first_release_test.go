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

// A consumer that sends only the op of its offset would skip the changes of a second history.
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
}
