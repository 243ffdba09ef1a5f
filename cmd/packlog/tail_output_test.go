package main

import (
	"os"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/mockfeed"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
)

func TestUnwrittenChangesAreNotReportedAsProcessed(t *testing.T) {
	output, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer output.Close()
	var replica mockfeed.Replica
	config := logclient.SubscribeConfig{AdminAddresses: []string{replica.StartServer(t)}, ConsumerName: "billing"}
	err = writeChanges(t.Context(), logclient.Subscribe, config, output,
		func(lines []byte, _ logclient.ChangeBatch[logclient.Change]) []byte { return append(lines, '\n') })
	require.ErrorIs(t, err, syscall.ENOSPC, "")
	if op := replica.ConsumerOp.Load(); op != 1 {
		t.Fatalf("the consumer has reported op %d as its next, expected 1", op)
	}
}
