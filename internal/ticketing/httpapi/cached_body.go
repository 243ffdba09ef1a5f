package httpapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/internal/node/httpjson"
)

var (
	mustRevalidate = []string{"private, no-cache"}
	acceptEncoding = []string{"Accept-Encoding"}
	gzipEncoding   = []string{"gzip"}

	gzipWriters = sync.Pool{New: func() any { return gzip.NewWriter(nil) }}
)

// cachedBody is a JSON response that is encoded and compressed once for many requests.
type cachedBody struct {
	entityTag         []string
	plain, compressed []byte
}

// computeEntityTag returns the ETag header of content. Equal content has the same one on every node.
func computeEntityTag(content any) []string {
	hasher := xxh3.New()
	_ = json.NewEncoder(hasher).Encode(content) // The bodies always encode.
	return []string{fmt.Sprintf(`W/"%016x"`, hasher.Sum64())}
}

func newCachedBody(value any, entityTag []string) *cachedBody {
	plain, _ := json.Marshal(value) // The bodies always encode.
	var compressed bytes.Buffer
	compressor := gzipWriters.Get().(*gzip.Writer)
	defer gzipWriters.Put(compressor)
	compressor.Reset(&compressed)
	_, _ = compressor.Write(plain) // A bytes.Buffer returns no error.
	_ = compressor.Close()
	return &cachedBody{entityTag: entityTag, plain: plain, compressed: compressed.Bytes()}
}

func (b *cachedBody) getSize() int { return len(b.plain) + len(b.compressed) }

// ServeHTTP implements http.Handler.
func (b *cachedBody) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header["Etag"], header["Cache-Control"], header["Vary"] = b.entityTag, mustRevalidate, acceptEncoding
	if strings.Contains(request.Header.Get("If-None-Match"), strings.TrimPrefix(b.entityTag[0], "W/")) {
		writer.WriteHeader(http.StatusNotModified)
		return
	}
	content := b.plain
	if acceptsGzip(request) {
		content, header["Content-Encoding"] = b.compressed, gzipEncoding
	}
	header["Content-Type"], header["Content-Length"] = httpjson.JSONContentType, []string{strconv.Itoa(len(content))}
	_, _ = writer.Write(content) // A failed write means that the caller has left.
}

func acceptsGzip(request *http.Request) bool {
	for coding := range strings.SplitSeq(request.Header.Get("Accept-Encoding"), ",") {
		name, weight, hasWeight := strings.Cut(coding, ";")
		if strings.TrimSpace(name) == "gzip" {
			return !hasWeight || strings.ContainsAny(weight, "123456789")
		}
	}
	return false
}
