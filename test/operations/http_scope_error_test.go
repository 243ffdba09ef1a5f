package operations_test

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestHTTPClientDistinguishesAScopeFromARole(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	d.runCommand(0, "credentials", "add", "agency", "--reservations", "any", "--channel", "0", "--shows", "2")
	for name, isScope := range map[string]bool{"agency": true, "monitor": false} {
		reader, err := client.NewHTTPClient(client.Config{
			Addresses:      []string{d.cluster.Replicas[0].HTTPAddress},
			CredentialFile: credentials.GetClientPath(d.cluster.CredentialsDirectory, name),
		})
		require.NoError(t, err)
		_, err = reader.GetSeatMap(t.Context(), 1)
		if errors.Is(err, client.ErrForbidden) != isScope || errors.Is(err, client.ErrAccessDenied) == isScope {
			t.Errorf("%s gets %v, expected ErrForbidden for a scope and ErrAccessDenied for a role", name, err)
		}
		reader.Close()
	}
}
