package operations_test

import (
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// callAfterTheOnlyAddressFails calls once before and once after it has killed the configured node.
func (d *deployment) callAfterTheOnlyAddressFails(newCall func(client.Config) func(key string) error) {
	call := newCall(client.Config{
		Addresses: []string{d.cluster.Replicas[2].HTTPAddress}, RequestTimeout: waitTimeout,
		CredentialFile: credentials.GetClientPath(d.cluster.CredentialsDirectory, "admin"),
	})
	require.NoError(d.t, call("before"))
	d.killNode(config.NewReplicaID(2))
	require.NoError(d.t, call("after"))
}

func TestKeyedAppendLearnsTheGateways(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, eventLogFlag, "delete_unarchived_events=true")
	d.callAfterTheOnlyAddressFails(func(settings client.Config) func(string) error {
		return func(key string) error {
			_, err := eventlog.AppendWithKey(t.Context(), settings, key, eventlog.Event{1})
			return err
		}
	})
}

func TestHTTPClientLearnsTheGateways(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	d.callAfterTheOnlyAddressFails(func(settings client.Config) func(string) error {
		reader, err := client.NewHTTPClient(settings)
		require.NoError(t, err)
		t.Cleanup(reader.Close)
		return func(string) error {
			if _, err := reader.GetShowJSON(t.Context(), 1); client.GetRejectionStatus(err) == 0 {
				return err
			}
			return nil
		}
	})
}
