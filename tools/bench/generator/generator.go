// Package generator produces open-loop load and records every request in a history.
//
// A Generator is the load of one process. It has one stream per thread: an event loop with its own
// clients, arrival process and random numbers, which shares nothing with the other streams. Each
// client is a clientcore session, the retry logic of the public client. The steady state allocates
// nothing per request.
package generator

import (
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/tools/bench/venue"
	"github.com/palomar-seats/packlog/tools/bench/workload"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// Assignment is one process's share of a run. Of the n streams of its group, client c belongs to number c modulo n.
type Assignment struct {
	Seed    uint64           `json:"seed"`
	Clients workload.Clients `json:"clients"`
	Layout  venue.Layout     `json:"layout"`
	Catalog venue.Catalog    `json:"catalog"`
	// Addresses are the gateways' client addresses.
	Addresses []string `json:"addresses"`
	// Readers is the rate of all streams together. They use HTTPAddresses.
	Readers       workload.Readers `json:"readers"`
	HTTPAddresses []string         `json:"http_addresses"`
	// HasLoopbackSources gives each stream its own loopback source address, and so its own port range.
	HasLoopbackSources bool `json:"has_loopback_sources"`
	// SharesSockets is eventloop.DialOptions.SharesSocket.
	SharesSockets bool `json:"shares_sockets"`
	// Transport applies to every client.
	Transport clientcore.Transport `json:"transport"`
	// IsNullServer means that results are meaningless. Every valid hold then counts as successful.
	IsNullServer bool `json:"is_null_server"`
	// IsEventLog makes every request an append.
	IsEventLog bool `json:"is_event_log"`

	FirstStream      int `json:"first_stream"`
	StreamCount      int `json:"stream_count"`
	TotalStreamCount int `json:"total_stream_count"`
	// The groups of FloodGroupMask use the last FloodStreamCount streams, and the other groups the remaining ones.
	FloodGroupMask   uint64 `json:"flood_group_mask"`
	FloodStreamCount int    `json:"flood_stream_count"`
	// OrderCount estimates the most orders of all streams that await their checkout at one time.
	OrderCount int `json:"order_count"`
	// CallCount estimates the most calls of all streams that wait for a client at one time.
	CallCount int `json:"call_count"`
	// FlushInterval is the longest time between two chunks of a stream.
	FlushInterval time.Duration `json:"flush_interval"`
	// CoalescingInterval is eventloop.LoopOptions.CoalescingInterval.
	CoalescingInterval time.Duration `json:"coalescing_interval"`
}

// listClients returns the indexes of a stream's clients in each group.
func (assignment *Assignment) listClients(streamIndex int) [][]uint32 {
	boundaries := assignment.Clients.GetGroupBoundaries()
	indexes := make([][]uint32, len(assignment.Clients.Groups))
	for groupIndex := range indexes {
		offset, streamCount := streamIndex, assignment.TotalStreamCount-assignment.FloodStreamCount
		if assignment.FloodGroupMask>>groupIndex&1 != 0 {
			offset, streamCount = streamIndex-streamCount, assignment.FloodStreamCount
		}
		if offset < 0 || offset >= streamCount {
			continue
		}
		firstIndex := offset + (boundaries[groupIndex]-offset+streamCount-1)/streamCount*streamCount
		for index := firstIndex; index < boundaries[groupIndex+1]; index += streamCount {
			indexes[groupIndex] = append(indexes[groupIndex], uint32(index))
		}
	}
	return indexes
}

// CountClients returns the clients of the process, and the most requests that they have in flight.
func (assignment *Assignment) CountClients() (clientCount, inFlightCount int) {
	for offset := range assignment.StreamCount {
		for groupIndex, indexes := range assignment.listClients(assignment.FirstStream + offset) {
			clientCount += len(indexes)
			inFlightCount += len(indexes) *
				min(assignment.Clients.Groups[groupIndex].MaxInFlight, wire.ClientMaxInFlight)
		}
	}
	return clientCount, inFlightCount
}

// Schedule is a series of phases followed by a drain.
type Schedule struct {
	// Start is the start of the first phase on the coordinator's clock.
	Start  time.Duration    `json:"start"`
	Phases []workload.Phase `json:"phases"`
	// DrainTimeout bounds the wait for outstanding requests after the last phase.
	DrainTimeout time.Duration `json:"drain_timeout"`
}

// Environment is what a Generator needs from its process.
type Environment struct {
	// TLS and Token are the client credential, or empty.
	TLS   *tls.Config
	Token string
	// GroupTokens has the token of each workload.Group.Credential.
	GroupTokens map[string]string
	// Cluster, unless it is nil, makes each stream send its own packs to the replicas, as the node of NodeCredentials.
	Cluster         *config.Cluster
	NodeCredentials *credentials.Node
	// ClockOffset is added to eventloop.ReadClock to get the coordinator's time.
	ClockOffset time.Duration
	// MaxConnectionCount is the number of descriptors for clients. Those that the first connections leave
	// are for standby connections.
	MaxConnectionCount int
	// PinsLoops is eventloop.LoopOptions.IsPinned.
	PinsLoops bool
	// Emit receives each chunk and calls release when it no longer needs it. It is called on the
	// streams' threads, so any time that it blocks becomes latency.
	Emit func(chunk *history.Chunk, release func())
}

// Generator runs the streams of one process. Its methods must be called in sequence: Connect, then
// Run any number of times, then Finish. Close may be called at any time, from any goroutine.
type Generator struct {
	streams  []*stream
	compiler *trafficCompiler
	loops    sync.WaitGroup
	// failures receives the error that stops a stream.
	failures chan error
}

var errStopped = errors.New("the load generator is stopped")

// New starts the event loops of an assignment.
func New(assignment *Assignment, environment Environment) (*Generator, error) {
	generator := &Generator{
		compiler: newTrafficCompiler(assignment.Seed, int(assignment.Layout.ShowCount),
			int(assignment.Layout.SectionsPerShow)),
		failures: make(chan error, assignment.StreamCount),
	}
	for index := range assignment.StreamCount {
		s, err := newStream(assignment, environment, assignment.FirstStream+index)
		if err != nil {
			generator.Close()
			return nil, err
		}
		connectionCount := len(s.clients) + s.readers.maxCount
		s.maxStandbyCount = uint32(max(environment.MaxConnectionCount/assignment.StreamCount-connectionCount, 0))
		generator.streams = append(generator.streams, s)
		generator.loops.Go(func() {
			err := s.loop.Run()
			generator.failures <- errors.Join(errStopped, s.failure, err)
		})
	}
	return generator, nil
}

// Close resets every connection and waits until the event loops have ended.
func (generator *Generator) Close() {
	for _, s := range generator.streams {
		s.loop.Post(s.resetConnections)
		s.loop.Stop()
	}
	generator.loops.Wait()
}

// runOnStreams calls start on every stream's loop and waits until each has called done.
func (generator *Generator) runOnStreams(start func(s *stream, done func())) error {
	completions := make(chan struct{}, len(generator.streams))
	for _, s := range generator.streams {
		if !s.loop.Post(func() { start(s, func() { completions <- struct{}{} }) }) {
			return errors.Join(errStopped, s.failure)
		}
	}
	for range generator.streams {
		select {
		case <-completions:
		case err := <-generator.failures:
			return err
		}
	}
	return nil
}

// Connect opens every client's connection and session.
func (generator *Generator) Connect() error {
	if err := generator.runOnStreams((*stream).startConnecting); err != nil {
		return fmt.Errorf("connect the clients: %w", err)
	}
	return nil
}

// CountMissingStandbys returns the number of normal clients that Connect has left without a standby connection.
func (generator *Generator) CountMissingStandbys() (count int) {
	for _, s := range generator.streams {
		count += s.setup.missingStandbyCount
	}
	return count
}

// CountSentPackets sums eventloop.Loop.GetSentPacketCount. It may be called at any time, from any goroutine.
func (generator *Generator) CountSentPackets() (count uint64) {
	for _, s := range generator.streams {
		count += s.loop.GetSentPacketCount()
	}
	return count
}

// Run offers the load of a schedule. When it returns, every request of it has been emitted.
func (generator *Generator) Run(schedule Schedule) error {
	models := make([]*trafficModel, len(schedule.Phases))
	for index, phase := range schedule.Phases {
		models[index] = generator.compiler.compileTraffic(phase.Traffic)
	}
	return generator.runOnStreams(func(s *stream, done func()) { s.startSchedule(schedule, models, done) })
}

// Finish disconnects the clients and emits the last chunk of each stream.
func (generator *Generator) Finish() error {
	return generator.runOnStreams(func(s *stream, done func()) {
		s.finishStream()
		done()
	})
}
