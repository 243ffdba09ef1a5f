package server

import (
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestResultsAreNotWrittenToADirectoryThatReplacesTheirOwn(t *testing.T) {
	directory, moved := t.TempDir(), filepath.Join(t.TempDir(), "moved")
	file, err := openResultsFile(directory, true, nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer file.close()
	require.NoError(t, os.Rename(directory, moved))
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.NoError(t, file.writeRecord(executor.ResultsRecord{Op: 1}))
	_, err = os.Stat(filepath.Join(directory, resultsFileName))
	require.ErrorIs(t, err, fs.ErrNotExist, "")
}
