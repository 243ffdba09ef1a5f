package vfs

import (
	"bytes"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestContainsSyncedRequiresTheDataAndItsTrailingHoleToBeSynced(t *testing.T) {
	const blockSize = 512
	fileSystem := NewMemoryFileSystem(blockSize, 1)
	file, err := fileSystem.Open("segment", true)
	require.NoError(t, err)
	require.NoError(t, fileSystem.SyncDirectory())
	newBlock := func(value byte) []byte { return bytes.Repeat([]byte{value}, blockSize) }
	checkSynced := func(caseName string, value, lastByte byte, expected bool) {
		t.Helper()
		if actual := fileSystem.ContainsSynced(slices.Concat(newBlock(value), []byte{lastByte})); actual != expected {
			t.Errorf("%s: ContainsSynced is %t, expected %t", caseName, actual, expected)
		}
	}
	require.NoError(t, file.WriteDurably(newBlock(1), 0))
	checkSynced("no hole", 1, 0, false)
	require.NoError(t, file.Truncate(4*blockSize))
	checkSynced("unsynced hole", 1, 0, false)
	require.NoError(t, file.Sync())
	checkSynced("synced hole", 1, 0, true)
	checkSynced("unwritten nonzero byte", 1, 9, false)
	require.NoError(t, file.Write(newBlock(2), 0))
	checkSynced("unsynced overwrite", 2, 0, false)
	require.NoError(t, file.Write(newBlock(3), blockSize))
	checkSynced("unsynced write into the hole", 3, 0, false)
}
