package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

// Replicas compare their state hashes at each checkpoint. This file makes that happen soon for an application with
// little traffic, and names the arrays that differ. See journal/432-determinism-errors.md.
const (
	arrayHashesPath    = "/v1/array-hashes/" // The op of a checkpoint follows.
	arrayHashesTimeout = 10 * time.Second

	determinismPollInterval = 500 * time.Millisecond
	// The time between two requested checkpoints doubles from determinismPollInterval to maxComparisonInterval.
	maxComparisonInterval = 5 * time.Minute
	// Above maxComparisonEventCount events per poll, a comparison waits for maxComparisonInterval.
	maxComparisonEventCount = 5000
)

// arrayHashes describes one checkpoint of a replica.
type arrayHashes struct {
	Op        uint64 `json:"op"`
	StateHash string `json:"state_hash"`
	// Hashes has an entry for each part of the state that is not all zero, by executor.DescribeArray.
	Hashes map[string]uint64 `json:"hashes"`

	matchingOps [wire.MaxMemberCount]uint64
}

// computeArrayHashes runs on the replica's thread.
func (h *replicaHost) computeArrayHashes(manifest *storage.Manifest) arrayHashes {
	result := arrayHashes{Hashes: map[string]uint64{}, matchingOps: h.core.GetMatchingOps()}
	hashesByID := map[uint32]uint64{}
	for _, chunk := range manifest.Chunks {
		if !chunk.IsLayout() {
			hashesByID[uint32(chunk.ID>>32)] += xxh3.HashSeed(chunk.Checksum[:], chunk.ID)
		}
	}
	for id, hash := range hashesByID {
		result.Hashes[executor.DescribeArray(h.store, id)] += hash
	}
	result.Op, result.StateHash = manifest.Head.Op, manifest.StateHash.String()
	return result
}

// listDifferences returns the sorted keys whose hashes differ.
func (a *arrayHashes) listDifferences(other *arrayHashes) []string {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(a.Hashes)), maps.Keys(other.Hashes))
	slices.Sort(keys)
	return slices.DeleteFunc(slices.Compact(keys), func(key string) bool { return a.Hashes[key] == other.Hashes[key] })
}

// computeRecentHashes runs on the replica's thread. The latest checkpoint is first.
func (h *replicaHost) computeRecentHashes() (recent []arrayHashes) {
	for _, manifest := range h.core.GetRecentManifests() {
		recent = append(recent, h.computeArrayHashes(manifest))
	}
	return recent
}

func (n *ReplicaNode) getArrayHashes(op uint64) (hashes arrayHashes, err error) {
	host, err := n.getHost()
	if err != nil {
		return hashes, err
	}
	err = host.callCore(func(core *replica.Replica) {
		for _, manifest := range core.GetRecentManifests() {
			if manifest.Head.Op == op {
				hashes = host.computeArrayHashes(manifest)
			}
		}
	})
	if err == nil && hashes.Hashes == nil {
		err = fmt.Errorf("this replica has no recent checkpoint at op %d", op)
	}
	return hashes, err
}

func (n *ReplicaNode) serveArrayHashes(writer http.ResponseWriter, request *http.Request) {
	op, err := strconv.ParseUint(request.PathValue("op"), 10, 64)
	if err != nil {
		http.Error(writer, "op: "+err.Error(), http.StatusBadRequest)
		return
	}
	hashes, err := n.getArrayHashes(op)
	httpjson.WriteResponse(writer, hashes, err)
}

// divergenceError is a replica.ErrDiverged with the hashes that the closed replica had.
type divergenceError struct {
	error
	hashes []arrayHashes
}

func (e *divergenceError) Unwrap() error { return e.error }

// explainFailure adds the arrays that differ to the failure of a replica that its peers have outvoted.
func (p *process) explainFailure(err error) error {
	if failure, hasDiverged := errors.AsType[*divergenceError](err); hasDiverged {
		if text := p.describeDivergence(context.Background(), failure.hashes); text != "" {
			return fmt.Errorf("%w. %s", err, text)
		}
	}
	return err
}

// describeDivergence returns "" unless a peer has a checkpoint that differs from one of recent. Each replica may have
// skipped the latest checkpoint of the other.
func (p *process) describeDivergence(ctx context.Context, recent []arrayHashes) string {
	for index := range p.Cluster.GetCurrent().IterateReplicas {
		for _, own := range recent {
			other, err := p.fetchArrayHashes(ctx, index, own.Op)
			if _, hasAnswered := errors.AsType[*admin.RefusalError](err); err != nil && !hasAnswered {
				break
			}
			differences, matchingOp := own.listDifferences(&other), own.matchingOps[wire.GetSlot(index)]
			if err != nil || other.Op != own.Op || len(differences) == 0 || own.Op <= matchingOp {
				continue
			}
			return fmt.Sprintf("Application %q is not deterministic, or memory is damaged: between op %d and op %d, "+
				"%s and %s came to differ in %s.", p.Application.Name, matchingOp+1, own.Op,
				p.id, config.NewReplicaID(index), strings.Join(differences, ", "))
		}
	}
	return ""
}

// describeCurrentDivergence is describeDivergence for the running replica.
func (p *process) describeCurrentDivergence(ctx context.Context) string {
	var recent []arrayHashes
	if host, err := p.replica.getHost(); err == nil {
		_ = host.callCore(func(*replica.Replica) { recent = host.computeRecentHashes() }) // After an error it is empty.
	}
	return p.describeDivergence(ctx, recent)
}

func (p *process) fetchArrayHashes(ctx context.Context, replicaIndex int, op uint64) (hashes arrayHashes, err error) {
	path := fmt.Sprint(arrayHashesPath, op)
	err = p.replicaReader.callReplica(ctx, replicaIndex, path, nil, arrayHashesTimeout, &hashes)
	return hashes, err
}

// comparisonSchedule selects the polls at which the primary requests a checkpoint.
type comparisonSchedule struct {
	polledEventCount, comparedEventCount uint64
	interval                             time.Duration
	earliestTime                         time.Time
	// latestTime is maxComparisonInterval after the first poll with an event that no comparison covers.
	latestTime time.Time
}

// recordPoll reports whether a comparison is due. eventCount is the number of executed events.
func (s *comparisonSchedule) recordPoll(now time.Time, eventCount uint64) (isDue bool) {
	isBusy := eventCount-s.polledEventCount > maxComparisonEventCount
	if s.polledEventCount == s.comparedEventCount {
		s.latestTime = now.Add(maxComparisonInterval)
	}
	s.polledEventCount = eventCount
	if isBusy {
		s.earliestTime = s.latestTime // A stall under load must not start a checkpoint.
	}
	if eventCount == s.comparedEventCount || now.Before(s.earliestTime) {
		return false
	}
	s.interval = min(max(2*s.interval, determinismPollInterval), maxComparisonInterval)
	s.comparedEventCount, s.earliestTime = eventCount, now.Add(s.interval)
	return true
}

// startDeterminismMonitor runs monitorDeterminism until the process closes.
func (p *process) startDeterminismMonitor() {
	ctx, cancel := context.WithCancel(context.Background())
	var monitor sync.WaitGroup
	monitor.Go(func() { p.monitorDeterminism(ctx) })
	p.closers = append(p.closers, monitor.Wait, cancel)
}

// monitorDeterminism requests checkpoints, and keeps p.divergence set during a mismatch, until ctx ends.
func (p *process) monitorDeterminism(ctx context.Context) {
	var schedule comparisonSchedule
	var dueOp uint64 // A checkpoint must cover it. A backup keeps it, in case it becomes the primary.
	for ticks := time.Tick(determinismPollInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		status := p.replica.GetStatus()
		isDue := schedule.recordPoll(time.Now(), status.EventCount)
		// A ticket sale starts from little traffic, and must not meet the checkpoint of a large venue.
		if isDue && p.Application.Name != wire.DefaultApplication {
			dueOp = status.AppliedOp
		}
		if status.CheckpointOp < dueOp {
			if err := p.replica.RequestCheckpoint(); err == nil {
				dueOp = 0
			}
		}
		if !status.HasStateHashMismatch {
			p.divergence.Store(nil)
			continue
		}
		if p.divergence.Load() != nil {
			continue
		}
		if text := p.describeCurrentDivergence(ctx); text != "" {
			p.divergence.Store(&text)
			p.Logger.Error("determinism error", "description", text)
		}
	}
}
