package gateway

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// testAuthenticator accepts a role's name as its token.
type testAuthenticator struct {
	revokedRole credentials.Role
	generation  uint64
}

func (a *testAuthenticator) Authenticate(token []byte) (credentials.Principal, error) {
	role, err := credentials.ParseRole(string(token))
	return credentials.Principal{Name: string(token), Role: role}, err
}

func (a *testAuthenticator) IsValid(principal credentials.Principal) bool {
	return principal.Role != a.revokedRole
}

func (a *testAuthenticator) GetGeneration() uint64 { return a.generation }

func TestMalformedFramesHarmOnlyTheirSender(t *testing.T) {
	events := buildEvents(1, 1, 1)
	for name, data := range map[string][]byte{
		"no events": wire.AppendClientRequest(nil, wire.ClientRequest{Sequence: 1, LowestUnanswered: 1}),
		"partial event": wire.AppendClientRequest(nil,
			wire.ClientRequest{Sequence: 1, LowestUnanswered: 1, Events: events[:100]}),
		"too many events": wire.AppendClientRequest(nil,
			wire.ClientRequest{Sequence: 1, LowestUnanswered: 1, Events: buildEvents(1, 1, 65)}),
		"huge sequence": wire.AppendClientRequest(nil,
			wire.ClientRequest{Sequence: math.MaxUint64, LowestUnanswered: math.MaxUint64, Events: events}),
		"second hello": wire.AppendClientHello(nil, wire.ClientHello{}),
		"reply":        wire.AppendClientReply(nil, wire.ClientReply{}),
		"HTTP":         []byte("GET / HTTP/1.1\r\n\r\n"),
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, Options{})
			before, offender, after := h.openSession(""), h.openSession(""), h.openSession("")
			for _, client := range h.clients {
				client.sendRequests(3, 2)
			}
			offender.send(data)
			h.answerAllPacks(0)
			h.requireFailure(offender, wire.ClientErrorMalformed)
			h.requireOwnReplies(before)
			h.requireOwnReplies(after)
		})
	}
}

func TestHelloIsCheckedBeforeAnythingIsPacked(t *testing.T) {
	otherVersion := wire.AppendClientHello(nil, wire.ClientHello{})
	otherVersion[12]++
	oversized := wire.AppendClientHello(nil, wire.ClientHello{Token: make([]byte, 4000)})[:1000]
	request := wire.AppendClientRequest(nil,
		wire.ClientRequest{Sequence: 1, LowestUnanswered: 1, Events: buildEvents(1, 1, 1)})
	h := newHarness(t, Options{Authenticator: &testAuthenticator{}})
	for _, testCase := range []struct {
		data         []byte
		expectedCode wire.ClientErrorCode
	}{
		{otherVersion, wire.ClientErrorVersion},
		{oversized, wire.ClientErrorMalformed},
		{request, wire.ClientErrorMalformed},
		{wire.AppendClientHello(nil, wire.ClientHello{ClusterID: [16]byte{1}}), wire.ClientErrorWrongCluster},
		{wire.AppendClientHello(nil, wire.ClientHello{Application: "counter"}), wire.ClientErrorWrongCluster},
		{wire.AppendClientHello(nil, wire.ClientHello{Token: []byte("unknown")}), wire.ClientErrorUnauthenticated},
		{wire.AppendClientHello(nil, wire.ClientHello{Token: []byte("consumer")}), wire.ClientErrorForbidden},
		{wire.AppendClientHello(nil, wire.ClientHello{Token: []byte("sales")}), wire.ClientErrorMalformed},
	} {
		client := h.addClient()
		client.send(testCase.data)
		h.poll()
		h.requireFailure(client, testCase.expectedCode)
	}
	requireEqual(t, "packed request count", h.gateway.GetStatistics().RequestCount, 0)
}

func TestGatewayStampsSessionAndPrivilegeAndEnforcesRevocation(t *testing.T) {
	authenticator := &testAuthenticator{}
	h := newHarness(t, Options{Authenticator: authenticator})
	sales, admin := h.openSession("sales"), h.openSession("admin")
	sales.sendRequests(1, 1)
	admin.sendRequests(1, 1)
	h.poll()
	var decoder multibatch.PackDecoder
	_, batches, err := decoder.Decode(h.replicas[0].messages[0].Pack)
	require.NoError(h.t, err)
	for index, client := range h.clients {
		requireEqual(t, "session", batches[index].Session, client.session)
		requireEqual(t, "privileged", batches[index].Privileged, client == admin)
	}
	authenticator.revokedRole, authenticator.generation = credentials.RoleSales, 1
	h.advance(500 * time.Millisecond)
	h.answerAllPacks(0)
	h.requireFailure(sales, wire.ClientErrorUnauthenticated)
	h.requireOwnReplies(admin)
}

func TestSessionLifecycle(t *testing.T) {
	h := newHarness(t, Options{})
	failWith := func(status multibatch.Status) {
		h.answerOldestPack(0, func(reply *multibatch.Reply) { *reply = multibatch.Reply{Status: status} })
	}
	client := h.sendHello("")
	failWith(multibatch.StatusTableFull)
	h.requireFailure(client, wire.ClientErrorSessionTableFull)

	client = h.openSession("")
	client.send(bytes.Repeat(wire.AppendClientPing(nil, wire.ClientPing{RefreshSession: true}), 10))
	requestCount := h.gateway.GetStatistics().RequestCount
	h.poll()
	requireEqual(t, "logged refresh count", h.gateway.GetStatistics().RequestCount-requestCount, 1)
	failWith(multibatch.StatusUnknownSession)
	h.requireFailure(client, wire.ClientErrorSessionExpired)

	client = h.openSession("")
	client.send(wire.AppendClientClose(nil))
	h.answerAllPacks(0)
	requireEqual(t, "close frame count", len(client.getFrames(wire.ClientFrameClose)), 1)
	requireEqual(t, "connection count", h.gateway.GetStatistics().ConnectionCount, 0)
}

func TestNonReaderIsPausedThenDisconnected(t *testing.T) {
	h := newHarness(t, Options{StallTimeout: time.Second})
	nonReader, slowReader, normal := h.openSession(""), h.openSession(""), h.openSession("")
	nonReader.isBlocked, slowReader.isBlocked = true, true
	for _, client := range h.clients {
		client.sendRequests(wire.ClientMaxInFlight, multibatch.MaxEventCount)
	}
	h.answerAllPacks(0)
	h.requireOwnReplies(normal)
	requireEqual(t, "replies queued for the non-reader", nonReader.getReplyCount(), 0)

	h.advance(700 * time.Millisecond)
	slowReader.isBlocked = false
	h.gateway.HandleClientDrain(slowReader.handle)
	h.answerAllPacks(0)
	h.advance(time.Second)
	h.requireFailure(nonReader, wire.ClientErrorTimeout)
	h.requireOwnReplies(slowReader)
	requireEqual(t, "connection count", h.gateway.GetStatistics().ConnectionCount, 2)
}

func TestInFlightLimitPausesOneClient(t *testing.T) {
	h := newHarness(t, Options{MaxClientInFlightCount: 10})
	client := h.openSession("")
	client.sendRequests(100, 1)
	h.poll()
	requireEqual(t, "packed request count", h.gateway.GetStatistics().RequestCount, 1+10)
	h.answerAllPacks(0)
	h.requireOwnReplies(client)
}

func TestSilentAndStalledConnectionsTimeOut(t *testing.T) {
	h := newHarness(t, Options{HelloTimeout: time.Second, StallTimeout: time.Second,
		SessionIdleTimeout: 5 * time.Second})
	idle, truncating, slowWriter, silent := h.openSession(""), h.openSession(""), h.openSession(""), h.addClient()
	truncating.sendRequests(1, 1)
	truncating.input = truncating.input[:50]
	slowWriter.sendRequests(10, 1)
	data := slowWriter.input
	for slowWriter.input = nil; len(data) > 0; data = data[min(len(data), 70):] {
		slowWriter.send(data[:min(len(data), 70)])
		h.advance(100 * time.Millisecond)
		h.answerAllPacks(0)
	}
	h.requireOwnReplies(slowWriter)
	h.requireFailure(silent, wire.ClientErrorTimeout)
	h.requireFailure(truncating, wire.ClientErrorTimeout)
	requireEqual(t, "idle client isClosed", idle.isClosed, false)
	h.advance(4 * time.Second)
	h.requireFailure(idle, wire.ClientErrorTimeout)
}

func TestUnauthenticatedConnectionsAreBounded(t *testing.T) {
	h := newHarness(t, Options{MaxUnauthenticatedCount: 2})
	oldest := h.addClient()
	for range 10 {
		h.openSession("")
	}
	second := h.addClient()
	h.advance(3 * time.Second) // The default connect timeout of a client.
	h.requireFailure(h.addClient(), wire.ClientErrorTooManyConnections)
	h.advance(time.Second)
	h.openSession("")
	h.requireFailure(oldest, wire.ClientErrorTooManyConnections)
	requireEqual(t, "second connection isClosed", second.isClosed, false)
}

func TestHeartbeatsTellBusyFromCutOff(t *testing.T) {
	h := newHarness(t, Options{MaxPackSize: 16 << 10, MaxQueueSize: 16 << 10, MaxWindowSize: 1})
	client := h.openSession("")
	client.sendRequests(64, 8)
	getOutage := func() time.Duration {
		client.frames = nil
		h.advance(wire.ClientHeartbeatInterval)
		pongs := client.getFrames(wire.ClientFramePong)
		pong, err := wire.ParseClientPong(pongs[len(pongs)-1])
		require.NoError(h.t, err)
		return pong.PrimaryOutage
	}
	requireEqual(t, "outage of a busy gateway", getOutage(), 0)
	h.replicas[0].isSilent = true
	getOutage()
	if outage := getOutage(); outage < wire.ClientHeartbeatInterval {
		t.Fatalf("outage is %s, expected at least %s", outage, wire.ClientHeartbeatInterval)
	}
}

func TestDrainAnswersAcceptedRequestsFirst(t *testing.T) {
	h := newHarness(t, Options{})
	idle, busy := h.openSession(""), h.openSession("")
	busy.sendRequests(5, 1)
	h.poll()
	h.gateway.BeginDrain()
	h.requireFailure(idle, wire.ClientErrorShuttingDown)
	requireEqual(t, "IsDrained with requests in flight", h.gateway.IsDrained(), false)
	h.answerAllPacks(0)
	h.requireOwnReplies(busy)
	h.requireFailure(busy, wire.ClientErrorShuttingDown)
	requireEqual(t, "IsDrained", h.gateway.IsDrained(), true)
}

func FuzzClientData(f *testing.F) {
	f.Add(wire.AppendClientRequest(nil,
		wire.ClientRequest{Sequence: 1, LowestUnanswered: 1, Events: buildEvents(1, 1, 2)}))
	f.Add(wire.AppendClientClose(wire.AppendClientPing(wire.AppendClientHello(nil,
		wire.ClientHello{Secret: [16]byte{1}}), wire.ClientPing{RefreshSession: true})))
	f.Fuzz(func(t *testing.T, data []byte) {
		h := newHarness(t, Options{MaxPackSize: 1 << 10})
		normal := h.openSession("")
		h.openSession("").send(data)
		h.addClient().send(data)
		normal.sendRequests(2, 2)
		h.answerAllPacks(0)
		h.requireOwnReplies(normal)
	})
}

func FuzzReplicaData(f *testing.F) {
	f.Add(wire.AppendGatewayStatus(nil, wire.GatewayStatus{View: 1, IsPrimary: true}))
	f.Add(binary.LittleEndian.AppendUint64(wire.AppendLinkFrameHeader(nil, wire.LinkFrameResult, 8), 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		h := newHarness(t, Options{})
		h.sendHello("")
		if consumedCount, _ := h.gateway.uplink.HandleReplicaData(h.now, 1, data); consumedCount > len(data) {
			t.Fatalf("consumed %d of %d bytes", consumedCount, len(data))
		}
		h.poll()
	})
}
