package eventloop

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
)

// maxEncryptionBatchSize bounds the ciphertext that is produced ahead of one socket write.
const maxEncryptionBatchSize = 128 << 10

// tlsSession connects a Conn to TLS 1.3. The loop performs all socket I/O. A coroutine runs the
// handshake with crypto/tls; afterwards the loop uses records, and nothing blocks.
type tlsSession struct {
	conn      *Conn
	handshake *tlsHandshake        // nil after the handshake
	state     *tls.ConnectionState // nil until then
	output    *outputQueue         // ciphertext not yet sent
	// partialRecord is received ciphertext that precedes the next read.
	partialRecord []byte
	records       recordLayer
	// backgroundWriter is nil unless Conn.EnableBackgroundWrites was called.
	backgroundWriter *backgroundWriter
}

func newTLSSession(conn *Conn, configuration *tls.Config, isClient bool) *tlsSession {
	session := &tlsSession{conn: conn}
	session.handshake = newTLSHandshake(session, configuration, isClient)
	return session
}

// GetTLSState returns the state of a completed TLS handshake, or false if there is none.
func (c *Conn) GetTLSState() (tls.ConnectionState, bool) {
	if c.tls == nil || c.tls.state == nil {
		return tls.ConnectionState{}, false
	}
	return *c.tls.state, true
}

// GetPeerCertificate returns the leaf certificate that the peer presented, or nil.
func (c *Conn) GetPeerCertificate() *x509.Certificate {
	if state, ok := c.GetTLSState(); ok && len(state.PeerCertificates) > 0 {
		return state.PeerCertificates[0]
	}
	return nil
}

// HasTLSInput reports whether the connection uses TLS and has received a byte.
func (c *Conn) HasTLSInput() bool {
	return c.tls != nil && (c.tls.handshake == nil || c.tls.handshake.receivedCount > 0)
}

// HasPartialRecord reports whether the received input ends inside a TLS record.
func (c *Conn) HasPartialRecord() bool { return c.tls != nil && len(c.tls.partialRecord) > 0 }

// handleCiphertext decrypts all complete records and presents the plaintext to the handler.
// ciphertext starts with partialRecord.
func (s *tlsSession) handleCiphertext(ciphertext []byte) {
	if s.handshake != nil {
		s.handshake.addInput(ciphertext)
		return
	}
	conn := s.conn
	isOwnBuffer := len(conn.input) > largeInputSize
	plaintext := conn.input
	if !isOwnBuffer {
		plaintext = append(conn.loop.plaintextBuffer[:0], conn.input...)
	}
	keptCount := len(plaintext)
	plaintext, partialRecord, err := s.records.openRecords(plaintext, ciphertext)
	s.partialRecord = append(s.partialRecord[:0], partialRecord...)
	if isOwnBuffer {
		conn.input = plaintext
	} else {
		conn.loop.plaintextBuffer = plaintext
	}
	isInputEnd := errors.Is(err, io.EOF)
	conn.hasPeerClosed = conn.hasPeerClosed || isInputEnd
	if len(plaintext) > keptCount {
		conn.deliverInput(plaintext, isOwnBuffer)
	}
	switch {
	case err == nil || conn.tls == nil: // The handler may have switched to datagrams.
	case isInputEnd:
		conn.endInput()
	default:
		conn.CloseWithReason(err)
	}
}

// writeOutput encrypts and sends the connection's output. It returns false if the socket is full.
func (s *tlsSession) writeOutput() bool {
	conn := s.conn
	isQueued := s.tryQueueBackgroundOutput()
	if isQueued {
		return true
	}
	if err := s.stopBackgroundWriter(); err != nil {
		conn.abort(err)
	}
	isDrained := conn.sendQueue(&s.output)
	for isDrained && conn.state == stateOpen && conn.output != nil {
		if s.backgroundWriter != nil && conn.output.byteCount >= minBackgroundWriteSize {
			s.startBackgroundWriter()
			break
		}
		ciphertext, err := s.records.sealBatch(conn.loop.ciphertextBuffer[:0], conn.output)
		conn.loop.ciphertextBuffer = ciphertext
		if err != nil {
			conn.abort(err)
			break
		}
		if conn.output.byteCount == 0 {
			conn.loop.outputPool.release(&conn.output)
		}
		conn.loop.outputPool.acquire(&s.output).appendImmutable(ciphertext)
		isDrained = conn.sendQueue(&s.output)
		s.output.cloneLastSegment()
	}
	return isDrained
}

// sealBatch consumes plaintext until it has appended maxEncryptionBatchSize bytes to ciphertext.
func (l *recordLayer) sealBatch(ciphertext []byte, plaintext *outputQueue) (_ []byte, err error) {
	maxSize := len(ciphertext) + maxEncryptionBatchSize
	for err == nil && plaintext.byteCount > 0 && len(ciphertext) < maxSize {
		ciphertext, err = l.sealData(ciphertext, plaintext)
	}
	return ciphertext, err
}

// sendClosingAlert sends the alert that reason wraps, or close_notify, unless output is being dropped.
// The socket must be closed next.
func (s *tlsSession) sendClosingAlert(reason error) {
	err := s.stopBackgroundWriter()
	if conn := s.conn; err == nil && conn.state == stateOpen && conn.GetBufferedByteCount() == 0 {
		alert, _ := errors.AsType[tls.AlertError](reason) // The zero value is close_notify.
		_, _ = sendBytes(int(conn.fd), s.records.sealAlert(conn.loop.ciphertextBuffer[:0], alert))
	}
}

func (s *tlsSession) queueCiphertext(ciphertext []byte) {
	copy(s.conn.loop.outputPool.acquire(&s.output).reserve(len(ciphertext)), ciphertext)
}

// abort precedes the closing of the socket.
func (s *tlsSession) abort() {
	_ = s.stopBackgroundWriter()
	s.conn.loop.outputPool.release(&s.output)
	if s.handshake != nil {
		s.handshake.cancelHandshake()
	}
}
