package operations_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// createFullPipe returns a pipe in which the next write blocks.
func createFullPipe(t *testing.T) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { _ = errors.Join(reader.Close(), writer.Close()) })
	size, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	require.NoError(t, err)
	_, err = writer.Write(make([]byte, size))
	require.NoError(t, err)
	return reader, writer
}

func TestFailoverNeedsNoReaderOfStandardError(t *testing.T) {
	t.Parallel()
	for _, condition := range []string{"blocked", "closed"} {
		t.Run(condition, func(t *testing.T) {
			t.Parallel()
			d := initializeCluster(t, 3, 0)
			reader, writer := createFullPipe(t)
			if condition == "closed" {
				require.NoError(t, reader.Close())
			}
			for id, m := range d.machines {
				m.process = newCommand(context.Background(), m.directory, getNodeArguments(id)...)
				m.process.Stderr = writer
				require.NoError(t, m.process.Start())
			}
			d.runCommand(0, "bootstrap")
			d.waitUntilHealthy()
			metrics := d.scrapeMetrics()
			if condition == "closed" && !regexp.MustCompile(`dropped_log_lines_total [1-9]`).MatchString(metrics) {
				t.Errorf("no dropped line is counted:\n%s", metrics)
			}
			load := d.startLoad()
			ids := d.waitForPrimary()
			d.killNode(ids[0])
			load.stopAndVerify()
			d.terminateNode(ids[1])

			// A node that fails must exit, so that its supervisor starts it again.
			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			defer cancel()
			duplicate := newCommand(ctx, d.machines[ids[2]].directory, getNodeArguments(ids[2])...)
			duplicate.Stderr = writer
			if err := duplicate.Run(); duplicate.ProcessState.ExitCode() != 1 {
				t.Errorf("a second process of %s ended with %v, expected exit code 1", ids[2], err)
			}
		})
	}
}

func TestInvalidConnectionsAreLoggedAtABoundedRate(t *testing.T) {
	t.Parallel()
	const connectionCount, burstCount = 300, 10
	startTime := time.Now()
	d := deployCluster(t, 3, 0)
	id := config.NewReplicaID(0)
	for _, address := range d.cluster.Replicas[id.Index].GetAddresses() {
		for index := range connectionCount {
			connection, err := net.Dial("tcp", address)
			require.NoError(t, err)
			_, _ = fmt.Fprintf(connection, "invalid input %d\r\n\r\n", index)
			_, _ = io.Copy(io.Discard, connection) // The node closes the connection.
			_ = connection.Close()
		}
	}
	d.terminateNode(id)
	// The admin and the HTTP listener share one call site, which may log one record per second.
	maxCount := burstCount + int(time.Since(startTime).Seconds()) + 1
	if count := strings.Count(d.machines[id].readLog(), "TLS handshake error"); count == 0 || count > maxCount {
		t.Errorf("%d failed handshakes are logged, expected 1 to %d", count, maxCount)
	}
}
