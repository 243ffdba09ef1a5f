package transport

import (
	"fmt"
	"io"
	"slices"
	"sync"
)

// maxHandshakeInputSize bounds the bytes that are read from a peer before its handshake is done.
const maxHandshakeInputSize = 64 << 10

// dialHandshakeSlots is shared by the dialed connections of this process.
var dialHandshakeSlots = newHandshakeSlots()

// tlsHandshake runs one TLS handshake on a goroutine and exchanges its bytes with the loop.
type tlsHandshake struct {
	session       *tlsSession
	slots         *handshakeSlots
	isStarted     bool
	receivedCount int
	inputSignal   chan struct{}
	// connectionClosed withdraws a handshake that has not got its first slot.
	connectionClosed chan struct{}

	mutex      sync.Mutex
	input      []byte
	isInputEnd bool
}

func newTLSHandshake(session *tlsSession, slots *handshakeSlots) *tlsHandshake {
	return &tlsHandshake{session: session, slots: slots, inputSignal: make(chan struct{}, 1), connectionClosed: make(chan struct{})}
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
		err := h.session.records.Handshake()
		h.slots.release()
		h.session.conn.loop.Post(func() { h.finish(err) })
	}()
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

// read runs on the handshake goroutine, which holds a slot except while it waits.
func (h *tlsHandshake) read(buffer []byte) (int, error) {
	for {
		h.mutex.Lock()
		count := copy(buffer, h.input)
		h.input = h.input[count:]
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

// write runs on the handshake goroutine.
func (h *tlsHandshake) write(ciphertext []byte) {
	ciphertext = slices.Clone(ciphertext)
	conn := h.session.conn
	conn.loop.Post(func() {
		if conn.state != stateClosed {
			h.session.queueCiphertext(ciphertext)
			conn.Flush()
		}
	})
}

// finish runs on the loop after the goroutine has stopped using the session.
func (h *tlsHandshake) finish(err error) {
	conn := h.session.conn
	if err != nil {
		conn.abort(fmt.Errorf("TLS handshake with %s: %w", conn.remoteAddress, err))
	}
	if conn.state == stateClosed {
		return
	}
	h.session.handshake, h.session.memory = nil, locateTLSMemory(h.session.records)
	conn.markOpen()
	if conn.state == stateOpen {
		h.session.handleCiphertext(h.input)
	}
	if h.isInputEnd && conn.datagram == nil {
		conn.isReadable = true
		conn.queueRead()
	}
}
