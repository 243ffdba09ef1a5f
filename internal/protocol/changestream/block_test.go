package changestream

import (
	"encoding/binary"
	"testing"

	"github.com/zeebo/xxh3"
)

func buildRecord(index int) Record {
	return Record{0: 1, 4: byte(index), 5: byte(index >> 8), 127: byte(index / 3)}
}

func encodeChanges(count int) []byte {
	var encoder Encoder
	var data []byte
	encoder.Begin(Header{ClusterID: [16]byte{15: 1}, Op: 7, Timestamp: 9})
	for index := range count {
		var record *Record
		data, record = encoder.AppendRecord(data)
		*record = buildRecord(index)
	}
	return encoder.Finish(data)
}

func TestRoundTripAcrossBlocks(t *testing.T) {
	for _, count := range []int{0, 1, MaxChangeCount, MaxChangeCount + 1, 3*MaxChangeCount + 5} {
		var decoder Decoder
		decodedCount := 0
		for data := encodeChanges(count); len(data) > 0; {
			header, err := decoder.Decode(data)
			if err != nil {
				t.Fatal(err)
			}
			data = data[header.Size:]
			if header.Op != 7 || header.Timestamp != 9 || header.ClusterID[15] != 1 ||
				int(header.FirstIndex) != decodedCount || header.IsLast != (len(data) == 0) {
				t.Fatalf("%d changes: unexpected header %+v", count, header)
			}
			for _, record := range decoder.GetRecords() {
				if record != buildRecord(decodedCount) {
					t.Fatalf("%d changes: change %d differs", count, decodedCount)
				}
				decodedCount++
			}
		}
		if decodedCount != count {
			t.Fatalf("decoded %d changes, expected %d", decodedCount, count)
		}
	}
}

func TestEveryBitFlipIsDetected(t *testing.T) {
	data := encodeChanges(3)
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		if _, err := ParseBlock(data); err == nil {
			t.Fatalf("flipping bit %d passes", bit)
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
}

// FuzzDecode repairs the checksum, so that mutations reach the body's decoder.
func FuzzDecode(f *testing.F) {
	f.Add(encodeChanges(5))
	f.Fuzz(func(t *testing.T, data []byte) {
		if header, err := ParseHeader(data); err == nil && header.Size <= len(data) {
			data = append([]byte(nil), data...)
			binary.LittleEndian.PutUint64(data, xxh3.Hash(data[checksumSize:header.Size]))
		}
		var decoder Decoder
		header, _ := decoder.Decode(data)
		if count := len(decoder.GetRecords()); count != header.ChangeCount {
			t.Fatalf("decoded %d records, expected %d", count, header.ChangeCount)
		}
	})
}
