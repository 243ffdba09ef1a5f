package wire

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

func newSamplePrepare() *Prepare {
	builder := multibatch.NewPackBuilder(multibatch.MaxPackSize)
	var packs [][]byte
	for sequence := range uint64(2) {
		builder.TryAdd(multibatch.Batch{Kind: multibatch.KindQuery, Events: make([]byte, multibatch.EventSize)})
		packs = append(packs, builder.Finish(multibatch.PackID{Gateway: 7, Sequence: sequence + 1}, sequence == 0))
	}
	return NewPrepare(PrepareHeader{Parent: Checksum{1}, View: 2, Op: 3, Commit: 1, Timestamp: 4, Offset: 5,
		Flags: PrepareCheckpoint}, packs)
}

// encodePeerMessage returns the payload of the message's frame.
func encodePeerMessage(message *PeerMessage) []byte {
	frame := AppendPeerMessageHeader(nil, message)
	for payload := range message.GetPayloads {
		frame = append(frame, payload...)
	}
	return frame[LinkFrameHeaderSize:]
}

// checkRoundTrip requires that whatever parse accepts is parsed to the same value after encode.
func checkRoundTrip[T any](t *testing.T, data []byte, parse func([]byte) (T, error), encode func(T) []byte) {
	t.Helper()
	value, err := parse(data)
	if err != nil {
		return
	}
	if again, err := parse(encode(value)); err != nil || !reflect.DeepEqual(again, value) {
		t.Fatalf("value %+v is parsed as %+v after encoding, error %v", value, again, err)
	}
}

func TestPeerMessageKeepsEveryField(t *testing.T) {
	expected := &PeerMessage{
		Type: PeerChunks, Sender: 5, Nonce: 1, First: 2, Last: 3, Body: []byte{4},
		ReplicaState: ReplicaState{
			Status: StatusNormal, Flags: StateWatermark, LivePeerMask: 5,
			Incarnation: 6, Sequence: 7, View: 8, Commit: 9,
			OldestOp:       10,
			ExecutedOffset: 11, Clock: -12, Head: Position{13, 14, Checksum{15}},
			Durable:          Position{16, 17, Checksum{18}},
			Lost:             Position{19, 20, Checksum{21}},
			Checkpoint:       CheckpointSummary{22, 23, Checksum{24}, true},
			CheckpointReport: CheckpointReport{29, Checksum{30}, 31, true, true},
			SealWitnessMask:  25, HistoryID: HistoryID{26}, CommitView: 27, CommitChecksum: Checksum{28},
		},
	}
	actual, err := ParsePeerMessage(encodePeerMessage(expected))
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("parsed %+v with error %v, expected %+v", actual, err, expected)
	}
}

func TestParsePrepareDetectsEveryBitFlipAndTruncation(t *testing.T) {
	data := newSamplePrepare().Bytes
	for bit := range 8 * len(data) {
		flipped := slices.Clone(data)
		flipped[bit/8] ^= 1 << (bit % 8)
		if _, err := ParsePrepare(flipped); err == nil {
			t.Fatalf("a prepare with bit %d flipped is accepted", bit)
		}
		if _, err := ParsePrepare(data[:bit/8]); err == nil {
			t.Fatalf("the first %d bytes of a prepare are accepted", bit/8)
		}
	}
}

func FuzzParsePeerMessage(f *testing.F) {
	state := ReplicaState{Status: StatusNormal, View: 2}
	f.Add(encodePeerMessage(&PeerMessage{Type: PeerRepairResponse, ReplicaState: state,
		Prepares: []*Prepare{newSamplePrepare(), newSamplePrepare()}}))
	f.Add(encodePeerMessage(&PeerMessage{Type: PeerChunks, ReplicaState: state,
		Body: AppendChunk(AppendChunk(nil, []byte("chunk")), nil)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		checkRoundTrip(t, data, ParsePeerMessage, encodePeerMessage)
		var indexes, chunks []byte
		for _, index := range ParseIndexes(data) {
			indexes = AppendIndex(indexes, index)
		}
		for _, chunk := range ParseChunks(data) {
			chunks = AppendChunk(chunks, chunk)
		}
		if !bytes.HasPrefix(data, indexes) || !bytes.HasPrefix(data, chunks) {
			t.Fatalf("indexes %x or chunks %x are no prefix of the body %x", indexes, chunks, data)
		}
	})
}

func FuzzParseLinkFrame(f *testing.F) {
	f.Add(AppendLinkHello(nil,
		LinkHello{ClusterID: ClusterID{1}, ConfigurationHash: 2, Sender: 3, Kind: LinkBulk, Target: 4}))
	f.Add(AppendGatewayStatus(nil, GatewayStatus{View: 1, WindowBytes: 2, IsPrimary: true}))
	f.Add(append(AppendPackMessageHeader(nil, PackMessage{FanOutMask: 6, Pack: []byte("pack")}), "pack"...))
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, size, err := ParseLinkFrame(data)
		if err != nil || size == 0 {
			return
		}
		if size > min(len(data), MaxLinkFrameSize) || !bytes.Equal(frame.Payload, data[LinkFrameHeaderSize:size]) {
			t.Fatalf("frame of size %d in %d bytes has a payload of %d bytes", size, len(data), len(frame.Payload))
		}
		checkRoundTrip(t, frame.Payload, ParseLinkHello, func(hello LinkHello) []byte {
			return AppendLinkHello(nil, hello)[LinkFrameHeaderSize:]
		})
		checkRoundTrip(t, frame.Payload, ParseGatewayStatus, func(status GatewayStatus) []byte {
			return AppendGatewayStatus(nil, status)[LinkFrameHeaderSize:]
		})
		checkRoundTrip(t, frame.Payload, ParsePackMessage, func(message PackMessage) []byte {
			return append(AppendPackMessageHeader(nil, message), message.Pack...)[LinkFrameHeaderSize:]
		})
	})
}

func FuzzParsePrepare(f *testing.F) {
	f.Add(newSamplePrepare().Bytes)
	f.Fuzz(func(t *testing.T, data []byte) {
		checkRoundTrip(t, data, ParsePrepare, func(prepare *Prepare) []byte { return prepare.Bytes })
		header, err := ParsePrepareHeader(data)
		if err != nil || header.Op == 0 || len(data) > MaxPrepareSize {
			return
		}
		// A new checksum lets the mutated header and body past the verification.
		prepare, err := ParsePrepare(NewPrepare(header, [][]byte{data[PrepareHeaderSize:]}).Bytes)
		if err != nil {
			t.Fatal(err)
		}
		var packs []byte
		for _, pack := range prepare.Packs() {
			packs = append(packs, pack...)
		}
		if !bytes.HasPrefix(data[PrepareHeaderSize:], packs) {
			t.Fatalf("packs %x are no prefix of the body of %x", packs, data)
		}
	})
}

func FuzzParseCompactPrepare(f *testing.F) {
	for referenceMask := range 4 {
		f.Add(EncodeCompactPrepare(newSamplePrepare(), func(packIndex int) bool {
			return referenceMask>>packIndex&1 != 0
		}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_, entries, err := ParseCompactPrepare(data)
		if err != nil {
			return
		}
		size := PrepareHeaderSize
		for _, entry := range entries {
			size += 1 + len(entry.Pack)
			if entry.Pack == nil {
				size += entryReferenceSize
			}
		}
		if size != len(data) {
			t.Fatalf("the %d entries cover %d of %d bytes", len(entries), size, len(data))
		}
	})
}

// A manifest travels in one frame, and limits.idempotency_key_bytes alone allows 64 GiB of state.
func TestLinkFrameHoldsTheManifestOfALargeState(t *testing.T) {
	const stateSize, minChunkSize, chunkEntrySize = 128 << 30, 32 << 10, 32
	header := AppendLinkFrameHeader(nil, LinkFramePeer, peerHeaderSize+stateSize/minChunkSize*chunkEntrySize)
	if _, _, err := ParseLinkFrame(header); err != nil {
		t.Fatal(err)
	}
}
