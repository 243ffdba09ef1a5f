package wire

import (
	"encoding/binary"
	"slices"
)

// MaxForkCount is the number of forks that a ForkRecord keeps.
const MaxForkCount = 8

// Fork says where a forced quorum has left a history.
type Fork struct {
	// ParentID is that history. It is zero if the disks had none, as after a restore.
	ParentID HistoryID
	// Head is the end of the log that the next history has inherited.
	Head Position
	// Common is the last prepare up to Head that ParentID is known to have committed.
	Common Position
	// MayLoseRequests says that ParentID may have committed ops after Head. The next history then pauses the sales.
	MayLoseRequests bool
}

// ForkRecord describes the beginning of a history by a forced quorum, and is zero for any other history.
// All replicas of a history have the same.
type ForkRecord struct {
	// Founders holds the incarnation of each replica in the forced quorum, or 0.
	Founders [MaxMemberCount]uint64
	// Forks has the history's own fork first, then those of its ancestors, and then zeros.
	Forks [MaxForkCount]Fork
	// Omissions is the last field, which version 0.5 ignores.
	Omissions ForkOmissions
}

// GetForks returns the Forks that have a ParentID.
func (r *ForkRecord) GetForks() []Fork {
	if count := slices.IndexFunc(r.Forks[:], func(fork Fork) bool { return fork.ParentID.IsZero() }); count >= 0 {
		return r.Forks[:count]
	}
	return r.Forks[:]
}

// FindFork returns the fork that has left the history id.
func (r *ForkRecord) FindFork(id HistoryID) (fork Fork, exists bool) {
	for _, fork := range r.GetForks() {
		if fork.ParentID == id {
			return fork, true
		}
	}
	return fork, false
}

// HasOrigin reports whether HistoryID.HasOrigin holds for the oldest recorded ancestor.
func (r *ForkRecord) HasOrigin(head Checksum) bool {
	forks := r.GetForks()
	return len(forks) > 0 && forks[len(forks)-1].ParentID.HasOrigin(head)
}

// AddFork makes fork the first of Forks. No ancestor keeps a position after those of fork.
func (r *ForkRecord) AddFork(fork Fork) {
	r.Omissions.forgetFork(r.Forks[MaxForkCount-1].ParentID)
	copy(r.Omissions.UnknownMembers[1:], r.Omissions.UnknownMembers[:])
	copy(r.Forks[1:], r.Forks[:])
	r.Forks[0] = fork
	for index := range r.Forks {
		ancestor := &r.Forks[index]
		if fork.Head.IsBefore(ancestor.Head) {
			ancestor.Head = fork.Head
		}
		if fork.Common.Op < ancestor.Common.Op {
			ancestor.Common = fork.Common
		}
	}
}

// Encode returns the Body of a PeerFork.
func (r *ForkRecord) Encode() []byte {
	body, _ := binary.Append(nil, binary.LittleEndian, r) // Every field has a fixed size.
	return body
}

// ParseForkRecord is the inverse of Encode.
func ParseForkRecord(body []byte) (record ForkRecord, err error) {
	_, err = binary.Decode(body, binary.LittleEndian, &record)
	return record, err
}

// AppendForkNotice appends a LinkFrameKeepAlive which tells a dialing replica that the fork id has served. It may
// precede the acceptance or the refusal of the link.
func AppendForkNotice(buffer []byte, id HistoryID) []byte {
	return append(AppendLinkFrameHeader(buffer, LinkFrameKeepAlive, len(id)), id[:]...)
}

// ParseForkNotice returns the argument of AppendForkNotice, or zero for the payload of any other LinkFrameKeepAlive.
func ParseForkNotice(payload []byte) (id HistoryID) {
	if len(payload) >= len(id) {
		copy(id[:], payload)
	}
	return id
}
