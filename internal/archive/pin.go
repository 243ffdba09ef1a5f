package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/storeurl"
)

const pinSuffix = ".pin"

// Pin is an empty object. It says that a cluster continues a history, after a restore or a forced quorum, and reads
// the inherited ops from the files of that history in the store. A cluster that still writes it must not prune them.
type Pin struct {
	HistoryID wire.HistoryID
	ClusterID wire.ClusterID
}

// GetName returns the name of the object.
func (p Pin) GetName() string { return fmt.Sprintf("%s-%s%s", p.HistoryID, p.ClusterID, pinSuffix) }

// CreateFile stores p, unless store has it.
func (p Pin) CreateFile(store objectstore.Store) error {
	return objectstore.CreateIfMissing(store, p.GetName(), nil)
}

func parsePinName(name string) (pin Pin, isValid bool) {
	ids, isPin := strings.CutSuffix(name, pinSuffix)
	historyText, clusterText, _ := strings.Cut(ids, "-")
	return pin, isPin && pin.HistoryID.UnmarshalText([]byte(historyText)) == nil &&
		pin.ClusterID.UnmarshalText([]byte(clusterText)) == nil
}

// ListedPin is a Pin in Store.
type ListedPin struct {
	Pin
	Store objectstore.Store
}

// CheckIsUnpinned fails if h has a pin of another cluster than ignoredID, which may be zero.
func (h *History) CheckIsUnpinned(ignoredID wire.ClusterID) error {
	index := slices.IndexFunc(h.Pins, func(pin ListedPin) bool { return pin.ClusterID != ignoredID })
	if index < 0 {
		return nil
	}
	pin := h.Pins[index]
	return fmt.Errorf("cluster %s continues history %s after a restore or a forced quorum, and needs its files; once "+
		"that cluster is gone, delete %s and its copies in the other stores", pin.ClusterID, h.ID,
		storeurl.Join(pin.Store.String(), pin.GetName()))
}

// checkIsStillUnpinned is CheckIsUnpinned for a new listing.
func (h *History) checkIsStillUnpinned(ignoredID wire.ClusterID) error {
	listing := NewListing(nil)
	for _, store := range h.Stores {
		if _, err := listing.AddStore(store); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return listing.GetHistory(h.ID).CheckIsUnpinned(ignoredID)
}
