package gateway

import (
	"cmp"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/fifo"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// The gateway keeps reading a client that waits for its turn. So it knows for how long each request has waited, which
// ones the client has abandoned since, and whether an urgent one is behind them (journal/10080-overload-control.md).

const (
	// maxBacklogSize bounds the frames of one client, and maxTotalBacklogSize the buffers of one core. Further
	// frames stay in their connections.
	maxBacklogSize      = 256 << 10
	maxTotalBacklogSize = 64 << 20
	// Up to maxSpareBacklogCount empty backlogs are kept, each with a buffer of at most maxSpareBacklogSize.
	maxSpareBacklogCount = 256
	maxSpareBacklogSize  = 64 << 10
	// maxPromotedCount sheddable requests share the priority of an urgent one that follows them in their session.
	maxPromotedCount = 8
	// abandonmentTimeout is for how long an abandoned request lengthens the turns of its client.
	abandonmentTimeout = time.Second
)

// resendRefusal answers a dropped copy that is not shed.
var resendRefusal = &wire.Refusal{IsOverloaded: true}

// backlog holds the whole frames of one client that the gateway has read and not handled. It is never empty.
type backlog struct {
	// The frames start at offset, and each has an element in arrivalTimes.
	data         []byte
	offset       int
	arrivalTimes fifo.Queue[arrivalTime]
	// lowestUnanswered is that of the last request.
	lowestUnanswered uint64
	// isScheduled says that the client is in backlogTable.scheduled.
	isScheduled bool
}

// arrivalTime bounds when a frame has reached its socket.
type arrivalTime struct{ earliest, latest time.Duration }

// backlogTable has the backlogs of one core.
type backlogTable struct {
	// totalSize is the capacity of the buffers in use.
	totalSize int
	scheduled fifo.Queue[*Client]
	spares    []*backlog
}

func (t *backlogTable) hasRoom() bool { return t.totalSize < maxTotalBacklogSize }

func (t *backlogTable) acquireBacklog() *backlog {
	lastIndex := len(t.spares) - 1
	if lastIndex < 0 {
		return &backlog{}
	}
	b := t.spares[lastIndex]
	t.spares = t.spares[:lastIndex]
	t.totalSize += cap(b.data)
	return b
}

func (t *backlogTable) appendFrames(b *backlog, frames []byte) {
	if len(b.data)+len(frames) > cap(b.data) {
		b.data, b.offset = b.data[:copy(b.data, b.data[b.offset:])], 0
	}
	t.totalSize -= cap(b.data)
	b.data = append(b.data, frames...)
	t.totalSize += cap(b.data)
}

func (g *Gateway) discardBacklog(client *Client) {
	t, b := &g.backlogs, client.backlog
	if b == nil {
		return
	}
	client.backlog = nil
	t.totalSize -= cap(b.data)
	if len(t.spares) < maxSpareBacklogCount && cap(b.data) <= maxSpareBacklogSize {
		b.arrivalTimes.Truncate(0)
		*b = backlog{data: b.data[:0], arrivalTimes: b.arrivalTimes}
		t.spares = append(t.spares, b)
	}
}

// getFrame returns the frame at offset, or nil at the end.
func (b *backlog) getFrame(offset int) wire.ClientFrame {
	frame, _ := wire.SplitClientFrame(b.data[offset:]) // readAhead has checked it.
	return frame
}

// getLowestUnanswered returns the value with which the first request of b, which may be nil, is logged. That of a later
// frame keeps the dropped requests from making this one a gap.
func (b *backlog) getLowestUnanswered(request *wire.ClientRequest) uint64 {
	if b == nil {
		return request.LowestUnanswered
	}
	return max(request.LowestUnanswered, min(b.lowestUnanswered, request.Sequence))
}

func parseRequest(frame wire.ClientFrame) (request wire.ClientRequest, isValid bool) {
	if frame.GetType() != wire.ClientFrameRequest {
		return request, false
	}
	request, err := wire.ParseClientRequest(frame)
	return request, err == nil
}

// readAhead moves whole frames from data to the backlog of client, serves that, and returns their size.
func (g *Gateway) readAhead(client *Client, data []byte) (size int) {
	hasRoom := g.backlogs.hasRoom()
	if client.backlog == nil {
		client.backlog = g.backlogs.acquireBacklog()
	}
	b, arrival := client.backlog, arrivalTime{g.now - g.readDelays().Input, g.now}
	frame, err := wire.SplitClientFrame(data)
	for frame != nil && hasRoom && len(b.data)-b.offset+size < maxBacklogSize {
		b.arrivalTimes.Push(arrival)
		if request, isValid := parseRequest(frame); isValid {
			b.lowestUnanswered = request.LowestUnanswered
		}
		size, client.partialFrameTime = size+len(frame), 0
		frame, err = wire.SplitClientFrame(data[size:])
	}
	g.backlogs.appendFrames(b, data[:size])
	g.serveBacklog(client)
	switch {
	case client.backlog == nil, size == len(data):
	case frame != nil || err != nil: // A malformed frame is reported after those before it.
		client.setUnreadInput(true)
	case !client.isLinkPaused:
		client.partialFrameTime = cmp.Or(client.partialFrameTime, g.now)
	}
	return size
}

// scheduleBacklog makes the next Poll serve the backlog of client, if it has one.
func (g *Gateway) scheduleBacklog(client *Client) {
	if b := client.backlog; b != nil && !b.isScheduled {
		b.isScheduled = true
		g.backlogs.scheduled.Push(client)
	}
}

func (g *Gateway) serveBacklogs() {
	for g.backlogs.scheduled.GetLength() > 0 {
		if client := g.backlogs.scheduled.Pop(); client.backlog != nil {
			client.backlog.isScheduled = false
			g.serveBacklog(client)
		}
	}
}

// serveBacklog drops and handles frames until one must wait.
func (g *Gateway) serveBacklog(client *Client) {
	b := client.backlog
	if client.turn.reservedCost > 0 {
		g.scheduler.releaseReservation(client)
	}
	frameCount, hasDropped := b.arrivalTimes.GetLength(), false
	for b.offset < len(b.data) && client.pauseReasons&^pauseScheduler == 0 {
		frame := b.getFrame(b.offset)
		if g.dropIfDue(client, frame, hasDropped) {
			hasDropped = true
		} else if g.admitFrame(client, frame) {
			g.handleAdmittedFrame(client, frame)
		} else {
			break
		}
		if client.state == clientClosed {
			return
		}
		b.offset += len(frame)
		b.arrivalTimes.Pop()
	}
	switch {
	case client.state == clientClosed:
		return
	case b.offset == len(b.data):
		g.discardBacklog(client)
		if hasDropped && client.pauseReasons&pauseScheduler != 0 {
			client.waitNumber++
			g.resumeClient(client, pauseScheduler)
		}
	case client.pauseReasons == pauseScheduler && !client.isUrgentWaiter && g.precedesUrgentRequest(b):
		g.addClientWaiter(client, true)
	}
	if client.hasUnreadInput && b.arrivalTimes.GetLength() < frameCount {
		client.setUnreadInput(false)
	}
}

// dropIfDue refuses the first frame of the backlog of client if its caller has given up or an overload sheds it.
func (g *Gateway) dropIfDue(client *Client, frame wire.ClientFrame, followsDrop bool) (isDropped bool) {
	request, isValid := parseRequest(frame)
	if !isValid || client.state != clientReady {
		return false
	}
	arrival, refusal := client.backlog.arrivalTimes.GetItems()[0], resendRefusal
	isAbandoned := request.Sequence < client.backlog.lowestUnanswered
	switch {
	case isAbandoned:
	case request.Timeout > 0 && g.now-arrival.earliest >= request.Timeout: // A client that still waits resends it.
	case request.Timeout > 0 && g.shouldShed(arrival.latest, request.Timeout, request.Priority):
		retryAfter := min(max(g.now-arrival.latest, minCongestionWait), wire.MaxOverloadRetryAfter)
		g.shedRefusal = wire.Refusal{Text: wire.ErrOverloaded.Error(), IsOverloaded: true, RetryAfter: retryAfter}
		refusal = &g.shedRefusal
	case client.limitRefusal != resendRefusal || !client.followsRefusal(&request):
		return false
	}
	if client.link.IsWriteBlocked() {
		g.pauseClient(client, pauseWriteBlocked)
		return false
	}
	if !followsDrop && g.getPrimaryOutage() > 0 {
		g.sendPong(client) // The refusals suppress both the client's pings and the heartbeats.
	}
	g.sendRefusal(client, request.Sequence, refusal)
	g.countDrop(client.share, refusal != resendRefusal)
	client.nextCharge = charge{lane: client.nextCharge.lane}
	if !isAbandoned {
		client.limitRefusal, client.refusedSequence = resendRefusal, request.Sequence
	} else if !request.Priority.IsSheddable() {
		client.abandonmentEndTime = g.now + abandonmentTimeout
	}
	return true
}

// precedesUrgentRequest reports whether b, which may be nil, has an urgent request behind a few sheddable ones.
func (g *Gateway) precedesUrgentRequest(b *backlog) bool {
	if b == nil {
		return false
	}
	for offset, index := b.offset, 0; offset < len(b.data) && index <= maxPromotedCount; index++ {
		frame := b.getFrame(offset)
		offset += len(frame)
		if request, isValid := parseRequest(frame); isValid && !request.Priority.IsSheddable() {
			return request.Priority == wire.PriorityUrgent && g.isUrgent(request.Events)
		}
	}
	return false
}
