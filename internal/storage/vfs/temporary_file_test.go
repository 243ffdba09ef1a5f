package vfs

import (
	"os"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestTemporaryFileHasNoNameAndIsReusable(t *testing.T) {
	directory := t.TempDir()
	file := NewTemporaryFile(directory)
	for _, content := range []string{"first", "second"} {
		_, err := file.WriteAt([]byte(content), 1<<20)
		require.NoError(t, err)
		buffer := make([]byte, len(content))
		_, err = file.ReadAt(buffer, 1<<20)
		require.NoError(t, err)
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		if string(buffer) != content || len(entries) != 0 {
			t.Fatalf("the file holds %q and the directory %v, expected %q and no entry", buffer, entries, content)
		}
		file.Clear()
	}
}
