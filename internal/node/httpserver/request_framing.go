package httpserver

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/textproto"
	"strings"
)

// sizedBody is a body with a Content-Length.
type sizedBody struct {
	reader     io.Reader
	unreadSize int64
}

// Read implements io.Reader. It returns io.EOF together with the last byte.
func (b *sizedBody) Read(buffer []byte) (int, error) {
	if b.unreadSize == 0 {
		return 0, io.EOF
	}
	size, err := b.reader.Read(buffer[:min(int64(len(buffer)), b.unreadSize)])
	if b.unreadSize -= int64(size); b.unreadSize == 0 {
		return size, io.EOF
	}
	return size, convertEOF(err)
}

// Close implements io.Closer.
func (*sizedBody) Close() error { return nil }

// chunkedBody sets the trailer of request at its end.
type chunkedBody struct {
	request *http.Request
	reader  *bufio.Reader
	chunks  io.Reader
	err     error
}

func setChunkedBody(request *http.Request, reader *bufio.Reader) error {
	body := &chunkedBody{request: request, reader: reader, chunks: httputil.NewChunkedReader(reader)}
	request.Body, request.ContentLength, request.TransferEncoding = io.NopCloser(body), -1, []string{"chunked"}
	request.Trailer = http.Header{}
	for name := range strings.SplitSeq(strings.Join(request.Header["Trailer"], ","), ",") {
		switch name = http.CanonicalHeaderKey(textproto.TrimString(name)); name {
		case "":
		case "Content-Length", "Trailer", "Transfer-Encoding":
			return fmt.Errorf("the Trailer header names %s, which must precede the body", name)
		default:
			request.Trailer[name] = nil
		}
	}
	delete(request.Header, "Content-Length")
	delete(request.Header, "Trailer")
	return nil
}

// Read implements io.Reader.
func (b *chunkedBody) Read(buffer []byte) (size int, _ error) {
	if b.err == nil {
		if size, b.err = b.chunks.Read(buffer); errors.Is(b.err, io.EOF) {
			b.err = b.readTrailer()
		}
	}
	return size, b.err
}

// readUntilEmptyLine returns the lines up to and including an empty one.
func readUntilEmptyLine(reader *bufio.Reader, maxSize int) (string, error) {
	var text []byte
	for lineStart := 0; len(text) <= maxSize; {
		part, err := reader.ReadSlice('\n')
		switch text = append(text, part...); {
		case errors.Is(err, bufio.ErrBufferFull):
		case err != nil:
			return "", convertEOF(err)
		case findHeadSize(text[lineStart:]) > 0:
			return string(text), nil
		default:
			lineStart = len(text)
		}
	}
	return "", fmt.Errorf("the trailer exceeds %d bytes", maxSize)
}

// readTrailer returns io.EOF if it succeeds.
func (b *chunkedBody) readTrailer() error {
	text, err := readUntilEmptyLine(b.reader, maxHeaderSize)
	if err != nil {
		return err
	}
	for line, rest := cutLine(text); line != ""; line, rest = cutLine(rest) {
		name, value, err := parseField(line)
		if err != nil {
			return err
		}
		b.request.Trailer.Add(name, value)
	}
	// A proxy that accepts no other line end would disagree about the end of the request.
	if strings.Count(text, "\n") != strings.Count(text, "\r\n") {
		return errors.New("a line after the last chunk does not end in CRLF")
	}
	return io.EOF
}
