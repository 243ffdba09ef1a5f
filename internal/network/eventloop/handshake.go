package eventloop

import (
	"container/list"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// maxHandshakeInputSize bounds the bytes that are read from a peer before its handshake is done.
const maxHandshakeInputSize = 64 << 10

// tlsHandshake runs one TLS handshake as a coroutine of the loop. It is the in-memory net.Conn under the
// tls.Conn, which is dropped after the handshake.
type tlsHandshake struct {
	session       *tlsSession
	configuration *tls.Config
	isClient      bool
	// plaintextResponse is that of AdoptOptions.
	plaintextResponse []byte

	priority     handshakePriority
	queueElement *list.Element
	queueTime    time.Duration

	// These are the functions of iter.Pull, or nil before the first step.
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool

	input            []byte
	receivedCount    int
	isInputEnd       bool
	unreadRecordSize int // the rest of the record that is being read
	output           []byte
	sentSize         int  // of output
	hasTicket        bool // output ends with a session ticket

	state   tls.ConnectionState
	records recordLayer
	err     error
}

func newTLSHandshake(session *tlsSession, configuration *tls.Config, isClient bool) *tlsHandshake {
	h := &tlsHandshake{session: session, configuration: configuration, isClient: isClient, priority: priorityAccepting}
	if isClient {
		h.priority = priorityDialing
	}
	return h
}

// queueStep is first called when a client has connected, or a server has input.
func (h *tlsHandshake) queueStep() {
	loop := h.session.conn.loop
	loop.handshakes.addHandshake(loop.now, h)
}

// runStep computes until the handshake ends or needs more input.
func (h *tlsHandshake) runStep() {
	if h.resume == nil {
		h.resume, h.stop = iter.Pull(func(yield func(struct{}) bool) {
			h.yield = yield
			h.err = h.runCoroutine()
		})
	}
	h.priority = priorityResuming
	_, isSuspended := h.resume()
	if output := h.output[h.sentSize:]; len(output) > 0 {
		isFirstFlight := h.sentSize == 0 && isSuspended
		if h.sentSize = len(h.output); isFirstFlight {
			output = h.withholdFlightEnd(output)
		}
		h.session.queueCiphertext(output)
		h.session.conn.Flush()
	}
	if !isSuspended {
		h.finishHandshake()
	}
}

func (h *tlsHandshake) runCoroutine() (err error) {
	var secrets trafficSecrets
	configuration := h.configuration.Clone()
	configuration.MinVersion, configuration.KeyLogWriter = tls.VersionTLS13, &secrets
	configuration.GetConfigForClient = h.deferStandby
	// A clone would have its own ticket keys, and no session could be resumed.
	configuration.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		h.hasTicket = true
		return h.configuration.EncryptTicket(state, session)
	}
	configuration.UnwrapSession = h.configuration.DecryptTicket
	newTLSConn := tls.Server
	if h.isClient {
		newTLSConn = tls.Client
	}
	tlsConn := newTLSConn(h, configuration)
	if err := tlsConn.Handshake(); err != nil {
		return err
	}
	h.state = tlsConn.ConnectionState()
	h.records, err = newRecordLayer(h.state.CipherSuite, secrets, h.isClient, h.output)
	return err
}

// deferStandby runs in the coroutine, between the parsing of the client hello and the key exchange.
func (h *tlsHandshake) deferStandby(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if slices.Contains(hello.SupportedProtos, wire.ClientStandbyProtocol) {
		h.priority = priorityBackground
		h.queueStep()
		if isResumed := h.yield(struct{}{}); !isResumed {
			return nil, net.ErrClosed
		}
	}
	if h.session.conn.hasPeerClosed {
		return nil, io.ErrUnexpectedEOF // The client has given up while the handshake was queued.
	}
	return nil, nil
}

func (h *tlsHandshake) addInput(ciphertext []byte) {
	h.input = append(h.input, ciphertext...)
	h.receivedCount += len(ciphertext)
	// The excess may be application data behind the last handshake message, so it is not an error.
	h.isInputEnd = h.receivedCount >= maxHandshakeInputSize
	h.queueStep()
}

// endInput makes the handshake fail if it needs more input than it has received.
func (h *tlsHandshake) endInput() {
	h.isInputEnd = true
	// The remaining step is short, and frees the descriptor of a client that has given up.
	h.session.conn.loop.handshakes.removeHandshake(h)
	h.priority = priorityResuming
	h.queueStep()
}

// cancelHandshake is called when the connection closes.
func (h *tlsHandshake) cancelHandshake() {
	h.session.conn.loop.handshakes.removeHandshake(h)
	h.input = nil
	if h.stop != nil {
		h.stop()
	}
}

// Read runs in the coroutine. It stops at the end of a record, so that the records behind the handshake remain
// in input.
func (h *tlsHandshake) Read(buffer []byte) (int, error) {
	for isResumed := true; isResumed; isResumed = h.yield(struct{}{}) {
		if h.unreadRecordSize == 0 && len(h.input) >= recordHeaderSize {
			h.unreadRecordSize = getRecordSize(h.input)
		}
		count := copy(buffer, h.input[:min(len(h.input), h.unreadRecordSize)])
		h.input, h.unreadRecordSize = h.input[count:], h.unreadRecordSize-count
		if count > 0 {
			return count, nil
		}
		if h.isInputEnd {
			break
		}
	}
	return 0, io.ErrUnexpectedEOF
}

// Write runs in the coroutine.
func (h *tlsHandshake) Write(ciphertext []byte) (int, error) {
	h.output = append(h.output, ciphertext...)
	return len(ciphertext), nil
}

func (h *tlsHandshake) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(h.session.conn.remoteAddress)
}

func (*tlsHandshake) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (*tlsHandshake) Close() error                     { return nil }
func (*tlsHandshake) SetDeadline(time.Time) error      { return nil }
func (*tlsHandshake) SetReadDeadline(time.Time) error  { return nil }
func (*tlsHandshake) SetWriteDeadline(time.Time) error { return nil }

func (h *tlsHandshake) finishHandshake() {
	conn := h.session.conn
	if recordError, isNotTLS := errors.AsType[tls.RecordHeaderError](h.err); isNotTLS && recordError.Conn != nil &&
		h.plaintextResponse != nil {
		h.session.queueCiphertext(h.plaintextResponse)
		conn.Flush()
	}
	if h.err != nil {
		conn.abort(fmt.Errorf("TLS handshake with %s: %w", conn.remoteAddress, h.err))
	}
	if conn.state == stateClosed {
		return
	}
	h.session.handshake, h.session.state, h.session.records = nil, new(h.state), h.records
	conn.markOpen()
	if conn.state == stateOpen {
		h.session.handleCiphertext(h.input)
	}
	if h.isInputEnd && conn.datagram == nil {
		conn.isReadable = true
		conn.queueRead()
	}
}
