package main

import (
	"io"
	"strings"
	"testing"
)

func TestMistypedOperatorFlagsAreRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	for expected, arguments := range map[string][]string{
		"not written to standard output": {"backup", "-"},
		"expected an op of at least 1":   {"restore", "backup", "--expect-through", "0"},
		"need --archive":                 {"tail", "--expect-through", "5"},
		"without leading zeros":          {"restore", "backup", "--to-op", "010"},
		"--to-op is given":               {"restore", "backup", "--to-op", "5", "--to-op", "9"},
		"--gateways is given":            {"init", "--gateways", "gw1", "--gateways", "gw2"},
		`"gw1 gw2"`:                      {"init", "--gateways", "gw1 gw2"},
		"has not expanded":               {"init", "--data-dir=~/data"},
		"write the full path":            {"init", "--set=archive_directory=~/archive"},
		"has no unit":                    {"init", "--set", "gateway.fill_delay=5"},
	} {
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetArgs(arguments)
		if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("packlog %q has error %v, expected %q", arguments, err, expected)
		}
	}
}
