package main

import (
	"io"
	"io/fs"
	"os"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/eventlog/eventlogapp"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/packlogtest"
)

// initializeOtherClusterFile writes a default cluster file whose first HTTP address belongs to another event log.
func initializeOtherClusterFile(t *testing.T) *packlogtest.Cluster {
	running := packlogtest.StartCluster(t, eventlogapp.NewApplication(), packlogtest.ClusterOptions{})
	t.Chdir(t.TempDir())
	require.NoError(t, executeArguments(t, io.Discard, io.Discard, "init", "--no-tls", "--application", "eventlog"))
	const path = "packlog-data/cluster.toml"
	cluster, err := config.Load(path)
	require.NoError(t, err)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	address := strings.TrimPrefix(running.GetHTTPURL(0), "http://")
	text := strings.Replace(string(content), cluster.Replicas[0].HTTPAddress, address, 1)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return running
}

func TestKeyedAppendRefusesAnotherCluster(t *testing.T) {
	initializeOtherClusterFile(t)
	var message strings.Builder
	err := executeArguments(t, io.Discard, &message, "append", "a", "--idempotency-key", "order-17")
	require.ErrorIs(t, err, exitCodeNotApplied, "")
	if !strings.Contains(message.String(), "belongs to cluster") {
		t.Errorf("the message is %q, expected one about another cluster", &message)
	}
}

func TestKeyedAppendWithAConflictingKeyIsRejected(t *testing.T) {
	running := initializeOtherClusterFile(t)
	const path = "packlog-data/cluster.toml"
	cluster, err := config.Load(path)
	require.NoError(t, err)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	runningID := wire.ClusterID(running.GetClientConfig().ClusterID)
	text := strings.Replace(string(content), cluster.ClusterID.String(), runningID.String(), 1)
	for index, replica := range cluster.Replicas {
		text = strings.Replace(text, replica.HTTPAddress, strings.TrimPrefix(running.GetHTTPURL(index), "http://"), 1)
	}
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	appendEvent := func(event string) error {
		return executeArguments(t, io.Discard, io.Discard, "append", event, "--idempotency-key", "k", "--timeout", "5m")
	}
	require.NoError(t, appendEvent("a"))
	require.ErrorIs(t, appendEvent("b"), exitCodeRejected, "")
}

func TestKeyedAppendReportsInvalidFlagsWithoutAnOutcome(t *testing.T) {
	initializeOtherClusterFile(t)
	for expected, flags := range map[string][]string{
		"256 bytes":         {"--idempotency-key", strings.Repeat("k", 256)},
		"white space":       {"--idempotency-key", " k"},
		"positive duration": {"--idempotency-key", "k", "--timeout", "0s"},
	} {
		err := executeArguments(t, io.Discard, io.Discard, append([]string{"append", "a"}, flags...)...)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected a usage error with %q", err, expected)
		}
	}
}

func TestMissingConfigFileBesideAddressesIsAnError(t *testing.T) {
	t.Chdir(t.TempDir())
	err := executeArguments(t, io.Discard, io.Discard, "append", "a", "--config", "absent.toml",
		"--addresses", "127.0.0.1:1", "--timeout", "100ms")
	require.ErrorIs(t, err, fs.ErrNotExist, "absent.toml")
}
