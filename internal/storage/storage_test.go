package storage

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestDirectoryIsEmptyUntilVerified(t *testing.T) {
	fileSystem, _, _ := createLog(t, 1, 3)
	storage := reopenAfterPowerLoss(t, fileSystem)
	if !storage.Recovered.IsEmpty {
		t.Fatal("IsEmpty is false before the first verification")
	}
	require.NoError(t, storage.WriteMetadata(Metadata{WasVerified: true}))
	if reopenAfterPowerLoss(t, fileSystem).Recovered.IsEmpty {
		t.Fatal("IsEmpty is true after the verification")
	}
}

func TestOpenRefusesAnotherIdentityAndChangesNothing(t *testing.T) {
	for expectedText, change := range map[string]func(*Identity){
		"belongs to cluster 010203":              func(identity *Identity) { identity.ClusterID[0]++ },
		"belongs to replica 1, not to replica 2": func(identity *Identity) { identity.ReplicaIndex++ },
		"replica count 3":                        func(identity *Identity) { identity.ReplicaCount++ },
		"other cluster limits":                   func(identity *Identity) { identity.ConfigurationHash++ },
	} {
		fileSystem, storage, prepares := createLog(t, 1, 3)
		require.NoError(t, storage.Close())
		identity := testIdentity
		change(&identity)
		_, err := Open(fileSystem, identity, testOptions)
		require.ErrorIs(t, err, ErrIncompatible, expectedText)
		requireRecovered(t, openStorage(t, fileSystem, testOptions), prepares, false)
	}
}

func TestOpenRefusesAnUnknownFormatVersion(t *testing.T) {
	fileSystem, storage, _ := createLog(t, 1, 3)
	require.NoError(t, storage.Close())
	data := fileSystem.GetContent(getCopyName(metadataFileName, 0))
	data[24] = formatVersion + 1
	checksum := wire.ComputeChecksum(data[checksumSize : envelopeHeaderSize+binary.LittleEndian.Uint32(data[28:])])
	copy(data, checksum[:])
	_, err := Open(fileSystem, testIdentity, testOptions)
	require.ErrorIs(t, err, ErrIncompatible, "format version 3")
}

func TestOpenRefusesASegmentOfAnotherDirectory(t *testing.T) {
	fileSystem, storage, _ := createLog(t, 1, 30)
	require.NoError(t, storage.Close())
	other, _, _ := createLog(t, 2, 30)
	fileSystem.SetContent(getSegmentName(2), other.GetContent(getSegmentName(2)))
	_, err := Open(fileSystem, testIdentity, testOptions)
	require.ErrorIs(t, err, ErrIncompatible, "log-000002")
}

func TestOpenRefusesALockedDirectory(t *testing.T) {
	directory := t.TempDir()
	fileSystem, err := vfs.NewOSFileSystem(directory)
	require.NoError(t, err)
	storage := openStorage(t, fileSystem, testOptions)
	_, err = Open(fileSystem, testIdentity, testOptions)
	require.ErrorIs(t, err, vfs.ErrLocked, directory)
	_, err = Verify(fileSystem)
	require.ErrorIs(t, err, vfs.ErrLocked, directory)
	require.NoError(t, storage.Close())
	require.NoError(t, openStorage(t, fileSystem, testOptions).Close())
}

func TestInvalidOptionsAndPaths(t *testing.T) {
	for expectedText, options := range map[string]Options{"RetentionBytes -1": {RetentionBytes: -1},
		"SegmentSize -5": {SegmentSize: -5}} {
		_, err := Open(vfs.NewMemoryFileSystem(testBlockSize, 1), testIdentity, options)
		require.ErrorText(t, err, expectedText)
	}
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	_, err := vfs.NewOSFileSystem(path)
	require.ErrorText(t, err, "not a directory")
}

func TestBufferedFallback(t *testing.T) {
	fileSystem, err := vfs.NewOSFileSystem(t.TempDir())
	require.NoError(t, err)
	fileSystem.DisableDirectIO()
	storage := openStorage(t, fileSystem, testOptions)
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 5)
	appendEach(t, storage, prepares)
	require.NoError(t, storage.Close())
	storage = openStorage(t, fileSystem, testOptions)
	defer vfs.CloseFile(storage)
	requireRecovered(t, storage, prepares, false)
}

func TestWatermarkNeedsAMemoryBackedDirectory(t *testing.T) {
	for directory, expectedText := range map[string]string{"/proc": "expected tmpfs",
		filepath.Join(t.TempDir(), "missing"): "does not exist"} {
		_, err := OpenWatermarkStore(directory, testIdentity.ClusterID, 0)
		require.ErrorIs(t, err, ErrWatermarkUnavailable, expectedText)
	}
}

// An exit closes the descriptors at once, but the mappings can outlast the process.
func TestWatermarkMappingDoesNotHoldTheLock(t *testing.T) {
	t.Setenv("GOTMPDIR", DefaultWatermarkDirectory)
	directory := t.TempDir()
	killed, err := OpenWatermarkStore(directory, testIdentity.ClusterID, 0)
	require.NoError(t, err)
	defer vfs.CloseFile(killed)
	require.NoError(t, killed.lock.Close())
	restarted, err := OpenWatermarkStore(directory, testIdentity.ClusterID, 0)
	require.NoError(t, err)
	require.NoError(t, restarted.Close())
}

func TestMappedWatermark(t *testing.T) {
	t.Setenv("GOTMPDIR", DefaultWatermarkDirectory)
	directory := t.TempDir()
	store, err := OpenWatermarkStore(directory, testIdentity.ClusterID, 0)
	require.NoError(t, err)
	_, err = OpenWatermarkStore(directory, testIdentity.ClusterID, 0)
	require.ErrorText(t, err, "locked by another process")
	// requireWatermark opens, for replicaIndex, a copy of what a kill would leave: store is not closed.
	requireWatermark := func(replicaIndex int, expected Watermark) {
		t.Helper()
		data, err := os.ReadFile(GetWatermarkPath(directory, testIdentity.ClusterID, 0))
		require.NoError(t, err)
		copyDirectory := t.TempDir()
		require.NoError(t, os.WriteFile(GetWatermarkPath(copyDirectory, testIdentity.ClusterID, replicaIndex), data,
			0o600))
		copied, err := OpenWatermarkStore(copyDirectory, testIdentity.ClusterID, replicaIndex)
		require.NoError(t, err)
		defer vfs.CloseFile(copied)
		if actual, ok := copied.Load(); actual != expected || ok != (expected != Watermark{}) {
			t.Fatalf("watermark is %+v (present: %t), expected %+v", actual, ok, expected)
		}
	}
	requireWatermark(0, Watermark{})
	var watermark Watermark
	for op := range uint64(3) {
		watermark = Watermark{View: 5, LogView: 4, Op: op, Checksum: wire.Checksum{9},
			Generations: wire.RecoveryGenerations{1, 2, 3, 4, 5, 6}}
		store.Store(watermark)
		// A Store that is killed midway has written only the other slot.
		copy(store.memory[(3-store.getSelector().Load())*watermarkSlotSize:],
			drawBytes(newRandom(op), watermarkSlotSize))
		requireWatermark(0, watermark)
	}
	requireWatermark(1, Watermark{})
	require.NoError(t, store.Close())
	store, err = OpenWatermarkStore(directory, testIdentity.ClusterID, 0)
	require.NoError(t, err)
	defer vfs.CloseFile(store)
	requireWatermark(0, watermark)
	store.Delete()
	requireWatermark(0, Watermark{})
}
