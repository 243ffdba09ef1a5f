package simulator

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/palomar-seats/packlog/internal/network/datagram"
)

// From firstDatagramSeed on, a client connection uses datagrams with datagramProbability.
const (
	firstDatagramSeed   = 10_000_000
	datagramProbability = 0.75
)

// datagramNetwork is the state that all datagram connections share.
type datagramNetwork struct {
	hasDatagrams bool
	// loadMeter serves all gateways, since every link has the same loss.
	loadMeter datagram.LoadMeter
}

// datagramEnd carries the bytes of an endpoint in a datagram.Stream, whose packets meet all faults of the network.
type datagramEnd struct {
	endpoint *endpoint
	stream   datagram.Stream
	// isAwaitingInput is nil at the gateway's end, and meter at the client's.
	isAwaitingInput func() bool
	meter           *datagram.LoadMeter
	timer           timer
}

// switchToDatagrams takes the client's end of a new connection.
func (e *endpoint) switchToDatagrams(isAwaitingInput func() bool) {
	id, meter := e.owner.random.Uint64(), &e.owner.loadMeter
	e.datagrams = &datagramEnd{endpoint: e, stream: datagram.NewStream(id, nil, true), isAwaitingInput: isAwaitingInput}
	e.peer.datagrams = &datagramEnd{endpoint: e.peer, stream: datagram.NewStream(id, nil, false), meter: meter}
}

// sendSegment ends the stream if data is empty.
func (d *datagramEnd) sendSegment(data []byte) {
	if len(data) == 0 {
		d.stream.Close()
	} else {
		d.stream.Write(d.endpoint.owner.now, data)
	}
	d.sendPackets()
}

func (d *datagramEnd) sendPackets() {
	d.stream.SetUnconsumedByteCount(len(d.endpoint.input))
	for d.stream.HasPacket() {
		d.sendPacket(d.stream.BuildPacket(make([]byte, datagram.MaxPacketSize)))
	}
	if deadline, isRunning := d.stream.GetProbeDeadline(); isRunning {
		d.timer.setDeadline(d.endpoint.owner, deadline, d.checkTimeout)
	}
}

func (d *datagramEnd) sendPacket(packet []byte) {
	owner, peer := d.endpoint.owner, d.endpoint.peer
	owner.sendDatagram(owner, peer.owner, 0, func() {
		peer.owner.dispatch(func() { peer.datagrams.receivePacket(bytes.Clone(packet)) })
	})
}

func (d *datagramEnd) checkTimeout() {
	if !d.endpoint.isClosed {
		requireNoError(d.stream.CheckTimeout(d.endpoint.owner.now, d.isAwaitingInput()), "check the probe timer")
		d.sendPackets()
	}
}

func (d *datagramEnd) receivePacket(packet []byte) {
	e := d.endpoint
	if e.isClosed {
		if d.meter != nil {
			d.sendPacket(binary.LittleEndian.AppendUint64(nil, d.stream.GetConnectionID())) // A reset.
		}
		return
	}
	input, err := d.stream.HandlePacket(e.owner.now, packet)
	if errors.Is(err, datagram.ErrDiscarded) {
		return
	}
	if d.meter != nil {
		d.meter.ObservePacket(e.owner.now, &d.stream)
	}
	e.input = append(e.input, input...)
	e.presentInput()
	if err != nil && !e.isClosed {
		e.receiveSegment(nil)
	}
}
