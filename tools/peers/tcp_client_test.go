package main

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"net"
	"slices"
	"testing"
)

func TestPipelineKeepsItsRequestsInFlightAndReceivesEveryReply(t *testing.T) {
	const inFlightCount, roundCount = 4, 3
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	run := &loadRun{payloadPool: make([]byte, 2*maxPayloadSize), eventSize: eventSize}
	go func() { // The server answers only when it has inFlightCount requests.
		socket, err := listener.Accept()
		if err != nil {
			return
		}
		defer socket.Close()
		var replies []byte
		for position := uint64(1); position <= inFlightCount*roundCount; position++ {
			var size uint32
			checksum := crc32.NewIEEE()
			_ = binary.Read(socket, binary.LittleEndian, &size)
			_, _ = io.CopyN(checksum, socket, int64(size))
			replies = binary.LittleEndian.AppendUint64(replies, position)
			replies = binary.LittleEndian.AppendUint32(replies, checksum.Sum32())
			run.isStopping.Store(position == inFlightCount*roundCount)
			if position%inFlightCount == 0 {
				_, _ = socket.Write(replies)
				replies = nil
			}
		}
	}()
	target, err := dialTCP(t.Context(), listener.Addr().String(), 0, inFlightCount)
	if err != nil {
		t.Fatal(err)
	}
	defer target.close()
	records := make([]workerRecord, inFlightCount)
	if err := run.runPipeline(t.Context(), target.(orderedConnection), 0, records); err != nil {
		t.Fatal(err)
	}
	for index, record := range records {
		first := uint64(index + 1)
		expected := []uint64{first, first + inFlightCount, first + 2*inFlightCount}
		if !slices.Equal(record.positions, expected) || record.rejectionCount != 0 {
			t.Errorf("record %d is %+v, expected the positions %v", index, record, expected)
		}
	}
}
