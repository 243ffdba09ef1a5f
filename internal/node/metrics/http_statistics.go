package metrics

// HTTPStatistics describes the connections of a node's HTTP API.
type HTTPStatistics struct {
	// HandshakeCount counts the completed TLS handshakes.
	HandshakeCount uint64 `json:"handshake_count"`
	// AbandonedCount counts the connections that their caller has closed during a request.
	AbandonedCount uint64 `json:"abandoned_count"`
	// HasHandshakeOverload says that handshakes take much of a loop's time, or that most new connections are abandoned.
	HasHandshakeOverload bool `json:"has_handshake_overload"`
}
