package historyheader

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// MismatchError says that a node does not serve the history of a Tracker.
type MismatchError struct {
	// ID is zero if the node names no history.
	ID, ExpectedID wire.HistoryID
	isRefusal      bool
	// clusterID is that of the node, or empty if the request has named it.
	clusterID string
}

// IsRefusal reports whether err is the MismatchError of a node that has not executed the request.
func IsRefusal(err error) bool {
	mismatch, isMismatch := errors.AsType[*MismatchError](err)
	return isMismatch && mismatch.isRefusal
}

func (e *MismatchError) Error() string {
	return fmt.Sprintf("the node serves history %s, expected %s", e.ID, e.ExpectedID)
}

// Tracker holds the histories that the nodes have named to one caller. It is safe for concurrent use.
type Tracker struct {
	// OnChange is logclient.Config.OnHistoryChange.
	OnChange func(previousID, currentID [16]byte)

	mutex   sync.Mutex
	current wire.HistoryID
	// clusterID is that of current, or empty until a node has named it.
	clusterID string
	// isPreset says that current is from RequireHistory, and that no node has served the caller yet.
	isPreset bool
	// abandoned holds those that the caller has left for a fork of the same root.
	abandoned []wire.HistoryID
	// probeEnd is closed after the running round of ProbeAddresses, and is nil without one.
	probeEnd chan struct{}
}

// RequireHistory refuses the histories that id replaces. id may be zero.
func (t *Tracker) RequireHistory(id wire.HistoryID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case id.GetForkNumber() == 0:
	case t.current.IsZero():
		t.current, t.isPreset = id, true
	case id.IsSuccessorOf(t.current):
		t.setCurrent(id)
	}
}

// SetHeader names the current history, and its cluster unless request has one.
func (t *Tracker) SetHeader(request *http.Request) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.current.IsZero() {
		request.Header.Set(Name, t.current.String())
	}
	if t.clusterID != "" && request.Header.Get(wire.ClusterHeader) == "" {
		request.Header.Set(wire.ClusterHeader, t.clusterID)
	}
}

// CheckResponse follows a fork. It returns a *MismatchError if the caller must discard response.
func (t *Tracker) CheckResponse(response *http.Response) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	id, _ := ParseValue(response.Header.Get(Name))
	isRefusal := response.StatusCode == http.StatusMisdirectedRequest
	clusterID := response.Header.Get(wire.ClusterHeader)
	if response.TLS != nil && len(strings.Fields(response.Request.Header.Get("Authorization"))) > 1 {
		clusterID = "" // The credential selects the cluster, and a restore replaces it.
	}
	successorID, value, hasSuccessor := strings.Cut(response.Header.Get(wire.SuccessorHeader), " ")
	switch {
	case hasSuccessor && response.Request.Header.Get(wire.ClusterHeader) == t.clusterID:
		id, _ = ParseValue(value)
		return &MismatchError{ID: id, ExpectedID: t.current, isRefusal: isRefusal, clusterID: successorID}
	case id == t.current:
		t.isPreset = false
	case id.IsZero(): // Only an error may lack the header, such as that of a proxy or a starting node.
		if response.StatusCode == http.StatusOK {
			return &MismatchError{ExpectedID: t.current}
		}
	case t.current.IsZero() || id.IsSuccessorOf(t.current):
		t.setCurrent(id)
	default:
		return &MismatchError{ID: id, ExpectedID: t.current, isRefusal: isRefusal, clusterID: clusterID}
	}
	t.clusterID = cmp.Or(t.clusterID, clusterID)
	return nil
}

// AdoptHistory takes the last failure at each address. If all name one other history, it moves there, as after a
// restore, unless a fork has replaced that. An address that is merely down is no proof, since a rehearsal of version
// 0.5 may have taken another. If the cluster is pinned, by isClusterPinned or by a response, no rehearsal names its
// history, so such an address is ignored. It reports whether it has moved.
func (t *Tracker) AdoptHistory(isClusterPinned bool, failures ...error) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var id wire.HistoryID
	clusterID := t.clusterID
	isClusterPinned = isClusterPinned || clusterID != ""
	for _, failure := range failures {
		mismatch, isMismatch := errors.AsType[*MismatchError](failure)
		if isMismatch = isMismatch && !mismatch.ID.IsZero(); isClusterPinned && failure != nil &&
			(!isMismatch || t.isReplaced(mismatch.ID)) {
			continue
		} else if !isMismatch || !id.IsZero() && mismatch.ID != id {
			return false
		}
		id, clusterID = mismatch.ID, cmp.Or(mismatch.clusterID, clusterID)
	}
	if id.IsZero() || t.isReplaced(id) {
		return false
	}
	t.setCurrent(id)
	t.clusterID = clusterID
	return true
}

func (t *Tracker) isReplaced(id wire.HistoryID) bool {
	return t.current.IsSuccessorOf(id) || slices.Contains(t.abandoned, id)
}

func (t *Tracker) setCurrent(id wire.HistoryID) {
	previous, wasPreset := t.current, t.isPreset
	if t.current, t.isPreset = id, false; previous.IsZero() || previous == id || wasPreset {
		return
	}
	if id.IsRelatedFork(previous) {
		t.abandoned = append(t.abandoned, previous)
	}
	ReportChange(t.OnChange, previous, id)
}

// ReportChange calls onChange on a new goroutine, or logs a warning if it is nil.
func ReportChange(onChange func(previousID, currentID [16]byte), previous, current wire.HistoryID) {
	if onChange != nil {
		go onChange(previous, current)
		return
	}
	go slog.Warn("the packlog cluster has begun another history, which may lack acknowledged requests",
		"previous_history_id", previous, "history_id", current)
}
