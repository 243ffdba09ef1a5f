package generator

import (
	"time"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/bench/workload"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// slowTransfersPerS is how often a slow client reads or writes, if its rate allows a byte each time.
const slowTransfersPerS = 20

// misbehavior is the state of a client whose behavior is not normal. Every behavior begins after
// the registration of each connection.
type misbehavior struct {
	// reconnectTime is the earliest time of the next connection attempt.
	reconnectTime   time.Duration
	connectionCount int

	// A slow reader has already paid for unconsumedCount bytes of its next input.
	unconsumedCount int
	// A slow writer has a timer running while isWriting is set.
	unwritten []byte
	isWriting bool

	// lastSequence and firstSequence number the frames that bypass the session; firstSequence is the
	// first of the connection.
	lastSequence, firstSequence uint64
}

func (g *group) getTransferSize() int { return max(1, int(min(g.BytesPerS/slowTransfersPerS, 1<<20))) }

func (g *group) getTransferDuration(byteCount int) time.Duration {
	return workload.ConvertSeconds(float64(byteCount) / g.BytesPerS)
}

// forgetConnection runs before each connection attempt. The registration would be too late, because
// the session resends its pending requests before it reports that it is ready.
func (m *misbehavior) forgetConnection() {
	m.unconsumedCount, m.unwritten, m.isWriting = 0, m.unwritten[:0], false
}

func (c *client) startMisbehaving() {
	m := c.misbehavior
	m.connectionCount++
	m.firstSequence = m.lastSequence + 1
	switch c.group.Behavior {
	case workload.BehaviorNonReader:
		c.conn.PauseReading()
	case workload.BehaviorSlowReader:
		c.conn.SetInputLimits(c.group.getTransferSize(), eventloop.DefaultMaxInputSize)
	default:
	}
}

// limitReading pauses a slow reader for as long as its rate needs for the bytes that it just read.
func (c *client) limitReading(inputSize, consumedCount int) {
	if c.group.Behavior != workload.BehaviorSlowReader || c.session.GetState() != clientcore.StateReady {
		return
	}
	m, conn := c.misbehavior, c.conn
	readCount := inputSize - m.unconsumedCount
	m.unconsumedCount = inputSize - consumedCount
	if readCount > 0 {
		conn.PauseReading()
		c.stream.scheduleAfter(c.group.getTransferDuration(readCount), func() {
			if conn == c.conn {
				conn.ResumeReading()
			}
		})
	}
}

// queueSlowWrite takes over a frame of a registered slow writer and reports whether it did.
func (c *client) queueSlowWrite(frame []byte) bool {
	if c.group.Behavior != workload.BehaviorSlowWriter || c.session.GetState() != clientcore.StateReady {
		return false
	}
	m := c.misbehavior
	m.unwritten = append(m.unwritten, frame...)
	if !m.isWriting {
		c.continueSlowWrite(c.conn)
	}
	return true
}

func (c *client) continueSlowWrite(conn *eventloop.Conn) {
	if conn != c.conn {
		return
	}
	m := c.misbehavior
	byteCount := min(len(m.unwritten), c.group.getTransferSize())
	m.isWriting = byteCount > 0
	if m.isWriting {
		conn.Write(m.unwritten[:byteCount])
		m.unwritten = m.unwritten[byteCount:]
		c.stream.scheduleAfter(c.group.getTransferDuration(byteCount), func() { c.continueSlowWrite(conn) })
	}
}

// writeUnansweredRequest writes the frame of a non-reader or of a malformed request, and returns
// what is known about its outcome.
func (c *client) writeUnansweredRequest(r *request) history.Outcome {
	m := c.misbehavior
	m.lastSequence++
	frame := wire.ClientRequest{
		Sequence: m.lastSequence,
		// The protocol allows no wider window, so a non-reader gives up its oldest replies.
		LowestUnanswered: m.lastSequence - min(m.lastSequence-m.firstSequence, wire.ClientMaxInFlight-1),
		Events:           eventview.ViewEventBytes(r.events),
	}
	outcome := history.OutcomeUnknown
	if c.group.Behavior == workload.BehaviorMalformedRequest {
		outcome = history.OutcomeNotApplied
		// A gateway closes the connection at the first malformed frame, so the first kind alternates too.
		if (m.lastSequence-m.firstSequence+uint64(m.connectionCount))%2 == 1 {
			frame.Events = nil
		} else {
			frame.Events = frame.Events[:len(frame.Events)-reservation.EventSize/2]
		}
	}
	c.stream.frame = wire.AppendClientRequest(c.stream.frame[:0], frame)
	c.conn.Write(c.stream.frame)
	return outcome
}
