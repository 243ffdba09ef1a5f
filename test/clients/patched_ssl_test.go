package clients

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// sslPatch runs the driver after the changes to ssl that truststore, eventlet and gevent make: a context ignores the
// classes that are assigned to it, and do_handshake has no parameter.
const sslPatch = `import runpy, ssl, sys
for name, value in ("sslsocket_class", ssl.SSLSocket), ("sslobject_class", ssl.SSLObject):
    setattr(ssl.SSLContext, name, property(lambda _, value=value: value, lambda *_: None))
do_handshake = ssl.SSLSocket.do_handshake
ssl.SSLSocket.do_handshake = lambda self: do_handshake(self)
del sys.argv[0]
runpy.run_path(sys.argv[0], run_name="__main__")`

func TestPythonClientRefusesARevokedNodeWithPatchedSSL(t *testing.T) {
	t.Parallel()
	requireLanguage(t, "python")
	cluster := startCluster(t, 1)
	cluster.importShow(1, conformanceManifest)
	for _, current := range implementations {
		if current.language != "python" {
			continue
		}
		current.command = slices.Insert(slices.Clone(current.command), 1, "-c", sslPatch)
		for nodeName, expected := range map[string]object{
			"gateway-0": {"error": "not_applied", "code": "unreachable"}, "gateway-1": {},
		} {
			t.Run(current.name+"/"+nodeName, func(t *testing.T) {
				content, err := json.Marshal(object{
					"token": cluster.Credential.Token, "authority": cluster.Credential.Authority,
					"revoked_ranges": []string{nodeName + " before 9999-01-01T00:00:00Z"},
				})
				require.NoError(t, err)
				target := cluster.getEndpoints("admin", cluster.Config.Gateways...)
				target.credentialFile = filepath.Join(t.TempDir(), "edited.credential")
				require.NoError(t, os.WriteFile(target.credentialFile, content, 0o600))
				startDriver(t, current, target).expectAnswer(t, "apply", object{"event": newHold()}, expected)
			})
		}
	}
}
