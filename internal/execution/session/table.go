package session

import (
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

// A session ID is a registration serial number, from 1, above the index of its slot.
const (
	slotBits  = 24
	slotMask  = 1<<slotBits - 1
	maxSerial = 1<<(64-slotBits) - 1
)

// prefaultSlotCount is the number of unused slots that are kept resident.
const prefaultSlotCount = 4096

// link is an array index plus one. Zero refers to nothing.
type link uint32

func (l link) getIndex() int { return int(l) - 1 }

// record is one slot of the table.
type record struct {
	id             uint64 // 0 in a free slot.
	nextSequence   uint64
	lowestSequence uint64 // The replies from here up to nextSequence are cached.
	expiresAt      int64
	next           link // In the secret's bucket, or in the free list.
	replies        replyList
}

// sessionOwner has what a session has added to the account of actor. It is zero without a credential.
type sessionOwner struct {
	actor                     uint32
	entryCount, overflowCount uint16
}

type tableHeader struct {
	lastSerial     uint64
	sweep          sweep
	usedSlotCount  uint32 // Slots from here on were never used.
	sessionCount   uint32
	firstFree      link
	hasWideBuckets bool // Table.wideBuckets has replaced Table.buckets.
	_              [3]byte
}

// Request identifies a batch of events. For a keyed request, Session and Sequence hold the key.
type Request struct {
	Session, Sequence, LowestUnanswered uint64
	// Digest is multibatch.ComputeEventsDigest of the events.
	Digest uint64
	Sender
}

// Sender has the Actor and the Limits.MaxEntryCount of a multibatch.Batch.
type Sender struct{ Actor, MaxEntryCount uint32 }

// Table is the session table. BeginPrepare precedes the other calls of each prepare.
type Table struct {
	limits          Limits // As configured.
	raisedLimits    *arraystore.Array[raisedLimits]
	maxSessionCount int // The current limit.
	idleTimeout     int64
	headers         *arraystore.Array[tableHeader]
	records         *arraystore.Array[record]
	secrets         *arraystore.Array[multibatch.SecretHash]
	buckets         *arraystore.Array[link] // By secret hash.
	// wideBuckets replaces buckets if that has fewer entries than there are overflow sessions.
	wideBuckets *arraystore.Array[link]
	// extendedBuckets replaces buckets, whose number is fixed, for the slots of a raised limit.
	extendedBuckets *arraystore.Array[link]
	cache           replyCache
	overflowIDs     *arraystore.Array[uint64]
	owners          *arraystore.Array[sessionOwner] // By slot.
	accounts        accountTable
	now             int64
	hasOverflow     bool // False under wire.RulesVersion0.
	// hasProvisionalSessions is true from wire.RulesVersion5.
	hasProvisionalSessions bool
}

// NewTable adds the arrays of a session table to store. The limits must be valid.
func NewTable(store *arraystore.Store, limits Limits) *Table {
	ceilings := limits.getCeilings()
	extendedSlotCount := max(1, ceilings.getSlotCount()-limits.getSlotCount())
	return &Table{
		limits:          limits,
		raisedLimits:    arraystore.NewArray[raisedLimits](store, arrayRaisedLimits, 1),
		extendedBuckets: arraystore.NewArray[link](store, arrayExtendedSecretBuckets, extendedSlotCount),
		idleTimeout:     int64(limits.IdleTimeout),
		headers:         arraystore.NewArray[tableHeader](store, arrayTableHeader, 1),
		records:         arraystore.NewArray[record](store, arraySessions, ceilings.getSlotCount()),
		secrets:         arraystore.NewArray[multibatch.SecretHash](store, arraySecrets, ceilings.getSlotCount()),
		buckets:         arraystore.NewArray[link](store, arraySecretBuckets, limits.MaxSessionCount),
		wideBuckets:     arraystore.NewArray[link](store, arrayWideSecretBuckets, 2*limits.getOverflowSessionCount()),
		owners:          arraystore.NewArray[sessionOwner](store, arraySessionOwners, ceilings.getSlotCount()),
		accounts:        newAccountTable(store, arraySessionAccounts, limits),
		cache:           newReplyCache(store, ceilings),
		overflowIDs:     arraystore.NewArray[uint64](store, arrayOverflowSessions, limits.getOverflowSessionCount()),
	}
}

// BeginPrepare sets the logged time, in Unix nanoseconds, and reclaims a bounded number of expired sessions.
func (t *Table) BeginPrepare(timestamp int64, rulesVersion wire.RulesVersion) {
	t.now, t.hasOverflow = timestamp, rulesVersion >= wire.RulesVersion1
	t.hasProvisionalSessions = rulesVersion >= wire.RulesVersion5
	if rulesVersion >= wire.RulesVersion2 {
		t.widenBuckets()
	}
	t.loadLimits()
	t.sweepExpired()
	t.cache.expectSessions(t.GetSessionCount())
	t.cache.released = SegmentRange{}
	if rulesVersion >= wire.RulesVersion4 {
		t.cache.released = t.cache.advanceTrim(timestamp)
	}
}

// GetSessionCount returns the number of occupied slots, including expired sessions that are not yet reclaimed.
func (t *Table) GetSessionCount() int { return int(t.headers.Get(0).sessionCount) }

// GetReplyCacheBytes returns the part of Limits.ReplyCacheBytes that is in use.
func (t *Table) GetReplyCacheBytes() int64 {
	return int64(t.cache.headers.Get(0).chargedCount) * segmentSize
}

// Open registers a session for secretHash if id is 0, and otherwise resumes session id.
// It returns the session's ID if the status has results.
func (t *Table) Open(id uint64, secretHash multibatch.SecretHash, sender Sender) (uint64, multibatch.Status) {
	if id != 0 {
		if *t.getSecret(id) != secretHash || t.refreshSession(id) == nil {
			return 0, multibatch.StatusUnknownSession
		}
		return id, multibatch.StatusApplied
	}
	if slot := t.findSecret(&secretHash); slot != 0 {
		id = t.records.Get(slot.getIndex()).id
		if t.refreshSession(id) != nil {
			return id, multibatch.StatusDuplicate
		}
		t.removeSession(slot.getIndex())
	}
	if t.accounts.isAtLimit(sender) {
		return 0, multibatch.StatusActorLimit
	}
	return t.registerSession(&secretHash, sender.Actor)
}

// Close removes session id and its cached replies.
func (t *Table) Close(id uint64) multibatch.Status {
	if t.refreshSession(id) == nil {
		return multibatch.StatusUnknownSession
	}
	t.removeSession(int(id & slotMask))
	return multibatch.StatusApplied
}

// RemoveAllSessions is Close for every session.
func (t *Table) RemoveAllSessions() {
	for index := range int(t.headers.Get(0).usedSlotCount) {
		if t.records.Get(index).id != 0 {
			t.removeSession(index)
		}
	}
}

// Admit decides the outcome of a request whose results have replySize bytes. With StatusApplied the
// caller must execute the events and call Replies.Write, and with StatusDuplicate Replies.Read.
// With isExpired the request is not applied.
func (t *Table) Admit(request *Request, replySize int, isExpired bool) (multibatch.Status, ReplyLocation) {
	session, slot := t.refreshSession(request.Session), uint32(request.Session&slotMask)
	if session == nil {
		return multibatch.StatusUnknownSession, ReplyLocation{}
	}
	if lowest := request.LowestUnanswered; lowest > session.lowestSequence {
		t.cache.releaseBelow(&session.replies, lowest)
		session.lowestSequence = lowest
		session.nextSequence = max(session.nextSequence, lowest)
	}
	switch sequence := request.Sequence; {
	case sequence >= session.nextSequence && isExpired:
		return multibatch.StatusExpired, ReplyLocation{}
	case sequence == session.nextSequence:
		if !t.cache.hasSpace(&session.replies, replySize) {
			return multibatch.StatusBusy, ReplyLocation{}
		}
		session.nextSequence++
		return multibatch.StatusApplied, t.cache.allocateReply(&session.replies, slot, sequence, replySize)
	case sequence > session.nextSequence:
		return multibatch.StatusGap, ReplyLocation{}
	case sequence < session.lowestSequence:
		return multibatch.StatusStale, ReplyLocation{}
	case sequence == session.lowestSequence && session.replies.hasInline:
		return multibatch.StatusDuplicate, ReplyLocation{index: slot, isInline: true}
	default:
		return multibatch.StatusDuplicate, t.cache.findSegment(&session.replies, sequence)
	}
}

// GetReplies returns the content of the table's reply cache.
func (t *Table) GetReplies() Replies { return t.cache.replies }

// PrefetchSession starts to load the record of session id, which need not exist.
func (t *Table) PrefetchSession(id uint64) { t.records.Prefetch(int(id & slotMask)) }

// PrefetchSegments starts to load the segment headers that a request needs. It reads
// the session's record, so PrefetchSession should precede it.
func (t *Table) PrefetchSegments(id uint64) {
	if slot := int(id & slotMask); slot < t.records.GetMaxLength() {
		if list := &t.records.Get(slot).replies; list.first != 0 {
			t.cache.segmentHeaders.PrefetchAll([]uint32{uint32(list.first.getIndex()), uint32(list.last.getIndex())})
		}
	}
}

// refreshSession restarts the idle time of session id and returns its record for
// writing, or returns nil if the session does not exist or has expired.
func (t *Table) refreshSession(id uint64) *record {
	slot := int(id & slotMask)
	if slot >= t.records.GetMaxLength() {
		return nil
	}
	if session := t.records.Get(slot); session.id != id || id == 0 || session.expiresAt <= t.now {
		return nil
	}
	session := t.records.Mutate(slot)
	session.expiresAt = t.now + t.idleTimeout
	return session
}

// getSecret returns the secret hash in the slot of id, or that of another slot if id has none.
func (t *Table) getSecret(id uint64) *multibatch.SecretHash {
	return t.secrets.Get(min(int(id&slotMask), t.secrets.GetMaxLength()-1))
}

func (t *Table) registerSession(secretHash *multibatch.SecretHash, actor uint32) (uint64, multibatch.Status) {
	// MaxSessionCount bounds all slots, so protectedCount excludes the slots of overflowIDs.
	protectedCount := min(t.maxSessionCount, MaxSessionCount-t.overflowIDs.GetMaxLength())
	header := t.headers.Get(0)
	switch {
	case header.lastSerial == maxSerial, !t.hasOverflow && t.GetSessionCount() >= t.maxSessionCount:
		return 0, multibatch.StatusTableFull
	case !t.hasOverflow || t.GetSessionCount() < protectedCount:
		return t.insertSession(secretHash, sessionOwner{actor: actor}), multibatch.StatusApplied
	}
	entry := t.allocateOverflowEntry(header.lastSerial, actor)
	// Only wire.RulesVersion0 can have filled the last slots.
	if entry == nil || t.GetSessionCount() == t.records.GetMaxLength() {
		return 0, multibatch.StatusTableFull
	}
	*entry = t.insertSession(secretHash, sessionOwner{actor: actor, overflowCount: 1})
	return *entry, multibatch.StatusApplied
}

// insertSession returns the ID of a new session. The table must have a free slot.
func (t *Table) insertSession(secretHash *multibatch.SecretHash, owner sessionOwner) uint64 {
	header := t.headers.Mutate(0)
	slot := header.firstFree
	if slot != 0 {
		header.firstFree = t.records.Get(slot.getIndex()).next
	} else {
		header.usedSlotCount++
		slot = link(header.usedSlotCount)
		t.records.Prefault(slot.getIndex() + prefaultSlotCount)
		t.cache.replies.inlineAreas.Prefault(slot.getIndex() + prefaultSlotCount)
		t.secrets.Prefault(slot.getIndex() + prefaultSlotCount)
	}
	if header.sessionCount == 0 {
		header.sweep = sweep{dueAt: t.now + t.idleTimeout}
	}
	header.sessionCount++
	header.lastSerial++
	id := header.lastSerial<<slotBits | uint64(slot.getIndex())
	bucket := t.mutateBucket(slot.getIndex(), secretHash)
	*t.records.Mutate(slot.getIndex()) = record{
		id:             id,
		nextSequence:   multibatch.FirstSequence,
		lowestSequence: multibatch.FirstSequence,
		expiresAt:      t.now + t.idleTimeout,
		next:           *bucket,
	}
	*t.secrets.Mutate(slot.getIndex()) = *secretHash
	*bucket = slot
	if owner.actor != 0 {
		owner.actor, owner.entryCount = t.accounts.addEntry(owner.actor, int64(owner.overflowCount)), 1
		*t.owners.Mutate(slot.getIndex()) = owner
	}
	return id
}

// removeSession frees an occupied slot and returns the number of cache segments that it released.
func (t *Table) removeSession(index int) int {
	session, secretHash := t.records.Mutate(index), t.secrets.Mutate(index)
	segmentCount := t.cache.releaseBelow(&session.replies, session.nextSequence)
	previous := t.mutateBucket(index, secretHash)
	for previous.getIndex() != index {
		previous = &t.records.Mutate(previous.getIndex()).next
	}
	*previous = session.next
	if owner := t.owners.Get(index); owner.entryCount != 0 {
		t.accounts.removeEntry(owner.actor, int64(owner.overflowCount))
		*t.owners.Mutate(index) = sessionOwner{}
	}

	header := t.headers.Mutate(0)
	*session, *secretHash = record{next: header.firstFree}, multibatch.SecretHash{}
	header.firstFree = link(index + 1)
	header.sessionCount--
	return segmentCount
}
