package vfs

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestConcurrentReadsReturnTheirOwnRanges(t *testing.T) {
	fileSystem, err := NewOSFileSystem(t.TempDir())
	require.NoError(t, err)
	file, err := fileSystem.Open("data", true)
	require.NoError(t, err)
	defer CloseFile(file)
	content := AllocateBuffer(3*maxReadSize, osBlockSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It never fails.
	require.NoError(t, file.Write(content, 0))
	content = content[:len(content)-100] // The last read ends within a block.
	require.NoError(t, file.Truncate(int64(len(content))))

	checkRanges := func(offset int) error {
		for _, size := range []int{1, minStagedReadSize - osBlockSize, minStagedReadSize, maxReadSize, len(content)} {
			actual, err := ReadRange(fileSystem, "data", int64(offset), size)
			if err != nil {
				return err
			}
			if expected := content[offset:min(offset+size, len(content))]; !bytes.Equal(actual, expected) {
				return fmt.Errorf("offset %d, size %d: the %d bytes differ from the %d expected ones", offset, size,
					len(actual), len(expected))
			}
		}
		return nil
	}
	var readers errgroup.Group
	for readerIndex := range 2 * maxStagingBufferCount {
		readers.Go(func() error { return checkRanges(readerIndex * 100_003) })
	}
	require.NoError(t, readers.Wait())
	if createdCount := int(stagingBufferCount.Load()); createdCount > maxStagingBufferCount {
		t.Errorf("%d staging buffers exist, expected at most %d", createdCount, maxStagingBufferCount)
	}

	var heldBuffers [][]byte
	for buffer := acquireStagingBuffer(); buffer != nil; buffer = acquireStagingBuffer() {
		heldBuffers = append(heldBuffers, buffer)
	}
	err = checkRanges(1)
	for _, buffer := range heldBuffers {
		freeStagingBuffers <- buffer
	}
	require.NoError(t, err)
}
