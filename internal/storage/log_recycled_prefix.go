package storage

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	// recycledPrefixFileName holds Log.recycledPrefixOp.
	recycledPrefixFileName = "recycled-prefix"
	kindRecycledPrefix     = envelopeKind("PLOGRCYC")
)

type recycledPrefix struct{ LastOp uint64 }

// loadRecycledPrefix ignores an unreadable file, which can only make a peer wait for a longer log.
func (l *Log) loadRecycledPrefix() {
	data, _ := vfs.ReadFile(l.fileSystem, recycledPrefixFileName, nil)
	var prefix recycledPrefix
	if parsed, err := parseEnvelope(kindRecycledPrefix, data); err == nil {
		if _, err := parseStruct(parsed.payload, &prefix); err == nil {
			l.recycledPrefixOp = prefix.LastOp
		}
	}
}

// RecordRecycledPrefix precedes the installation of a checkpoint at lastOp from a peer whose log IsPrefixRecyclable.
func (c *Checkpoints) RecordRecycledPrefix(lastOp uint64) error {
	l := c.log
	l.mutex.Lock()
	l.recycledPrefixOp = lastOp
	l.mutex.Unlock()
	content := encodeEnvelope(kindRecycledPrefix, l.identity.ClusterID, appendStruct(nil, recycledPrefix{lastOp}))
	return ReplaceFile(l.fileSystem, recycledPrefixFileName, content)
}

// IsPrefixRecyclable reports whether a replica that copies this log from firstOp on omits only ops that a retention
// has recycled, or that the archive holds. It does not block.
func (l *Log) IsPrefixRecyclable(firstOp uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	firstRequiredOp := uint64(1)
	if oldestOp := l.findOldestOp(); l.space.HasRecycled || oldestOp == l.recycledPrefixOp+1 {
		firstRequiredOp = oldestOp
	}
	if firstOp <= firstRequiredOp {
		return firstOp > 1
	}
	base := l.checkpoints.FindOldest(firstOp - 1) // The copy starts after base.
	return base != nil && l.archiver.lastError == nil && slices.ContainsFunc(l.archiver.ranges, func(r OpRange) bool {
		return r.FirstOp <= firstRequiredOp && base.Head.Op <= r.LastOp
	})
}
