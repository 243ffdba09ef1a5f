package storage

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestCorruptSyncedRecordIsDamageNotATornTail(t *testing.T) {
	const opCount = 40
	for op := uint64(1); op < opCount; op++ {
		for _, byteIndex := range []int{0, 70, recordHeaderSize + 1, recordHeaderSize + wire.PrepareHeaderSize} {
			fileSystem, storage, prepares := createLog(t, 1, opCount)
			getRecordBytes(fileSystem, storage.Log, op)[byteIndex] ^= 4
			_, err := storage.Log.Read(op, op, 0)
			require.ErrorIs(t, err, ErrCorrupt, "log-")
			requireRecovered(t, reopenAfterPowerLoss(t, fileSystem), prepares[:op-1], true)

			// The evidence is gone, the metadata remembers, and nothing reappears.
			storage = reopenAfterPowerLoss(t, fileSystem)
			requireRecovered(t, storage, prepares[:op-1], false)
			if expected := (Metadata{LostView: 1, LostOp: opCount}); storage.Recovered.Metadata != expected {
				t.Fatalf("op %d: metadata is %+v, expected %+v", op, storage.Recovered.Metadata, expected)
			}
			appendEach(t, storage, prepares[op-1:op])
			requireRecovered(t, reopenAfterPowerLoss(t, fileSystem), prepares[:op], false)
		}
	}
}

func TestDamageSurvivesACrashDuringOpen(t *testing.T) {
	for callIndex := 1; callIndex < 60; callIndex++ {
		fileSystem, storage, prepares := createLog(t, uint64(callIndex), 30)
		getRecordBytes(fileSystem, storage.Log, 5)[0] ^= 1
		fileSystem.RestartProcess()
		fileSystem.CrashAtCall(callIndex)
		if _, err := Open(fileSystem, testIdentity, testOptions); err != nil && !errors.Is(err, vfs.ErrCrashed) {
			t.Fatal(err)
		}
		recovered := reopenAfterPowerLoss(t, fileSystem).Recovered
		if recovered.Metadata.LostOp != 30 || !slices.Equal(recovered.Headers, getHeaders(prepares[:4])) {
			t.Fatalf("crash at call %d: recovered %d headers and %+v", callIndex, len(recovered.Headers),
				recovered.Metadata)
		}
	}
}

func TestLastRecordIsProvenSyncedByCloseOrRestart(t *testing.T) {
	for name, proveSynced := range map[string]func(*vfs.MemoryFileSystem, *Storage){
		"close":   func(_ *vfs.MemoryFileSystem, storage *Storage) { require.NoError(t, storage.Close()) },
		"restart": func(fileSystem *vfs.MemoryFileSystem, _ *Storage) { reopenAfterPowerLoss(t, fileSystem) },
		"nothing": func(*vfs.MemoryFileSystem, *Storage) {},
	} {
		fileSystem, storage, prepares := createLog(t, 1, 3)
		proveSynced(fileSystem, storage)
		getRecordBytes(fileSystem, storage.Log, 3)[0] ^= 1
		requireRecovered(t, reopenAfterPowerLoss(t, fileSystem), prepares[:2], name != "nothing")
	}
}

func TestHoleInTheLastWriteIsATornTail(t *testing.T) {
	fileSystem, storage, prepares := createLog(t, 1, 2)
	prepares = append(prepares, buildChain(newRandom(2), prepares[1].PrepareHeader, 1, 3)...)
	require.NoError(t, storage.Log.Append(prepares[2:]))
	clear(getRecordBytes(fileSystem, storage.Log, 4))
	storage = reopenAfterPowerLoss(t, fileSystem)
	requireRecovered(t, storage, prepares[:3], false)
	appendEach(t, storage, prepares[3:4])
	requireRecovered(t, reopenAfterPowerLoss(t, fileSystem), prepares[:4], false)
}

func TestCorruptReplacementDoesNotResurrectTheOldSuffix(t *testing.T) {
	for _, isMarkerCorrupt := range []bool{true, false} {
		fileSystem, storage, prepares := createLog(t, 1, 20)
		replacement := buildChain(newRandom(2), prepares[2].PrepareHeader, 2, 1)
		appendEach(t, storage, replacement)
		expected := prepares[:3:3]
		if isMarkerCorrupt {
			fileSystem.GetContent(getSegmentName(storage.Log.findSegment(4).fileNumber))[0] ^= 1
			expected = append(expected, replacement...)
		} else {
			clear(getRecordBytes(fileSystem, storage.Log, 4))
		}
		requireRecovered(t, reopenAfterPowerLoss(t, fileSystem), expected, false)
	}
}

func TestLostSegmentStartAfterAFullDiskVoidsNoLaterSegment(t *testing.T) {
	// The record of the failed write covers none, or all, of the records that follow the lost one.
	for _, failedSize := range []int{1, 3000} {
		fileSystem, storage, prepares := createLog(t, 1, 3)
		storage.Log.writeOffset = testOptions.SegmentSize
		head := prepares[2].PrepareHeader
		failed := wire.NewPrepare(wire.PrepareHeader{Parent: head.Checksum, View: 1, Op: head.Op + 1},
			[][]byte{make([]byte, failedSize)})
		fileSystem.SetCapacity(fileSystem.GetUsedBytes() + 3*testBlockSize)
		require.ErrorIs(t, storage.Log.Append([]*wire.Prepare{failed}), vfs.ErrNoSpace, "")
		fileSystem.SetCapacity(0)

		fileName := getSegmentName(storage.Log.startFile.number)
		failedStart := slices.Clone(fileSystem.GetContent(fileName))
		prepares = append(prepares, buildChain(newRandom(2), head, 2, 2)...)
		appendEach(t, storage, prepares[3:])
		copy(fileSystem.GetContent(fileName), failedStart)

		storage = reopenAfterPowerLoss(t, fileSystem)
		requireRecovered(t, storage, prepares, false)
		prepares = append(prepares, buildChain(newRandom(3), prepares[4].PrepareHeader, 3, 2)...)
		appendEach(t, storage, prepares[5:])
		storage = reopenAfterPowerLoss(t, fileSystem)
		requireRecovered(t, storage, prepares, false)
		requireReadable(t, storage.Log, prepares)
	}
}

func TestTruncationOfALostSegmentSurvivesRestarts(t *testing.T) {
	fileSystem, storage, prepares := createLog(t, 1, 3)
	head := buildChain(newRandom(2), prepares[1].PrepareHeader, 2, 1)[0].PrepareHeader
	_, err := writeCheckpoint(storage, head, nil)
	require.NoError(t, err)
	require.NoError(t, storage.Log.Reset(head))
	resetFileName := getSegmentName(storage.Log.getNewestDescriptor().fileNumber)
	reopenAfterPowerLoss(t, fileSystem)
	clear(fileSystem.GetContent(resetFileName))

	for range 3 {
		_, err := reopenAfterPowerLoss(t, fileSystem).Log.Read(head.Op, head.Op, 0)
		require.ErrorIs(t, err, ErrNotRetained, "")
	}
}

func TestLostErasureDoesNotResurrectReplacedOps(t *testing.T) {
	fileSystem, storage, prepares := createLog(t, 1, 2)
	firstFileName := getSegmentName(storage.Log.getNewestDescriptor().fileNumber)
	unerased := slices.Clone(fileSystem.GetContent(firstFileName))
	replacement := buildChain(newRandom(2), prepares[0].PrepareHeader, 2, 5)
	appendEach(t, storage, replacement)
	head := replacement[4].PrepareHeader
	_, err := writeCheckpoint(storage, head, nil)
	require.NoError(t, err)

	// The first marker retires both segments. The second reuses the file of the replacement.
	storage.Log.SetRetentionBytes(0)
	storage.Log.SetReclaimableOp(head.Op)
	for range 2 {
		require.NoError(t, storage.Log.writeMarkerSegment(head.GetPosition(), head.Op))
	}
	copy(fileSystem.GetContent(firstFileName), unerased)

	_, err = reopenAfterPowerLoss(t, fileSystem).Log.Read(2, 2, 0)
	require.ErrorIs(t, err, ErrNotRetained, "")
}

func TestRecordHeaderInsideClientDataIsIgnored(t *testing.T) {
	fileSystem, storage, prepares := createLog(t, 1, 1)
	offset := storage.Log.writeOffset + recordHeaderSize + wire.PrepareHeaderSize
	forged := recordHeader{segmentDescriptor: storage.Log.getNewestDescriptor(), version: formatVersion,
		offset: uint32(offset), syncedOp: 99}
	forged.secret++
	body := make([]byte, recordHeaderSize)
	forged.encode(body)
	appendEach(t, storage,
		[]*wire.Prepare{wire.NewPrepare(wire.PrepareHeader{Op: 2, Parent: prepares[0].Checksum}, [][]byte{body})})
	getRecordBytes(fileSystem, storage.Log, 2)[0] ^= 1
	requireRecovered(t, reopenAfterPowerLoss(t, fileSystem), prepares, false)
}

// createRecycledDirectory returns a closed directory whose segments have been
// recycled and whose log has had suffixes replaced. inject runs once, midway.
func createRecycledDirectory(
	t *testing.T, seed uint64, inject func(*vfs.MemoryFileSystem),
) (*vfs.MemoryFileSystem, modelState) {
	random := newRandom(seed)
	fileSystem := vfs.NewMemoryFileSystem(testBlockSize, seed)
	storage := openStorage(t, fileSystem, Options{SegmentSize: 2048, RetentionBytes: 8192})
	state := modelState{chunks: map[uint64][]byte{}}
	injectionRound := 6 + random.IntN(6)
	for round := range 12 {
		view := uint64(round + 1)
		steps := []func(){
			func() { appendEach(t, storage, buildChain(random, state.getHead(), 2*view, random.IntN(3))) },
			func() {
				prepares := buildChain(random, state.getHead(), 2*view+1, 1+random.IntN(6))
				appendEach(t, storage, prepares)
				state.log = append(state.log, prepares...)
			},
			func() {
				state.metadata = Metadata{View: 2*view + 1, WasVerified: true}
				require.NoError(t, storage.WriteMetadata(state.metadata))
			},
			func() {
				if round%4 == 1 {
					changes := drawChunks(random, 6)
					maps.Copy(state.chunks, changes)
					state.checkpointHead = state.getHead()
					_, err := writeCheckpoint(storage, state.checkpointHead, changes)
					require.NoError(t, err)
					storage.Log.SetReclaimableOp(state.checkpointHead.Op)
				}
			},
		}
		injectionStep := random.IntN(len(steps))
		for index, step := range steps {
			if round == injectionRound && index == injectionStep {
				inject(fileSystem)
			}
			step()
		}
	}
	// Losing the very last write leaves no evidence, so the fault must precede Close.
	if fileSystem.IsMisdirectionPending() {
		require.NoError(t, storage.WriteMetadata(state.metadata))
	}
	require.NoError(t, storage.Close())
	return fileSystem, state
}

// TestOneFaultIsHarmlessOrReported covers padding, spare files, recycled
// segments and both copies of the metadata and the manifest.
func TestOneFaultIsHarmlessOrReported(t *testing.T) {
	faults := map[string]func(*vfs.MemoryFileSystem){
		"bit flip":          func(fileSystem *vfs.MemoryFileSystem) { fileSystem.FlipRandomBit() },
		"misdirected write": (*vfs.MemoryFileSystem).MisdirectNextWrite,
		"zeroed block":      (*vfs.MemoryFileSystem).ZeroRandomBlock,
		"truncated file":    (*vfs.MemoryFileSystem).TruncateRandomFile,
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			damageCount := 0
			for seed := range uint64(400) {
				fileSystem, state := createRecycledDirectory(t, seed, inject)
				if checkAfterFault(t, seed, fileSystem, state) {
					damageCount++
				}
			}
			if damageCount == 0 {
				t.Fatal("no seed caused damage")
			}
		})
	}
}

func checkAfterFault(t *testing.T, seed uint64, fileSystem *vfs.MemoryFileSystem, state modelState) (isDamaged bool) {
	verification, err := Verify(fileSystem)
	require.NoError(t, err)
	storage := openStorage(t, fileSystem, testOptions)
	if _, err := loadCheckpoint(storage, storage.Recovered.Checkpoint); err != nil {
		require.ErrorIs(t, err, ErrCorrupt, "")
		require.NoError(t, storage.DiscardCheckpoint())
	}
	recovered := storage.Recovered
	if recovered.Metadata.View != state.metadata.View {
		t.Fatalf("seed %d: view is %d, expected %d", seed, recovered.Metadata.View, state.metadata.View)
	}
	if recovered.Damage != nil {
		lost := wire.Position{View: recovered.Metadata.LostView, Op: recovered.Metadata.LostOp}
		if head := state.getHead(); lost.Op != head.Op || lost.View != head.View || len(verification.Problems) == 0 {
			t.Fatalf("seed %d: lost position is %+v, expected view %d and op %d; Verify reported %q", seed, lost,
				head.View, head.Op, verification.Problems)
		}
		return true
	}
	if !slices.Equal(recovered.Headers, getHeaders(state.log[state.checkpointHead.Op:])) {
		t.Fatalf("seed %d: recovered %d headers without damage, expected %d", seed, len(recovered.Headers),
			len(state.log[state.checkpointHead.Op:]))
	}
	requireChunks(t, storage, recovered.Checkpoint, state.chunks)
	for _, expected := range state.log[storage.Log.GetOldestOp()-1:] {
		actual, err := storage.Log.Read(expected.Op, expected.Op, 0)
		if errors.Is(err, ErrCorrupt) && len(verification.Problems) > 0 {
			continue
		}
		if err != nil || actual[0].Checksum != expected.Checksum {
			t.Fatalf("seed %d: reading op %d returned a wrong prepare or error %v; Verify reported %q", seed,
				expected.Op, err, verification.Problems)
		}
	}
	return false
}

func TestLostMetadataIsDamageAndKeepsTheLog(t *testing.T) {
	fileSystem, _, prepares := createLog(t, 1, 20)
	for index := range 2 {
		fileSystem.GetContent(getCopyName(metadataFileName, index))[20] ^= 1
	}
	storage := reopenAfterPowerLoss(t, fileSystem)
	requireRecovered(t, storage, prepares, true)
	requireRecovered(t, reopenAfterPowerLoss(t, fileSystem), prepares, false)
}

func TestLostManifestFallsBackToTheWholeLog(t *testing.T) {
	fileSystem, storage, prepares := createLog(t, 1, 20)
	_, err := writeCheckpoint(storage, prepares[9].PrepareHeader, drawChunks(newRandom(1), 4))
	require.NoError(t, err)
	for index := range 2 {
		fileSystem.GetContent(getCopyName(manifestFileName, index))[20] ^= 1
	}
	requireRecovered(t, reopenAfterPowerLoss(t, fileSystem), prepares, true)
	requireRecovered(t, reopenAfterPowerLoss(t, fileSystem), prepares, false)
}
