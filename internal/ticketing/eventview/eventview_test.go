package eventview

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/palomar-seats/packlog/reservation"
)

func TestViewsEqualTheLittleEndianEncoding(t *testing.T) {
	data := make([]byte, 1+2*reservation.EventSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	data = data[1:] // The views need no alignment.
	for name, values := range map[string]any{"events": ViewEvents(data), "results": ViewResults(data)} {
		if encoded, err := binary.Append(nil, binary.LittleEndian, values); err != nil || !bytes.Equal(encoded, data) {
			t.Errorf("%s: encoding = %x, %v; expected %x", name, encoded, err, data)
		}
	}
	if !bytes.Equal(ViewEventBytes(ViewEvents(data)), data) || !bytes.Equal(ViewResultBytes(ViewResults(data)), data) {
		t.Error("the byte views differ from the original bytes")
	}
	if ViewEvents(data[:reservation.EventSize-1]) != nil {
		t.Error("a partial event has a view")
	}
}
