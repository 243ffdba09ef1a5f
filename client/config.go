package client

import "github.com/palomar-seats/packlog/logclient"

type (
	// Config describes how to reach a cluster. Only Addresses is required.
	Config = logclient.Config
	// Transport is the protocol that a connection uses after its TCP and TLS handshakes.
	Transport = logclient.Transport
	// Statistics describes a Client since it was created.
	Statistics = logclient.Statistics
	// LatencyHistogram counts latencies in buckets whose upper bounds double.
	LatencyHistogram = logclient.LatencyHistogram
)

// MaxEventCount is the largest number of events in one request.
const MaxEventCount = logclient.MaxEventCount

// Defaults of Config.
const (
	DefaultRequestTimeout  = logclient.DefaultRequestTimeout
	DefaultMaxPendingCount = logclient.DefaultMaxPendingCount
)

// The values of Config.Transport.
const (
	TransportAuto = logclient.TransportAuto
	TransportTCP  = logclient.TransportTCP
	TransportUDP  = logclient.TransportUDP
)
