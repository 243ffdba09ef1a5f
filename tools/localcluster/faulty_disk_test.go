package localcluster

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// modelFile holds one byte per block.
type modelFile struct{ visible, durable []byte }

func setBlock(blocks []byte, index int, value byte) []byte {
	blocks = append(blocks, make([]byte, max(index+1-len(blocks), 0))...)
	blocks[index] = value
	return blocks
}

func TestPowerLossKeepsExactlyTheSyncedState(t *testing.T) {
	rootDirectory := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		check := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		dataDirectory, undoDirectory := filepath.Join(rootDirectory, "data"), filepath.Join(rootDirectory, "undo")
		check(errors.Join(os.RemoveAll(dataDirectory), os.RemoveAll(undoDirectory)))
		var disk *faultyDisk
		restartProcess := func(*rapid.T) {
			var err error
			disk, err = newFaultyDisk(dataDirectory, undoDirectory, func() bool { return false })
			check(err)
		}
		restartProcess(t)
		blockSize := disk.GetBlockSize()
		files, durableFiles := map[string]*modelFile{}, map[string]*modelFile{}
		names := rapid.SampledFrom([]string{"a", "b", "c"})

		useFile := func(t *rapid.T, use func(vfs.File, *modelFile) error) {
			name := names.Draw(t, "name")
			file, err := disk.Open(name, true)
			check(err)
			if files[name] == nil {
				files[name] = &modelFile{}
			}
			check(errors.Join(use(file, files[name]), file.Close()))
		}
		t.Repeat(map[string]func(*rapid.T){
			"restartProcess": restartProcess,
			"write": func(t *rapid.T) {
				useFile(t, func(file vfs.File, model *modelFile) error {
					index, value := rapid.IntRange(0, 3).Draw(t, "index"), rapid.Byte().Draw(t, "value")
					block := vfs.AllocateBuffer(blockSize, blockSize)
					copy(block, bytes.Repeat([]byte{value}, blockSize))
					model.visible = setBlock(model.visible, index, value)
					if rapid.Bool().Draw(t, "isDurable") {
						model.durable = setBlock(model.durable, index, value)
						return file.WriteDurably(block, int64(index*blockSize))
					}
					return file.Write(block, int64(index*blockSize))
				})
			},
			"sync": func(t *rapid.T) {
				useFile(t, func(file vfs.File, model *modelFile) error {
					model.durable = slices.Clone(model.visible)
					return file.Sync()
				})
			},
			"renameOrRemove": func(t *rapid.T) {
				oldName, newName := names.Draw(t, "oldName"), names.Draw(t, "newName")
				if files[oldName] == nil {
					t.Skip()
				}
				files[newName] = files[oldName]
				delete(files, oldName)
				if oldName == newName {
					check(disk.Remove(oldName))
				} else {
					check(disk.Rename(oldName, newName))
				}
			},
			"syncDirectory": func(*rapid.T) {
				check(disk.SyncDirectory())
				durableFiles = maps.Clone(files)
			},
			"losePower": func(t *rapid.T) {
				check(discardUnsyncedWrites(dataDirectory, undoDirectory))
				files = maps.Clone(durableFiles)
				for _, model := range files {
					model.visible = slices.Clone(model.durable)
				}
				restartProcess(t)
			},
			"": func(t *rapid.T) {
				actualNames, err := disk.List()
				check(err)
				if expectedNames := slices.Sorted(maps.Keys(files)); !slices.Equal(actualNames, expectedNames) {
					t.Fatalf("files are %v, expected %v", actualNames, expectedNames)
				}
				for name, model := range files {
					var expected []byte
					for _, value := range model.visible {
						expected = append(expected, bytes.Repeat([]byte{value}, blockSize)...)
					}
					actual, err := os.ReadFile(filepath.Join(dataDirectory, name))
					if err != nil || !bytes.Equal(actual, expected) {
						t.Fatalf("file %s has %d bytes (error %v), expected the blocks %v", name, len(actual), err,
							model.visible)
					}
				}
			},
		})
	})
}
