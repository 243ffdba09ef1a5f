package clientcore

import (
	"cmp"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const testSessionID = 7

// harness is a Driver that records everything, with a manual clock.
type harness struct {
	t       testing.TB
	session *Session
	now     time.Duration

	connections  []int
	sent         []wire.ClientFrame
	standbySent  []wire.ClientFrame
	completions  []Completion
	extraReplies []wire.ClientReply
	reason       error
}

// recordingLink records the frames of the active connection in sent, and those of others in standbySent.
type recordingLink struct {
	*harness
	connection *Connection
}

func (l recordingLink) Close() {}
func (l recordingLink) Send(frame []byte) {
	if l.session.active == nil || l.session.active == l.connection {
		l.sent = append(l.sent, slices.Clone(frame))
	} else {
		l.standbySent = append(l.standbySent, slices.Clone(frame))
	}
}

func (h *harness) Dial(connection *Connection) Link {
	h.connections = append(h.connections, connection.GetGatewayIndex())
	return recordingLink{h, connection}
}
func (h *harness) OnActivate(Link) {}
func (h *harness) OnComplete(completion Completion) {
	h.completions = append(h.completions, completion)
}
func (h *harness) OnExtraReply(reply wire.ClientReply) {
	h.extraReplies = append(h.extraReplies, reply)
}
func (h *harness) OnStateChange(_ State, reason error) { h.reason = reason }

func newHarness(t testing.TB, config Config, seed uint64) *harness {
	config.GatewayCount = max(config.GatewayCount, 1)
	group, err := NewGroup(config, seed)
	if err != nil {
		t.Fatal(err)
	}
	h := &harness{t: t}
	h.session = group.NewSession(h, [16]byte{1}, 0)
	h.session.Start(0)
	return h
}

func newReadyHarness(t testing.TB, config Config) *harness {
	h := newHarness(t, config, 1)
	h.completeHandshake(0)
	h.sent = nil
	return h
}

func (h *harness) completeHandshake(keepAliveInterval time.Duration) {
	h.session.candidate.OnConnected(h.now)
	h.receive(wire.AppendClientWelcome(nil,
		wire.ClientWelcome{Session: testSessionID, KeepAliveInterval: keepAliveInterval}))
}

func newWelcome() []byte {
	return wire.AppendClientWelcome(nil, wire.ClientWelcome{Session: testSessionID, ClusterID: [16]byte{9}})
}

// getConnection returns the connection that carries the requests, or will.
func (h *harness) getConnection() *Connection { return cmp.Or(h.session.active, h.session.candidate) }

func (h *harness) receive(data []byte) {
	if c := h.getConnection(); c != nil {
		c.Receive(h.now, data)
	}
}

// runNextTimer advances the clock to the next deadline.
func (h *harness) runNextTimer() {
	h.t.Helper()
	deadline := h.session.GetNextDeadline()
	if deadline == NoDeadline {
		h.t.Fatal("no timer is running")
	}
	h.now = max(h.now, deadline)
	h.session.Tick(h.now)
}

func newEvents(sequence uint64) []byte {
	events := make([]byte, multibatch.EventSize*(1+sequence%3))
	binary.LittleEndian.PutUint64(events, sequence)
	return events
}

func (h *harness) submit(count int, deadline time.Duration) {
	h.t.Helper()
	for range count {
		_, err := h.session.Submit(h.now, Request{Events: newEvents(h.session.window.next), Deadline: deadline})
		if err != nil {
			h.t.Fatal(err)
		}
	}
}

func newReply(sequence uint64, status multibatch.Status) wire.ClientReply {
	reply := wire.ClientReply{Sequence: sequence, Status: uint8(status)}
	events := newEvents(sequence)
	if status.HasResults() {
		reply.Results = events[:len(events)/multibatch.EventSize*multibatch.ResultSize]
	}
	reply.Checksum = multibatch.ComputeReplyChecksum(testSessionID, sequence, events, reply.Results)
	return reply
}

func (h *harness) reply(sequence uint64, status multibatch.Status) {
	h.receive(wire.AppendClientReply(nil, newReply(sequence, status)))
}

// expectRequests checks the sequences of the requests sent since the last call and returns them.
func (h *harness) expectRequests(expected ...uint64) []wire.ClientRequest {
	h.t.Helper()
	var requests []wire.ClientRequest
	var sequences []uint64
	for _, frame := range h.sent {
		if frame.GetType() != wire.ClientFrameRequest {
			continue
		}
		request, err := wire.ParseClientRequest(frame)
		if err != nil {
			h.t.Fatal(err)
		}
		requests, sequences = append(requests, request), append(sequences, request.Sequence)
	}
	h.sent = nil
	if !slices.Equal(sequences, expected) {
		h.t.Fatalf("sent sequences are %v, expected %v", sequences, expected)
	}
	return requests
}

func (h *harness) expectOutcomes(expected ...Outcome) {
	h.t.Helper()
	var outcomes []Outcome
	for _, completion := range h.completions {
		outcomes = append(outcomes, completion.Outcome)
	}
	if !slices.Equal(outcomes, expected) {
		h.t.Fatalf("outcomes are %v, expected %v", outcomes, expected)
	}
}
