package operations_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func formatOffset(historyID wire.HistoryID, op uint64) string {
	return fmt.Sprintf("%x-%d-0", historyID[:4], op)
}

// The op is that of the later history, and a copy of the archive from before that history has an op of that number.
func TestToOpReachesNoAbandonedOp(t *testing.T) {
	t.Parallel()
	archive, earlierCopy, backupPath := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "events.packlog")
	first := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+archive)
	first.runCommand(0, "backup", backupPath)
	keptOffset := first.appendTextEvent("kept")
	for range 20 {
		first.appendTextEvent("abandoned")
	}
	first.terminateEveryNode()
	require.NoError(t, os.CopyFS(earlierCopy, os.DirFS(archive)))
	second := startRestoredEventLog(t, archive, backupPath, "--to-op", keptOffset)
	offset := second.appendTextEvent("later")
	second.terminateEveryNode()

	op := strings.Split(offset, "-")[1]
	third := initializeCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(t.TempDir()))
	second.runCommand(1, "tail", "--archive", earlierCopy, "--to-op", op, "--from", offset)
	for _, command := range [][]string{{"tail"}, {"restore"}, {"restore", backupPath}} {
		command = append(command, "--archive", earlierCopy, "--to-op")
		requireText(t, third.runCommand(1, append(command, op)...), "names no history")
		requireText(t, third.runCommand(1, append(command, offset)...), "of the expected history "+offset[:8])
	}
	requireText(t, second.runCommand(0, "tail", "--archive", archive, "--to-op", offset, "--from", offset), "later")
}
