package packlogtest

import (
	"bytes"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/statestore"
)

// replayer applies the prepares of [CheckRecordedLog] to one state machine.
type replayer struct {
	store           *arraystore.Store
	machine         packlog.StateMachine
	maxRulesVersion uint8
	head            packlog.PrepareInfo
	// chunkHashes is indexed by chunk ID. An all-zero chunk has the hash 0, so an unused array has no effect.
	chunkHashes map[uint64]uint64
	// stateHash is the sum of chunkHashes.
	stateHash uint64
}

// newReplayer returns a replayer whose store the caller must close.
func newReplayer(application *packlog.Application) (*replayer, error) {
	store := arraystore.New(arraystore.Options{})
	machine, err := application.NewStateMachine((*statestore.Store)(store), application.DefaultLimits)
	if err != nil {
		store.Close()
		return nil, fmt.Errorf("NewStateMachine: %w", err)
	}
	machine.ReloadState()
	if recorder, isRecorder := machine.(packlog.ChangeRecorder); isRecorder {
		recorder.SetChangeRecording(true)
	}
	head := packlog.PrepareInfo{
		Time: time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC), LogRulesVersion: uint8(wire.RulesVersion2),
	}
	return &replayer{
		store: store, machine: machine, maxRulesVersion: application.RulesVersion, head: head,
		chunkHashes: map[uint64]uint64{},
	}, nil
}

func (r *replayer) verifyPrepare(prepare recordedPrepare) error {
	if prepare.RulesVersion > r.maxRulesVersion {
		return fmt.Errorf("RulesVersion is %d, expected at least %d", r.maxRulesVersion, prepare.RulesVersion)
	}
	events, err := prepare.decodeEvents()
	if err != nil {
		return err
	}
	results, stateHash := r.applyPrepare(prepare, events)
	advice := fmt.Sprintf("rules version %d has changed; raise Application.RulesVersion, and keep the previous "+
		"behavior for a lower PrepareInfo.RulesVersion", prepare.RulesVersion)
	for index, result := range results {
		if expected := prepare.Results[index]; result != expected {
			return fmt.Errorf("event %q has the result %q, but had %q\n%s", prepare.Events[index], result, expected,
				advice)
		}
	}
	if stateHash != prepare.StateHash {
		return fmt.Errorf("the results are as recorded, but the arrays are not\n%s", advice)
	}
	if hash := r.hashRecords(); prepare.RecordsHash != 0 && hash != prepare.RecordsHash {
		return fmt.Errorf("the results are as recorded, but the records of the change feed are not\n%s", advice)
	}
	return nil
}

// hashRecords takes the records of the last prepare. It returns 0 unless machine is a packlog.ChangeRecorder.
func (r *replayer) hashRecords() uint64 {
	if recorder, isRecorder := r.machine.(packlog.ChangeRecorder); isRecorder {
		return xxh3.Hash(recorder.SwapChanges(nil))
	}
	return 0
}

func (r *replayer) applyPrepare(prepare recordedPrepare, events []byte) (encodedResults []string, stateHash uint64) {
	r.head.Op, r.head.Time, r.head.RulesVersion = r.head.Op+1, prepare.Time, prepare.RulesVersion
	r.machine.BeginPrepare(r.head)
	if compiler, isCompiler := r.machine.(packlog.BatchCompiler); isCompiler {
		events = compiler.CompileBatch(nil, events)
	}
	results := make([]byte, len(prepare.Events)*packlog.ResultSize)
	r.machine.ApplyBatch(packlog.Batch{Events: events, IsPrivileged: prepare.IsPrivileged}, results)

	snapshot := r.store.BeginSnapshot()
	_ = snapshot.ForEachDirtyChunk(r.updateChunkHash) // It returns only the errors of its argument.
	snapshot.Finish(true)
	return encodeItems(results, packlog.ResultSize), r.stateHash
}

func (r *replayer) updateChunkHash(id uint64, data []byte) error {
	var hash uint64
	if len(bytes.TrimRight(data, "\x00")) > 0 {
		hash = xxh3.HashSeed(data, id)
	}
	r.stateHash += hash - r.chunkHashes[id]
	r.chunkHashes[id] = hash
	return nil
}
