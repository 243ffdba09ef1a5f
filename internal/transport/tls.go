package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"os"
	"slices"
	"time"
)

const (
	maxRecordPlaintextSize = 16 << 10
	// maxEncryptionBatchSize bounds the ciphertext that is produced ahead of one socket write.
	maxEncryptionBatchSize = 128 << 10
)

// errNoCiphertext is a temporary net.Error, so crypto/tls keeps the connection usable after it.
var errNoCiphertext error = os.ErrDeadlineExceeded

// tlsSession is the in-memory net.Conn under a tls.Conn. The loop performs all socket I/O. During
// the handshake a goroutine drives the tls.Conn; afterwards the loop does, and nothing blocks.
type tlsSession struct {
	conn         *Conn
	records      *tls.Conn
	handshake    *tlsHandshake // nil after the handshake
	ciphertext   []byte        // received and not yet read by records
	output       *outputQueue  // ciphertext not yet sent
	isEncrypting bool          // in encryptBatch
	memory       tlsMemory
}

func cloneTLSConfiguration(configuration *tls.Config) *tls.Config {
	configuration = configuration.Clone()
	configuration.DynamicRecordSizingDisabled = true
	return configuration
}

func newTLSSession(conn *Conn, configuration *tls.Config, slots *handshakeSlots, wrap func(net.Conn, *tls.Config) *tls.Conn) *tlsSession {
	session := &tlsSession{conn: conn}
	session.records = wrap(session, configuration)
	session.handshake = newTLSHandshake(session, slots)
	return session
}

// GetTLSState returns the state of a completed TLS handshake, or false if there is none.
func (c *Conn) GetTLSState() (tls.ConnectionState, bool) {
	if c.tls == nil || c.tls.handshake != nil {
		return tls.ConnectionState{}, false
	}
	return c.tls.records.ConnectionState(), true
}

// GetPeerCertificate returns the leaf certificate that the peer presented, or nil.
func (c *Conn) GetPeerCertificate() *x509.Certificate {
	if state, ok := c.GetTLSState(); ok && len(state.PeerCertificates) > 0 {
		return state.PeerCertificates[0]
	}
	return nil
}

// handleCiphertext decrypts all complete records and presents the plaintext to the handler.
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
	s.ciphertext = ciphertext
	var err error
	for err == nil {
		var count int
		plaintext = slices.Grow(plaintext, maxRecordPlaintextSize)
		count, err = s.records.Read(plaintext[len(plaintext):cap(plaintext)])
		plaintext = plaintext[:len(plaintext)+count]
	}
	s.ciphertext = nil
	s.memory.updateInputBuffer()
	if isOwnBuffer {
		conn.input = plaintext
	} else {
		conn.loop.plaintextBuffer = plaintext
	}
	if len(plaintext) > keptCount {
		conn.deliverInput(plaintext, isOwnBuffer)
	}
	switch {
	case conn.tls == nil: // the handler has switched to datagrams
	case !errors.Is(err, errNoCiphertext):
		conn.CloseWithReason(err)
	case s.output.getByteCount() > 4*maxEncryptionBatchSize:
		conn.abort(errors.New("peer requests TLS key updates without reading the responses"))
	case s.output != nil:
		conn.Flush()
	}
}

// writeOutput encrypts and sends the connection's output. It returns false if the socket is full.
func (s *tlsSession) writeOutput() bool {
	conn := s.conn
	isDrained := conn.sendQueue(&s.output)
	for isDrained && conn.state == stateOpen && conn.output != nil {
		ciphertext, err := s.encryptBatch(conn.output)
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

// encryptBatch consumes plaintext. The result is in the loop's buffer, and valid until the next call.
func (s *tlsSession) encryptBatch(plaintext *outputQueue) (ciphertext []byte, err error) {
	loop := s.conn.loop
	loop.ciphertextBuffer, s.isEncrypting = loop.ciphertextBuffer[:0], true
	for err == nil && plaintext.byteCount > 0 && len(loop.ciphertextBuffer) < maxEncryptionBatchSize {
		segment := plaintext.segments[plaintext.headIndex]
		var count int
		count, err = s.records.Write(segment[:min(len(segment), maxEncryptionBatchSize)])
		plaintext.discard(count)
	}
	s.isEncrypting = false
	return loop.ciphertextBuffer, err
}

func (s *tlsSession) queueCiphertext(ciphertext []byte) {
	copy(s.conn.loop.outputPool.acquire(&s.output).reserve(len(ciphertext)), ciphertext)
}

func (s *tlsSession) abort() {
	s.conn.loop.outputPool.release(&s.output)
	if s.handshake != nil {
		s.handshake.cancel()
	}
}

func (s *tlsSession) Read(buffer []byte) (int, error) {
	if s.handshake != nil {
		return s.handshake.read(buffer)
	}
	if len(s.ciphertext) == 0 {
		return 0, errNoCiphertext
	}
	count := copy(buffer, s.ciphertext)
	s.ciphertext = s.ciphertext[count:]
	return count, nil
}

func (s *tlsSession) Write(ciphertext []byte) (int, error) {
	switch {
	case s.handshake != nil:
		s.handshake.write(ciphertext)
	case s.isEncrypting:
		s.conn.loop.ciphertextBuffer = append(s.conn.loop.ciphertextBuffer, ciphertext...)
	default:
		s.queueCiphertext(ciphertext)
	}
	return len(ciphertext), nil
}

func (s *tlsSession) RemoteAddr() net.Addr           { return net.TCPAddrFromAddrPort(s.conn.remoteAddress) }
func (*tlsSession) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (*tlsSession) Close() error                     { return nil }
func (*tlsSession) SetDeadline(time.Time) error      { return nil }
func (*tlsSession) SetReadDeadline(time.Time) error  { return nil }
func (*tlsSession) SetWriteDeadline(time.Time) error { return nil }
