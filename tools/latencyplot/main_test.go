package main

import (
	"bytes"
	"os"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestCommittedPlotMatchesItsData(t *testing.T) {
	data, err := os.ReadFile("../../docs/images/latency.csv")
	require.NoError(t, err)
	expected, err := os.ReadFile("../../docs/images/latency.svg")
	require.NoError(t, err)
	var actual bytes.Buffer
	require.NoError(t, writePlot(bytes.NewReader(data), &actual))
	if !bytes.Equal(actual.Bytes(), expected) {
		t.Error("the plot is outdated: go run ./tools/latencyplot < docs/images/latency.csv > docs/images/latency.svg")
	}
}
