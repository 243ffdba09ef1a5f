package changestream

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// stripingThreshold is the byte count from which a stream gets further connections. Most streams never reach it, and
// one at the peak rate does so in 0.1 s.
const stripingThreshold = 8 << 20

// stripeReader joins the frames of a striped stream.
type stripeReader struct {
	stripes []io.ReadCloser
	// openStripe is nil after the stripes have been added.
	openStripe func() (io.ReadCloser, error)
	readSize   int64
	frame      io.LimitedReader
	nextIndex  int
}

// NewStripeReader returns the content of the stream that starts on first. It calls openStripe for each further
// connection, and continues with fewer if that fails.
func NewStripeReader(first io.ReadCloser, openStripe func() (io.ReadCloser, error)) io.ReadCloser {
	return &stripeReader{stripes: []io.ReadCloser{first}, openStripe: openStripe}
}

func (r *stripeReader) Read(buffer []byte) (int, error) {
	if r.frame.N == 0 {
		if err := r.startFrame(); err != nil {
			return 0, err
		}
	}
	size, err := r.frame.Read(buffer)
	r.readSize += int64(size)
	if r.frame.N == 0 {
		return size, nil // io.EOF of one stripe does not end the stream.
	}
	return size, err
}

func (r *stripeReader) startFrame() error {
	if r.openStripe != nil && r.readSize >= stripingThreshold {
		r.addStripes()
	}
	if r.nextIndex >= len(r.stripes) {
		return fmt.Errorf("the next frame is on connection %d, expected one below %d", r.nextIndex, len(r.stripes))
	}
	stripe := r.stripes[r.nextIndex]
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(stripe, header[:]); err != nil {
		return err
	}
	r.frame = io.LimitedReader{R: stripe, N: int64(binary.LittleEndian.Uint32(header[frameSizeOffset:]))}
	r.nextIndex = int(header[nextStripeOffset])
	return nil
}

func (r *stripeReader) addStripes() {
	for len(r.stripes) < MaxStripeCount {
		stripe, err := r.openStripe()
		if err != nil {
			break
		}
		r.stripes = append(r.stripes, stripe)
	}
	r.openStripe = nil
}

func (r *stripeReader) Close() (err error) {
	for _, stripe := range r.stripes {
		err = errors.Join(err, stripe.Close())
	}
	return err
}
