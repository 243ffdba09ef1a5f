package storage

import (
	"bytes"
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func FuzzZeroRuns(f *testing.F) {
	f.Add(append(make([]byte, 100), 1, 2, 3), uint16(1500))
	f.Fuzz(func(t *testing.T, data []byte, size uint16) {
		checkZeroRunsRoundTrip(t, data)
		_, _ = restoreZeroRuns(data, make([]byte, size))
	})
}

// FuzzManifest frames the input itself, so that mutations get past the checksum.
func FuzzManifest(f *testing.F) {
	manifest := newManifest(testIdentity.ClusterID, wire.PrepareHeader{}, []Chunk{{ID: 1, Size: 64, StoredSize: 24}},
		[]int64{0})
	f.Add(manifest.Encode()[envelopeHeaderSize:], make([]byte, 8))
	f.Fuzz(func(t *testing.T, payload, offsets []byte) {
		_, _ = ParseManifest(payload)
		_, _ = parseMetadata(testIdentity.ClusterID, payload)
		parsed, err := parseStoredManifest(append(encodeEnvelope(kindManifest, testIdentity.ClusterID, payload),
			offsets...))
		if err != nil {
			return
		}
		again, err := ParseManifest(parsed.Encode())
		if err != nil || !bytes.Equal(again.Encode(), parsed.Encode()) {
			t.Fatalf("the manifest changed in a round trip, or error %v", err)
		}
	})
}

func FuzzArchiveFile(f *testing.F) {
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 2)
	files := []ArchiveFile{NewArchiveFile(testHistoryID, prepares), {HistoryID: testHistoryID, FirstOp: 1, LastOp: 2}}
	for _, file := range files {
		var encoded bytes.Buffer
		require.NoError(f, file.encodePrepares(&encoded, ArchiveOrigin{}, prepares))
		f.Add(encoded.Bytes())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, file := range files {
			if parsed, err := file.parse(data); (err == nil) != (len(parsed) == 2) {
				t.Fatalf("parsed %d prepares with error %v", len(parsed), err)
			}
		}
	})
}

// FuzzOpen overwrites a range of one file with the input or with another range.
func FuzzOpen(f *testing.F) {
	original, storage, prepares := createLog(f, 1, 30)
	_, err := writeCheckpoint(storage, prepares[9].PrepareHeader, drawChunks(newRandom(1), 6))
	require.NoError(f, err)
	names, listErr := original.List()
	require.NoError(f, listErr)
	f.Add(uint8(4), uint16(0), []byte(recordMagic), uint8(5), uint16(0), uint16(300))
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset uint16, data []byte, sourceIndex uint8, sourceOffset,
		size uint16) {
		fileSystem := original.Clone()
		target := fileSystem.GetContent(names[int(fileIndex)%len(names)])
		source := original.GetContent(names[int(sourceIndex)%len(names)])
		source = source[int(sourceOffset)%len(source):]
		copy(target[int(offset)%len(target):],
			append(data[:len(data):len(data)], source[:min(int(size), len(source))]...))
		_, err := Verify(fileSystem)
		require.NoError(t, err)
		storage := openStorage(t, fileSystem, testOptions)
		requireRecovered(t, storage, prepares[10:10+len(storage.Recovered.Headers)], storage.Recovered.Damage != nil)
		if _, err := loadCheckpoint(storage, storage.Recovered.Checkpoint); err != nil && !errors.Is(err, ErrCorrupt) {
			t.Fatal(err)
		}
	})
}

func FuzzWatermark(f *testing.F) {
	store := &MappedWatermarkStore{memory: make([]byte, watermarkFileSize), clusterID: testIdentity.ClusterID}
	stored := Watermark{View: 3, LogView: 2, Op: 1}
	store.Store(stored)
	f.Add(bytes.Clone(store.memory))
	f.Fuzz(func(t *testing.T, content []byte) {
		clear(store.memory[copy(store.memory, content):])
		if watermark, exists := store.Load(); exists && watermark != stored {
			t.Fatalf("a corrupt file yields watermark %+v", watermark)
		}
		store.Store(stored)
		if watermark, _ := store.Load(); watermark != stored {
			t.Fatalf("watermark is %+v, expected %+v", watermark, stored)
		}
	})
}
