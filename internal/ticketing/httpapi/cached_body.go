package httpapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/zeebo/xxh3"
)

// cachedBodyOverhead is the memory of a cachedBody beyond getSize: its three headers, as maps and as text.
const cachedBodyOverhead = 3 << 10

var gzipWriters = sync.Pool{New: func() any { return gzip.NewWriter(nil) }}

// cachedBody is a JSON body that is encoded and compressed once for many requests.
type cachedBody struct {
	entityTag                      string // Quoted, without the prefix of a weak tag.
	plain, compressed, notModified cachedResponse
}

// cachedResponse is a response both as parts for net/http and as an HTTP/1.1 message, which ends with content.
type cachedResponse struct {
	statusCode       int
	header           http.Header
	content, message []byte
}

// computeEntityTag returns the entity tag of content. Equal content has the same one on every node.
func computeEntityTag(content any) string {
	hasher := xxh3.New()
	_ = json.NewEncoder(hasher).Encode(content) // The bodies always encode.
	return fmt.Sprintf(`"%016x"`, hasher.Sum64())
}

func newCachedBody(value any, entityTag string) *cachedBody {
	plain, _ := json.Marshal(value) // The bodies always encode.
	var compressed bytes.Buffer
	compressor := gzipWriters.Get().(*gzip.Writer)
	defer gzipWriters.Put(compressor)
	compressor.Reset(&compressed)
	_, _ = compressor.Write(plain) // A bytes.Buffer returns no error.
	_ = compressor.Close()
	return &cachedBody{
		entityTag:   entityTag,
		plain:       newCachedResponse(entityTag, http.Header{}, plain),
		compressed:  newCachedResponse(entityTag, http.Header{"Content-Encoding": {"gzip"}}, compressed.Bytes()),
		notModified: newCachedResponse(entityTag, http.Header{}, nil),
	}
}

// newCachedResponse completes header. The status is 304 if content is nil.
func newCachedResponse(entityTag string, header http.Header, content []byte) cachedResponse {
	header.Set("Etag", "W/"+entityTag)
	header.Set("Cache-Control", "private, no-cache")
	header.Set("Vary", "Accept-Encoding")
	header.Set("Date", time.Now().UTC().Format(http.TimeFormat))
	statusCode := http.StatusNotModified
	if content != nil {
		statusCode = http.StatusOK
		header.Set("Content-Type", "application/json")
		header.Set("Content-Length", strconv.Itoa(len(content)))
	}
	head := bytes.NewBuffer(fmt.Appendf(nil, "HTTP/1.1 %d %s\r\n", statusCode, http.StatusText(statusCode)))
	_ = header.Write(head) // A bytes.Buffer returns no error.
	head.WriteString("\r\n")
	message := slices.Concat(head.Bytes(), content)
	return cachedResponse{statusCode: statusCode, header: header, content: message[head.Len():], message: message}
}

func (b *cachedBody) getSize() int { return len(b.plain.content) + len(b.compressed.content) }

// selectResponse takes the values of two request headers.
func (b *cachedBody) selectResponse(ifNoneMatch, acceptEncoding []byte) *cachedResponse {
	switch {
	case bytes.Contains(ifNoneMatch, []byte(b.entityTag)):
		return &b.notModified
	case acceptsGzip(acceptEncoding):
		return &b.compressed
	default:
		return &b.plain
	}
}

// ServeHTTP implements http.Handler.
func (b *cachedBody) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := request.Header
	response := b.selectResponse([]byte(header.Get("If-None-Match")), []byte(header.Get("Accept-Encoding")))
	maps.Copy(writer.Header(), response.header)
	writer.WriteHeader(response.statusCode)
	_, _ = writer.Write(response.content) // A failed write means that the caller has left.
}

func acceptsGzip(acceptEncoding []byte) bool {
	for coding := range bytes.SplitSeq(acceptEncoding, []byte(",")) {
		name, weight, hasWeight := bytes.Cut(coding, []byte(";"))
		if string(bytes.TrimSpace(name)) == "gzip" {
			return !hasWeight || bytes.ContainsAny(weight, "123456789")
		}
	}
	return false
}
