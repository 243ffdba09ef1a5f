package backup

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// getTargetStores returns those of the restored replicas.
func (o *RestoreOptions) getTargetStores() (urls []string) {
	for _, index := range o.ReplicaIndexes {
		urls = append(urls, o.Cluster.GetArchiveStores(index)...)
	}
	return slices.Compact(slices.Sorted(slices.Values(urls)))
}

// pinEarlierHistories protects the events of lineage in each target store from a cluster that still runs. It returns
// the content of those stores afterwards, which has the start marker of each prune that has missed the pins.
func (o *RestoreOptions) pinEarlierHistories(
	lineage changestream.Lineage, histories []*archive.History,
) ([]*archive.History, error) {
	parts, _, _ := logExtent{lineage, &o.earlierCatalog}.findParts(histories)
	listing := archive.NewListing(nil)
	for _, url := range o.getTargetStores() {
		store := objectstore.Open(url)
		for _, part := range parts {
			pin := archive.Pin{HistoryID: part.history.ID, ClusterID: o.Cluster.ClusterID}
			// The replicas create the pin once a full store has space.
			if err := pin.CreateFile(store); err != nil && !errors.Is(err, vfs.ErrNoSpace) {
				return nil, err
			}
		}
		if _, err := listing.AddStore(store); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return listing.GetHistories(), nil
}
