package transport

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

// maxHandshakeInputSize bounds the bytes that are read from a peer before its handshake is done.
const maxHandshakeInputSize = 64 << 10

// dialHandshakeSlots is shared by the dialed connections of this process.
var dialHandshakeSlots = newHandshakeSlots()

// tlsHandshake runs one TLS handshake on a goroutine and exchanges its bytes with the loop. It is the
// in-memory net.Conn under the tls.Conn, which is dropped after the handshake.
type tlsHandshake struct {
	session       *tlsSession
	configuration *tls.Config
	isClient      bool
	slots         *handshakeSlots
	isStarted     bool
	receivedCount int
	inputSignal   chan struct{}
	// connectionClosed withdraws a handshake that has not got its first slot.
	connectionClosed chan struct{}

	mutex      sync.Mutex
	input      []byte
	isInputEnd bool

	// The goroutine owns these until it calls finish.
	unreadRecordSize int // the rest of the record that is being read
	output           []byte
	state            tls.ConnectionState
	records          recordLayer
}

func newTLSHandshake(
	session *tlsSession, configuration *tls.Config, slots *handshakeSlots, isClient bool,
) *tlsHandshake {
	return &tlsHandshake{
		session: session, configuration: configuration, isClient: isClient, slots: slots,
		inputSignal: make(chan struct{}, 1), connectionClosed: make(chan struct{}),
	}
}

// start starts the goroutine once. A server calls it when the first bytes arrive.
func (h *tlsHandshake) start() {
	if h.isStarted {
		return
	}
	h.isStarted = true
	go func() {
		if !h.slots.acquire(&h.slots.starting, h.connectionClosed) {
			return
		}
		err := h.run()
		h.slots.release()
		h.session.conn.loop.Post(func() { h.finish(err) })
	}()
}

// run runs on the handshake goroutine.
func (h *tlsHandshake) run() (err error) {
	var secrets trafficSecrets
	configuration := h.configuration.Clone()
	configuration.MinVersion, configuration.KeyLogWriter = tls.VersionTLS13, &secrets
	// A clone would have its own ticket keys, and no session could be resumed.
	configuration.WrapSession = h.configuration.EncryptTicket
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

// addInput runs on the loop.
func (h *tlsHandshake) addInput(ciphertext []byte) {
	h.mutex.Lock()
	h.input = append(h.input, ciphertext...)
	h.mutex.Unlock()
	h.signalInput()
	// The excess may be application data behind the last handshake message, so it is not an error.
	if h.receivedCount += len(ciphertext); h.receivedCount >= maxHandshakeInputSize {
		h.endInput()
	}
}

// endInput runs on the loop. The handshake fails if it needs more input than it has received.
func (h *tlsHandshake) endInput() {
	h.mutex.Lock()
	h.isInputEnd = true
	h.mutex.Unlock()
	h.signalInput()
}

// cancel runs on the loop when the connection closes, which it does once.
func (h *tlsHandshake) cancel() {
	close(h.connectionClosed)
	h.mutex.Lock()
	h.input = nil
	h.mutex.Unlock()
	h.endInput()
}

func (h *tlsHandshake) signalInput() {
	if h.session.conn.state != stateClosed {
		h.start()
	}
	select {
	case h.inputSignal <- struct{}{}:
	default:
	}
}

// Read runs on the handshake goroutine, which holds a slot except while it waits. It stops at the end of a
// record, so that the records behind the handshake remain in input.
func (h *tlsHandshake) Read(buffer []byte) (int, error) {
	for {
		h.mutex.Lock()
		if h.unreadRecordSize == 0 && len(h.input) >= recordHeaderSize {
			h.unreadRecordSize = getRecordSize(h.input)
		}
		count := copy(buffer, h.input[:min(len(h.input), h.unreadRecordSize)])
		h.input, h.unreadRecordSize = h.input[count:], h.unreadRecordSize-count
		isInputEnd := h.isInputEnd
		h.mutex.Unlock()
		if count > 0 {
			return count, nil
		}
		if isInputEnd {
			return 0, io.ErrUnexpectedEOF
		}
		h.slots.release()
		<-h.inputSignal
		h.slots.acquire(&h.slots.resuming, nil)
	}
}

// Write runs on the handshake goroutine.
func (h *tlsHandshake) Write(ciphertext []byte) (int, error) {
	h.output = append(h.output, ciphertext...)
	ciphertext = h.output[len(h.output)-len(ciphertext):]
	conn := h.session.conn
	conn.loop.Post(func() {
		if conn.state != stateClosed {
			h.session.queueCiphertext(ciphertext)
			conn.Flush()
		}
	})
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

// finish runs on the loop after the goroutine has stopped using the session.
func (h *tlsHandshake) finish(err error) {
	conn := h.session.conn
	if err != nil {
		conn.abort(fmt.Errorf("TLS handshake with %s: %w", conn.remoteAddress, err))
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
