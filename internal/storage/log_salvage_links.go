package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// A disk without space for a copy of the salvaged prepares keeps hard links to the segment files that the start voids.
// See journal/bugs/8400-salvage-of-a-full-disk.md.

const salvageLinkFormat = salvageFileName + "-log-%d-%d-%d-%d-%d"

// salvageLink is a further name of a segment file. Its salvaged prepares are those from firstOp to lastOp.
type salvageLink struct {
	fileNumber                          uint32
	sequence, firstOp, lastOp, lastView uint64
}

func (l salvageLink) getName() string {
	return fmt.Sprintf(salvageLinkFormat, l.fileNumber, l.sequence, l.firstOp, l.lastOp, l.lastView)
}

func parseSalvageLinks(names []string) (links []salvageLink) {
	for _, name := range names {
		var l salvageLink
		_, err := fmt.Sscanf(name, salvageLinkFormat, &l.fileNumber, &l.sequence, &l.firstOp, &l.lastOp, &l.lastView)
		if err == nil {
			links = append(links, l)
		}
	}
	return links
}

// linkSalvage is recoverSalvage for a full disk. It deletes only those copies whose prepares are all linked.
func (s *Storage) linkSalvage(state *directoryState) error {
	isLinked, byteCount := map[wire.Checksum]bool{}, 0
	err := state.log.forEachSalvagedSegment(func(source *segment, prepares []*wire.Prepare) error {
		for _, prepare := range prepares {
			isLinked[prepare.Checksum] = true
			if byteCount += len(prepare.Bytes); byteCount <= s.getMaxSalvagedBytes() {
				state.Salvaged = append(state.Salvaged, clonePrepare(prepare))
			}
		}
		last := prepares[len(prepares)-1]
		return s.createSalvageLink(salvageLink{source.fileNumber, source.sequence, prepares[0].Op, last.Op, last.View})
	})
	if err != nil {
		return err
	}
	if err := s.fileSystem.SyncDirectory(); err != nil {
		return err
	}
	names, err := s.fileSystem.List()
	if err != nil {
		return err
	}
	isUnlinked := func(prepare *wire.Prepare) bool { return !isLinked[prepare.Checksum] }
	for _, name := range names {
		if _, _, isOverflow := parseSalvageOverflowName(name); !isOverflow && name != salvageFileName {
			continue
		}
		switch prepares := readSalvageFile(s.fileSystem, name); {
		case len(prepares) > 0 && !slices.ContainsFunc(prepares, isUnlinked):
			err = errors.Join(err, s.fileSystem.Remove(name))
		case name == salvageFileName:
			merged, overflow := mergeSalvaged(state.Salvaged, prepares, state.log.head.Op, s.getMaxSalvagedBytes())
			state.Salvaged = append(merged, overflow...)
		}
	}
	return errors.Join(err, s.fileSystem.SyncDirectory())
}

// createSalvageLink fails with ErrNoSpace on a file system without hard links, since only space for a copy helps there.
func (s *Storage) createSalvageLink(link salvageLink) error {
	err := errors.ErrUnsupported
	if linker, canLink := s.fileSystem.(vfs.Linker); canLink {
		err = linker.Link(getSegmentName(link.fileNumber), link.getName())
	}
	if err == nil || errors.Is(err, fs.ErrExist) {
		return nil
	}
	return fmt.Errorf("ops %d to %d follow a corrupt record and may be the only copies: %w for a copy, and a hard "+
		"link failed: %w", link.firstOp, link.lastOp, vfs.ErrNoSpace, err)
}

// readSalvageLink returns the intact prepares of link, which share one buffer.
func (s *Storage) readSalvageLink(link salvageLink) (prepares []*wire.Prepare, err error) {
	data, err := readFileWithBadSectors(s.fileSystem, link.getName(), nil)
	if err != nil {
		return nil, err
	}
	for record := range scanRecords(data, link.fileNumber, s.secret, link.sequence) {
		if op := record.position.Op; record.sequence != link.sequence || op < link.firstOp || op > link.lastOp {
			continue
		}
		if prepare, err := record.parsePrepare(data[record.offset:]); err == nil {
			prepares = append(prepares, prepare)
		}
	}
	return prepares, nil
}

// ReleaseSalvageLinks frees the space of each linked segment whose ops are in the log again, or end at or before
// peerOp, up to which a peer has every op that may be committed. Any goroutine may call it.
func (s *Storage) ReleaseSalvageLinks(peerOp uint64) (remainingCount int, err error) {
	names, err := s.fileSystem.List()
	head := s.Log.GetHead()
	for _, link := range parseSalvageLinks(names) {
		if link.lastOp <= peerOp || link.lastOp <= head.Op && link.lastView <= head.View {
			err = errors.Join(err, s.fileSystem.Remove(link.getName()))
		} else {
			remainingCount++
		}
	}
	return remainingCount, err
}
