package credentials

import (
	"os"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func FuzzLoadFiles(f *testing.F) {
	f.Add([]byte(`{"name":"kiosk","role":"sales","token":"T",` +
		`"authority":"-----BEGIN CERTIFICATE-----\nAA==\n-----END CERTIFICATE-----\n"}`))
	f.Add([]byte("client_count = 1\n[[clients]]\nname = 'kiosk'\nrole = 'sales'\ntoken_sha256 = '" + hashToken(nil) +
		"'\n"))
	directory := f.TempDir()
	f.Fuzz(func(t *testing.T, content []byte) {
		path := GetRegistryPath(directory)
		require.NoError(t, os.WriteFile(path, content, secretFileMode))
		if client, err := LoadClient(path); err == nil && (client.Token == "" || client.authorities == nil) {
			t.Errorf("credential %v has no token or no authority", client)
		}
		if registry, err := LoadRegistry(directory); err == nil && registry.ClientCount != len(registry.Clients) {
			t.Errorf("client_count is %d for %d clients", registry.ClientCount, len(registry.Clients))
		}
	})
}
