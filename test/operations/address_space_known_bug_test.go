//go:build !race

package operations_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestKnownBugReplicaNeedsMoreThan64GiBOfAddressSpace(t *testing.T) {
	t.Parallel()
	d, id := initializeCluster(t, 3, 0), config.NewReplicaID(0)
	logFile, err := os.Create(filepath.Join(t.TempDir(), "replica.log"))
	require.NoError(t, err)
	defer logFile.Close()
	shell := d.newShellCommand(id, fmt.Sprint("ulimit -v ", 64<<20))
	shell.Stdout, shell.Stderr = logFile, logFile
	require.NoError(t, shell.Start())
	defer func() { _, _ = shell.Process.Kill(), shell.Wait() }() // The process may have exited.
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		output, err := os.ReadFile(logFile.Name())
		require.NoError(t, err)
		if strings.Contains(string(output), "RLIMIT_AS is 64 GiB") {
			knownbug.ExpectFailure(t, errors.New(string(output)))
			return
		}
		// A replica reserves its address space before it writes to its data directory.
		if entries, _ := os.ReadDir(d.getDataDirectory(id)); len(entries) > 0 {
			knownbug.ExpectFailure(t, nil)
		}
	}
	t.Fatalf("the replica has neither started nor named RLIMIT_AS after %v", waitTimeout)
}
