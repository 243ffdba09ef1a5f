package gateway

import (
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

type clientState uint8

const (
	clientAwaitingHello clientState = iota
	clientOpeningSession
	clientReady
	clientClosingSession
	clientClosed
)

// Client is the gateway's state for one connection. The fields that every request touches come
// first, so that they share cache lines.
type Client struct {
	link    ClientLink
	session uint64
	// frameTime is when the last whole frame arrived, or the connection if there was none.
	frameTime time.Duration
	// silenceTime is when the last frame was sent, or the client began to wait for one.
	silenceTime    time.Duration
	inFlightCount  int32
	inFlightWeight int32 // See computeRequestWeight.
	share          *share
	debtEndTime    time.Duration // See chargeFlow.
	// bulkEndTime is bulkTimeout after the last request in laneBulk.
	bulkEndTime time.Duration
	// nextCharge belongs to the first unconsumed request, or is zero.
	nextCharge charge
	turn       turn
	// backlog is nil unless the gateway has read frames that it has not handled.
	backlog *backlog
	// limitRefusal is nil, or has answered refusedSequence, of which no later copy has arrived.
	limitRefusal *wire.Refusal
	state        clientState
	pauseReasons pauseReason
	// isLinkPaused says that link is not read, and hasUnreadInput that it holds frames for which backlog had no room.
	isLinkPaused, hasUnreadInput bool
	isPrivileged                 bool
	channel                      uint8
	isRefreshing                 bool
	isOverLimit                  bool
	// hasCongestionWindow says that the last request was sheddable.
	hasCongestionWindow bool
	// isStandby is set from a hello or a ping with that flag until the next request.
	isStandby       bool
	acceptsGateways bool
	acceptsTopology bool
	acceptsHistory  bool
	acceptsRefusals bool
	// refusalCount counts the refusals since the last visit of the sweep.
	refusalCount       uint8
	registration       registrationStep
	gatewaysGeneration uint32
	principal          credentials.Principal

	// partialFrameTime and blockedTime are when a frame was first seen incomplete and the socket
	// first seen full, or 0.
	partialFrameTime time.Duration
	blockedTime      time.Duration
	// partialRecordTime is when the sweep first saw the current TLS record incomplete, or 0.
	partialRecordTime time.Duration

	// waitNumber identifies the client's current waiter.
	waitNumber     uint32
	isUrgentWaiter bool
	// abandonmentEndTime follows the last request that the client has abandoned without stating its timeout.
	abandonmentEndTime time.Duration

	index                int // in Gateway.clients
	secret               [multibatch.SecretSize]byte
	refusedSequence      uint64
	credentialGeneration uint64
	// lease counts the connection for principal.
	lease *credentials.Lease
}

// AddClient registers a new connection, before any TLS handshake. With isOverLimit, the client's
// hello is answered with ClientErrorTooManyConnections if the limit is still exceeded.
func (g *Gateway) AddClient(now time.Duration, link ClientLink, isOverLimit bool) *Client {
	g.now = now
	client := &Client{link: link, frameTime: now, silenceTime: now, isOverLimit: isOverLimit, index: len(g.clients)}
	client.share = &g.scheduler.helloShare
	g.clients = append(g.clients, client)
	g.statistics.AcceptedConnectionCount++
	g.trackUnauthenticated(client)
	g.closeIfDrained(client)
	return client
}

// RejectClient closes the connection with ClientErrorUnavailable and the text reason.
func (g *Gateway) RejectClient(client *Client, reason string) {
	if client.state != clientClosed {
		g.failClient(client, wire.ClientErrorUnavailable, reason)
	}
}

// RemoveClient reports that the connection is closed. Its accepted requests are still logged.
func (g *Gateway) RemoveClient(client *Client) {
	if client.state == clientClosed {
		return
	}
	if client.state == clientAwaitingHello {
		g.unauthenticatedCount--
	} else {
		client.share.clientCount--
		g.scheduler.markActive(client.share)
	}
	g.scheduler.releaseReservation(client)
	if client.pauseReasons != 0 {
		g.pausedCount--
	}
	g.unmarkStandby(client)
	g.discardBacklog(client)
	client.lease.Release()
	client.state, client.link = clientClosed, nil
	lastIndex := len(g.clients) - 1
	moved := g.clients[lastIndex]
	g.clients[client.index], moved.index = moved, client.index
	g.clients[lastIndex] = nil
	g.clients = g.clients[:lastIndex]
}

// HandleClientData takes whole frames from the start of data and returns their size. The driver
// presents the rest again when more has arrived or reading is resumed.
func (g *Gateway) HandleClientData(now time.Duration, client *Client, data []byte) (consumedCount int) {
	g.now = now
	// During a turn, data may have waited for it.
	if client.inFlightCount == 0 && client.turn.remainingCost == 0 && client.pauseReasons == 0 {
		client.silenceTime = now
	}
	// The frames of a loop that is far behind may be abandoned too.
	readsAhead := client.backlog != nil || client.state == clientReady && g.readDelays().Input >= minCongestionLoopDelay
	for client.state != clientClosed && consumedCount < len(data) {
		remaining := data[consumedCount:]
		frame, err := wire.SplitClientFrame(remaining)
		switch {
		case readsAhead:
			consumedCount += g.readAhead(client, remaining)
			if client.backlog != nil {
				return consumedCount
			}
			readsAhead = false
		case err != nil:
			g.failClient(client, wire.ClientErrorMalformed, err.Error())
		case frame == nil && client.state == clientAwaitingHello && len(remaining) >= wire.ClientMaxHelloSize:
			g.failClient(client, wire.ClientErrorMalformed,
				fmt.Sprintf("first frame exceeds the hello limit of %d bytes", wire.ClientMaxHelloSize))
		case frame == nil:
			if client.partialFrameTime == 0 && !client.isLinkPaused {
				client.partialFrameTime = now
			}
			return consumedCount
		case g.admitFrame(client, frame):
			consumedCount, client.partialFrameTime = consumedCount+len(frame), 0
			g.handleAdmittedFrame(client, frame)
		case client.pauseReasons == pauseScheduler && client.state == clientReady && g.backlogs.hasRoom():
			readsAhead = true
		default:
			client.setUnreadInput(true)
			return consumedCount
		}
	}
	return len(data)
}

func (g *Gateway) handleAdmittedFrame(client *Client, frame wire.ClientFrame) {
	client.frameTime = g.now
	if err := g.handleFrame(client, frame); err != nil {
		g.failClient(client, wire.ClientErrorMalformed, err.Error())
	}
}

// handleFrame returns an error if the frame is malformed or unexpected.
func (g *Gateway) handleFrame(client *Client, frame wire.ClientFrame) error {
	switch frameType := frame.GetType(); {
	case frameType == wire.ClientFrameRequest && client.state == clientReady:
		return g.handleRequest(client, frame)
	case frameType == wire.ClientFrameHello && client.state == clientAwaitingHello:
		return g.handleHello(client, frame)
	case frameType == wire.ClientFramePing && client.state != clientAwaitingHello:
		return g.handlePing(client, frame)
	case frameType == wire.ClientFrameClose && client.state == clientReady:
		client.state = clientClosingSession
		g.addClientBatch(client, multibatch.Batch{Kind: multibatch.KindCloseSession, Session: client.session})
		return nil
	case frameType == wire.ClientFrameClose && client.state == clientClosingSession:
		return nil
	default:
		return fmt.Errorf("%w: %s is not allowed now; expected a hello, then requests after the welcome, then a close",
			wire.ErrClientFrame, frameType)
	}
}

func (g *Gateway) handleRequest(client *Client, frame wire.ClientFrame) error {
	request, err := wire.ParseClientRequest(frame)
	if err != nil {
		return err
	}
	if refusal := g.frameRefusal; refusal != nil {
		g.frameRefusal = nil
		g.refuseRequest(client, request.Sequence, refusal)
		return nil
	}
	batch := multibatch.Batch{
		Kind:             multibatch.KindRequest,
		Session:          client.session,
		Sequence:         request.Sequence,
		LowestUnanswered: client.backlog.getLowestUnanswered(&request),
		Privileged:       client.isPrivileged,
		Channel:          client.channel,
		Events:           request.Events,
	}
	batch.Limits.IsOwnerOnly = client.principal.GetPolicy().IsOwnerOnly
	if err := g.validateBatch(&batch); err != nil {
		return err
	}
	g.unmarkStandby(client)
	client.hasCongestionWindow = request.Priority.IsSheddable()
	g.addClientBatch(client, batch)
	return nil
}

func (g *Gateway) addClientBatch(client *Client, batch multibatch.Batch) {
	route, turnWait := route{client: client, sequence: batch.Sequence, kind: batch.Kind}, time.Duration(0)
	SetActor(&batch, &client.principal)
	if batch.Kind == multibatch.KindRequest {
		route.charge, client.nextCharge, turnWait = client.nextCharge, charge{}, client.turn.wait
		client.inFlightWeight += route.charge.cost - requestBaseCost
		if route.charge.lane == laneBulk {
			client.bulkEndTime = g.now + bulkTimeout
		}
		g.addCharge(client.share, route.charge, turnWait)
	}
	client.inFlightCount++
	g.addBatch(batch, route, turnWait)
}

// routeReply sends the committed reply for one batch to the client that sent it.
func (g *Gateway) routeReply(route *route, reply *multibatch.Reply) {
	client := route.client
	g.scheduler.releaseCharge(client.share, route.charge)
	if client.state == clientClosed {
		return
	}
	client.inFlightCount--
	client.inFlightWeight -= max(route.charge.cost-requestBaseCost, 0)
	switch route.kind {
	case multibatch.KindOpenSession:
		g.handleOpenSessionReply(client, reply)
	case multibatch.KindCloseSession:
		g.sendFrame(client, wire.AppendClientClose(g.frame[:0]))
		g.closeClient(client)
	default:
		queueDelay := g.getQueueDelay(client.share, route.charge.lane)
		if queueDelay >= wire.CongestedQueueDelay && client.hasCongestionWindow {
			g.overload.throttleCount++
		}
		g.sendFrame(client, wire.AppendClientReply(g.frame[:0], wire.ClientReply{
			Sequence: route.sequence, Status: getClientStatus(reply.Status),
			Checksum: reply.Checksum, Results: reply.Results,
			QueueDelay: queueDelay,
		}))
	}
	if client.pauseReasons != 0 {
		g.resumeClient(client, pauseInFlightLimit)
		g.closeIfDrained(client)
	}
}

func (g *Gateway) sendFrame(client *Client, frame []byte) {
	g.frame, client.silenceTime = frame, g.now
	client.link.Write(frame)
}

func (g *Gateway) sendPong(client *Client) {
	g.sendFrame(client, wire.AppendClientPong(g.frame[:0], wire.ClientPong{PrimaryOutage: g.getPrimaryOutage()}))
}

// failClient tells the client why its connection ends, and closes it.
func (g *Gateway) failClient(client *Client, code wire.ClientErrorCode, text string) {
	g.statistics.countDisconnect(code)
	g.sendFrame(client, wire.AppendClientError(g.frame[:0], wire.ClientError{Code: code, Text: text}))
	g.closeClient(client)
}

func (g *Gateway) closeClient(client *Client) {
	client.link.Close()
	g.RemoveClient(client)
}

func (g *Gateway) closeIfDrained(client *Client) {
	switch {
	case client.state == clientClosed || client.inFlightCount > 0:
	case g.isDraining:
		g.failClient(client, wire.ClientErrorShuttingDown, "the gateway is shutting down")
	case client.pauseReasons&pauseLogFull != 0:
		g.failClient(client, wire.ClientErrorUnavailable, logFullText)
	}
}
