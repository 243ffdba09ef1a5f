package storage

import (
	"cmp"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

const (
	// takeoverPassCount is the number of passes without progress after which the first standby uploads. Each further
	// standby waits one pass longer.
	takeoverPassCount = 2
	// slowUploaderFactor multiplies that wait while the active replica makes progress, but lags.
	slowUploaderFactor = 2
	// maxUnloggedTailSize bounds the ops that a standby reads to find that they have no request.
	maxUnloggedTailSize = 16 << 10
)

// takeover is the state with which an uploader follows the catalog, and decides whether it is active.
type takeover struct {
	// followed is the last upload in the catalog that ranges reflects.
	followed catalog.Upload
	// progressPassCount is the passCount at which that last changed, or at which no op was waiting.
	progressPassCount uint64
	// awaitedOp was the last committed op at awaitedPassCount.
	awaitedOp, awaitedPassCount uint64
	// hasTimedOut makes the uploader active until the catalog shows an upload.
	hasTimedOut bool
	// lacksPeerUpload makes it active while its store lacks the last logged object of another replica.
	lacksPeerUpload bool
}

// findLoggedUpload returns zero unless the catalog has one of the present history.
func (u *uploader) findLoggedUpload(committed *catalog.Catalog) catalog.Upload {
	if upload := committed.FindUpload(u.storeID); upload.HistoryID == u.historyID {
		return upload
	}
	return catalog.Upload{}
}

// followCatalog adds the ops that other replicas have uploaded to ranges, and sets isActive.
func (u *uploader) followCatalog() error {
	committed, _ := u.log.GetCatalog()
	if upload := u.findLoggedUpload(committed); upload != u.followed {
		if err := u.followUpload(upload); err != nil {
			return err
		}
	}
	u.updateIsActive(committed)
	return nil
}

func (u *uploader) followUpload(upload catalog.Upload) error {
	added := catalog.OpRange{FirstOp: max(upload.FirstOp, u.followed.LastOp+1), LastOp: upload.LastOp}
	u.followed, u.progressPassCount = upload, u.passCount
	if u.hasTimedOut {
		u.hasTimedOut, u.awaitedPassCount = false, u.passCount
	}
	if added.FirstOp > added.LastOp {
		return nil
	}
	exists, err := u.hasObject(upload.ObjectName)
	u.lacksPeerUpload = !exists || u.lacksPeerUpload && upload.ReplicaIndex == u.log.identity.ReplicaIndex
	if !exists {
		return err
	}
	if added.FirstOp > u.archivedOp+1 { // Only a listing shows whether the store has the ops before those.
		if err := u.listFiles(); err != nil {
			return err
		}
	}
	u.addObject(upload.ObjectName, added)
	return nil
}

// SetMembership tells the uploaders which replica to prefer. It does not block.
func (l *Log) SetMembership(membership wire.Membership, standbys wire.MemberSet) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.view.membership, l.view.standbys = membership, standbys
}

// updateIsActive prefers a learner, and then the voter after the primary, because the primary has the most other work.
// A standby region comes last.
func (u *uploader) updateIsActive(committed *catalog.Catalog) {
	l := u.log
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if u.archivedOp >= u.awaitedOp {
		u.awaitedOp, u.awaitedPassCount, u.progressPassCount = l.committedOp, u.passCount, u.passCount
	}
	membership := cmp.Or(l.view.membership, wire.NewMembership(max(l.identity.ReplicaCount, 1)))
	ownIndex, primarySlot, voters := l.identity.ReplicaIndex, membership.GetPrimary(l.head.View), membership.Voters
	rank := (voters.GetRank(wire.GetSlot(ownIndex)) - voters.GetRank(primarySlot) - 1 + voters.GetCount()) %
		voters.GetCount()
	isInStandbyRegion := l.view.standbys.Contains(wire.GetSlot(ownIndex))
	if isInStandbyRegion {
		rank += voters.GetCount()
	}
	timeout := uint64(takeoverPassCount + rank)
	u.hasTimedOut = u.hasTimedOut || u.passCount >= u.progressPassCount+timeout ||
		u.passCount >= u.awaitedPassCount+slowUploaderFactor*timeout
	hasUploader := u.followed.LastOp > 0
	isChosen := hasUploader && u.followed.ReplicaIndex == ownIndex ||
		rank == 0 && (!hasUploader || u.followed.ReplicaIndex == membership.GetID(primarySlot)) ||
		rank == 0 && l.view.standbys.Contains(wire.GetSlot(u.followed.ReplicaIndex)) ||
		hasUploader && membership.IsVoter(u.followed.ReplicaIndex) && !membership.IsVoter(ownIndex)
	u.isActive = isChosen && !isInStandbyRegion || u.hasTimedOut || u.lacksPeerUpload ||
		!committed.IsStoreShared(u.storeID, ownIndex)
	isActive := func(other *uploader) bool { return other.isActive }
	l.archiver.recent.isEnabled.Store(slices.ContainsFunc(l.archiver.uploaders, isActive))
}

// mustUploadAsStandby is true for ops without a request. The upload of those is not logged, since its op would need the
// next one. So each replica uploads them, which mostly finds that their object exists.
func (u *uploader) mustUploadAsStandby(kind passKind) bool {
	if kind != passPeriodic {
		return kind == passFinal
	}
	ops, isFull := u.log.findFileRange(u.archivedOp+1, maxUnloggedTailSize)
	if ops.FirstOp == 0 || isFull {
		return false
	}
	prepares, _, err := u.readFileContent(ops, 0)
	return err == nil && !slices.ContainsFunc(prepares, (*wire.Prepare).HasPacks)
}

// FindUnloggedUploads returns what this replica has uploaded to shared stores beyond the catalog. It does not block.
func (l *Log) FindUnloggedUploads() (uploads []catalog.Upload) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	committed, ownIndex := l.view.catalog, l.identity.ReplicaIndex
	for _, u := range l.archiver.uploaders {
		isUnlogged := u.loggableFile.LastOp > u.findLoggedUpload(committed).LastOp
		if !isUnlogged || !u.isActive || !committed.IsStoreShared(u.storeID, ownIndex) {
			continue
		}
		for _, ops := range u.ranges {
			if ops.Contains(u.loggableFile.LastOp) {
				ops.LastOp = u.loggableFile.LastOp
				uploads = append(uploads, catalog.Upload{
					StoreID: u.storeID, HistoryID: u.historyID, OpRange: ops, ReplicaIndex: ownIndex,
					ObjectName: u.loggableFile.GetName(),
				})
			}
		}
	}
	return uploads
}
