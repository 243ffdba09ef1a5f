package storage

import (
	"errors"
	"io/fs"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A light load gives two small objects per second. After each periodic listing an uploader merges those, and deletes
// the ones that a longer object has covered since the previous listing, so that no concurrent listing misses both. An
// object is deleted only for a longer one, so any number of replicas may do this at once.

const (
	// smallFileDivisor divides the size of a full object into the size below which one is merged.
	smallFileDivisor = 8
	// mergeGrowthDivisor bounds the rewrites of an op: an object is merged only if it grows by this part.
	mergeGrowthDivisor = 4
	// maxDeletionCount bounds the deletions of one pass.
	maxDeletionCount = 64
)

// compaction is the work that remains from the last periodic listing.
type compaction struct {
	wasListed map[ArchiveFile]bool
	merges    [][]ArchiveFile
	deletions []coveredFiles
	// refusesDeletion ends the merges in a write-once store, where they only take space.
	refusesDeletion bool
}

type coveredFiles struct {
	cover ArchiveFile
	parts []ArchiveFile
}

func (u *uploader) isSmall(rawSize int) bool {
	return rawSize < u.log.getArchiveFileSize()/smallFileDivisor
}

// groupCoveredFiles takes the files up to lastOp whose size is known.
func (s *storeScan) groupCoveredFiles(lastOp uint64) (groups []coveredFiles) {
	for _, file := range sortLongestFirst(s.files) {
		last := len(groups) - 1
		switch {
		case file.IsLegacy() || file.LastOp > lastOp || file.LastOp <= s.startOp:
		case last >= 0 && groups[last].cover.coversOps(file.ArchiveFile):
			groups[last].parts = append(groups[last].parts, file.ArchiveFile)
		default:
			groups = append(groups, coveredFiles{cover: file.ArchiveFile})
		}
	}
	return groups
}

func (u *uploader) planCompaction(groups []coveredFiles) {
	wasListed := u.wasListed
	u.wasListed, u.merges, u.deletions = map[ArchiveFile]bool{}, nil, nil
	var run []ArchiveFile
	runSize := 0
	for _, group := range groups {
		if len(group.parts) > 0 {
			if u.wasListed[group.cover] = true; wasListed[group.cover] {
				u.deletions = append(u.deletions, group)
			}
		}
		size := group.cover.RawSize
		if len(run) > 0 && (group.cover.FirstOp > run[len(run)-1].LastOp+1 ||
			runSize+size > u.log.getArchiveFileSize()) {
			u.planMerge(run, runSize)
			run, runSize = nil, 0
		}
		if u.isSmall(size) {
			run, runSize = append(run, group.cover), runSize+size
		}
	}
	u.planMerge(run, runSize)
}

func (u *uploader) planMerge(run []ArchiveFile, runSize int) {
	for ; len(run) > 1 && !u.refusesDeletion; run = run[1:] {
		firstSize := run[0].RawSize
		if runSize -= firstSize; runSize >= firstSize/mergeGrowthDivisor {
			u.merges = append(u.merges, run)
			return
		}
	}
}

// compactFiles does one step. A failure loses nothing, and the next listing plans the step again.
func (u *uploader) compactFiles() {
	if len(u.merges) > 0 {
		u.mergeFiles(u.merges[0])
		u.merges = u.merges[1:]
	}
	if len(u.deletions) > 0 {
		group := &u.deletions[0]
		count := min(len(group.parts), maxDeletionCount)
		u.deleteCoveredFiles(group.cover, group.parts[:count])
		if group.parts = group.parts[count:]; len(group.parts) == 0 {
			u.deletions = u.deletions[1:]
		}
	}
}

// mergeFiles ends an object at each unreadable file.
func (u *uploader) mergeFiles(run []ArchiveFile) {
	var merged []*wire.Prepare
	for index, file := range run {
		prepares, err := file.Read(u.store)
		if err == nil && index > 0 {
			last := merged[len(merged)-1]
			prepares = prepares[last.Op+1-file.FirstOp:]
			err = checkChain(last.GetPosition(), prepares)
		}
		if err != nil {
			if errors.Is(err, ErrCorrupt) {
				u.merges = append(u.merges, run[index+1:])
			}
			break
		}
		merged = append(merged, prepares...)
	}
	if len(merged) == 0 || merged[len(merged)-1].Op == run[0].LastOp {
		return
	}
	file := NewArchiveFile(u.historyID, merged)
	if file.Upload(u.store, u.log.getArchiveOrigin(), merged, nil) == nil {
		// The next listing is less than an interval away, so only an early merge counts as listed.
		u.wasListed[file] = u.passCount == u.listedPassCount
	}
}

func (u *uploader) deleteCoveredFiles(cover ArchiveFile, parts []ArchiveFile) {
	prepares, err := cover.Read(u.store)
	for _, part := range parts {
		if err == nil && part.matchesTags(part.selectPrepares(prepares)) {
			err = u.store.DeleteObject(part.GetName())
			u.refusesDeletion = errors.Is(err, fs.ErrPermission)
		}
	}
}
