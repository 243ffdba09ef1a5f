package control

import (
	"bytes"
	"net"
	"reflect"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/tools/checker/history"
)

func getTestShape() history.Shape { return history.Shape{SeatCount: 1, ClientCount: 1, StreamCount: 1} }

func TestMessagesRoundTrip(t *testing.T) {
	messages := []Message{
		{Hello: &Hello{Version: Version, ThreadCount: 2, MaxClientCount: 3}},
		{Chunk: &history.Chunk{Watermark: 5, Requests: []history.Request{}, Events: []history.Event{},
			Incidents: []history.Incident{{Time: 4}}}},
		{Ping: new(time.Duration(0))},
	}
	senderEnd, receiverEnd := net.Pipe()
	sender, receiver := NewConn(senderEnd), NewConn(receiverEnd)
	defer receiver.Close()
	go func() {
		defer sender.Close()
		for _, message := range append(messages, Message{Error: "the reason"}) {
			_ = sender.Send(message) // The receiver detects a failure.
		}
	}()
	for _, expected := range messages {
		if message, err := receiver.Receive(getTestShape); err != nil || !reflect.DeepEqual(message, expected) {
			t.Fatalf("received %+v, %v; expected %+v", message, err, expected)
		}
	}
	if _, err := receiver.Receive(getTestShape); err == nil || err.Error() != "the reason" {
		t.Fatalf("an error message gave %v", err)
	}
}

func FuzzReadMessage(f *testing.F) {
	f.Add([]byte("\x0d\x00\x00\x00{\"done\":true}"))
	f.Add(make([]byte, 36))
	f.Add([]byte("GET / HTTP/1.1\r\n\r\n"))
	f.Fuzz(func(_ *testing.T, data []byte) {
		_, _ = readMessage(bytes.NewReader(data), getTestShape)
	})
}
