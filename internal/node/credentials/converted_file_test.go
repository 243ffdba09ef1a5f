package credentials

import (
	"os"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestConvertedRegistryFileRevokesNothing(t *testing.T) {
	for name, replacer := range map[string]*strings.Replacer{
		"CRLF": strings.NewReplacer("\n", "\r\n"), "no comment": strings.NewReplacer(exportComment, ""),
	} {
		t.Run(name, func(t *testing.T) {
			first := createCluster(t).CredentialsDirectory
			second, node := copyDirectory(t, first), loadStoringNode(t, copyDirectory(t, first))
			require.NoError(t, AddClient(first, "web", RoleSales))
			require.NoError(t, syncDirectory(first, node))
			require.NoError(t, AddClient(second, "a", RoleSales))
			require.NoError(t, AddClient(second, "b", RoleSales))
			content, err := os.ReadFile(GetRegistryPath(second))
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(GetRegistryPath(second), []byte(replacer.Replace(string(content))), 0o600))
			for range 2 {
				require.NoError(t, syncDirectory(second, node))
			}
			_, err = authenticateByName(t, node, first, "web")
			require.NoError(t, err)
		})
	}
}
