package changestream

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
)

// The feed's peak rate can exceed that of one TCP connection. A striped stream is therefore a sequence of frames, each
// of which names the connection of the next (journal/303-feed-between-machines.md).
const (
	// MaxStripeCount bounds the connections of one stream, the first included.
	MaxStripeCount = 4
	// maxAddedStripeCount bounds the further connections of all streams of a replica.
	maxAddedStripeCount = 24

	frameSizeOffset  = 0
	nextStripeOffset = 4
	frameHeaderSize  = 5
	maxFrameDataSize = 128 << 10
)

// StripeRegistry holds the striped streams of a replica. The zero value is ready, and safe for concurrent use.
type StripeRegistry struct {
	mutex            sync.Mutex
	writers          map[string]*stripeWriter
	addedStripeCount int
}

// stripeWriter writes frames to its stripes in turn.
type stripeWriter struct {
	registry *StripeRegistry
	// stripes and hasWritten are guarded by registry.mutex.
	stripes    []io.Writer
	hasWritten bool
	nextIndex  int
	frame      []byte
	finished   chan struct{}
}

// ServeStream calls writeStream with a writer that uses output, and the connections that ServeStripe adds for id.
func (r *StripeRegistry) ServeStream(id string, output io.Writer, writeStream func(io.Writer) error) error {
	writer := &stripeWriter{registry: r, stripes: []io.Writer{output}, finished: make(chan struct{})}
	if err := r.addWriter(id, writer); err != nil {
		return err
	}
	defer r.removeWriter(id, writer)
	return writeStream(writer)
}

// IsPending reports whether the stream id exists and has written nothing.
func (r *StripeRegistry) IsPending(id string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.writers[id] != nil && !r.writers[id].hasWritten
}

func (r *StripeRegistry) addWriter(id string, writer *stripeWriter) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.writers[id] != nil {
		return fmt.Errorf("another stream has this %s", StreamIDParameter)
	}
	if r.writers == nil {
		r.writers = map[string]*stripeWriter{}
	}
	r.writers[id] = writer
	return nil
}

func (r *StripeRegistry) removeWriter(id string, writer *stripeWriter) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.writers, id)
	r.addedStripeCount -= len(writer.stripes) - 1
	close(writer.finished)
}

// ServeStripe adds output to the stream id, and returns when that stream has ended.
func (r *StripeRegistry) ServeStripe(id string, output io.Writer) error {
	writer, err := r.addStripe(id, output)
	if err == nil {
		<-writer.finished
	}
	return err
}

// addStripe confirms the stripe with an empty write. It holds the mutex meanwhile, so that stripes get their
// indexes in the order of those confirmations.
func (r *StripeRegistry) addStripe(id string, output io.Writer) (*stripeWriter, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	writer := r.writers[id]
	if writer == nil {
		return nil, errors.New("no stream has this ID")
	}
	if len(writer.stripes) == MaxStripeCount || r.addedStripeCount == maxAddedStripeCount {
		return nil, fmt.Errorf("the limits are %d connections per stream and %d added connections per replica",
			MaxStripeCount, maxAddedStripeCount)
	}
	if _, err := output.Write(nil); err != nil {
		return nil, err
	}
	writer.stripes = append(writer.stripes, output)
	r.addedStripeCount++
	return writer, nil
}

// Write passes an empty write on to the first stripe.
func (w *stripeWriter) Write(data []byte) (writtenCount int, err error) {
	w.registry.mutex.Lock()
	stripes := w.stripes
	w.hasWritten = true
	w.registry.mutex.Unlock()
	if len(data) == 0 {
		return stripes[0].Write(nil)
	}
	for part := range slices.Chunk(data, maxFrameDataSize) {
		stripe := stripes[w.nextIndex]
		w.nextIndex = (w.nextIndex + 1) % len(stripes)
		var header [frameHeaderSize]byte
		binary.LittleEndian.PutUint32(header[frameSizeOffset:], uint32(len(part)))
		header[nextStripeOffset] = byte(w.nextIndex)
		w.frame = append(append(w.frame[:0], header[:]...), part...)
		if _, err := stripe.Write(w.frame); err != nil {
			return writtenCount, err
		}
		writtenCount += len(part)
	}
	return writtenCount, nil
}
