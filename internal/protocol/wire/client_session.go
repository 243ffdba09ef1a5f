package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"
)

const (
	// ClientMaxTokenSize is the size limit of a credential token in bytes.
	ClientMaxTokenSize = 512
	// ClientMaxHelloSize is the size of the largest hello frame.
	ClientMaxHelloSize = clientHelloFixedSize + MaxApplicationNameSize + ClientMaxTokenSize
	// ClientHeartbeatInterval is the longest time between two frames from a gateway that has
	// paused reading a connection. It cannot see pings then, so it sends unsolicited pongs.
	ClientHeartbeatInterval = time.Second

	clientMagic          = "PKLG"
	clientHelloFixedSize = ClientHeaderSize + 48
	clientWelcomeSize    = ClientHeaderSize + 28
	clientHistorySize    = ClientHeaderSize + 24
	clientPongSize       = ClientHeaderSize + 4
	// clientLatencyPongSize is the size of a pong with RecentLatency.
	clientLatencyPongSize = clientPongSize + 4

	// The flags of a hello and of a ping. A gateway ignores those that it does not know.
	clientHelloAcceptsGateways = 1
	clientPingRefresh          = 1
	clientFlagStandby          = 2
	clientHelloAcceptsTopology = 4
	clientHelloAcceptsHistory  = 8
	clientHelloAcceptsRefusals = 16
	clientHelloAcceptsLineage  = 32
)

// ErrClientVersion is wrapped by the error for a hello of another format version.
var ErrClientVersion = errors.New("unsupported client protocol version")

// ClientHello is the first frame of a connection. It registers or resumes a session.
type ClientHello struct {
	// ClusterID is the cluster that the client expects. All zero accepts any cluster.
	ClusterID [16]byte
	// Application is the one that the client's events are meant for.
	Application ApplicationName
	// Session is the session to resume, or 0 to register one. Registration is idempotent by Secret.
	Session uint64
	// Secret is drawn at random by the client, once per session.
	Secret [16]byte
	// Token is the client's credential. It is empty on a listener without authentication.
	Token []byte
	// AcceptsGateways asks for a gateways frame before the welcome and after each change.
	AcceptsGateways bool
	// AcceptsTopology asks for a topology frame instead of each gateways frame.
	AcceptsTopology bool
	// AcceptsHistory asks for a history frame before the welcome, or before the error that replaces it.
	AcceptsHistory bool
	// AcceptsRefusals asks for a refusal frame instead of the reply to a refused request.
	AcceptsRefusals bool
	// AcceptsLineage asks for a lineage frame before the error for another ClusterID.
	AcceptsLineage bool
	// IsStandby marks a connection that the gateway may refuse or close in favor of others, until it
	// carries a request.
	IsStandby bool
}

// AppendClientHello appends the frame of hello to buffer.
func AppendClientHello(buffer []byte, hello ClientHello) []byte {
	flags := encodeBool(hello.AcceptsGateways)*clientHelloAcceptsGateways |
		encodeBool(hello.IsStandby)*clientFlagStandby | encodeBool(hello.AcceptsTopology)*clientHelloAcceptsTopology |
		encodeBool(hello.AcceptsHistory)*clientHelloAcceptsHistory |
		encodeBool(hello.AcceptsRefusals)*clientHelloAcceptsRefusals |
		encodeBool(hello.AcceptsLineage)*clientHelloAcceptsLineage
	application := hello.Application.Normalize()
	buffer = appendClientHeader(buffer, clientHelloFixedSize+len(application)+len(hello.Token), ClientFrameHello, flags)
	buffer = append(buffer, clientMagic...)
	// A build without applications reads both fields as the version, and so refuses a hello that names one.
	buffer = appendUint16s(buffer, ClientFormatVersion, uint16(len(application)))
	buffer = append(buffer, hello.ClusterID[:]...)
	buffer = binary.LittleEndian.AppendUint64(buffer, hello.Session)
	buffer = append(buffer, hello.Secret[:]...)
	buffer = append(buffer, application...)
	return append(buffer, hello.Token...)
}

// ParseClientHello decodes a hello frame. The error wraps ErrClientVersion for another format version.
func ParseClientHello(frame ClientFrame) (ClientHello, error) {
	if len(frame) < 16 || string(frame[8:12]) != clientMagic {
		return ClientHello{}, fmt.Errorf("%w: hello does not start with %q", ErrClientFrame, clientMagic)
	}
	if version := binary.LittleEndian.Uint16(frame[12:]); version != ClientFormatVersion {
		return ClientHello{}, fmt.Errorf("%w %d, expected %d", ErrClientVersion, version, ClientFormatVersion)
	}
	nameSize := int(binary.LittleEndian.Uint16(frame[14:]))
	if nameSize > MaxApplicationNameSize {
		return ClientHello{}, fmt.Errorf("%w: the application name has %d bytes, expected at most %d",
			ErrClientFrame, nameSize, MaxApplicationNameSize)
	}
	tokenOffset := clientHelloFixedSize + nameSize
	if err := frame.checkSize(tokenOffset, tokenOffset+ClientMaxTokenSize); err != nil {
		return ClientHello{}, err
	}
	return ClientHello{
		ClusterID: [16]byte(frame[16:]),
		Session:   binary.LittleEndian.Uint64(frame[32:]),
		Secret:    [16]byte(frame[40:]),
		Token:     frame[tokenOffset:],

		Application:     ApplicationName(frame[clientHelloFixedSize:tokenOffset]),
		AcceptsGateways: frame.getCode()&clientHelloAcceptsGateways != 0,
		AcceptsTopology: frame.getCode()&clientHelloAcceptsTopology != 0,
		AcceptsHistory:  frame.getCode()&clientHelloAcceptsHistory != 0,
		AcceptsRefusals: frame.getCode()&clientHelloAcceptsRefusals != 0,
		AcceptsLineage:  frame.getCode()&clientHelloAcceptsLineage != 0,
		IsStandby:       frame.getCode()&clientFlagStandby != 0,
	}, nil
}

// ClientWelcome answers a hello after the cluster has committed the registration or resumption.
type ClientWelcome struct {
	ClusterID [16]byte
	Session   uint64
	// KeepAliveInterval is the idle time after which the client refreshes its session with a ping,
	// about a quarter of the session timeout. With 0 the client never refreshes.
	KeepAliveInterval time.Duration
	// HistoryID, unless it is zero, ends the frame. It answers only a hello that names an application, because
	// released clients refuse a longer welcome.
	HistoryID HistoryID
}

// AppendClientWelcome appends the frame of welcome to buffer.
func AppendClientWelcome(buffer []byte, welcome ClientWelcome) []byte {
	var historyID []byte
	if !welcome.HistoryID.IsZero() {
		historyID = welcome.HistoryID[:]
	}
	buffer = appendClientHeader(buffer, clientWelcomeSize+len(historyID), ClientFrameWelcome, 0)
	buffer = append(buffer, welcome.ClusterID[:]...)
	buffer = binary.LittleEndian.AppendUint64(buffer, welcome.Session)
	buffer = appendClientDuration(buffer, welcome.KeepAliveInterval, time.Millisecond)
	return append(buffer, historyID...)
}

// ParseClientWelcome decodes a welcome frame.
func ParseClientWelcome(frame ClientFrame) (ClientWelcome, error) {
	var historyID HistoryID
	if len(frame) == clientWelcomeSize+len(historyID) {
		historyID = HistoryID(frame[clientWelcomeSize:])
	} else if err := frame.checkSize(clientWelcomeSize, clientWelcomeSize); err != nil {
		return ClientWelcome{}, err
	}
	session := binary.LittleEndian.Uint64(frame[24:])
	if session == 0 {
		return ClientWelcome{}, fmt.Errorf("%w: welcome has session 0", ErrClientFrame)
	}
	return ClientWelcome{
		ClusterID: [16]byte(frame[8:]), Session: session, HistoryID: historyID,
		KeepAliveInterval: parseClientDuration(frame[32:], time.Millisecond),
	}, nil
}

// AppendClientHistory appends the frame that names the history in which the cluster has executed a hello.
func AppendClientHistory(buffer []byte, id HistoryID) []byte {
	root := id.GetRootPrefix()
	buffer = append(append(appendClientHeader(buffer, clientHistorySize, ClientFrameHistory, 0), id[:]...), root[:]...)
	return binary.LittleEndian.AppendUint32(buffer, id.GetForkNumber())
}

// ParseClientHistory decodes a history frame. Its other fields follow from the ID.
func ParseClientHistory(frame ClientFrame) (id HistoryID, err error) {
	copy(id[:], frame[ClientHeaderSize:])
	return id, frame.checkSize(clientHistorySize, clientHistorySize)
}

// ClientPing asks the gateway for an immediate pong. It is valid at any time after the hello.
type ClientPing struct {
	// RefreshSession also asks the gateway to log a resumption of the session, which restarts its
	// idle timeout. The gateway reports only a failure, as ClientErrorSessionExpired.
	RefreshSession bool
	// IsStandby has the meaning of ClientHello.IsStandby, and asks for ClientPong.RecentLatency.
	IsStandby bool
}

// AppendClientPing appends the frame of ping to buffer.
func AppendClientPing(buffer []byte, ping ClientPing) []byte {
	flags := encodeBool(ping.RefreshSession)*clientPingRefresh | encodeBool(ping.IsStandby)*clientFlagStandby
	return appendClientHeader(buffer, ClientHeaderSize, ClientFramePing, flags)
}

// ParseClientPing decodes a ping frame.
func ParseClientPing(frame ClientFrame) (ClientPing, error) {
	flags := frame.getCode()
	ping := ClientPing{RefreshSession: flags&clientPingRefresh != 0, IsStandby: flags&clientFlagStandby != 0}
	return ping, frame.checkSize(ClientHeaderSize, ClientHeaderSize)
}

// ClientPong shows that the gateway is alive.
type ClientPong struct {
	// PrimaryOutage is the time for which the gateway has had no contact with a primary, or 0.
	// A client stays during a view change and moves to another gateway after a long outage.
	PrimaryOutage time.Duration
	// RecentLatency is the longest time for which the gateway has held a request that is unanswered or was
	// answered in the last 50 to 100 ms, or has left its sockets waiting. It is present if HasLatency is set.
	RecentLatency time.Duration
	HasLatency    bool
}

// AppendClientPong appends the frame of pong to buffer.
func AppendClientPong(buffer []byte, pong ClientPong) []byte {
	if !pong.HasLatency {
		buffer = appendClientHeader(buffer, clientPongSize, ClientFramePong, 0)
		return appendClientDuration(buffer, pong.PrimaryOutage, time.Millisecond)
	}
	buffer = appendClientHeader(buffer, clientLatencyPongSize, ClientFramePong, 0)
	buffer = appendClientDuration(buffer, pong.PrimaryOutage, time.Millisecond)
	return appendClientDuration(buffer, pong.RecentLatency, time.Microsecond)
}

// ParseClientPong decodes a pong frame.
func ParseClientPong(frame ClientFrame) (ClientPong, error) {
	pong := ClientPong{HasLatency: len(frame) == clientLatencyPongSize}
	if pong.HasLatency {
		pong.RecentLatency = parseClientDuration(frame[12:], time.Microsecond)
	} else if err := frame.checkSize(clientPongSize, clientPongSize); err != nil {
		return ClientPong{}, err
	}
	pong.PrimaryOutage = parseClientDuration(frame[8:], time.Millisecond)
	return pong, nil
}

// AppendClientClose appends a close frame, which has no body. From a client it asks to delete the
// session. The gateway answers with a close frame after the commit and closes the connection.
func AppendClientClose(buffer []byte) []byte {
	return appendClientHeader(buffer, ClientHeaderSize, ClientFrameClose, 0)
}

// appendClientDuration appends duration as a saturating uint32 count of unit, rounded up.
func appendClientDuration(buffer []byte, duration, unit time.Duration) []byte {
	duration = min(max(duration, 0), math.MaxUint32*unit)
	return binary.LittleEndian.AppendUint32(buffer, uint32((duration+unit-1)/unit))
}

func parseClientDuration(data []byte, unit time.Duration) time.Duration {
	return time.Duration(binary.LittleEndian.Uint32(data)) * unit
}
