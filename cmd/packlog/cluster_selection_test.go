package main

import (
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func executeArguments(t *testing.T, output, errorOutput io.Writer, arguments ...string) error {
	root := newRootCommand()
	root.SetOut(output)
	root.SetErr(errorOutput)
	root.SetArgs(arguments)
	return root.ExecuteContext(t.Context())
}

func TestCommandReachesOnlyTheClusterThatItNames(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, executeArguments(t, io.Discard, io.Discard, "init"))
	const path, address = "packlog-data/cluster.toml", "127.0.0.1:1"
	cluster, err := config.Load(path)
	require.NoError(t, err)
	for _, test := range []struct {
		configVariable, addressVariable string
		arguments                       []string
		usesAddress, checksClusterID    bool
	}{
		{"", address, []string{"--config", path}, false, true},
		{"", "", []string{"--config", path, "--addresses", address}, true, true},
		{path, address, nil, true, true},
		{path, "", []string{"--addresses", address}, true, false},
		{"", address, nil, true, false},
		{"absent.toml", address, nil, true, false},
	} {
		t.Setenv("PACKLOG_CONFIG", test.configVariable)
		t.Setenv("PACKLOG_ADDRESSES", test.addressVariable)
		var flags userFlags
		command := &cobra.Command{}
		flags.addFlags(command)
		require.NoError(t, command.ParseFlags(test.arguments))
		settings, err := flags.buildClientConfig()
		require.NoError(t, err)
		if slices.Contains(settings.Addresses, address) != test.usesAddress ||
			(settings.ClusterID == cluster.ClusterID) != test.checksClusterID {
			t.Errorf("%+v gave addresses %q and cluster ID %x", test, settings.Addresses, settings.ClusterID)
		}
	}
}

func TestAmbiguousFlagValuesAreRefusedByEveryCommand(t *testing.T) {
	t.Chdir(t.TempDir())
	for commandLine, expected := range map[string]string{
		"sale close --show 1 --credential=":                "empty",
		"sale close --show 1 --addresses=":                 "empty",
		"seat-map --show 1 --http-addresses=":              "empty",
		"status --credential=":                             "empty",
		"credentials add agency --channel 010":             "leading zeros",
		"credentials add agency --role sales --role admin": "given twice",
		"restore absent --index 0,1":                       "pass --config",
		"restore absent --index 1,01":                      "leading zeros",
		"tail --after=":                                    "empty",
		"tail --consumer=":                                 "empty",
		"tail --admin-addresses=":                          "empty",
		"tail --show 1 --show 2":                           "given twice",
		"sale open --show 1" + strings.Repeat(",1", 64):    "at most 64",
	} {
		err := executeArguments(t, io.Discard, io.Discard, strings.Fields(commandLine)...)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("packlog %s has error %v, expected %q", commandLine, err, expected)
		}
	}
}

func TestSeatFlagTakesEveryLine(t *testing.T) {
	s := newUserShell(t, fakecluster.GatewayOptions{})
	require.NoError(t, executeArguments(t, io.Discard, io.Discard, "hold", "--addresses", s.address, "--show", "1",
		"--section", "Stalls", "--row", "A", "--seat", "1\n2,3\r\n4\n"))
	s.expect(0, "lookup --show 1", "Stalls 0 seated 200 196 4 0 0")
}
