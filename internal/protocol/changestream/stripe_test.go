package changestream

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestStripedStreamArrivesWholeOnTheAvailableConnections(t *testing.T) {
	// The content exceeds the threshold by more than the sockets buffer.
	content := make([]byte, 8*stripingThreshold)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(content)
	writeContent := func(output io.Writer) (err error) {
		random := rand.New(rand.NewPCG(1, 1))
		for remaining := content; len(remaining) > 0 && err == nil; {
			size := min(random.IntN(3*maxFrameDataSize), len(remaining))
			_, err = output.Write(remaining[:size])
			remaining = remaining[size:]
		}
		return err
	}
	for freeCount := range MaxStripeCount + 1 {
		usedCount := maxAddedStripeCount - freeCount
		registry := StripeRegistry{addedStripeCount: usedCount}
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == StreamPath {
				_ = registry.ServeStream("id", flushingWriter{writer}, writeContent)
			} else if registry.ServeStripe("id", flushingWriter{writer}) != nil {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
		}))
		var stripeContents []*bytes.Buffer
		openPath := func(path string) (io.ReadCloser, error) {
			response, err := server.Client().Get(server.URL + path)
			require.NoError(t, err)
			t.Cleanup(func() { _ = response.Body.Close() })
			if response.StatusCode != http.StatusOK {
				return nil, errors.New(response.Status)
			}
			stripeContent := new(bytes.Buffer)
			stripeContents = append(stripeContents, stripeContent)
			return io.NopCloser(io.TeeReader(response.Body, stripeContent)), nil
		}
		first, err := openPath(StreamPath)
		require.NoError(t, err)
		actual, err := io.ReadAll(NewStripeReader(first, func() (io.ReadCloser, error) {
			return openPath(StripesPath)
		}))
		require.NoError(t, err)
		server.Close()
		expectedCount := min(1+freeCount, MaxStripeCount)
		if !bytes.Equal(actual, content) || len(stripeContents) != expectedCount {
			t.Fatalf("read %d bytes on %d connections, expected the %d written ones on %d",
				len(actual), len(stripeContents), len(content), expectedCount)
		}
		if lastSize := stripeContents[expectedCount-1].Len(); lastSize == 0 || registry.addedStripeCount != usedCount {
			t.Fatalf("the last connection carried %d bytes and %d remain in use, expected some and %d",
				lastSize, registry.addedStripeCount, usedCount)
		}
	}
}

type flushingWriter struct{ http.ResponseWriter }

func (w flushingWriter) Write(data []byte) (int, error) {
	size, err := w.ResponseWriter.Write(data)
	return size, errors.Join(err, http.NewResponseController(w.ResponseWriter).Flush())
}

func FuzzStripeReader(f *testing.F) {
	f.Add([]byte{1, 0, 0, 0, 0, 'a', 1, 0, 0, 0, 1, 'b'})
	f.Fuzz(func(t *testing.T, data []byte) {
		content, _ := io.ReadAll(NewStripeReader(io.NopCloser(bytes.NewReader(data)), nil))
		if len(content) > max(len(data)-frameHeaderSize, 0) {
			t.Fatalf("%d bytes of frames gave %d bytes of content", len(data), len(content))
		}
	})
}
