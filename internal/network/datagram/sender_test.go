package datagram

import (
	"bytes"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestBacklogsOfDifferentSendersShareBuffers(t *testing.T) {
	var pool wire.BufferPool
	arrays := map[*byte]bool{}
	for round := range 100 {
		senders := []sender{{pool: &pool, congestionWindow: WindowSize}, {pool: &pool, congestionWindow: WindowSize}}
		for write := range 16 {
			s := &senders[write%2]
			s.appendOutput(bytes.Repeat([]byte{byte(2*round + write%2)}, 600))
			arrays[&s.buffer[0]] = true
		}
		for index := range senders {
			s, expected := &senders[index], bytes.Repeat([]byte{byte(2*round + index)}, 8*600)
			if payload := s.takePayload(len(expected)); !bytes.Equal(payload, expected) {
				t.Fatalf("sender %d has other bytes in round %d than it was given", index, round)
			}
			s.handleAcknowledgement(s.highestOffset)
		}
	}
	if len(arrays) > 8 {
		t.Fatalf("the senders used %d buffers, expected at most 2 of each of 4 sizes", len(arrays))
	}
}
