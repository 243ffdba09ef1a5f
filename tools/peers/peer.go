package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

const (
	replicaCount   = 3
	eventSize      = 128
	maxEventCount  = 8
	maxPayloadSize = eventSize * maxEventCount
)

// peer describes how to run and drive one system under comparison.
type peer struct {
	name string
	// defaultSettings holds the tuned values; see journal/090-peer-tuning.md.
	defaultSettings settings
	// usesSharedMemory requests clusterConfig.SharedMemoryDirectory.
	usesSharedMemory bool
	// runReplica serves one replica in this process until it is killed. It is
	// nil for a peer whose server is an external binary.
	runReplica func(replicaConfig) error
	// prepareDirectory, if not nil, writes files that runReplica's process
	// reads from its working directory, which is its data directory.
	prepareDirectory func(replicaConfig) error
	// prepareCommand returns the command line of a replica that runs in an
	// external binary, after any one-time initialization of its data directory.
	prepareCommand func(ctx context.Context, installationPath string, config replicaConfig) ([]string, error)
	// openDriver returns an error until the cluster has a leader; callers retry.
	openDriver func(ctx context.Context, config clusterConfig) (driver, error)
	// adaptShape maps a client shape to the nearest one that the peer accepts.
	// It is nil for a peer that accepts every shape.
	adaptShape func(shape, settings) shape
}

// driver is the client side of a running cluster.
type driver interface {
	// openConnection opens one connection, for at most inFlightCount concurrent requests.
	openConnection(ctx context.Context, connectionIndex, inFlightCount int) (connection, error)
	// countCommitted returns the number of requests that the cluster has applied.
	countCommitted(ctx context.Context) (uint64, error)
	close()
}

// connection submits requests.
type connection interface {
	// submitRequest blocks until the request is acknowledged, validates the
	// acknowledgement and returns the request's position in the peer's total
	// order. An error that wraps errInvalidAcknowledgement fails the run; any
	// other error counts as a rejection.
	submitRequest(ctx context.Context, id requestID, payload []byte) (position uint64, err error)
	close()
}

// orderedConnection has its replies in request order, so one goroutine can keep many requests in flight.
type orderedConnection interface {
	connection
	queueRequest(payload []byte)
	// receiveReply returns what submitRequest would for the oldest unanswered request, which has payload. It sends
	// the queued requests before it blocks.
	receiveReply(payload []byte) (position uint64, err error)
}

// requestID is unique within a run. A worker has one request in flight.
type requestID struct {
	workerIndex uint32
	sequence    uint32
}

func (id requestID) toUint64() uint64 {
	return uint64(id.sequence)<<32 | uint64(id.workerIndex)
}

// clusterConfig is shared by the replicas and the driver.
type clusterConfig struct {
	ClientAddresses [replicaCount]string
	PeerAddresses   [replicaCount]string
	Settings        settings
	// SharedMemoryDirectory is a temporary directory on tmpfs, or empty.
	SharedMemoryDirectory string
}

// replicaConfig is passed to a replica process as JSON.
type replicaConfig struct {
	clusterConfig
	PeerName      string
	Index         int
	DataDirectory string
}

// settings maps the names of a peer's tuning parameters to their values.
type settings map[string]int

// knownPeers is indexed by peer name. Each peer's file adds its own entry.
var knownPeers = map[string]peer{}

// parseSetting parses "PEER.NAME=VALUE" and stores it in overrides[PEER].
func parseSetting(text string, overrides map[string]settings) error {
	key, valueText, _ := strings.Cut(text, "=")
	peerName, name, _ := strings.Cut(key, ".")
	value, err := strconv.Atoi(valueText)
	if err != nil || value < 0 {
		return fmt.Errorf("setting %q is not PEER.NAME=VALUE with a non-negative integer VALUE", text)
	}
	defaults := knownPeers[peerName].defaultSettings
	if _, exists := defaults[name]; !exists {
		return fmt.Errorf("setting %q is unknown; peer %q has %v", key, peerName, slices.Sorted(maps.Keys(defaults)))
	}
	if overrides[peerName] == nil {
		overrides[peerName] = settings{}
	}
	overrides[peerName][name] = value
	return nil
}
