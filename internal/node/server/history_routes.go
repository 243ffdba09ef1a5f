package server

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/archive/backup"
	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/execution/changefeed"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// streamWriteTimeout ends a stream whose receiver has stopped reading, which
// releases its pinned checkpoint or its copy of the state.
const streamWriteTimeout = time.Minute

// archivedCheckpointBytesPerSecond leaves most of the disk to the log.
const archivedCheckpointBytesPerSecond = 64 << 20

var (
	errBackupInProgress = errors.New("this replica is already sending a backup")
	errNoHistory        = errors.New("this replica has not joined a history yet")
)

func (h *replicaHost) openFeed(stateExecutor *executor.Executor) (err error) {
	cluster := h.options.Cluster
	h.history = &replay.Source{
		ClusterID: cluster.ClusterID, Application: h.options.Application, Limits: cluster.Limits, Storage: h.storage,
		GetCommittedRange: func() (firstOp, lastOp uint64, err error) {
			err = h.callCore(func(core *replica.Replica) { firstOp, lastOp = core.GetCommittedRange() })
			return firstOp, lastOp, err
		},
	}
	options := archive.Options{
		Source: h.history, FileSystem: h.options.FileSystem,
		Executor: stateExecutor, Logger: h.options.Logger, KeepsDataInLog: h.options.Application.KeepsDataInLog,
		Archives: h.options.Archives, ArchiveBytesPerSecond: archivedCheckpointBytesPerSecond,
		ProposeEdit: h.proposeCatalogEdit, ArchiveRetention: time.Duration(cluster.ArchiveRetention),
		ConnectPeers:      h.connectArchivePeers,
		RequestCheckpoint: func() { _ = h.callCore(func(core *replica.Replica) { core.RequestCheckpoint() }) },
	}
	for index := range cluster.Replicas {
		if directory := cluster.GetArchiveDirectory(index); directory != "" && index != h.options.Index {
			options.PeerArchives = append(options.PeerArchives, objectstore.Open(directory))
		}
	}
	h.feed, err = changefeed.Open(changefeed.Options{
		Options: options, RetentionBytes: int64(cluster.RetentionBytes),
		HasCredential: h.options.Credentials.HasCredential,
	})
	return err
}

// addHistoryRoutes serves the change feed and backups.
func addHistoryRoutes(handler *admin.Handler, node *ReplicaNode) {
	addRoute := func(pattern string, isPermitted func(credentials.Role) bool,
		serve func(*replicaHost, *http.Request, io.Writer) error) {
		handler.AddRoute(pattern, isPermitted, func(writer http.ResponseWriter, request *http.Request) {
			output := &streamWriter{writer: writer}
			host, err := node.getHost()
			if err == nil {
				historyID := host.storage.GetHistoryID()
				output.checkHistory = func() error { return host.checkHistoryUnchanged(historyID) }
				err = serve(host, request, output)
			}
			switch {
			case err == nil:
			case !output.hasStarted:
				http.Error(writer, err.Error(), getHistoryStatusCode(err))
			case request.Context().Err() == nil:
				node.options.Logger.Warn("a stream ended", "path", request.URL.Path, "remote_address",
					request.RemoteAddr, "error", err)
			}
		})
	}
	addRoute("GET "+changestream.StatusPath, credentials.Role.CanReadLog, (*replicaHost).serveFeedStatus)
	addRoute("GET "+changestream.StreamPath, credentials.Role.CanReadLog, (*replicaHost).serveFeedStream)
	addRoute("GET "+changestream.StripesPath+"{id}", credentials.Role.CanReadLog, (*replicaHost).serveFeedStripe)
	addRoute("GET "+changestream.SkipPath+"{op}/{index}", credentials.Role.CanReadLog, (*replicaHost).serveFeedSkip)
	handler.AddRoute("GET "+changestream.NamesPath+"{op}", credentials.Role.CanReadLog, node.serveFeedNames)
	addRoute("DELETE "+changestream.ConsumersPath+"{name}", credentials.Role.IsPrivileged,
		(*replicaHost).forgetConsumer)
	var backupMutex sync.Mutex
	addRoute("GET "+backup.Path, credentials.Role.IsPrivileged,
		func(host *replicaHost, request *http.Request, output io.Writer) error {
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
	addRoute("GET "+backup.UnconfirmedPath, credentials.Role.IsPrivileged,
		func(host *replicaHost, request *http.Request, output io.Writer) error {
			if !backupMutex.TryLock() {
				return errBackupInProgress
			}
			defer backupMutex.Unlock()
			return backup.WriteUnconfirmed(request.Context(), host.history, output)
		})
}

func (h *replicaHost) serveFeedStatus(request *http.Request, output io.Writer) error {
	historyID := h.storage.GetHistoryID()
	status := changestream.Status{
		ClusterID: h.history.ClusterID, HistoryID: &historyID, SupportsStripes: true,
		Application:  h.options.Cluster.Application.Normalize(),
		ReplicaIndex: h.options.Index,
	}
	err := h.callCore(func(core *replica.Replica) {
		role := core.GetRole()
		status.IsPrimary, status.IsRecovering = role.IsPrimary, role.Status == wire.StatusRecovering
		status.HeadOp, status.IsIsolated = core.GetHeadOp(), core.IsIsolated()
		status.Generations = new(core.GetGenerations())
		members := core.GetMembershipStatus()
		status.IsStandby, status.VoterLogs = core.IsStandby(), core.GetVoterLogs()
		status.FirstForkedID, status.HasIncompleteLog = core.GetFirstForkedID(), !core.HasCompleteLog()
		status.RefilledID = core.GetRefilledID()
		status.IsReplaying = status.IsRecovering && core.HasUnappliedCommits()
		status.Epoch, status.IsChangingMembers = members.Epoch, members.IsChanging
		status.VoterCount, status.ReplicaCount = len(members.Voters), len(members.Voters)
		status.IsLearner = !slices.Contains(members.Voters, h.options.Index)
	})
	if err != nil {
		return err
	}
	status.Op = h.feed.RegisterConsumer()
	h.feed.DescribeOldest(&status)
	if request.URL.Query().Has(changestream.LineageParameter) {
		status.Lineage = h.feed.Archive.GetLineage()
	}
	status.Forks, status.Restores = h.getForkedHistories(), h.getRestoredHistories()
	h.describeForkOmissions(&status)
	if id := request.URL.Query().Get(changestream.StreamIDParameter); id != "" {
		status.IsStreamPending = new(h.feedStripes.IsPending(id))
	}
	if name := request.Header.Get(changestream.ConsumerNameHeader); name != "" {
		if err := h.reportConsumer(name, request); err != nil {
			status.ConsumerError = err.Error()
		}
	}
	return json.NewEncoder(output).Encode(status)
}

func (h *replicaHost) getForkedHistories() (histories changestream.Lineage) {
	forked := h.storage.GetForkedHistories()
	for _, history := range forked[:min(len(forked), changestream.MaxForkCount)] {
		histories = append(histories, changestream.EarlierHistory{ID: history.ID, LastOp: history.LastOp})
	}
	return histories
}

func (h *replicaHost) describeForkOmissions(status *changestream.Status) {
	record := h.storage.GetForkRecord()
	status.InheritedOp = record.Forks[0].Head.Op
	status.AbandonedIDs, status.UnknownMembers = record.Omissions.ListAbandonedIDs(), map[wire.HistoryID][]int{}
	for index, fork := range record.GetForks() {
		if ids := record.Omissions.UnknownMembers[index].ListIDs(); len(ids) > 0 {
			status.UnknownMembers[fork.ParentID] = ids
		}
	}
}

func (h *replicaHost) getRestoredHistories() (histories []changestream.EarlierHistory) {
	committed, _ := h.storage.Log.GetCatalog()
	for _, history := range slices.Backward(committed.Histories) {
		if history.IsRestored && len(histories) < changestream.MaxForkCount {
			histories = append(histories, changestream.EarlierHistory{ID: history.ID, LastOp: history.LastOp})
		}
	}
	return histories
}

func (h *replicaHost) reportConsumer(name string, request *http.Request) error {
	if err := h.checkHistory(request); err != nil {
		return err
	}
	text := request.Header.Get(changestream.ConsumerOpHeader)
	nextOp, err := strconv.ParseUint(text, 10, 63)
	if err != nil || nextOp == 0 {
		return fmt.Errorf("%s is %.30q, expected a positive op", changestream.ConsumerOpHeader, text)
	}
	return h.feed.ReportConsumer(changestream.GetCredentialName(request.Context()), name, nextOp)
}

// checkHistory refuses a request whose ops count in another history than this replica's.
func (h *replicaHost) checkHistory(request *http.Request) error {
	own, requested := h.storage.GetHistoryID(), request.URL.Query().Get(changestream.HistoryParameter)
	switch {
	case own.IsZero():
		return errNoHistory
	case requested != "" && requested != own.String():
		return fmt.Errorf("history %.40q is %w: this replica has history %s", requested, storage.ErrNotRetained, own)
	}
	return nil
}

// checkStreamStart refuses to resume at an op of an unnamed history.
func checkStreamStart(query url.Values) error {
	switch from := query.Get(changestream.FromParameter); from {
	case "1", changestream.FromOldest, changestream.FromSnapshot:
	default:
		if query.Get(changestream.HistoryParameter) == "" {
			return fmt.Errorf("%w: %s=%.40s needs the parameter %s", changefeed.ErrInvalidStart,
				changestream.FromParameter, from, changestream.HistoryParameter)
		}
	}
	return nil
}

// checkHistoryUnchanged ends a stream or a link that began in the history startID, once a successor has replaced that.
func (h *replicaHost) checkHistoryUnchanged(startID wire.HistoryID) error {
	if own := h.storage.GetHistoryID(); own != startID && !startID.IsZero() {
		return fmt.Errorf("history %s has replaced history %s", own, startID)
	}
	return nil
}

func (h *replicaHost) serveFeedStream(request *http.Request, output io.Writer) error {
	query := request.URL.Query()
	if err := cmp.Or(checkStreamStart(query), h.checkHistory(request), h.core.CheckChanges()); err != nil {
		return err
	}
	selectsRecord, err := h.parseChangeFilter(query.Get(changestream.FilterParameter))
	if err != nil {
		return fmt.Errorf("%w: %w", errInvalidFilter, err)
	}
	writeStream := func(output io.Writer) error {
		if selectsRecord != nil {
			output = &changestream.FilterWriter{Output: output, SelectsRecord: selectsRecord}
		}
		return h.feed.Stream(request.Context(), query.Get(changestream.FromParameter), agreedWriter{output, h.core})
	}
	if id := query.Get(changestream.StreamIDParameter); id != "" {
		return h.feedStripes.ServeStream(id, output, writeStream)
	}
	return writeStream(output)
}

var errInvalidFilter = errors.New("invalid " + changestream.FilterParameter)

// parseChangeFilter returns nil if the stream has every change.
func (h *replicaHost) parseChangeFilter(text string) (func(*changestream.Record) bool, error) {
	query, err := url.ParseQuery(text)
	if parseFilter := h.options.Application.ParseChangeFilter; err == nil && text != "" && parseFilter != nil {
		return parseFilter(query)
	}
	return nil, err
}

func (h *replicaHost) serveFeedStripe(request *http.Request, output io.Writer) error {
	return h.feedStripes.ServeStripe(request.PathValue("id"), output)
}

func (h *replicaHost) serveFeedSkip(request *http.Request, output io.Writer) error {
	op, opErr := strconv.ParseUint(request.PathValue("op"), 10, 63)
	index, indexErr := strconv.ParseUint(request.PathValue("index"), 10, 32)
	if err := cmp.Or(opErr, indexErr, h.checkHistory(request)); err != nil {
		return err
	}
	return json.NewEncoder(output).Encode(h.feed.SkipEmptyOps(op, index))
}

func (h *replicaHost) forgetConsumer(request *http.Request, output io.Writer) error {
	existed, err := h.feed.ForgetConsumer(request.PathValue("name"))
	if err != nil {
		return err
	}
	return json.NewEncoder(output).Encode(existed)
}

func getHistoryStatusCode(err error) int {
	_, isNumberError := errors.AsType[*strconv.NumError](err)
	switch {
	case errors.Is(err, storage.ErrNotRetained) && !errors.Is(err, changefeed.ErrAwaitingRepair):
		return http.StatusGone
	case errors.Is(err, changefeed.ErrInvalidStart) || isNumberError || errors.Is(err, errInvalidFilter):
		return http.StatusBadRequest
	}
	return http.StatusServiceUnavailable
}

// streamWriter sends each write at once, even an empty one, which sends the response's header.
type streamWriter struct {
	writer     http.ResponseWriter
	hasStarted bool
	// checkHistory fails once the ops count in another history than at the start of the request.
	checkHistory func() error
}

func (w *streamWriter) Write(data []byte) (int, error) {
	if err := w.checkHistory(); err != nil {
		return 0, err
	}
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

// agreedWriter fails while core must not serve its changes.
type agreedWriter struct {
	output io.Writer
	core   *replica.Replica
}

func (w agreedWriter) Write(data []byte) (int, error) {
	if err := w.core.CheckChanges(); err != nil {
		return 0, err
	}
	return w.output.Write(data)
}
