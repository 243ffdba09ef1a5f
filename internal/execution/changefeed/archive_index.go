package changefeed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// ArchivePeer is another replica. Its methods are those of its Feed.
type ArchivePeer interface {
	ListArchivedLog(ctx context.Context) (changestream.ArchiveIndex, error)
	ReadArchivedObject(ctx context.Context, url, name string, offset int64, size int) ([]byte, error)
	String() string
}

// ListArchivedLog lists the stores again, and returns the objects that belong to this replica's log.
func (f *Feed) ListArchivedLog() (changestream.ArchiveIndex, error) {
	index := changestream.ArchiveIndex{HistoryID: f.options.Source.Storage.GetHistoryID()}
	index.HasRecycled = f.options.Source.Storage.Log.GetSpace().HasRecycled
	listing, err := f.archive.list()
	if err != nil || !f.options.hasArchive() {
		return index, err
	}
	index.HistoryID, index.Stores = listing.historyID, map[string][]changestream.IndexedObject{}
	index.FirstOp = f.findFirstArchivableOp(listing)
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
func (f *Feed) findFirstArchivableOp(listing *archiveListing) uint64 {
	kept := f.getIntactArchiveCoverage(listing).join(f.getIntactLogCoverage()).findReplayableRanges()
	if _, isCurrent := f.options.Source.Storage.Log.GetCatalog(); !isCurrent || len(kept) == 0 {
		return 0
	}
	return kept[len(kept)-1].FirstOp
}

// findStartMarkers returns those at the checkpoints of l.log.
func (l *archiveListing) findStartMarkers() (markers []archive.StartMarker) {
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
func (f *Feed) ReadArchivedObject(url, name string, offset int64, size int) ([]byte, error) {
	log := &f.archive.getListing().log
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
func addPeerObjects(ctx context.Context, source *archive.History, peer ArchivePeer) error {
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
					archive.File{ArchiveFile: file, Store: store, LastKeptOp: min(object.LastKeptOp, file.LastOp)})
			} else if checkpoint, isValid := storage.ParseArchivedCheckpointName(object.Name); isValid {
				source.Checkpoints = append(source.Checkpoints,
					archive.Base{ArchivedCheckpoint: checkpoint, Store: store})
			} else if marker, isValid := storage.ParseStartMarkerName(object.Name); isValid {
				source.StartMarkers = append(source.StartMarkers,
					archive.StartMarker{StartMarker: marker, Store: store})
			}
		}
	}
	slices.SortStableFunc(source.Files, archive.CompareFirstOps)
	slices.SortStableFunc(source.Checkpoints, func(a, b archive.Base) int { return cmp.Compare(a.Op, b.Op) })
	return nil
}

// peerStore reads the store at url on the machine of peer. It lists nothing, since an ArchiveIndex has the names.
type peerStore struct {
	ctx  context.Context
	peer ArchivePeer
	url  string
	// failure ends the use of the store, so that a paused peer delays an attempt once and not for each object.
	failure error
}

func (s *peerStore) ReadObject(name string, offset int64, size int) ([]byte, error) {
	if s.failure != nil {
		return nil, s.failure
	}
	data, err := s.peer.ReadArchivedObject(s.ctx, s.url, name, offset, size)
	if archive.IsReadFailure(err) {
		s.failure = err
	}
	return data, err
}

func (s *peerStore) CreateObject(string, func(io.Writer) error) error { return errors.ErrUnsupported }
func (s *peerStore) DeleteObject(string) error                        { return errors.ErrUnsupported }
func (s *peerStore) ListObjects() ([]string, error)                   { return nil, nil }
func (s *peerStore) String() string                                   { return s.url + " of " + s.peer.String() }
