package executor_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/session"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

const startTime = int64(1_700_000_000 * time.Second)

// counterMachine answers each event with the number of events executed so far, the
// event's first word, the logged time and the privilege. A repeated, skipped or
// reordered execution therefore changes every later result.
type counterMachine struct {
	counter   *arraystore.Array[uint64]
	timestamp int64
	deadline  int64
}

func newCounterMachine(store *arraystore.Store) packlog.StateMachine {
	return &counterMachine{counter: arraystore.NewArray[uint64](store, 1, 1)}
}

func (m *counterMachine) BeginPrepare(prepare packlog.PrepareInfo) {
	m.timestamp = prepare.Time.UnixNano()
}
func (m *counterMachine) GetNextDeadline() (time.Time, bool) {
	return time.Unix(0, m.deadline), m.deadline != 0
}
func (m *counterMachine) ReloadState() {}

func (m *counterMachine) ApplyBatch(batch packlog.Batch, results []byte) {
	executeCounter(m.counter.Mutate(0), m.timestamp, batch.Events, results, batch.IsPrivileged)
}

func executeCounter(counter *uint64, timestamp int64, events, results []byte, privileged bool) {
	clear(results)
	for ; len(events) > 0; events, results = events[multibatch.EventSize:], results[multibatch.ResultSize:] {
		*counter++
		binary.LittleEndian.PutUint64(results, *counter)
		copy(results[8:16], events)
		binary.LittleEndian.PutUint64(results[16:], uint64(timestamp))
		if privileged {
			results[24] = 1
		}
	}
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

// newEvents returns count distinct events that are a function of tag.
func newEvents(tag uint64, count int) []byte {
	events := make([]byte, count*multibatch.EventSize)
	for index := range count {
		binary.LittleEndian.PutUint64(events[index*multibatch.EventSize:], tag<<8|uint64(index))
	}
	return events
}

func newRequest(id, sequence, lowestUnanswered uint64, events []byte) multibatch.Batch {
	return multibatch.Batch{Session: id, Sequence: sequence, LowestUnanswered: lowestUnanswered,
		Kind: multibatch.KindRequest, Events: events}
}

func newOpenBatch(id uint64, clientIndex int) multibatch.Batch {
	var secret [multibatch.SecretSize]byte
	binary.LittleEndian.PutUint64(secret[:], uint64(clientIndex))
	return multibatch.NewOpenSessionBatch(id, secret)
}

// buildPacks packs batches in order, at most maxBatchCount per pack, and compresses all but every eighth pack.
func buildPacks(batches []multibatch.Batch, maxBatchCount int) (packs [][]byte) {
	builder := multibatch.NewPackBuilder(wire.MaxPackSize)
	for group := range slices.Chunk(batches, maxBatchCount) {
		for _, batch := range group {
			if !builder.TryAdd(batch) {
				panic("maxBatchCount batches exceed the pack size limit")
			}
		}
		packs = append(packs,
			builder.Finish(multibatch.PackID{Gateway: 1, Sequence: uint64(len(packs))}, len(packs)%8 != 1))
	}
	return packs
}

// fixture is an executor with a log position and a logged time that the test advances.
type fixture struct {
	*executor.Executor
	t             testing.TB
	store         *arraystore.Store
	stateMachine  packlog.StateMachine
	op            uint64
	now           int64
	rulesVersion  wire.RulesVersion
	maxBatchCount int // Per pack.
}

func newFixture(
	t testing.TB, limits session.Limits, newStateMachine func(*arraystore.Store) packlog.StateMachine,
) *fixture {
	return newFixtureWithStore(t, arraystore.Options{}, limits, newStateMachine)
}

func newFixtureWithStore(
	t testing.TB, options arraystore.Options, limits session.Limits,
	newStateMachine func(*arraystore.Store) packlog.StateMachine,
) *fixture {
	if options.UseHeap {
		limits.CriticalKeyBytes = 1 << 16 // The default would allocate 2 GiB.
	}
	store := arraystore.New(options)
	t.Cleanup(store.Close)
	stateMachine := newStateMachine(store)
	return &fixture{
		Executor: executor.New(store, limits, stateMachine),
		t:        t, store: store, stateMachine: stateMachine, now: startTime, maxBatchCount: 50,
	}
}

func newSmallLimits() session.Limits {
	return session.Limits{MaxSessionCount: 4, IdleTimeout: time.Minute, ReplyCacheBytes: 1 << 20,
		KeyWindow: 10 * time.Minute, KeyTableBytes: 1 << 12}
}

func (f *fixture) advanceTime(duration time.Duration) { f.now += int64(duration) }

func (f *fixture) newPrepare(packs [][]byte) *wire.Prepare {
	f.op++
	return wire.NewPrepare(wire.PrepareHeader{Op: f.op, Timestamp: f.now, RulesVersion: f.rulesVersion}, packs)
}

// executePacks executes one prepare and returns the replies of all its packs.
func (f *fixture) executePacks(packs [][]byte) []multibatch.Reply {
	f.t.Helper()
	prepare := f.newPrepare(packs)
	return f.decodeReplies(prepare, f.Execute(prepare, true))
}

// decodeReplies checks that resultPacks answer the packs of prepare and returns all their replies.
func (f *fixture) decodeReplies(prepare *wire.Prepare, resultPacks []executor.ResultPack) (replies []multibatch.Reply) {
	f.t.Helper()
	var packHeaders []multibatch.PackHeader
	for header := range prepare.Packs() {
		packHeaders = append(packHeaders, header)
	}
	if len(resultPacks) != len(packHeaders) {
		f.t.Fatalf("%d result packs for %d packs", len(resultPacks), len(packHeaders))
	}
	for index, resultPack := range resultPacks {
		expected := packHeaders[index]
		header, packReplies, err := new(multibatch.ResultDecoder).Decode(resultPack.Bytes)
		if err != nil || header.ID != expected.ID || resultPack.ID != expected.ID ||
			header.BatchCount != expected.BatchCount {
			f.t.Fatalf("result pack %+v, error %v for pack %+v", header, err, expected)
		}
		replies = append(replies, packReplies...)
	}
	return replies
}

// executeBatches executes one prepare and checks each reply's checksum as a client does.
func (f *fixture) executeBatches(batches ...multibatch.Batch) []multibatch.Reply {
	f.t.Helper()
	replies := f.executePacks(buildPacks(batches, f.maxBatchCount))
	for index, batch := range batches {
		reply := replies[index]
		if reply.Checksum != multibatch.ComputeReplyChecksum(batch.Session, batch.Sequence,
			batch.Events, reply.Results) {
			f.t.Fatalf("reply %d with status %v has a wrong checksum", index, reply.Status)
		}
	}
	return replies
}

func (f *fixture) requireStatus(batch multibatch.Batch, expected multibatch.Status) multibatch.Reply {
	f.t.Helper()
	reply := f.executeBatches(batch)[0]
	if reply.Status != expected {
		f.t.Fatalf("batch of kind %d with sequence %d has status %v, expected %v", batch.Kind, batch.Sequence,
			reply.Status, expected)
	}
	return reply
}

// requireDuplicate checks that batch gets the results of first and executes nothing.
func (f *fixture) requireDuplicate(batch multibatch.Batch, first multibatch.Reply) {
	f.t.Helper()
	eventCount := f.GetStatistics().EventCount
	reply := f.requireStatus(batch, multibatch.StatusDuplicate)
	if !bytes.Equal(reply.Results, first.Results) || f.GetStatistics().EventCount != eventCount {
		f.t.Fatal("duplicate was executed or got other results than the first copy")
	}
}

// openSessions registers one session for each client index in [firstIndex, firstIndex+count).
func (f *fixture) openSessions(firstIndex, count int) (ids []uint64) {
	f.t.Helper()
	batches := make([]multibatch.Batch, count)
	for index := range batches {
		batches[index] = newOpenBatch(0, firstIndex+index)
	}
	for group := range slices.Chunk(batches, 5000) {
		for _, reply := range f.executeBatches(group...) {
			id, err := multibatch.ParseOpenSessionResult(reply.Results)
			if err != nil {
				f.t.Fatalf("registration has status %v: %v", reply.Status, err)
			}
			ids = append(ids, id)
		}
	}
	return ids
}

// checkpoint is the chunks of all committed snapshots by ID.
type checkpoint map[uint64][]byte

func (c checkpoint) addSnapshot(snapshot *arraystore.Snapshot) {
	snapshot.Finish(nil == snapshot.ForEachDirtyChunk(func(id uint64, data []byte) error {
		c[id] = bytes.Clone(data)
		return nil
	}))
}

func (f *fixture) restoreCheckpoint(chunks checkpoint) {
	f.t.Helper()
	f.store.Reset()
	for id, data := range chunks {
		if err := f.store.LoadChunk(id, data); err != nil {
			f.t.Fatal(err)
		}
	}
	f.Reload()
}

func areRepliesEqual(a, b multibatch.Reply) bool {
	return a.Status == b.Status && a.Checksum == b.Checksum && bytes.Equal(a.Results, b.Results)
}
