package multibatch

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

var testPackID = PackID{Gateway: 7, Sequence: 9}

// drawElements returns count elements whose words repeat those of the previous element at a drawn rate.
func drawElements(t *rapid.T, count, elementSize int) []byte {
	random := newRandom(rapid.Uint64().Draw(t, "seed"))
	return generateElements(random, count, elementSize,
		rapid.SampledFrom([]float64{0, 0.3, 0.9, 1}).Draw(t, "changeFraction"))
}

func drawBatch(t *rapid.T) Batch {
	batch := Batch{
		Session:    rapid.Uint64().Draw(t, "session"),
		Sequence:   rapid.Uint64Range(FirstSequence, MaxSequence).Draw(t, "sequence"),
		Kind:       Kind(rapid.IntRange(int(KindRequest), int(KindQuery)).Draw(t, "kind")),
		Privileged: rapid.Bool().Draw(t, "privileged"),
	}
	batch.LowestUnanswered = batch.Sequence
	eventCount := rapid.IntRange(1, MaxEventCount).Draw(t, "eventCount")
	switch batch.Kind {
	case KindRequest:
		batch.LowestUnanswered -= rapid.Uint64Range(0, min(MaxInFlight, batch.Sequence)-1).Draw(t, "distance")
	case KindOpenSession:
		eventCount = 1
	case KindCloseSession:
		eventCount = 0
	default:
	}
	batch.Events = drawElements(t, eventCount, EventSize)
	return batch
}

func areBatchesEqual(a, b Batch) bool {
	return a.Session == b.Session && a.Sequence == b.Sequence && a.LowestUnanswered == b.LowestUnanswered &&
		a.Kind == b.Kind && a.Privileged == b.Privileged && bytes.Equal(a.Events, b.Events)
}

func areRepliesEqual(a, b Reply) bool {
	return a.Status == b.Status && a.Checksum == b.Checksum && bytes.Equal(a.Results, b.Results)
}

func buildPack(batches []Batch, compress bool) []byte {
	builder := NewPackBuilder(MaxPackSize)
	for _, batch := range batches {
		builder.TryAdd(batch)
	}
	return builder.Finish(testPackID, compress)
}

func buildResultPack(replies []Reply, compress bool) []byte {
	var builder ResultBuilder
	for _, reply := range replies {
		builder.Add(reply)
	}
	return builder.Finish(testPackID, compress)
}

func newSampleBatches() []Batch {
	random := newRandom(1)
	return []Batch{
		{Session: 1, Sequence: 5, LowestUnanswered: 3, Kind: KindRequest,
			Events: generateElements(random, 3, EventSize, 0.3)},
		NewOpenSessionBatch(0, [SecretSize]byte{1}),
		{Session: 1, Kind: KindCloseSession},
		NewKeyedBatch("scope", "key", generateElements(random, 2, EventSize, 0.3)),
	}
}

func TestPacksRoundTripWithinTheSizeLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		batches := rapid.SliceOfN(rapid.Custom(drawBatch), 1, 40).Draw(t, "batches")
		sizeLimit := rapid.IntRange(MinPackSizeLimit, 8*MinPackSizeLimit).Draw(t, "sizeLimit")
		builder := NewPackBuilder(sizeLimit)
		var decoder PackDecoder
		var decoded []Batch
		finishPack := func() {
			rawSize, batchCount := builder.GetRawSize(), builder.GetBatchCount()
			pack := builder.Finish(testPackID, rapid.Bool().Draw(t, "compress"))
			if err := VerifyPack(pack); err != nil {
				t.Fatal(err)
			}
			header, packBatches, err := decoder.Decode(pack)
			if err != nil || header.ID != testPackID || header.Size != len(pack) || header.RawSize != rawSize ||
				header.BatchCount != batchCount || len(pack) > rawSize || rawSize > sizeLimit {
				t.Fatalf("header %+v, error %v for %d bytes, raw size %d, limit %d", header, err, len(pack), rawSize,
					sizeLimit)
			}
			for _, batch := range packBatches {
				batch.Events = bytes.Clone(batch.Events)
				decoded = append(decoded, batch)
			}
		}
		for _, batch := range batches {
			for !builder.TryAdd(batch) {
				finishPack()
			}
		}
		finishPack()
		if !slices.EqualFunc(decoded, batches, areBatchesEqual) {
			t.Fatal("decoded batches differ from the added batches")
		}
	})
}

func TestResultPacksRoundTrip(t *testing.T) {
	var decoder ResultDecoder
	rapid.Check(t, func(t *rapid.T) {
		replies := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Reply {
			reply := Reply{Status: Status(rapid.IntRange(1, int(StatusLimit)-1).Draw(t, "status")),
				Checksum: rapid.Uint64().Draw(t, "checksum")}
			if reply.Status.HasResults() {
				reply.Results = drawElements(t, rapid.IntRange(0, MaxEventCount).Draw(t, "resultCount"), ResultSize)
			}
			return reply
		}), 1, 40).Draw(t, "replies")
		header, decoded, err := decoder.Decode(buildResultPack(replies, rapid.Bool().Draw(t, "compress")))
		if err != nil || header.ID != testPackID || !slices.EqualFunc(decoded, replies, areRepliesEqual) {
			t.Fatalf("decoded replies differ: header %+v, error %v", header, err)
		}
	})
}

func TestVerifyPackDetectsEveryBitFlipAndTruncation(t *testing.T) {
	pack := buildPack(newSampleBatches(), true)
	for bit := range 8 * len(pack) {
		corrupt := bytes.Clone(pack)
		corrupt[bit/8] ^= 1 << (bit % 8)
		if VerifyPack(corrupt) == nil || VerifyPack(pack[:bit/8]) == nil {
			t.Fatalf("VerifyPack accepted a flip of bit %d or a truncation there", bit)
		}
	}
	if _, _, err := new(ResultDecoder).Decode(pack); err == nil {
		t.Fatal("ResultDecoder accepted a pack")
	}
}

func TestMalformedPackYieldsNoBatch(t *testing.T) {
	for name, offsetFromEnd := range map[string]int{"event count": 1, "flags": 2, "kind": 3, "distance": 4} {
		pack := buildPack(newSampleBatches(), true)
		pack[len(pack)-offsetFromEnd] = 0x7f // As flags: an administrator with a channel.
		if _, batches, err := new(PackDecoder).Decode(pack); err == nil || len(batches) != 0 {
			t.Errorf("invalid %s: error %v, %d batches", name, err, len(batches))
		}
	}
}

func TestValidateNamesTheInvalidField(t *testing.T) {
	event := make([]byte, EventSize)
	for _, testCase := range []struct {
		batch    Batch
		expected string
	}{
		{Batch{Events: event}, "kind 0"},
		{Batch{Kind: KindRequest, Events: event}, "sequence 0"},
		{Batch{Kind: KindRequest, Sequence: 1, LowestUnanswered: 2, Events: event}, "unanswered sequence 2"},
		{Batch{Kind: KindRequest, Sequence: 65, LowestUnanswered: 1, Events: event}, "sequence 65"},
		{Batch{Kind: KindRequest, Sequence: 1 << 63, LowestUnanswered: 1 << 63, Events: event}, "2^63"},
		{Batch{Kind: KindQuery}, "0 bytes"},
		{Batch{Kind: KindQuery, Events: make([]byte, EventSize+1)}, "129 bytes"},
		{Batch{Kind: KindKeyedRequest, Events: make([]byte, 65*EventSize)}, "8320 bytes"},
		{Batch{Kind: KindOpenSession, Events: make([]byte, 2*EventSize)}, "256 bytes"},
		{Batch{Kind: KindCloseSession, Events: event}, "128 bytes"},
	} {
		if err := testCase.batch.Validate(); err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("error %v, expected one containing %q", err, testCase.expected)
		}
	}
}

func TestReplyChecksumCoversEveryInput(t *testing.T) {
	a, b := []byte("a"), []byte("b")
	checksums := []uint64{
		ComputeReplyChecksum(1, 2, a, a), ComputeReplyChecksum(2, 1, a, a), ComputeReplyChecksum(3, 2, a, a),
		ComputeReplyChecksum(1, 3, a, a), ComputeReplyChecksum(1, 2, b, a), ComputeReplyChecksum(1, 2, a, b),
	}
	slices.Sort(checksums)
	if distinctCount := len(slices.Compact(checksums)); distinctCount != 6 {
		t.Fatalf("%d distinct checksums, expected 6", distinctCount)
	}
}

func TestKeyedBatchSeparatesScopeFromKey(t *testing.T) {
	if NewKeyedBatch("ab", "c", nil).Session == NewKeyedBatch("a", "bc", nil).Session {
		t.Fatal("different scopes share a key")
	}
}

// resealPack corrects the size and the checksum, so that fuzzed input reaches the decoder.
func resealPack(f *format, data []byte) []byte {
	data = bytes.Clone(data)
	if len(data) >= PackHeaderSize {
		binary.LittleEndian.PutUint32(data[8:], uint32(len(data)))
		if header, err := f.parseHeader(data); err == nil {
			f.writeHeader(data, header)
		}
	}
	return data
}

func FuzzPackDecoder(f *testing.F) {
	f.Add(buildPack(newSampleBatches(), false))
	f.Add(buildPack(newSampleBatches(), true))
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = VerifyPack(data)
		header, batches, err := new(PackDecoder).Decode(resealPack(&packFormat, data))
		if err != nil {
			return
		}
		secondHeader, decoded, err := new(PackDecoder).Decode(buildPack(batches, true))
		if err != nil || secondHeader.RawSize != header.RawSize ||
			!slices.EqualFunc(decoded, batches, areBatchesEqual) {
			t.Fatalf("accepted pack does not round-trip: %v", err)
		}
	})
}

func FuzzResultDecoder(f *testing.F) {
	replies := []Reply{{Status: StatusGap},
		{Status: StatusApplied, Checksum: 1, Results: generateElements(newRandom(1), 5, ResultSize, 0.3)}}
	f.Add(buildResultPack(replies, false))
	f.Add(buildResultPack(replies, true))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = ParseOpenSessionResult(data)
		_, replies, err := new(ResultDecoder).Decode(resealPack(&resultFormat, data))
		if err != nil {
			return
		}
		_, decoded, err := new(ResultDecoder).Decode(buildResultPack(replies, true))
		if err != nil || !slices.EqualFunc(decoded, replies, areRepliesEqual) {
			t.Fatalf("accepted result pack does not round-trip: %v", err)
		}
	})
}
