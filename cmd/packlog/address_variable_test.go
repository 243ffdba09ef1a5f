package main

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/node/commands"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/packlogtest"
	"github.com/palomar-seats/packlog/ticketing"
)

func TestAddressVariableExcludesTheDefaultFileOfAnotherCluster(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, executeArguments(t, io.Discard, io.Discard, "init"))
	const path, otherAddress = "packlog-data/cluster.toml", "127.0.0.1:1"
	t.Setenv("PACKLOG_CONFIG", "")
	t.Setenv("PACKLOG_ADDRESSES", otherAddress)
	for _, commandLine := range []string{
		"list reservations --show 1", "list tickets --customer " + strings.Repeat("7", 32), "seat-map --show 1",
		"tail --timeout 1s", "tail --forget billing --timeout 1s", "status",
	} {
		err := executeArguments(t, io.Discard, io.Discard, strings.Fields(commandLine)...)
		if err == nil || !strings.Contains(err.Error(), "PACKLOG_ADDRESSES") {
			t.Errorf("packlog %s has error %v, expected one that names PACKLOG_ADDRESSES", commandLine, err)
		}
	}

	cluster, err := config.Load(path)
	require.NoError(t, err)
	for _, test := range []struct{ configVariable, addressVariable, arguments string }{
		{"", otherAddress, "--config " + path},
		{path, otherAddress, ""},
		{"", strings.Join(cluster.GetClientAddresses(), ", "), ""},
	} {
		t.Setenv("PACKLOG_CONFIG", test.configVariable)
		t.Setenv("PACKLOG_ADDRESSES", test.addressVariable)
		var flags commands.AccessFlags
		command := &cobra.Command{}
		flags.AddFlags(command)
		require.NoError(t, command.ParseFlags(strings.Fields(test.arguments)))
		if _, _, err := flags.LoadAccess(); err != nil {
			t.Errorf("%+v: %v", test, err)
		}
	}
}

func TestHTTPCommandRefusesAnotherCluster(t *testing.T) {
	running := packlogtest.StartCluster(t, ticketing.NewApplication(), packlogtest.ClusterOptions{})
	t.Chdir(t.TempDir())
	require.NoError(t, executeArguments(t, io.Discard, io.Discard, "init", "--no-tls"))
	arguments := []string{
		"list", "tickets", "--customer", strings.Repeat("7", 32),
		"--http-addresses", strings.TrimPrefix(running.GetHTTPURL(0), "http://"),
	}
	require.NoError(t, executeArguments(t, io.Discard, io.Discard, arguments...))
	var message strings.Builder
	err := executeArguments(t, io.Discard, &message, append(arguments, "--config", "packlog-data/cluster.toml")...)
	if err == nil || !strings.Contains(message.String(), "belongs to cluster") {
		t.Errorf("the error is %v with the message %q, expected one about another cluster", err, &message)
	}
}
