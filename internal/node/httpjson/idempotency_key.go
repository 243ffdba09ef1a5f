package httpjson

import (
	"net/http"
	"regexp"
	"strings"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// MaxKeySize bounds an idempotency key, in bytes.
const MaxKeySize = wire.MaxIdempotencyKeySize

var (
	// structuredStringPattern matches a String of RFC 8941, the form that the Idempotency-Key draft specifies.
	structuredStringPattern = regexp.MustCompile(`^"([^"\\]|\\["\\])*"$`)
	structuredStringEscapes = strings.NewReplacer(`\"`, `"`, `\\`, `\`)
)

// ParseIdempotencyKey returns the key of a write, or "" if it has none. The quoted and the bare form name the same key.
func ParseIdempotencyKey(header http.Header) (string, error) {
	values := header["Idempotency-Key"]
	if len(values) == 0 {
		return "", nil
	}
	if len(values) > 1 {
		return "", NewInputError("the request has %d Idempotency-Key headers, expected at most 1", len(values))
	}
	key := values[0]
	if strings.HasPrefix(key, `"`) && structuredStringPattern.MatchString(key) {
		key = structuredStringEscapes.Replace(key[1 : len(key)-1])
	}
	if key == "" || len(key) > MaxKeySize {
		return "", NewInputError("the Idempotency-Key has %d bytes, expected 1 to %d", len(key), MaxKeySize)
	}
	return key, nil
}
