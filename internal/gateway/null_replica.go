package gateway

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// NullReplica is a ReplicaLink that answers every pack with well-formed replies and keeps no log or
// state. A gateway in front of it shows the ceiling that sockets and packing impose.
type NullReplica struct {
	// FillResults writes one result per event.
	FillResults func(events, results []byte)

	input, output []byte
	decoder       multibatch.PackDecoder
	builder       multibatch.ResultBuilder
	results       [multibatch.MaxEventCount * multibatch.ResultSize]byte
}

// Write implements ReplicaLink.
func (r *NullReplica) Write(data []byte) { r.input = append(r.input, data...) }

// Flush implements ReplicaLink.
func (*NullReplica) Flush() {}

// GetBufferedByteCount implements ReplicaLink.
func (*NullReplica) GetBufferedByteCount() int { return 0 }

// Close implements ReplicaLink.
func (*NullReplica) Close() {}

// Poll is gateway.PollWithUplink for an uplink whose replica 0 is r: it also answers the packs that are sent.
func (r *NullReplica) Poll(now time.Duration, gateway *Gateway) (deadline time.Duration) {
	uplink := gateway.uplink
	if uplink.replicas[0].link == nil {
		uplink.AddReplicaLink(now, 0, r)
	}
	r.output = wire.AppendGatewayStatus(r.output[:0], wire.GatewayStatus{
		IsPrimary:         true,
		AcceptsActors:     true,
		WindowBytes:       uint32(uplink.options.MaxWindowSize),
		ReceivedPackCount: uplink.replicas[0].sentPackCount,
	})
	_, statusErr := uplink.HandleReplicaData(now, 0, r.output)
	deadline = gateway.PollWithUplink(now)
	packErr := r.answerPacks()
	_, resultErr := uplink.HandleReplicaData(now, 0, r.output)
	gateway.routeAnsweredGroups()
	if err := errors.Join(statusErr, packErr, resultErr); err != nil {
		panic(fmt.Sprintf("gateway: invalid exchange with the null replica: %v", err))
	}
	if gateway.scheduler.waiterCount > 0 {
		return now
	}
	return min(deadline, uplink.inbox.requestWake(now))
}

// answerPacks replaces the output with the result frames for the frames in the input.
func (r *NullReplica) answerPacks() error {
	r.output = r.output[:0]
	for input := r.input; len(input) > 0; {
		frame, size, err := wire.ParseLinkFrame(input)
		if err != nil {
			return err
		}
		input = input[size:]
		if frame.Type != wire.LinkFramePack {
			continue
		}
		message, err := wire.ParsePackMessage(frame.Payload)
		if err != nil {
			return err
		}
		header, batches, err := r.decoder.Decode(message.Pack)
		if err != nil {
			return err
		}
		for index := range batches {
			r.builder.Add(r.answerBatch(&batches[index]))
		}
		resultPack := r.builder.Finish(header.ID, false)
		r.output = append(wire.AppendLinkFrameHeader(r.output, wire.LinkFrameResult, len(resultPack)), resultPack...)
	}
	r.input = r.input[:0]
	return nil
}

func (r *NullReplica) answerBatch(batch *multibatch.Batch) multibatch.Reply {
	results := r.results[:batch.GetEventCount()*multibatch.ResultSize]
	clear(results)
	if batch.Kind == multibatch.KindOpenSession {
		session := batch.Session
		if session == 0 {
			session = binary.LittleEndian.Uint64(batch.Events) | 1
		}
		multibatch.PutOpenSessionResult(results, session)
	} else if batch.Kind != multibatch.KindNameActor {
		r.FillResults(batch.Events, results)
	}
	return multibatch.Reply{
		Status:   multibatch.StatusApplied,
		Checksum: multibatch.ComputeReplyChecksum(batch.Session, batch.Sequence, batch.Events, results),
		Results:  results,
	}
}
