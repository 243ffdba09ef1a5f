package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

const (
	// verificationBytesPerSecond limits the reads of a copyVerification, which may share a disk with the log.
	verificationBytesPerSecond = 256 << 20
	verificationReadSize       = 1 << 20
	// maxVerificationRoundCount bounds the listings that follow a merge, a prune or a recycling during the reads.
	maxVerificationRoundCount = 4
	// maxFailedLogReadCount ends the reads of a log in one round.
	maxFailedLogReadCount = 64
)

// copyVerification reads one copy of each required op, and of a checkpoint from which that can be replayed.
type copyVerification struct {
	manager *Manager
	// verified has been read without an error, and stored is what has been read from the stores.
	verified, stored Coverage
	// listedRanges are replayable by the names in the stores. The log may recycle those, so it is no copy of them.
	listedRanges []catalog.OpRange
	firstErr     error
	pacer        storage.Pacer
}

// verifyCopies answers a query with RangesToRead. remaining has the stores that count.
func (m *Manager) verifyCopies(
	ctx context.Context, query changestream.CopyQuery, remaining *catalog.Catalog,
) (report changestream.CopyReport, _ error) {
	empty := Coverage{Bases: []ReplayBase{{}}}
	v := &copyVerification{manager: m, verified: empty, stored: empty}
	v.pacer.BytesPerSecond = verificationBytesPerSecond
	for round := range maxVerificationRoundCount {
		previousRanges := report.UnreplayableRanges
		v.firstErr = nil
		v.readCopies(ctx, query, remaining, round == 0)
		extent, _ := m.GetExtent()
		damaged := catalog.SubtractOpRanges(v.listedRanges, v.stored.findReplayableRanges())
		intact := catalog.SubtractOpRanges(v.verified.findReplayableRanges(), damaged)
		missing := extent.OmitRestoredGaps().FindMissingRanges(intact, query.LastOp)
		report.UnreplayableRanges = catalog.IntersectOpRanges(query.RangesToRead, missing)
		if len(report.UnreplayableRanges) == 0 || slices.Equal(previousRanges, report.UnreplayableRanges) {
			break
		}
	}
	if v.firstErr != nil && len(report.UnreplayableRanges) > 0 {
		report.Error = v.firstErr.Error()
	}
	if historyID := m.options.Source.Storage.GetHistoryID(); historyID != query.HistoryID {
		return report, fmt.Errorf("it has history %s, expected %s", historyID, query.HistoryID)
	}
	return report, ctx.Err()
}

// readCopies starts at the last checkpoint before the first op of query if isFirstRound, and otherwise at the first.
func (v *copyVerification) readCopies(
	ctx context.Context, query changestream.CopyQuery, remaining *catalog.Catalog, isFirstRound bool,
) {
	m, listing := v.manager, &replicaListing{}
	if m.options.HasArchive() {
		if current, err := m.listWithCatalog(remaining); err == nil {
			listing, v.firstErr = current, current.readErr
		} else {
			v.firstErr = err
		}
	}
	restored := Coverage{Ranges: listing.getRestoreRanges()}
	archived := newCoverage(&listing.log).Join(restored).Join(Coverage{Bases: []ReplayBase{{}}})
	listed := m.GetLocalCoverage().Join(archived)
	v.listedRanges = archived.findReplayableRanges()
	ops := catalog.OpRange{FirstOp: 1, LastOp: query.LastOp}
	if bases := listed.FindBases(query.RangesToRead[0].FirstOp); len(bases) > 0 && isFirstRound {
		ops.FirstOp = bases[len(bases)-1].Op + 1
	}
	v.verified, v.stored = v.verified.Join(restored), v.stored.Join(restored)
	v.readLog(ctx, ops) // The log comes first, because it may be recycled.
	v.readFiles(ctx, listing, ops)
	readBases := func(bases []ReplayBase, read *Coverage) {
		for _, base := range bases {
			next := []catalog.OpRange{{FirstOp: base.Op + 1, LastOp: base.Op + 1}}
			isUseful := len(catalog.SubtractOpRanges(next, read.Ranges)) == 0 && len(read.FindBases(base.Op+1)) == 0
			if isUseful && base.Op < query.LastOp && ctx.Err() == nil {
				v.readBase(listing, base)
			}
		}
	}
	readBases(archived.Bases, &v.stored)
	readBases(listed.Bases, &v.verified)
}

func (v *copyVerification) readFiles(ctx context.Context, listing *replicaListing, ops catalog.OpRange) {
	for _, file := range listing.log.Files {
		needed := catalog.IntersectOpRanges([]catalog.OpRange{ops}, []catalog.OpRange{file.GetOps()})
		if ctx.Err() != nil || len(catalog.SubtractOpRanges(needed, v.stored.Ranges)) == 0 {
			continue
		}
		prepares, err := file.ReadPrepares()
		if v.recordObjectError(storedObject{file: file}, err); len(prepares) > 0 {
			read := []catalog.OpRange{{FirstOp: file.FirstOp, LastOp: prepares[len(prepares)-1].Op}}
			v.stored = v.stored.Join(Coverage{Ranges: read})
			// The stores may have an abandoned branch from the oldest op of the log on.
			v.addRanges(catalog.SubtractOpRanges(read, []catalog.OpRange{newOpenRange(listing.logFirstOp)})...)
		}
		v.pacer.WaitForTurn(file.RawSize)
	}
}

func (v *copyVerification) addRanges(ranges ...catalog.OpRange) {
	v.verified = v.verified.Join(Coverage{Ranges: ranges})
}

func (v *copyVerification) findUnread(ranges []catalog.OpRange) []catalog.OpRange {
	return catalog.SubtractOpRanges(ranges, v.verified.Ranges)
}

func (v *copyVerification) readLog(ctx context.Context, ops catalog.OpRange) {
	log := v.manager.options.Source.Storage.Log
	headOp := log.GetHead().Op
	if headOp < ops.LastOp { // The replica has just executed these ops from its memory.
		v.addRanges(catalog.OpRange{FirstOp: headOp + 1, LastOp: ops.LastOp})
	}
	for failureCount := 0; failureCount < maxFailedLogReadCount && ctx.Err() == nil; {
		intact := v.manager.getIntactLogCoverage().Ranges
		unread := v.findUnread(catalog.IntersectOpRanges([]catalog.OpRange{ops}, intact))
		if len(unread) == 0 {
			return
		}
		prepares, err := log.Read(unread[0].FirstOp, unread[0].LastOp, verificationReadSize)
		if err != nil {
			v.firstErr, ops.FirstOp = cmp.Or(v.firstErr, err), unread[0].FirstOp+1
			failureCount++
			continue
		}
		v.addRanges(catalog.OpRange{FirstOp: unread[0].FirstOp, LastOp: prepares[len(prepares)-1].Op})
		byteCount := 0
		for _, prepare := range prepares {
			byteCount += len(prepare.Bytes)
		}
		v.pacer.WaitForTurn(byteCount)
	}
}

func (v *copyVerification) readBase(listing *replicaListing, base ReplayBase) {
	var err error
	if base.Archived != nil {
		err = listing.log.VerifyBase(*base.Archived)
		v.recordObjectError(storedObject{base: *base.Archived}, err)
	} else {
		checkpoints := v.manager.options.Source.Storage.Checkpoints
		err = checkpoints.Load(base.Manifest, func(uint64, []byte) error { return nil })
		v.firstErr = cmp.Or(v.firstErr, err)
	}
	if err == nil {
		read := Coverage{Bases: []ReplayBase{base}}
		if v.verified = v.verified.Join(read); base.Archived != nil {
			v.stored = v.stored.Join(read)
		}
	}
}

// recordObjectError starts the refill of a damaged object in an own store, while the removed copy still exists.
func (v *copyVerification) recordObjectError(object storedObject, err error) {
	if err == nil {
		return
	}
	key := object.getKey()
	v.firstErr = cmp.Or(v.firstErr, fmt.Errorf("read %s from %s: %w", key.Name, key.URL, err))
	if slices.Contains(v.manager.options.getArchiveURLs(), key.URL) {
		v.manager.checkObject(object)
	}
}
