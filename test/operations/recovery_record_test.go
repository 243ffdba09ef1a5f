package operations_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func (d *deployment) getRecoveryRecordPath() string {
	return filepath.Join(filepath.Dir(d.getConfigPath()), "recovered-"+d.cluster.ClusterID.String())
}

var firstSeatHoldArguments = []string{"hold", "--show", "1", "--section-id", "0", "--seat-index", "0"}

func TestCommandWithTheRecordRefusesAReplacedRegion(t *testing.T) {
	t.Parallel()
	d, earlierPath := deployReplacedRegion(t)
	node, credentialPath := d.cluster.Replicas[0], d.getCredentialPath("admin")
	for _, arguments := range [][]string{
		append([]string{"--timeout", "3s", "--addresses", node.ClientAddress, "--credential", credentialPath},
			firstSeatHoldArguments...),
		append([]string{"--timeout", "3s"}, firstSeatHoldArguments...),
		{"tail", "--timeout", "3s"},
		{"list", "shows", "--timeout", "3s"},
	} {
		output, exitCode := runPacklog(t, d.directory, append(arguments, "--config", earlierPath)...)
		if exitCode == 0 || !strings.Contains(output, "history") {
			t.Errorf("%q exits with %d, expected the refusal of the history: %s", arguments, exitCode, output)
		}
	}
	requireText(t, d.runCommand(1, "backup", filepath.Join(t.TempDir(), "backup"), "--config", earlierPath),
		"a backup could lack acknowledged requests")
}

func TestGatewayWithTheRecordRefusesAReplacedRegion(t *testing.T) {
	t.Parallel()
	d, earlierPath := deployReplacedRegion(t)
	content, err := os.ReadFile(d.getRecoveryRecordPath())
	require.NoError(t, err)
	require.NoError(t, os.Remove(d.getRecoveryRecordPath()))
	for _, id := range d.cluster.GetNodeIDs()[:3] {
		path := filepath.Join(d.machines[id].directory, filepath.Base(d.getRecoveryRecordPath()))
		require.NoError(t, os.WriteFile(path, content, 0o600))
		d.killNode(id)
		d.startNode(id)
	}
	d.waitForLogText(d.cluster.GetNodeIDs()[0], "status=normal")
	arguments := append([]string{"--timeout", "5s", "--config", earlierPath}, firstSeatHoldArguments...)
	if output, exitCode := runPacklog(t, d.directory, arguments...); exitCode == 0 {
		t.Fatal("the replaced region acknowledges a hold: " + output)
	}
}

func TestNewConsumerWaitsForTheVotersOfItsClusterFile(t *testing.T) {
	t.Parallel()
	d, _ := deployReplacedRegion(t)
	require.NoError(t, os.Remove(d.getRecoveryRecordPath()))
	resumed := make(chan struct{})
	defer func() { <-resumed }()
	time.AfterFunc(3*time.Second, func() { // That exceeds the timeout of a poll.
		defer close(resumed)
		d.signalNodes(d.cluster.GetNodeIDs()[3:], syscall.SIGCONT)
	})
	requireText(t, d.runCommand(0, "tail", "--timeout", waitTimeout.String()), "set_sale_state")
}
