package gateway

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

type testSocket struct {
	testClient
	hasPartialRecord, isDatagram bool
}

func (s *testSocket) HasPartialRecord() bool { return s.hasPartialRecord }
func (s *testSocket) IsDatagram() bool       { return s.isDatagram }

func (h *harness) connectSocket(socket *testSocket, isOverLimit bool) *testClient {
	socket.core, socket.handle = h.gateway, h.gateway.AddClient(h.now, socket, isOverLimit)
	h.clients = append(h.clients, &socket.testClient)
	socket.send(wire.AppendClientHello(nil, wire.ClientHello{Secret: [16]byte{byte(len(h.clients))}}))
	h.answerAllPacks(0)
	return &socket.testClient
}

func TestOnlyAStallInsideATLSRecordIsClosed(t *testing.T) {
	h := newHarness(t, Options{StallTimeout: time.Second})
	stalled := h.connectSocket(&testSocket{hasPartialRecord: true}, false)
	busy, idle := h.connectSocket(&testSocket{hasPartialRecord: true}, false), h.connectSocket(&testSocket{}, false)
	for range 4 {
		busy.send(wire.AppendClientPing(nil, wire.ClientPing{}))
		h.advance(time.Second / 2)
	}
	h.requireFailure(stalled, wire.ClientErrorTimeout)
	requireEqual(t, "isClosed of the other clients", busy.isClosed || idle.isClosed, false)
}

func TestTCPLimitRefusesNoDatagramClient(t *testing.T) {
	h := newHarness(t, Options{CountExcessConnections: func() int { return 1 }})
	requireEqual(t, "isClosed", h.connectSocket(&testSocket{isDatagram: true}, true).isClosed, false)
	h.requireFailure(h.connectSocket(&testSocket{}, true), wire.ClientErrorTooManyConnections)
}

func TestConnectionLimitCountsTheWorkingConnectionsAtTheHello(t *testing.T) {
	excessCount := 0
	h := newHarness(t, Options{CountExcessConnections: func() int { return excessCount }})
	requireEqual(t, "isClosed after others have closed", h.connectSocket(&testSocket{}, true).isClosed, false)
	standby := h.connectClient(wire.ClientHello{IsStandby: true}, false)
	excessCount = 1
	requireEqual(t, "isClosed beside a standby", h.connectSocket(&testSocket{}, true).isClosed, false)
	h.gateway.RemoveClient(standby.handle)
	h.requireFailure(h.connectSocket(&testSocket{}, true), wire.ClientErrorTooManyConnections)
}
