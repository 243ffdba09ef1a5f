package httpapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"

	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
)

const (
	// cachedBodyOverhead is the memory of a cachedBody beyond its size.
	cachedBodyOverhead = 1 << 10
	// minCompressedSize is the size from which a node compresses a body. A smaller one fits a packet anyway.
	minCompressedSize = 1 << 10
)

var (
	gzipReaders = sync.Pool{New: func() any { return new(gzip.Reader) }}

	revalidatedCacheControl = []string{"private, no-cache"}
	varyByEncoding          = []string{"Accept-Encoding"}
	gzipEncoding            = []string{"gzip"}
)

// cachedBody is a JSON body that is encoded once for many requests. It computes each form at its first use.
type cachedBody struct {
	entityTag               []string // The value of the header.
	getPlain, getCompressed func() encodedContent
	// size covers both forms.
	plainSize, size int
}

// encodedContent is one form of a body, with the values of Content-Length and Content-Encoding.
type encodedContent struct {
	data             []byte
	length, encoding []string
}

func newEncodedContent(encoding []string, encode func() []byte) func() encodedContent {
	return sync.OnceValue(func() encodedContent {
		data := encode()
		return encodedContent{data, []string{strconv.Itoa(len(data))}, encoding}
	})
}

func formatEntityTag(contentHash uint64) []string {
	return []string{fmt.Sprintf(`W/"%016x"`, contentHash)}
}

func encodeBody(value any) []byte {
	plain, _ := json.Marshal(value) // The bodies always encode.
	return plain
}

func newPlainBody(plain []byte, entityTag []string) *cachedBody {
	body := &cachedBody{entityTag: entityTag, plainSize: len(plain), size: len(plain)}
	body.getPlain = newEncodedContent(nil, func() []byte { return plain })
	if body.getCompressed = body.getPlain; len(plain) >= minCompressedSize {
		body.size += len(plain) * 3 / 4
		body.getCompressed = newEncodedContent(gzipEncoding, func() []byte { return stateread.CompressBody(plain) })
	}
	return body
}

func newViewBody(view stateread.View) *cachedBody {
	return &cachedBody{
		entityTag: formatEntityTag(view.ContentHash),
		plainSize: view.PlainSize, size: view.PlainSize + len(view.Compressed),
		getPlain:      newEncodedContent(nil, func() []byte { return decompressView(view) }),
		getCompressed: newEncodedContent(gzipEncoding, func() []byte { return view.Compressed }),
	}
}

func decompressView(view stateread.View) []byte {
	decompressor, plain := gzipReaders.Get().(*gzip.Reader), make([]byte, view.PlainSize)
	defer gzipReaders.Put(decompressor)
	if decompressor.Reset(bytes.NewReader(view.Compressed)) == nil {
		_, _ = io.ReadFull(decompressor, plain) // A replica has compressed exactly this size.
	}
	return plain
}

// matchesRequest reports whether the caller has this body already.
func (b *cachedBody) matchesRequest(request *http.Request) bool {
	return strings.Contains(httpjson.GetHeader(request, "If-None-Match"), b.entityTag[0][len("W/"):])
}

// ServeHTTP implements http.Handler.
func (b *cachedBody) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header["Etag"], header["Cache-Control"], header["Vary"] = b.entityTag, revalidatedCacheControl, varyByEncoding
	if b.matchesRequest(request) {
		writer.WriteHeader(http.StatusNotModified)
		return
	}
	getContent := b.getPlain
	if acceptsGzip(httpjson.GetHeader(request, "Accept-Encoding")) {
		getContent = b.getCompressed
	}
	content := getContent()
	header["Content-Type"], header["Content-Length"] = httpjson.JSONContentType, content.length
	if content.encoding != nil {
		header["Content-Encoding"] = content.encoding
	}
	_, _ = writer.Write(content.data) // A failed write means that the caller has left.
}

func acceptsGzip(acceptEncoding string) bool {
	for coding := range strings.SplitSeq(acceptEncoding, ",") {
		name, weight, hasWeight := strings.Cut(coding, ";")
		if strings.TrimSpace(name) == "gzip" {
			return !hasWeight || strings.ContainsAny(weight, "123456789")
		}
	}
	return false
}
