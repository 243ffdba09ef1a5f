package eventloop

import (
	"math"
	"sync"
	"sync/atomic"
)

const (
	// minBackgroundWriteSize takes about as long to encrypt and send as another thread takes to wake up.
	minBackgroundWriteSize = 64 << 10
	// maxRetainedBackgroundSize bounds the buffers that an inactive backgroundWriter keeps.
	maxRetainedBackgroundSize = 16 << 20
)

// backgroundWriter encrypts and sends a connection's output on a goroutine, which never waits for the socket and
// ends when no output is pending.
type backgroundWriter struct {
	// isActive is true from the start of the goroutine until the loop has taken the output key back.
	isActive  bool
	waitGroup sync.WaitGroup
	// unsentSize counts the pending plaintext and the ciphertext that the socket has not accepted.
	unsentSize atomic.Int64

	mutex                sync.Mutex
	isRunning            bool
	isKeyUpdateRequested bool
	pending              []byte

	// While the goroutine runs, it owns these fields and the socket's write side.
	records               recordLayer
	plaintext, ciphertext []byte
	err                   error
}

// EnableBackgroundWrites lets other threads encrypt and send the large writes of a TLS connection, so that one loop
// can fill several connections in parallel (journal/410-background-writes.md).
func (c *Conn) EnableBackgroundWrites() {
	if c.tls != nil && c.tls.backgroundWriter == nil {
		c.tls.backgroundWriter = new(backgroundWriter)
	}
}

// getUnsentSize is valid on nil.
func (w *backgroundWriter) getUnsentSize() int {
	if w == nil {
		return 0
	}
	return int(w.unsentSize.Load())
}

// startBackgroundWriter requires that the writer is inactive and s.output is empty.
func (s *tlsSession) startBackgroundWriter() {
	conn, w := s.conn, s.backgroundWriter
	w.isActive, w.isRunning = true, true
	w.records.output, s.records.output = s.records.output, trafficKey{}
	s.tryQueueBackgroundOutput()
	fd, loop := int(conn.fd), conn.loop
	w.waitGroup.Go(func() {
		for w.takePending() {
			w.encryptAndSend(fd)
		}
		if len(w.ciphertext) > 0 || w.err != nil {
			loop.Post(conn.Flush)
		}
	})
}

// tryQueueBackgroundOutput moves the connection's output to the goroutine, or returns false if none is running.
func (s *tlsSession) tryQueueBackgroundOutput() bool {
	conn, w := s.conn, s.backgroundWriter
	if w == nil || !w.isActive {
		return false
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isRunning && conn.output != nil {
		w.isKeyUpdateRequested = w.isKeyUpdateRequested || s.records.isKeyUpdateRequested
		s.records.isKeyUpdateRequested = false
		w.unsentSize.Add(int64(conn.output.byteCount))
		w.pending = conn.output.moveBytes(w.pending, math.MaxInt)
		conn.loop.outputPool.release(&conn.output)
	}
	return w.isRunning
}

// takePending moves pending to plaintext. It returns false, and the goroutine must end, if that is empty.
func (w *backgroundWriter) takePending() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.plaintext, w.pending = w.pending, w.plaintext[:0]
	w.records.isKeyUpdateRequested, w.isKeyUpdateRequested = w.isKeyUpdateRequested, false
	w.isRunning = len(w.plaintext) > 0
	return w.isRunning
}

// encryptAndSend only encrypts once the socket has refused ciphertext. The loop sends the rest, and so also
// handles a socket error.
func (w *backgroundWriter) encryptAndSend(fd int) {
	plaintext := outputQueue{segments: [][]byte{w.plaintext}, byteCount: len(w.plaintext)}
	refusedSize := len(w.ciphertext)
	for isBlocked := refusedSize > 0; w.err == nil && plaintext.byteCount > 0; isBlocked = len(w.ciphertext) > 0 {
		w.ciphertext, w.err = w.records.sealBatch(w.ciphertext, &plaintext)
		if isBlocked || w.err != nil {
			continue
		}
		if sentCount, errno := sendBytes(fd, w.ciphertext); errno == 0 {
			w.ciphertext = append(w.ciphertext[:0], w.ciphertext[sentCount:]...)
		}
	}
	w.unsentSize.Add(int64(len(w.ciphertext) - refusedSize - len(w.plaintext)))
}

// stopBackgroundWriter waits for the goroutine, if any, and takes back the output key and the unsent ciphertext.
func (s *tlsSession) stopBackgroundWriter() error {
	w := s.backgroundWriter
	if w == nil || !w.isActive {
		return nil
	}
	w.waitGroup.Wait()
	s.records.output, w.records.output = w.records.output, trafficKey{}
	if len(w.ciphertext) > 0 {
		s.queueCiphertext(w.ciphertext)
	}
	w.isActive, w.ciphertext = false, w.ciphertext[:0]
	w.unsentSize.Store(0)
	if cap(w.pending)+cap(w.plaintext)+cap(w.ciphertext) > maxRetainedBackgroundSize {
		w.pending, w.plaintext, w.ciphertext = nil, nil, nil
	}
	return w.err
}
