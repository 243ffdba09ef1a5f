package generator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// packInterval is the shortest time between two partly filled packs of a stream.
	packInterval = 500 * time.Microsecond
	// replyLookahead is the number of replies by which their events are loaded in advance.
	replyLookahead = 4

	linkKeepAliveInterval = 500 * time.Millisecond
)

// packer takes the role of a gateway for one stream: it sends packs straight to the replicas. It follows a view
// change, but a failed dial fails the stream.
type packer struct {
	stream  *stream
	lastID  multibatch.PackID
	builder *multibatch.PackBuilder
	decoder multibatch.ResultDecoder
	links   []*replicaLink
	// primary is nil until a replica claims that role, with the status primaryStatus.
	primary       *replicaLink
	primaryStatus wire.GatewayStatus

	open         *pack
	nextPackTime time.Duration
	// unanswered is in the order of the packs' sequences.
	unanswered, spares []*pack
}

type pack struct {
	id      multibatch.PackID
	data    []byte
	rawSize int
	batches []packedBatch
	// isSent refers to the current primary.
	isSent bool
}

// packedBatch has no request if it registers the session.
type packedBatch struct {
	channel  *packChannel
	request  *request
	sequence uint64
}

type replicaLink struct {
	packer       *packer
	conn         *eventloop.Conn
	replicaIndex int
	// hasStatus says that conn has received a wire.GatewayStatus.
	hasStatus bool
}

func (s *stream) startPacker() {
	cluster := s.environment.Cluster
	s.packer = &packer{
		stream: s, lastID: multibatch.PackID{Gateway: s.idRandom.Uint64()}, open: &pack{},
		builder: multibatch.NewPackBuilder(int(cluster.Gateway.MaxPackBytes)),
	}
	for index := range cluster.Replicas {
		l := &replicaLink{packer: s.packer, replicaIndex: index}
		l.dialReplica()
		s.packer.links = append(s.packer.links, l)
	}
	s.loop.ScheduleAfter(linkKeepAliveInterval, s.packer.sendKeepAlives)
}

func (l *replicaLink) dialReplica() {
	s, cluster := l.packer.stream, l.packer.stream.environment.Cluster
	l.hasStatus = false
	l.conn = s.loop.Dial(cluster.Replicas[l.replicaIndex].PeerAddress, eventloop.DialOptions{
		SocketOptions: eventloop.SocketOptions{IsNodeLink: true},
		TLS:           s.environment.NodeCredentials.NewPeerDialerTLSConfig(l.replicaIndex),
	}, l)
	l.conn.Write(wire.AppendLinkHello(nil, wire.LinkHello{
		ClusterID: cluster.ClusterID, Sender: l.packer.lastID.Gateway,
		Kind: wire.LinkGateway, Target: uint8(l.replicaIndex),
		Versions: wire.GetSupportedLinkVersions(), ConfigurationHash: cluster.Application.ComputeHash(),
	}))
}

// sendKeepAlives repeats until the stream has finished. A replica closes a silent link.
func (p *packer) sendKeepAlives() {
	if p.stream.isFinished {
		return
	}
	for _, l := range p.links {
		l.conn.Write(wire.AppendLinkFrameHeader(nil, wire.LinkFrameKeepAlive, 0))
	}
	p.stream.loop.ScheduleAfter(linkKeepAliveInterval, p.sendKeepAlives)
}

func (p *packer) addBatch(batch multibatch.Batch, sender packedBatch) {
	if !p.builder.TryAdd(batch) {
		p.finishPack()
		if !p.builder.TryAdd(batch) {
			p.stream.fail(fmt.Errorf("a request of %d events exceeds gateway.max_pack_bytes", batch.GetEventCount()))
		}
	}
	p.open.batches = append(p.open.batches, sender)
}

func (p *packer) finishPack() {
	if p.builder.IsEmpty() {
		return
	}
	p.lastID.Sequence++
	p.open.id, p.open.rawSize = p.lastID, p.builder.GetRawSize()
	p.open.data = p.builder.FinishInto(p.open.data, p.lastID, true)
	p.unanswered, p.nextPackTime = append(p.unanswered, p.open), p.stream.now+packInterval
	if last := len(p.spares) - 1; last >= 0 {
		p.open, p.spares = p.spares[last], p.spares[:last]
	} else {
		p.open = &pack{}
	}
}

// sendPacks sends what the primary's window allows, and returns the time at which it must be called again.
func (p *packer) sendPacks() time.Duration {
	if !p.sendFinishedPacks() || p.builder.IsEmpty() {
		return never
	}
	if p.stream.now < p.nextPackTime {
		return p.nextPackTime
	}
	p.finishPack()
	p.sendFinishedPacks()
	return never
}

func (p *packer) sendFinishedPacks() (hasSentAll bool) {
	inFlightSize := 0
	for index, next := range p.unanswered {
		if inFlightSize += next.rawSize; next.isSent {
			continue
		}
		if p.primary == nil || index > 0 && inFlightSize > int(p.primaryStatus.WindowBytes) {
			return false
		}
		var fanOutMask wire.MemberSet
		for _, l := range p.links {
			if l != p.primary && p.primaryStatus.FanOut &&
				l.conn.GetBufferedByteCount() <= int(p.primaryStatus.WindowBytes) {
				fanOutMask |= 1 << l.replicaIndex
				l.writePack(wire.PackMessage{IsFanOut: true, Pack: next.data})
			}
		}
		p.primary.writePack(wire.PackMessage{FanOutMask: fanOutMask, Pack: next.data})
		next.isSent = true
	}
	return true
}

func (l *replicaLink) writePack(message wire.PackMessage) {
	s := l.packer.stream
	s.frame = wire.AppendPackMessageHeader(s.frame[:0], message)
	l.conn.Write(s.frame)
	l.conn.Write(message.Pack)
}

func (p *packer) handleStatus(sender *replicaLink, status wire.GatewayStatus) {
	switch {
	case status.IsPrimary && status.View >= p.primaryStatus.View:
		if sender != p.primary || status.View != p.primaryStatus.View {
			for _, unanswered := range p.unanswered {
				unanswered.isSent = false
			}
		}
		p.primary, p.primaryStatus = sender, status
	case sender == p.primary:
		p.primary = nil
	}
}

func (p *packer) handleResultPack(resultPack []byte) error {
	header, replies, err := p.decoder.Decode(resultPack)
	packIndex := slices.IndexFunc(p.unanswered, func(unanswered *pack) bool { return unanswered.id == header.ID })
	if err != nil || packIndex < 0 {
		return err
	}
	answered := p.unanswered[packIndex]
	p.unanswered = slices.Delete(p.unanswered, packIndex, packIndex+1)
	if len(replies) != len(answered.batches) {
		return fmt.Errorf("pack %d has %d batches and %d replies", header.ID.Sequence, len(answered.batches),
			len(replies))
	}
	for index, batch := range answered.batches {
		prefetch.LoadValue(answered.batches[min(index+2*replyLookahead, len(replies)-1)].request)
		if r := answered.batches[min(index+replyLookahead, len(replies)-1)].request; r != nil {
			prefetch.LoadSlice(r.events)
		}
		batch.channel.handleReply(batch, &replies[index])
	}
	answered.batches, answered.isSent = answered.batches[:0], false
	p.spares = append(p.spares, answered)
	return nil
}

func (l *replicaLink) handleFrame(frame wire.LinkFrame) error {
	switch frame.Type {
	case wire.LinkFrameResult:
		return l.packer.handleResultPack(frame.Payload)
	case wire.LinkFrameStatus:
		status, err := wire.ParseGatewayStatus(frame.Payload)
		l.hasStatus = true
		l.packer.handleStatus(l, status)
		return err
	case wire.LinkFrameRefusal:
		return wire.ParseLinkRefusal(frame.Payload)
	default:
		return nil
	}
}

// HandleOpen implements eventloop.Handler.
func (*replicaLink) HandleOpen(*eventloop.Conn) {}

// HandleData implements eventloop.Handler.
func (l *replicaLink) HandleData(conn *eventloop.Conn, data []byte) (consumedCount int) {
	for {
		frame, size, err := wire.ParseLinkFrame(data[consumedCount:])
		if err == nil && size > 0 {
			l.packer.stream.now = eventloop.ReadClock()
			err = l.handleFrame(frame)
		}
		if err != nil {
			l.hasStatus = false // A protocol error fails the stream.
			conn.CloseWithReason(err)
		}
		if err != nil || size == 0 {
			return consumedCount
		}
		consumedCount += size
	}
}

// HandleClose implements eventloop.Handler.
func (l *replicaLink) HandleClose(_ *eventloop.Conn, reason error) {
	switch s := l.packer.stream; {
	case s.isFinished || errors.Is(reason, eventloop.ErrLoopStopped):
	case l.hasStatus:
		if l.packer.primary == l {
			l.packer.primary = nil
		}
		l.dialReplica()
	default:
		s.fail(fmt.Errorf("the link to replica %d has closed: %w", l.replicaIndex, reason))
	}
}
