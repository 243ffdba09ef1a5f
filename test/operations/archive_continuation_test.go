package operations_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestArchiveNamesTheContinuationAfterTheLastOpOfAHistory(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	d := deployCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(store))
	ids, firstOffset := d.getReplicaIDs(), d.appendTextEvent("first")
	d.waitUntilCommitsAreArchived()
	for _, id := range ids {
		d.powerOffMachine(id)
	}
	for _, id := range ids[1:] {
		d.replaceDataDirectory(id, t.TempDir())
	}
	d.forceQuorum(ids...)
	d.waitUntilHealthy()
	lastOffset := d.appendTextEvent("last")
	d.waitUntilCommitsAreArchived()
	d.terminateEveryNode()
	readFrom := func(offset string) string {
		return d.runCommand(1, "tail", "--archive", store, "--from", offset, "--expect-through", lastOffset)
	}
	lastOp, err := strconv.Atoi(requireSubmatch(t, readFrom(firstOffset), `at op (\d+); the log continues with`))
	require.NoError(t, err)
	files, err := storage.ListArchive(objectstore.Open(store))
	require.NoError(t, err)
	for _, file := range files { // The earlier history may have archived ops after the fork's last common one.
		if strings.HasPrefix(file.GetName(), firstOffset[:8]) {
			lastOp = max(lastOp, int(file.LastOp))
		}
	}
	output := readFrom(fmt.Sprintf("%s-%d-0", firstOffset[:8], lastOp+1))
	nextOffset := requireSubmatch(t, output, `the log continues with --from (\S+)`)
	requireText(t, d.runCommand(0, "tail", "--archive", store, "--from", nextOffset, "--expect-through", lastOffset),
		lastOffset)
}
