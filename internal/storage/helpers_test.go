package storage

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const testBlockSize = 64

var (
	testIdentity  = Identity{ClusterID: wire.ClusterID{1, 2, 3}, ReplicaIndex: 1, ReplicaCount: 3, ConfigurationHash: 7}
	testHistoryID = wire.HistoryID{4, 5, 6}
	testOptions   = Options{RetentionBytes: 1 << 30, SegmentSize: 4096}
)

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 1)) }

func drawBytes(random *rand.Rand, size int) []byte {
	data := make([]byte, size)
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	return data
}

// buildChain returns count prepares in view that follow parent. Each commits its parent.
func buildChain(random *rand.Rand, parent wire.PrepareHeader, view uint64, count int) []*wire.Prepare {
	var prepares []*wire.Prepare
	for range count {
		header := wire.PrepareHeader{Parent: parent.Checksum, View: view, Op: parent.Op + 1, Commit: parent.Op}
		header.RulesVersion = parent.RulesVersion
		prepare := wire.NewPrepare(header, [][]byte{drawBytes(random, 1+random.IntN(400))})
		prepares, parent = append(prepares, prepare), prepare.PrepareHeader
	}
	return prepares
}

func getHeaders(prepares []*wire.Prepare) []wire.PrepareHeader {
	var headers []wire.PrepareHeader
	for _, prepare := range prepares {
		headers = append(headers, prepare.PrepareHeader)
	}
	return headers
}

func openStorage(t testing.TB, fileSystem vfs.FileSystem, options Options) *Storage {
	t.Helper()
	storage, err := Open(fileSystem, testIdentity, options)
	require.NoError(t, err)
	if len(options.Archives) > 0 && storage.GetHistoryID().IsZero() {
		require.NoError(t, storage.WriteMetadata(Metadata{WasVerified: true, HistoryID: testHistoryID}))
	}
	return storage
}

func appendEach(t testing.TB, storage *Storage, prepares []*wire.Prepare) {
	t.Helper()
	for _, prepare := range prepares {
		require.NoError(t, storage.Log.Append([]*wire.Prepare{prepare}))
	}
}

// createLog returns an open directory whose log has count prepares, one per write.
func createLog(t testing.TB, seed uint64, count int) (*vfs.MemoryFileSystem, *Storage, []*wire.Prepare) {
	t.Helper()
	fileSystem := vfs.NewMemoryFileSystem(testBlockSize, seed)
	storage := openStorage(t, fileSystem, testOptions)
	prepares := buildChain(newRandom(seed), wire.PrepareHeader{}, 1, count)
	appendEach(t, storage, prepares)
	return fileSystem, storage, prepares
}

func reopenAfterPowerLoss(t testing.TB, fileSystem *vfs.MemoryFileSystem) *Storage {
	t.Helper()
	fileSystem.LosePower()
	return openStorage(t, fileSystem, testOptions)
}

func requireRecovered(t testing.TB, storage *Storage, expected []*wire.Prepare, isDamageExpected bool) {
	t.Helper()
	recovered := storage.Recovered
	if !slices.Equal(recovered.Headers, getHeaders(expected)) || (recovered.Damage != nil) != isDamageExpected {
		t.Fatalf("recovered %d headers with damage %+v, expected %d headers and damage %t",
			len(recovered.Headers), recovered.Damage, len(expected), isDamageExpected)
	}
}

// requireReadable checks that Read returns the expected consecutive prepares.
func requireReadable(t testing.TB, log *Log, expected []*wire.Prepare) {
	t.Helper()
	for len(expected) > 0 {
		prepares, err := log.Read(expected[0].Op, expected[len(expected)-1].Op, 1000)
		require.NoError(t, err)
		for index, prepare := range prepares {
			if !slices.Equal(prepare.Bytes, expected[index].Bytes) {
				t.Fatalf("Read returned op %d with checksum %s, expected op %d with %s", prepare.Op, prepare.Checksum,
					expected[index].Op, expected[index].Checksum)
			}
		}
		expected = expected[len(prepares):]
	}
}

// getRecordBytes returns the mutable stored bytes of the record of op.
func getRecordBytes(fileSystem *vfs.MemoryFileSystem, log *Log, op uint64) []byte {
	segment := log.findSegment(op)
	entry := segment.index[op-segment.firstOp]
	return fileSystem.GetContent(getSegmentName(segment.fileNumber))[entry.offset : entry.offset+entry.size]
}

func writeCheckpoint(storage *Storage, head wire.PrepareHeader, chunks map[uint64][]byte) (*Manifest, error) {
	writer, err := storage.Checkpoints.Begin(head)
	if err != nil {
		return nil, err
	}
	defer writer.Abort()
	for _, id := range slices.Sorted(maps.Keys(chunks)) {
		if err := writer.WriteChunk(id, chunks[id]); err != nil {
			return nil, err
		}
	}
	return writer.Commit()
}

func loadCheckpoint(storage *Storage, manifest *Manifest) (map[uint64][]byte, error) {
	var mutex sync.Mutex
	chunks := map[uint64][]byte{}
	return chunks, storage.Checkpoints.Load(manifest, func(id uint64, data []byte) error {
		mutex.Lock()
		defer mutex.Unlock()
		chunks[id] = slices.Clone(data)
		return nil
	})
}

func isAllZero(data []byte) bool {
	return !slices.ContainsFunc(data, func(value byte) bool { return value != 0 })
}

func requireChunks(t testing.TB, storage *Storage, manifest *Manifest, expected map[uint64][]byte) {
	t.Helper()
	actual, err := loadCheckpoint(storage, manifest)
	require.NoError(t, err)
	expected = maps.Clone(expected)
	maps.DeleteFunc(expected, func(_ uint64, data []byte) bool { return isAllZero(data) })
	if !maps.EqualFunc(actual, expected, slices.Equal) {
		t.Fatalf("the %d loaded chunks differ from the %d expected chunks", len(actual), len(expected))
	}
}

// drawChunks returns up to count chunks of 512 bytes, from all zero to dense.
func drawChunks(random *rand.Rand, count int) map[uint64][]byte {
	chunks := map[uint64][]byte{}
	for range count {
		data := make([]byte, 512)
		for range random.IntN(4) {
			copy(data[random.IntN(len(data)):], drawBytes(random, random.IntN(len(data))))
		}
		chunks[random.Uint64N(12)] = data
	}
	return chunks
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	ticker := time.NewTicker(time.Millisecond)
	defer ticker.Stop()
	for timeout := time.After(time.Minute); !condition(); {
		select {
		case <-ticker.C:
		case <-timeout:
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}
