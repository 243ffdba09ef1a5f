package wire

import (
	"fmt"
	"strings"
	"unicode"
)

const (
	// ClusterHeader has the ClusterID of the only cluster that may execute an HTTP request.
	// The response to a request without it has the node's.
	ClusterHeader = "Packlog-Cluster"
	// SuccessorHeader has the ClusterID and, after a space, the history of a node whose cluster has replaced the one
	// that the request names.
	SuccessorHeader = "Packlog-Successor"
	// FencingTokenHeader has the fencing token of a write.
	FencingTokenHeader = "Packlog-Fencing-Token"
	// FencesPath is the route that fences a token.
	FencesPath = "/v1/fences"
	// MaxIdempotencyKeySize is in bytes.
	MaxIdempotencyKeySize = 255
)

// CheckIdempotencyKey returns an error unless the Idempotency-Key header can carry key.
func CheckIdempotencyKey(key string) error {
	if key == "" || len(key) > MaxIdempotencyKeySize {
		return fmt.Errorf("key has %d bytes, expected 1 to %d", len(key), MaxIdempotencyKeySize)
	}
	if key != strings.TrimSpace(key) || strings.ContainsFunc(key, unicode.IsControl) {
		return fmt.Errorf("key is %q, expected text without control characters or surrounding white space", key)
	}
	return nil
}
