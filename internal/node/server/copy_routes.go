package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strconv"
	"time"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

const (
	// maxCopyQuerySize admits a full catalog whose URLs JSON escapes entirely.
	maxCopyQuerySize = 8 * catalog.MaxStoreCount * catalog.MaxURLLength
	// maxObjectPartSize is that of the largest manifest of an archived checkpoint, with its envelope.
	maxObjectPartSize = 65 << 20
)

var errInvalidCopyRequest = errors.New("invalid request")

// addCopyRoutes serves this replica's copies of the log to the commands that remove one, and to the peers' refills.
func addCopyRoutes(handler *admin.Handler, node *ReplicaNode) {
	handler.AddRoute("POST "+changestream.CopyCheckPath, credentials.Role.IsPrivileged,
		node.newCopyHandler(checkCopies))
	handler.AddReplicaRoute("GET "+changestream.ArchiveIndexPath, node.newCopyHandler(listArchivedLog))
	handler.AddReplicaRoute("GET "+changestream.ArchiveObjectPath, node.newCopyHandler(readArchivedObject))
}

func (n *ReplicaNode) newCopyHandler(getBody func(*archive.Manager, *http.Request) ([]byte, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var body []byte
		host, err := n.getHost()
		if err == nil {
			body, err = getBody(host.feed.Archive, request)
		}
		switch {
		case errors.Is(err, errInvalidCopyRequest):
			http.Error(writer, err.Error(), http.StatusBadRequest)
		case errors.Is(err, fs.ErrNotExist):
			http.Error(writer, err.Error(), http.StatusGone)
		case err != nil:
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		default:
			// After any of these errors the caller finds the body shorter than its Content-Length.
			writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
			controller := http.NewResponseController(writer)
			_ = controller.SetWriteDeadline(time.Now().Add(streamWriteTimeout))
			_, _ = writer.Write(body)
			_ = controller.Flush()
			_ = controller.SetWriteDeadline(time.Time{})
		}
	}
}

func checkCopies(manager *archive.Manager, request *http.Request) ([]byte, error) {
	var query changestream.CopyQuery
	if err := json.NewDecoder(io.LimitReader(request.Body, maxCopyQuerySize)).Decode(&query); err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalidCopyRequest, err)
	}
	report, err := manager.CheckCopies(request.Context(), query)
	if err != nil {
		return nil, err
	}
	return json.Marshal(report)
}

func listArchivedLog(manager *archive.Manager, _ *http.Request) ([]byte, error) {
	index, err := manager.ListArchivedLog()
	if err != nil {
		return nil, err
	}
	return json.Marshal(index)
}

func readArchivedObject(manager *archive.Manager, request *http.Request) ([]byte, error) {
	query := request.URL.Query()
	offset, offsetErr := strconv.ParseUint(query.Get("offset"), 10, 62)
	size, sizeErr := strconv.Atoi(query.Get("size"))
	isWhole := size == objectstore.WholeObject && offset == 0
	if offsetErr != nil || sizeErr != nil || size < 0 && !isWhole || size > maxObjectPartSize {
		return nil, fmt.Errorf("%w: offset is %.30q and size %.30q, expected a size of at most %d",
			errInvalidCopyRequest, query.Get("offset"), query.Get("size"), maxObjectPartSize)
	}
	return manager.ReadArchivedObject(query.Get("store"), query.Get("name"), int64(offset), size)
}

// connectArchivePeers is a archive.PeerConnector. The replicas of the own region come first.
func (h *replicaHost) connectArchivePeers() (peers []archive.Peer, disconnect func()) {
	client := newPeerAdminClient(&h.options)
	cluster := client.GetCluster()
	var distantPeers []archive.Peer
	for index, node := range cluster.IterateReplicas {
		switch peer := (admin.ArchivePeer{Client: client, NodeID: config.NewReplicaID(index)}); {
		case index == h.options.Index:
		case node.Region == cluster.Replicas[h.options.Index].Region:
			peers = append(peers, peer)
		default:
			distantPeers = append(distantPeers, peer)
		}
	}
	return append(peers, distantPeers...), client.Close
}
