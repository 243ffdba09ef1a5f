package changestream

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

func TestFilterWriterKeepsTheIndexesOfSelectedChanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys := slices.Repeat(rapid.SliceOf(rapid.Byte()).Draw(t, "keys"), rapid.IntRange(1, 100).Draw(t, "repeats"))
		keyLimit, hasResults := rapid.Byte().Draw(t, "keyLimit"), rapid.Bool().Draw(t, "hasResults")
		var encoder Encoder
		var blocks []byte
		var expectedIndexes, actualIndexes []int
		encoder.Begin(Header{Op: 7})
		for index, key := range keys {
			var result []byte
			if hasResults {
				result = bytes.Repeat([]byte{key}, multibatch.ResultSize)
			}
			blocks = encoder.AppendRecords(blocks, bytes.Repeat([]byte{key}, multibatch.EventSize), result)
			if key <= keyLimit {
				expectedIndexes = append(expectedIndexes, index)
			}
		}
		var output bytes.Buffer
		writer := FilterWriter{Output: &output, SelectsRecord: func(record *Record) bool {
			return record[0] <= keyLimit
		}}
		if _, err := writer.Write(encoder.Finish(blocks)); err != nil {
			t.Fatal(err)
		}
		var decoder Decoder
		for isLast := false; !isLast; {
			header, err := decoder.Decode(output.Bytes())
			if err != nil {
				t.Fatal(err)
			}
			output.Next(header.Size)
			recordIndex := 0
			for changeIndex := range header.ChangeCount {
				if index := int(header.FirstIndex) + changeIndex; decoder.HasRecord(changeIndex) {
					if decoder.GetRecords()[recordIndex][127] != keys[index] ||
						hasResults && decoder.GetResults()[recordIndex*multibatch.ResultSize] != keys[index] {
						t.Fatalf("change %d does not have the key %d", index, keys[index])
					}
					actualIndexes, recordIndex = append(actualIndexes, index), recordIndex+1
				}
			}
			isLast = header.IsLast
		}
		if !slices.Equal(actualIndexes, expectedIndexes) || output.Len() > 0 {
			t.Fatalf("got the indexes %v and %d more bytes, expected %v", actualIndexes, output.Len(), expectedIndexes)
		}
	})
}
