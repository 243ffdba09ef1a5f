package replay

import (
	"context"
	"fmt"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

const (
	// readSize bounds the time for which one read can delay a write of the log.
	readSize     = 512 << 10
	pollInterval = 2 * time.Millisecond
)

// Source is the committed history of a running replica. Its methods are safe
// for concurrent use, and fail once that replica has stopped.
type Source struct {
	ClusterID   wire.ClusterID
	Application *packlog.Application
	Limits      config.Limits
	Storage     *storage.Storage
	// GetCommittedRange returns the ops of the log on disk that are known to be
	// committed. The log may still replace its other ops.
	GetCommittedRange func() (firstOp, lastOp uint64, err error)
	// GetResultsRecord, if set, returns the record of the last published results.
	GetResultsRecord func() executor.ResultsRecord
}

// ReadCommitted returns at least one prepare from firstOp on, and none after
// lastOp. It waits until firstOp is committed and on disk, or ctx ends. It
// returns storage.ErrNotRetained if the log no longer holds firstOp.
func (s *Source) ReadCommitted(ctx context.Context, firstOp, lastOp uint64) ([]*wire.Prepare, error) {
	for ctx.Err() == nil {
		oldestOp, committedOp, err := s.GetCommittedRange()
		switch {
		case err != nil:
			return nil, err
		case firstOp < oldestOp:
			return nil, fmt.Errorf("op %d is %w: the log starts at op %d", firstOp, storage.ErrNotRetained, oldestOp)
		case firstOp <= committedOp:
			return s.Storage.Log.Read(firstOp, min(lastOp, committedOp), readSize)
		}
		time.Sleep(pollInterval)
	}
	return nil, fmt.Errorf("wait for op %d to commit: %w", firstOp, context.Cause(ctx))
}

// GetOldestReplayableOp returns the lowest op that LoadStateBefore accepts.
func (s *Source) GetOldestReplayableOp() uint64 {
	if manifest := s.Storage.Checkpoints.GetLatest(); manifest != nil && s.Storage.Log.GetOldestOp() > 1 {
		return manifest.Head.Op + 1
	}
	return 1
}

// LoadStateBefore returns the latest stored state that precedes op: that of the
// checkpoint, or that of op 0 while the whole log is retained. Otherwise it
// returns storage.ErrNotRetained.
func (s *Source) LoadStateBefore(op uint64) (*State, error) {
	checkpoints := s.Storage.Checkpoints
	manifest := checkpoints.PinLatest()
	defer checkpoints.Unpin(manifest)
	if manifest == nil || manifest.Head.Op >= op {
		if s.Storage.Log.GetOldestOp() > 1 {
			return nil, fmt.Errorf("the state before op %d is %w", op, storage.ErrNotRetained)
		}
		return NewState(s.Application, s.Limits)
	}
	state, err := NewState(s.Application, s.Limits)
	if err != nil {
		return nil, err
	}
	err = checkpoints.Load(manifest, state.Store.LoadChunk)
	if err == nil {
		err = state.FinishLoading(manifest.Head)
	}
	if err != nil {
		state.Close()
		return nil, err
	}
	return state, nil
}

// GetIdentity returns the identity of a replica's data directory.
func GetIdentity(cluster *config.Cluster, replicaIndex int) storage.Identity {
	return storage.Identity{
		ClusterID:         cluster.ClusterID,
		ReplicaIndex:      replicaIndex,
		ReplicaCount:      cluster.GetInitialReplicaCount(),
		ConfigurationHash: cluster.ComputeConfigurationHash(),
	}
}
