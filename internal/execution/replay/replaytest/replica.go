// Package replaytest is a single replica without a protocol, on an in-memory
// disk, for the tests of the packages that read a replica's history.
package replaytest

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/internal/ticketing/referencemodel"
	"github.com/palomar-seats/packlog/reservation"
)

const blockSize = 512

// Replica logs random requests, each of which commits at once.
type Replica struct {
	// HasOnlyLookups replaces the random requests with lookups.
	HasOnlyLookups bool
	// CompleteHeader, if not nil, sets further fields of each prepare.
	CompleteHeader func(*wire.PrepareHeader)

	Cluster    *config.Cluster
	FileSystem *vfs.MemoryFileSystem
	Source     *replay.Source
	State      *replay.State
	// Prepares holds the whole history, from op 1 on.
	Prepares []*wire.Prepare

	t         testing.TB
	options   storage.Options
	generator *referencemodel.Generator
	setup     []reservation.Event
}

// NewCluster returns a configuration with small limits and three replicas.
func NewCluster(clusterID wire.ClusterID) *config.Cluster {
	cluster := config.NewDefault()
	cluster.ClusterID, cluster.Replicas = clusterID, make([]config.Node, config.MinReplicaCount)
	cluster.Limits.MaxSessionCount, cluster.Limits.MaxSeatCount = 16, 8192
	cluster.Limits.ReplyCacheBytes, cluster.Limits.IdempotencyKeyBytes = 1<<20, 1<<20
	return cluster
}

// NewReplica returns a replica at op 0. The same seed gives the same history.
func NewReplica(t testing.TB, seed uint64, options storage.Options) *Replica {
	generator := referencemodel.NewGenerator(rand.New(rand.NewPCG(seed, 1)),
		referencemodel.NewRandomGeneratorOptions(rand.New(rand.NewPCG(seed, 2))))
	r := &Replica{
		Cluster: NewCluster(wire.ClusterID{1}), FileSystem: vfs.NewMemoryFileSystem(blockSize, seed),
		t: t, options: options, generator: generator, setup: generator.GenerateSetup(),
	}
	r.Restart()
	t.Cleanup(func() { r.State.Close() })
	return r
}

// Restart cuts the power, and replaces Source and State. The state is that of the checkpoint.
func (r *Replica) Restart() {
	if r.State != nil {
		r.State.Close()
	}
	r.FileSystem.LosePower()
	identity := replay.GetIdentity(r.Cluster, 0)
	opened, err := storage.Open(r.FileSystem, identity, r.options)
	require.NoError(r.t, err)
	if opened.GetHistoryID().IsZero() {
		metadata := storage.Metadata{WasVerified: true, HistoryID: wire.HistoryID(identity.ClusterID)}
		require.NoError(r.t, opened.WriteMetadata(metadata))
	}
	r.Source = &replay.Source{ClusterID: identity.ClusterID, Limits: r.Cluster.Limits, Storage: opened,
		Application: &packlog.Application{Name: wire.DefaultApplication, NewStateMachine: inventory.NewStateMachine},
		GetCommittedRange: func() (uint64, uint64, error) {
			return opened.Log.GetOldestOp(), opened.Log.GetHead().Op, nil
		}}
	r.State, err = r.Source.LoadStateBefore(^uint64(0))
	require.NoError(r.t, err)
}

// LogPrepare appends a prepare with a few requests, a second after the last one, and returns it
// without executing it.
func (r *Replica) LogPrepare() *wire.Prepare {
	builder := multibatch.NewPackBuilder(wire.MaxPackSize)
	addRequest := func(events []reservation.Event) {
		builder.TryAdd(multibatch.Batch{Kind: multibatch.KindQuery, Privileged: true,
			Events: eventview.ViewEventBytes(events)})
	}
	for ; len(r.setup) > 0; r.setup = r.setup[1:] {
		addRequest(r.setup[:1])
	}
	for range 8 {
		if r.HasOnlyLookups {
			addRequest([]reservation.Event{reservation.NewLookupShow(1)})
			continue
		}
		addRequest(r.generator.GenerateRequest())
	}
	return r.logBody(builder.Finish(multibatch.PackID{Gateway: 1, Sequence: uint64(len(r.Prepares)) + 1}, true), 0)
}

// LogSystemOp is LogPrepare for op.
func (r *Replica) LogSystemOp(op system.Op) *wire.Prepare {
	body, err := op.Encode()
	require.NoError(r.t, err)
	return r.logBody(body, wire.PrepareSystemOp)
}

func (r *Replica) logBody(body []byte, flags wire.PrepareFlags) *wire.Prepare {
	var parent wire.PrepareHeader
	if len(r.Prepares) > 0 {
		parent = r.Prepares[len(r.Prepares)-1].PrepareHeader
	}
	header := wire.PrepareHeader{Parent: parent.Checksum, Op: parent.Op + 1, Commit: parent.Op,
		Timestamp: parent.Timestamp + int64(time.Second), Flags: flags}
	header.Offset = parent.Offset + uint64(wire.PrepareHeaderSize+len(body))
	if r.CompleteHeader != nil {
		r.CompleteHeader(&header)
	}
	prepare := wire.NewPrepare(header, [][]byte{body})
	require.NoError(r.t, r.Source.Storage.Log.Append([]*wire.Prepare{prepare}))
	r.Prepares = append(r.Prepares, prepare)
	return prepare
}

// WriteCheckpoint stores State and makes the log before it reclaimable.
func (r *Replica) WriteCheckpoint() *storage.Manifest {
	writer, err := r.Source.Storage.Checkpoints.Begin(r.State.Head)
	require.NoError(r.t, err)
	snapshot := r.State.Store.BeginSnapshot()
	require.NoError(r.t, snapshot.ForEachDirtyChunk(writer.WriteChunk))
	manifest, err := writer.Commit()
	require.NoError(r.t, err)
	snapshot.Finish(true)
	r.Source.Storage.Log.SetReclaimableOp(manifest.Head.Op)
	return manifest
}
