package server

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/admin"
	"github.com/palomar-seats/packlog/internal/backup"
	"github.com/palomar-seats/packlog/internal/changestream"
	"github.com/palomar-seats/packlog/internal/credentials"
	"github.com/palomar-seats/packlog/internal/feed"
	"github.com/palomar-seats/packlog/internal/inventory"
	"github.com/palomar-seats/packlog/internal/replay"
	"github.com/palomar-seats/packlog/internal/replica"
	"github.com/palomar-seats/packlog/internal/storage"
)

// streamWriteTimeout ends a stream whose receiver has stopped reading, which
// releases its pinned checkpoint or its copy of the state.
const streamWriteTimeout = time.Minute

var errBackupInProgress = errors.New("this replica is already sending a backup")

func (h *replicaHost) openFeed(machine *inventory.Machine) (err error) {
	cluster := h.options.Cluster
	h.history = &replay.Source{
		ClusterID: cluster.ClusterID, Limits: cluster.Limits, Storage: h.storage,
		GetCommittedRange: func() (firstOp, lastOp uint64, err error) {
			err = h.callCore(func(core *replica.Replica) { firstOp, lastOp = core.GetCommittedRange() })
			return firstOp, lastOp, err
		},
	}
	h.feed, err = feed.Open(feed.Options{
		Source: h.history, FileSystem: h.options.FileSystem, RetentionBytes: int64(cluster.RetentionBytes),
		Inventory: machine, Logger: h.options.Logger,
	})
	return err
}

// addHistoryRoutes serves the change feed and backups.
func addHistoryRoutes(handler *admin.Handler, node *ReplicaNode) {
	addRoute := func(path string, isPermitted func(credentials.Role) bool, serve func(*replicaHost, *http.Request, io.Writer) error) {
		handler.AddRoute("GET "+path, isPermitted, func(writer http.ResponseWriter, request *http.Request) {
			output := &streamWriter{writer: writer}
			host, err := node.getHost()
			if err == nil {
				err = serve(host, request, output)
			}
			switch {
			case err == nil:
			case !output.hasStarted:
				http.Error(writer, err.Error(), getHistoryStatusCode(err))
			case request.Context().Err() == nil:
				node.options.Logger.Warn("a stream ended", "path", path, "remote_address", request.RemoteAddr, "error", err)
			}
		})
	}
	addRoute(changestream.StatusPath, credentials.Role.CanReadLog, func(host *replicaHost, _ *http.Request, output io.Writer) error {
		status := changestream.Status{ClusterID: host.history.ClusterID, Op: host.feed.RegisterConsumer(), OldestOp: host.feed.GetOldestOp()}
		if err := host.callCore(func(core *replica.Replica) { status.IsPrimary = core.GetRole().IsPrimary }); err != nil {
			return err
		}
		return json.NewEncoder(output).Encode(status)
	})
	addRoute(changestream.StreamPath, credentials.Role.CanReadLog, func(host *replicaHost, request *http.Request, output io.Writer) error {
		return host.feed.Stream(request.Context(), request.URL.Query().Get(changestream.FromParameter), output)
	})
	var backupMutex sync.Mutex
	addRoute(backup.Path, credentials.Role.IsPrivileged, func(host *replicaHost, request *http.Request, output io.Writer) error {
		minOp, err := strconv.ParseUint(cmp.Or(request.URL.Query().Get(backup.MinOpParameter), "0"), 10, 64)
		if err != nil {
			return fmt.Errorf("%s: %w", backup.MinOpParameter, err)
		}
		if !backupMutex.TryLock() {
			return errBackupInProgress
		}
		defer backupMutex.Unlock()
		return backup.Write(request.Context(), host.history, minOp, output)
	})
}

func getHistoryStatusCode(err error) int {
	_, isNumberError := errors.AsType[*strconv.NumError](err)
	switch {
	case errors.Is(err, storage.ErrNotRetained):
		return http.StatusGone
	case errors.Is(err, feed.ErrInvalidStart) || isNumberError:
		return http.StatusBadRequest
	}
	return http.StatusServiceUnavailable
}

// streamWriter sends each write at once, even an empty one, which sends the response's header.
type streamWriter struct {
	writer     http.ResponseWriter
	hasStarted bool
}

func (w *streamWriter) Write(data []byte) (int, error) {
	w.hasStarted = true
	controller := http.NewResponseController(w.writer)
	// The deadline outlives the response, so the connection is not reused.
	w.writer.Header().Set("Connection", "close")
	if err := controller.SetWriteDeadline(time.Now().Add(streamWriteTimeout)); err != nil {
		return 0, err
	}
	byteCount, err := w.writer.Write(data)
	return byteCount, cmp.Or(err, controller.Flush())
}
