package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
)

const (
	// peerListingTimeout covers a large archive, and peerReadTimeout the transfer of an object between regions.
	peerListingTimeout = 10 * time.Minute
	peerReadTimeout    = time.Minute
)

// ArchivePeer reads the stores of one replica through its admin listener.
type ArchivePeer struct {
	Client *Client
	config.NodeID
}

// ListArchivedLog fails within statusTimeout if the replica is paused or cut off.
func (p ArchivePeer) ListArchivedLog(ctx context.Context) (index changestream.ArchiveIndex, err error) {
	ctx, cancel := context.WithTimeout(ctx, peerListingTimeout)
	defer cancel()
	if _, err = p.Client.GetStatus(ctx, p.NodeID); err == nil {
		err = p.Client.Call(ctx, p.NodeID, http.MethodGet, changestream.ArchiveIndexPath, &index)
	}
	return index, err
}

// ReadArchivedObject is objectstore.Store.ReadObject for the store at storeURL.
func (p ArchivePeer) ReadArchivedObject(
	ctx context.Context, storeURL, name string, offset int64, size int,
) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, peerReadTimeout)
	defer cancel()
	query := url.Values{
		"store": {storeURL}, "name": {name}, "offset": {strconv.FormatInt(offset, 10)}, "size": {strconv.Itoa(size)},
	}
	body, err := p.Client.OpenStream(ctx, p.NodeID, http.MethodGet, changestream.ArchiveObjectPath+"?"+query.Encode())
	if refusal, isRefusal := errors.AsType[*RefusalError](err); isRefusal && refusal.StatusCode == http.StatusGone {
		return nil, fmt.Errorf("%s: %w", p.NodeID, fs.ErrNotExist)
	} else if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}
