package changefeed

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	emptyRangeFileName = "empty-ranges.json"
	// emptyRangeStoreInterval bounds the rate of the file's syncs between checkpoints.
	emptyRangeStoreInterval = 10 * time.Second
)

type emptyRangeFileContent struct {
	Ranges   []emptyRange `json:"ranges"`
	Checksum uint64       `json:"checksum"`
}

// emptyRangeFile keeps empty ranges across restarts.
type emptyRangeFile struct {
	// mutex covers the selection of the ranges too, so that older ones never replace newer ones.
	mutex     sync.Mutex
	options   *Options
	stored    []emptyRange
	storeTime time.Time
	// loaded is the value of stored at Open, without the ops that a fork has replaced.
	loaded []emptyRange
}

// loadEmptyRangeFile ignores a file that is unreadable, corrupt or of another history. A missing range can only
// make this replica refuse an offset.
func loadEmptyRangeFile(options *Options) *emptyRangeFile {
	file := &emptyRangeFile{options: options}
	var content emptyRangeFileContent
	data, err := vfs.ReadFile(options.FileSystem, emptyRangeFileName, nil)
	if err == nil {
		err = json.Unmarshal(bytes.TrimRight(data, "\x00"), &content)
	}
	if err == nil && content.Checksum == file.computeChecksum(content.Ranges) {
		file.stored, file.loaded = content.Ranges, content.Ranges
	}
	return file
}

func (f *emptyRangeFile) computeChecksum(ranges []emptyRange) uint64 {
	return xxh3.Hash(fmt.Append(nil, f.options.Source.Storage.GetHistoryID(), ranges))
}

func (f *Feed) storeEmptyRanges(minInterval time.Duration) {
	f.emptyRangeFile.mutex.Lock()
	defer f.emptyRangeFile.mutex.Unlock()
	f.logFailure("storing the empty ranges", f.emptyRangeFile.store(f.pruneEmptyRanges(), minInterval))
}

// revertEmptyRanges removes the ranges that were stored since Open.
func (f *Feed) revertEmptyRanges() {
	f.emptyRangeFile.mutex.Lock()
	defer f.emptyRangeFile.mutex.Unlock()
	f.logFailure("removing empty ranges", f.emptyRangeFile.store(f.emptyRangeFile.loaded, 0))
}

// store writes ranges if they have changed, unless the last write is younger than minInterval.
func (f *emptyRangeFile) store(ranges []emptyRange, minInterval time.Duration) error {
	now := f.options.GetTime()
	if now.Sub(f.storeTime) < minInterval || slices.Equal(ranges, f.stored) {
		return nil
	}
	f.storeTime = now
	data, err := json.Marshal(emptyRangeFileContent{Ranges: ranges, Checksum: f.computeChecksum(ranges)})
	if err != nil {
		return err
	}
	if err := storage.ReplaceFile(f.options.FileSystem, emptyRangeFileName, data); err != nil {
		return err
	}
	f.stored = ranges
	return nil
}

// removeLoadedRanges removes firstOp and the later ops from loaded.
func (f *emptyRangeFile) removeLoadedRanges(firstOp uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	table := emptyRangeTable{ranges: slices.Clone(f.loaded)}
	table.removeFrom(firstOp)
	f.loaded = table.ranges
}

// replaceOrRemove durably leaves no other ranges in the file, also on a full disk. It requires mutex.
func (f *emptyRangeFile) replaceOrRemove(ranges []emptyRange) error {
	if len(ranges) > 0 && f.store(ranges, 0) == nil {
		return nil
	}
	f.stored = nil
	if err := f.options.FileSystem.Remove(emptyRangeFileName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return f.options.FileSystem.SyncDirectory()
}
