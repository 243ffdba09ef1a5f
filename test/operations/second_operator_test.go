package operations_test

import (
	"os"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestSecondOperatorsFilesRefuseTheKeyThatTheFirstHasRevoked(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	commands := [][]string{
		{"renew", "replica-1"}, {"sync"}, {"add", "later", "--role", "monitor"}, {"replace-authority"},
		{"renew", "replica-1", "--revoke-old"},
	}
	operators := make([]*deployment, len(commands))
	for index := range operators {
		operators[index] = &deployment{t: t, directory: t.TempDir(), machines: d.machines}
		require.NoError(t, os.CopyFS(operators[index].directory, os.DirFS(d.directory)))
		operators[index].loadCluster()
	}
	d.replaceWithRecorder(config.NewGatewayID(0))
	d.runCommand(0, "credentials", "renew", "gateway-0", "--revoke-old")
	expected := d.loadCredential("sales").RevokedRanges[0]
	for index, operator := range operators {
		requireText(t, operator.runCommand(0, append([]string{"credentials"}, commands[index]...)...), "now refuse")
		if ranges := operator.loadCredential("sales").RevokedRanges; !slices.Contains(ranges, expected) {
			t.Errorf("after %v the revoked ranges are %v, expected %q among them", commands[index], ranges, expected)
		}
		require.ErrorText(t, operator.dialWithServerCertificates(d.cluster.Gateways[0].AdminAddress),
			"unknown authority")
	}
}

func TestSecondOperatorsServerCertificatesGainThoseOfTheRunningNodes(t *testing.T) {
	t.Parallel()
	d, id := deployCluster(t, 3, 1), config.NewGatewayID(0)
	second := &deployment{t: t, directory: t.TempDir(), machines: d.machines}
	require.NoError(t, os.CopyFS(second.directory, os.DirFS(d.directory)))
	second.loadCluster()
	d.runCommand(0, "credentials", "renew", id.String(), "--revoke-old")
	requireText(t, second.runCommand(0, "credentials", "sync"), "servers.crt lacks [gateway-0]")
	d.copyFiles(id)
	waitUntil(t, func() error {
		second.runCommand(0, "credentials", "sync")
		return second.dialWithServerCertificates(d.cluster.Gateways[0].AdminAddress)
	})
}

func TestDamagedClientFileBlocksNoRenewal(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	require.NoError(t, os.Truncate(d.getCredentialPath("monitor"), 0))
	requireText(t, d.runCommand(0, "credentials", "renew", "replica-0"), "monitor.credential is not a client")
}
