// Package clients tests the clients of all languages through drivers. README.md describes them.
package clients

import (
	"flag"
	"fmt"
	"log"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/ticketing"
	"github.com/palomar-seats/packlog/tools/localcluster"
)

const waitTimeout = time.Minute

var selectedLanguages = flag.String("languages", "go", "all, or a list of go, typescript, python and java")

// implementation is one client. All but that of Go run in a child process.
type implementation struct {
	name, language string
	command        []string
	// isHTTP is false if its writes use the binary protocol.
	isHTTP bool
}

var (
	pythonPath = resolvePath("python/.venv/bin/python")
	classPath  = resolvePath("java/target/*") + ":" + resolvePath("java/target/dependency/*")
	// testClassPath also has the driver and the benchmark.
	testClassPath = classPath + ":" + resolvePath("java/target/test-classes")

	implementations = []implementation{
		{"go", "go", nil, false},
		{"typescript", "typescript", []string{"node", resolvePath("typescript/build/test/support/driver.js")}, false},
		{"python", "python", []string{pythonPath, resolvePath("python/tests/driver.py"), "blocking"}, true},
		{"asyncio", "python", []string{pythonPath, resolvePath("python/tests/driver.py"), "asyncio"}, true},
		{"java", "java", []string{"java", "-cp", testClassPath, "com.palomarseats.packlog.Driver"}, true},
	}
)

func TestMain(m *testing.M) {
	localcluster.RunChildIfRequested(ticketing.NewApplication())
	flag.Parse()
	for language := range strings.SplitSeq(*selectedLanguages, ",") {
		hasLanguage := func(i implementation) bool { return i.language == language }
		if *selectedLanguages != "all" && !slices.ContainsFunc(implementations, hasLanguage) {
			log.Fatalf("-languages has the unknown language %q", language)
		}
	}
	os.Exit(m.Run())
}

func resolvePath(pathInClients string) string {
	path, err := filepath.Abs(filepath.Join("../../clients", pathInClients))
	if err != nil {
		log.Fatal(err)
	}
	return path
}

func requireLanguage(t testing.TB, language string) {
	if *selectedLanguages != "all" && !slices.Contains(strings.Split(*selectedLanguages, ","), language) {
		t.Skipf("-languages lacks %s", language)
	}
}

func runForEachClient(t *testing.T, isOnlyHTTP bool, runTest func(*testing.T, implementation)) {
	for _, current := range implementations {
		if current.isHTTP || !isOnlyHTTP {
			t.Run(current.name, func(t *testing.T) {
				requireLanguage(t, current.language)
				runTest(t, current)
			})
		}
	}
}

type testCluster struct {
	*localcluster.Cluster
	t testing.TB
}

func startCluster(t testing.TB, gatewayCount int) testCluster {
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{
		GatewayCount: gatewayCount, HasTLS: true, Overrides: []string{"retention_bytes=256MiB"},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	return testCluster{cluster, t}
}

// endpoints is the configuration of a driver.
// maxSilenceTimeout keeps an HTTP client from repeating an attempt because the machine is busy.
const maxSilenceTimeout = 12 * time.Second

type endpoints struct {
	clientAddresses, httpAddresses, adminAddresses []string
	credentialFile                                 string
	// silenceTimeout replaces the default of an HTTP client, unless it is 0.
	silenceTimeout time.Duration
}

func (c testCluster) getEndpoints(credentialName string, gateways ...config.Node) endpoints {
	result := endpoints{credentialFile: credentials.GetClientPath(c.Config.CredentialsDirectory, credentialName)}
	for _, gateway := range gateways {
		result.clientAddresses = append(result.clientAddresses, gateway.ClientAddress)
		result.httpAddresses = append(result.httpAddresses, gateway.HTTPAddress)
	}
	for _, replica := range c.Config.Replicas {
		result.adminAddresses = append(result.adminAddresses, replica.AdminAddress)
	}
	return result
}

func (c testCluster) importShow(show uint32, manifest string) {
	target := c.getEndpoints("admin", c.Config.Gateways...)
	importer, err := client.NewHTTPClient(client.Config{
		Addresses: target.httpAddresses, CredentialFile: target.credentialFile,
	})
	require.NoError(c.t, err)
	defer importer.Close()
	_, err = importer.ImportManifest(c.t.Context(), show, strings.NewReader(manifest),
		url.Values{"customer_limit": {"8"}, "allow_anonymous": {"true"}})
	require.NoError(c.t, err)
}

const rowLength, rowsPerSection = 20, 25

func buildManifest(seatCount int) string {
	manifest := []byte("section,row,first_seat,last_seat\n")
	for row := range seatCount / rowLength {
		manifest = fmt.Appendf(manifest, "S%d,R%d,1,%d\n", row/rowsPerSection, row, rowLength)
	}
	return string(manifest)
}
