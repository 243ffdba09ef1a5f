package gateway

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/admission"
)

// harness drives a Gateway with in-memory links and a manual clock. Replica 0 starts as primary.
type harness struct {
	t       testing.TB
	gateway *Gateway
	// otherCores share the uplink of gateway. New clients go to the last one.
	otherCores []*Gateway
	now        time.Duration
	deadline   time.Duration
	clients    []*testClient
	replicas   []*testReplica
}

type testClient struct {
	core                                    *Gateway
	handle                                  *Client
	input                                   []byte
	frames                                  []wire.ClientFrame
	session, lastSequence                   uint64
	isPaused, isBlocked, isClosed, hasInput bool
}

func (c *testClient) Write(frame []byte)   { c.frames = append(c.frames, slices.Clone(frame)) }
func (c *testClient) IsWriteBlocked() bool { return c.isBlocked }
func (c *testClient) PauseReading()        { c.isPaused = true }
func (c *testClient) ResumeReading()       { c.isPaused, c.hasInput = false, true }
func (c *testClient) Close()               { c.isClosed = true }

func (c *testClient) isReadable() bool { return c.hasInput && !c.isPaused && !c.isClosed }

func (c *testClient) send(data []byte) { c.input, c.hasInput = append(c.input, data...), true }

// getLowestUnanswered abandons no request that the window allows to be unanswered.
func (c *testClient) getLowestUnanswered() uint64 {
	return max(c.lastSequence, wire.ClientMaxInFlight) - wire.ClientMaxInFlight + 1
}

// sendRequests sends requestCount requests whose events identify the session and the sequence.
func (c *testClient) sendRequests(requestCount, eventCount int) {
	for range requestCount {
		c.lastSequence++
		c.send(wire.AppendClientRequest(nil, wire.ClientRequest{
			Sequence: c.lastSequence, LowestUnanswered: c.getLowestUnanswered(),
			Events: buildEvents(c.session, c.lastSequence, eventCount),
		}))
	}
}

func (c *testClient) getFrames(frameType wire.ClientFrameType) []wire.ClientFrame {
	return slices.DeleteFunc(slices.Clone(c.frames), func(frame wire.ClientFrame) bool {
		return frame.GetType() != frameType
	})
}

func (c *testClient) getReplyCount() int { return len(c.getFrames(wire.ClientFrameReply)) }

func buildEvents(session, sequence uint64, eventCount int) []byte {
	events := make([]byte, eventCount*multibatch.EventSize)
	for index := range eventCount {
		binary.LittleEndian.PutUint64(events[index*multibatch.EventSize:], session^sequence<<8^uint64(index))
	}
	return events
}

// copyEventPrefixes makes each result the first bytes of its event.
func copyEventPrefixes(events, results []byte) {
	for index := range len(events) / multibatch.EventSize {
		copy(results[index*multibatch.ResultSize:][:multibatch.ResultSize], events[index*multibatch.EventSize:])
	}
}

type testReplica struct {
	status        wire.GatewayStatus
	pending       []byte
	messages      []wire.PackMessage // received and not yet answered
	bufferedCount int
	receivedCount uint64
	dropsPacks    bool
	isSilent      bool
	isClosed      bool
}

func (r *testReplica) Write(data []byte)         { r.pending = append(r.pending, data...) }
func (r *testReplica) GetBufferedByteCount() int { return r.bufferedCount }
func (r *testReplica) Close()                    { r.isClosed = true }

func (r *testReplica) Flush() {
	if frame, _, _ := wire.ParseLinkFrame(r.pending); frame.Type == wire.LinkFrameHello {
		r.receivedCount = 0
	} else if frame.Type == wire.LinkFramePack && !r.dropsPacks {
		r.receivedCount++
		message, _ := wire.ParsePackMessage(frame.Payload)
		r.messages = append(r.messages, message)
	}
	r.pending = nil
}

func newHarness(t testing.TB, options Options) *harness {
	options.GatewayID = 99
	options.Admission = admission.New()
	h := &harness{t: t, now: time.Second}
	uplink, err := NewUplink(options, h.now, nil)
	require.NoError(h.t, err)
	h.gateway = uplink.AddCore(nil)
	for index := range 3 {
		h.replicas = append(h.replicas, &testReplica{})
		h.gateway.uplink.AddReplicaLink(h.now, index, h.replicas[index])
		h.setStatus(index, wire.GatewayStatus{IsPrimary: index == 0, WindowBytes: 1 << 20})
	}
	return h
}

func requireEqual[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func (h *harness) setStatus(replicaIndex int, status wire.GatewayStatus) {
	status.ReceivedPackCount = h.replicas[replicaIndex].receivedCount
	h.replicas[replicaIndex].status = status
	_, err := h.gateway.uplink.HandleReplicaData(h.now, replicaIndex, wire.AppendGatewayStatus(nil, status))
	require.NoError(h.t, err)
}

// poll delivers client input and polls until the gateway has nothing to do at the current time.
func (h *harness) poll() {
	for hasWork := true; hasWork; {
		for _, client := range h.clients {
			if client.isReadable() {
				client.hasInput = false
				client.input = client.input[client.core.HandleClientData(h.now, client.handle, client.input):]
			}
		}
		for _, core := range h.otherCores {
			core.Poll(h.now)
		}
		h.deadline = h.gateway.PollWithUplink(h.now)
		hasWork = h.deadline <= h.now || slices.ContainsFunc(h.clients, (*testClient).isReadable)
	}
}

// advance moves the clock in steps of 10 ms, with a heartbeat from each replica that is not silent.
func (h *harness) advance(duration time.Duration) {
	for end := h.now + duration; h.now < end; {
		h.now = min(h.now+10*time.Millisecond, end)
		for index, replica := range h.replicas {
			if !replica.isSilent {
				h.setStatus(index, replica.status)
			}
		}
		h.poll()
	}
}

// buildResultFrame answers pack. rewrite, if not nil, may change each reply.
func (h *harness) buildResultFrame(pack []byte, rewrite func(*multibatch.Reply)) []byte {
	require.NoError(h.t, multibatch.VerifyPack(pack))
	replica := NullReplica{FillResults: copyEventPrefixes}
	header, batches, err := replica.decoder.Decode(pack)
	require.NoError(h.t, err)
	for index := range batches {
		reply := replica.answerBatch(&batches[index])
		if rewrite != nil {
			rewrite(&reply)
		}
		replica.builder.Add(reply)
	}
	resultPack := replica.builder.Finish(header.ID, true)
	return append(wire.AppendLinkFrameHeader(nil, wire.LinkFrameResult, len(resultPack)), resultPack...)
}

// answerOldestPack answers the oldest pack that the replica has received.
func (h *harness) answerOldestPack(replicaIndex int, rewrite func(*multibatch.Reply)) {
	replica := h.replicas[replicaIndex]
	pack := replica.messages[0].Pack
	replica.messages = replica.messages[1:]
	_, err := h.gateway.uplink.HandleReplicaData(h.now, replicaIndex, h.buildResultFrame(pack, rewrite))
	require.NoError(h.t, err)
	h.poll()
}

func (h *harness) answerAllPacks(replicaIndex int) {
	for h.poll(); len(h.replicas[replicaIndex].messages) > 0; {
		h.answerOldestPack(replicaIndex, nil)
	}
}

func (h *harness) addClient() *testClient {
	client := &testClient{core: h.gateway.uplink.cores[len(h.otherCores)]}
	client.handle = client.core.AddClient(h.now, client, false)
	h.clients = append(h.clients, client)
	return client
}

func (h *harness) sendHello(token string) *testClient {
	client := h.addClient()
	hello := wire.ClientHello{Token: []byte(token)}
	binary.LittleEndian.PutUint64(hello.Secret[:], uint64(len(h.clients)))
	client.send(wire.AppendClientHello(nil, hello))
	h.poll()
	return client
}

// openSession returns a client that has received its welcome.
func (h *harness) openSession(token string) *testClient {
	client := h.sendHello(token)
	h.answerAllPacks(0)
	welcome, err := wire.ParseClientWelcome(client.frames[0])
	require.NoError(h.t, err)
	client.session, client.frames = welcome.Session, nil
	return client
}

// requireOwnReplies checks that each request has exactly one reply, in order, with its own results.
func (h *harness) requireOwnReplies(client *testClient) {
	h.t.Helper()
	frames := client.getFrames(wire.ClientFrameReply)
	requireEqual(h.t, "reply count", uint64(len(frames)), client.lastSequence)
	for index, frame := range frames {
		reply, err := wire.ParseClientReply(frame)
		require.NoError(h.t, err)
		requireEqual(h.t, "reply sequence", reply.Sequence, uint64(index+1))
		events := buildEvents(client.session, reply.Sequence, len(reply.Results)/multibatch.ResultSize)
		requireEqual(h.t, "reply checksum", reply.Checksum,
			multibatch.ComputeReplyChecksum(client.session, reply.Sequence, events, reply.Results))
	}
}

func (h *harness) requireFailure(client *testClient, expectedCode wire.ClientErrorCode) {
	h.t.Helper()
	requireEqual(h.t, "isClosed", client.isClosed, true)
	clientError, err := wire.ParseClientError(client.frames[len(client.frames)-1])
	require.NoError(h.t, err)
	requireEqual(h.t, "error code", clientError.Code, expectedCode)
}
