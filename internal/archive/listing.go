package archive

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// OriginSuffix ends the name HISTORY-CHECKSUM.origin of an empty object that keeps the parent checksum of a history's
// first op after a prune.
const OriginSuffix = ".origin"

// Listing is the content of some stores at one time. After its last AddStore it is safe for concurrent use, except for
// History.SelectBranch, History.AddPredecessors and History.ReadAncestry.
type Listing struct {
	histories []*History
	// originMarkerNames holds those of all histories.
	originMarkerNames map[string]bool
	// HasFiles holds the resolved paths that ListDirectories has visited.
	HasFiles map[string]bool
	// renamedPaths are the other files of those directories whose names contain that of an archive file.
	renamedPaths []string
	selector     storage.BranchSelector
	// headers maps a headerKey to a result of History.ReadHeader.
	headers *sync.Map
	readErr atomic.Pointer[error]
	// ancestries holds the results of History.ReadAncestry.
	ancestries map[wire.HistoryID]Ancestry
}

// NewListing returns an empty listing. It reuses what previous, which may be nil, has learned from its reads.
func NewListing(previous *Listing) *Listing {
	previous = cmp.Or(previous, &Listing{headers: &sync.Map{}})
	return &Listing{
		originMarkerNames: map[string]bool{}, HasFiles: map[string]bool{}, ancestries: map[wire.HistoryID]Ancestry{},
		selector: previous.selector.StartListing(), headers: previous.headers,
	}
}

// AddStore lists store, and ignores each name that an archive does not use.
func (l *Listing) AddStore(store objectstore.Store) (hasFiles bool, err error) {
	names, err := store.ListObjects()
	return l.addObjects(store, names), err
}

func (l *Listing) addObjects(store objectstore.Store, names []string) (hasFiles bool) {
	for _, name := range names {
		if file, isValid := storage.ParseArchiveName(name); isValid {
			history := l.addHistory(file.HistoryID, store)
			history.Files = append(history.Files, File{ArchiveFile: file, Store: store, LastKeptOp: file.LastOp})
			hasFiles = true
		} else if checkpoint, isValid := storage.ParseArchivedCheckpointName(name); isValid {
			history := l.addHistory(checkpoint.HistoryID, store)
			history.Checkpoints = append(history.Checkpoints, Base{checkpoint, store})
		} else if marker, isValid := storage.ParseStartMarkerName(name); isValid {
			history := l.addHistory(marker.HistoryID, store)
			history.StartOp = max(history.StartOp, marker.Op)
			history.StartMarkers = append(history.StartMarkers, StartMarker{marker, store})
		} else if pin, isValid := parsePinName(name); isValid {
			history := l.addHistory(pin.HistoryID, store)
			history.Pins = append(history.Pins, ListedPin{pin, store})
		} else if strings.HasSuffix(name, OriginSuffix) {
			l.originMarkerNames[name] = true
		}
	}
	for _, history := range l.histories {
		history.sortObjects()
	}
	return hasFiles
}

func (l *Listing) addHistory(id wire.HistoryID, store objectstore.Store) *History {
	history := FindHistory(l.histories, id)
	if history == nil {
		history = &History{ID: id, Listing: l}
		l.histories = append(l.histories, history)
	}
	if count := len(history.Stores); count == 0 || history.Stores[count-1].String() != store.String() {
		history.Stores = append(history.Stores, store)
	}
	return history
}

// GetHistories returns those that have files, ordered by first op. l may be nil.
func (l *Listing) GetHistories() []*History {
	if l == nil {
		return nil
	}
	histories := slices.DeleteFunc(slices.Clone(l.histories), func(h *History) bool { return len(h.Files) == 0 })
	slices.SortStableFunc(histories, func(a, b *History) int { return CompareFirstOps(a.Files[0], b.Files[0]) })
	return histories
}

// GetHistory returns an empty history if no store has an object of id.
func (l *Listing) GetHistory(id wire.HistoryID) *History {
	return cmp.Or(FindHistory(l.histories, id), &History{ID: id, Listing: l})
}

// FindHistory returns nil if none of histories has id.
func FindHistory(histories []*History, id wire.HistoryID) *History {
	if index := slices.IndexFunc(histories, func(h *History) bool { return h.ID == id }); index >= 0 {
		return histories[index]
	}
	return nil
}

// GetReadError returns a failure that may have hidden the ancestor of a history. Each conclusion from l is then void,
// and so is each error that claims an absence. l may be nil.
func (l *Listing) GetReadError() error {
	if l == nil {
		return nil
	}
	return *cmp.Or(l.readErr.Load(), new(error))
}

// RecordReadError takes the error of a read whose caller continues as if the data did not exist. l may be nil.
func (l *Listing) RecordReadError(err error) {
	if l != nil && IsReadFailure(err) {
		l.readErr.Store(&err)
	}
}

// IsReadFailure reports whether err leaves it unknown if the data exists. Such an error must not be combined with
// storage.ErrNotRetained, which makes a consumer discard its offset.
func IsReadFailure(err error) bool {
	return err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, storage.ErrCorrupt) &&
		!errors.Is(err, storage.ErrNotRetained)
}
