package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// Peer is another replica. Its methods are those of its Manager.
type Peer interface {
	ListArchivedLog(ctx context.Context) (changestream.ArchiveIndex, error)
	ReadArchivedObject(ctx context.Context, url, name string, offset int64, size int) ([]byte, error)
	String() string
}

// ListArchivedLog lists the stores again, and returns the objects that belong to this replica's log.
func (m *Manager) ListArchivedLog() (changestream.ArchiveIndex, error) {
	index := changestream.ArchiveIndex{HistoryID: m.options.Source.Storage.GetHistoryID()}
	index.HasRecycled = m.options.Source.Storage.Log.GetSpace().HasRecycled
	listing, err := m.list()
	if err != nil || !m.options.HasArchive() {
		return index, err
	}
	index.HistoryID, index.Stores = listing.historyID, map[string][]changestream.IndexedObject{}
	index.FirstOp = m.findFirstArchivableOp(listing)
	addObject := func(store objectstore.Store, object changestream.IndexedObject) {
		index.Stores[store.String()] = append(index.Stores[store.String()], object)
	}
	for _, file := range listing.log.Files {
		addObject(file.Store, changestream.IndexedObject{Name: file.GetName(), LastKeptOp: file.LastKeptOp})
	}
	for _, base := range listing.log.Checkpoints {
		addObject(base.Store, changestream.IndexedObject{Name: base.GetName()})
	}
	for _, marker := range listing.findStartMarkers() {
		addObject(marker.Store, changestream.IndexedObject{Name: marker.GetName()})
	}
	return index, nil
}

// findFirstArchivableOp returns changestream.ArchiveIndex.FirstOp for a replica with an archive.
func (m *Manager) findFirstArchivableOp(listing *replicaListing) uint64 {
	kept := m.getIntactArchiveCoverage(listing).Join(m.getIntactLogCoverage()).findReplayableRanges()
	if _, isCurrent := m.options.Source.Storage.Log.GetCatalog(); !isCurrent || len(kept) == 0 {
		return 0
	}
	return kept[len(kept)-1].FirstOp
}

// findStartMarkers returns those at the checkpoints of l.log.
func (l *replicaListing) findStartMarkers() (markers []StartMarker) {
	for _, base := range l.log.Checkpoints {
		for _, marker := range l.objects.GetHistory(base.HistoryID).StartMarkers {
			if marker.Op == base.Op {
				markers = append(markers, marker)
			}
		}
	}
	return markers
}

// ReadArchivedObject is objectstore.Store.ReadObject for a file or a checkpoint of the last ListArchivedLog.
func (m *Manager) ReadArchivedObject(url, name string, offset int64, size int) ([]byte, error) {
	log := &m.getListing().log
	file, isFile := storage.ParseArchiveName(name)
	for index := 0; isFile && index < len(log.Files); index++ {
		if listed := log.Files[index]; listed.ArchiveFile == file && listed.Store.String() == url {
			return listed.Store.ReadObject(name, offset, size)
		}
	}
	checkpoint, isCheckpoint := storage.ParseArchivedCheckpointName(name)
	for _, base := range log.Checkpoints {
		if isCheckpoint && base.ArchivedCheckpoint == checkpoint && base.Store.String() == url {
			return base.Store.ReadObject(name, offset, size)
		}
	}
	return nil, fs.ErrNotExist
}

// addPeerObjects adds the archived log of peer to source.
func addPeerObjects(ctx context.Context, source *History, peer Peer) error {
	index, err := peer.ListArchivedLog(ctx)
	if err != nil {
		return err
	} else if index.HistoryID != source.ID {
		return fmt.Errorf("%s has history %s, expected %s", peer, index.HistoryID, source.ID)
	}
	for _, url := range slices.Sorted(maps.Keys(index.Stores)) {
		store := &peerStore{ctx: ctx, peer: peer, url: url}
		for _, object := range index.Stores[url] {
			if file, isValid := storage.ParseArchiveName(object.Name); isValid && object.LastKeptOp >= file.FirstOp {
				source.Files = append(source.Files,
					File{ArchiveFile: file, Store: store, LastKeptOp: min(object.LastKeptOp, file.LastOp)})
			} else if checkpoint, isValid := storage.ParseArchivedCheckpointName(object.Name); isValid {
				source.Checkpoints = append(source.Checkpoints,
					Base{ArchivedCheckpoint: checkpoint, Store: store})
			} else if marker, isValid := storage.ParseStartMarkerName(object.Name); isValid {
				source.StartMarkers = append(source.StartMarkers,
					StartMarker{StartMarker: marker, Store: store})
			}
		}
	}
	slices.SortStableFunc(source.Files, CompareFirstOps)
	slices.SortStableFunc(source.Checkpoints, func(a, b Base) int { return cmp.Compare(a.Op, b.Op) })
	return nil
}

// peerStore reads the store at url on the machine of peer. It lists nothing, since an ArchiveIndex has the names.
type peerStore struct {
	ctx  context.Context
	peer Peer
	url  string
	// failure ends the use of the store, so that a paused peer delays an attempt once and not for each object.
	failure error
}

func (s *peerStore) ReadObject(name string, offset int64, size int) ([]byte, error) {
	if s.failure != nil {
		return nil, s.failure
	}
	data, err := s.peer.ReadArchivedObject(s.ctx, s.url, name, offset, size)
	if IsReadFailure(err) {
		s.failure = err
	}
	return data, err
}

func (s *peerStore) CreateObject(string, func(io.Writer) error) error { return errors.ErrUnsupported }
func (s *peerStore) DeleteObject(string) error                        { return errors.ErrUnsupported }
func (s *peerStore) ListObjects() ([]string, error)                   { return nil, nil }
func (s *peerStore) String() string                                   { return s.url + " of " + s.peer.String() }
