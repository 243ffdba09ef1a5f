package gateway

import (
	"github.com/palomar-seats/packlog/internal/node/metrics"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Statistics is a snapshot of a gateway's gauges and of its counters since it started.
type Statistics struct {
	// HasPrimary is true if a primary is reachable. View is that primary's view.
	HasPrimary bool   `json:"has_primary"`
	View       uint64 `json:"view"`
	// IsForwarding is true if the packs reach that primary only through a backup.
	IsForwarding bool `json:"is_forwarding"`

	ConnectionCount int `json:"connection_count"`
	// WaitingClientCount clients and submissions wait for a turn.
	WaitingClientCount int `json:"waiting_client_count"`
	// IsOverloaded says that requests have been waiting for turns, or for an event loop, for seconds.
	IsOverloaded bool `json:"is_overloaded"`
	// HeaviestCredentials is sorted by descending cost.
	HeaviestCredentials []CredentialLoad `json:"heaviest_credentials,omitempty"`
	// Credentials has at most 64 names and OtherCredentialsName.
	Credentials map[string]CredentialCounts `json:"credentials,omitempty"`
	// QueueBytes wait for their first transmission; InFlightBytes are sent and unanswered.
	QueueBytes    int `json:"queue_bytes"`
	InFlightBytes int `json:"in_flight_bytes"`

	AcceptedConnectionCount uint64 `json:"accepted_connection_count"`
	// RejectedConnectionCount connections were closed at a connection limit.
	RejectedConnectionCount    uint64 `json:"rejected_connection_count"`
	AuthenticationFailureCount uint64 `json:"authentication_failure_count"`
	MalformedFrameCount        uint64 `json:"malformed_frame_count"`
	// ForcedDisconnectCount connections were closed with an error frame, for any reason.
	ForcedDisconnectCount uint64 `json:"forced_disconnect_count"`

	// RequestCount counts every packed batch, also probes and those that open or close a session.
	RequestCount uint64 `json:"request_count"`
	EventCount   uint64 `json:"event_count"`
	// PauseCount and RefusalCount say how often an overload paused a client or refused a request.
	PauseCount   uint64 `json:"pause_count"`
	RefusalCount uint64 `json:"refusal_count"`
	// AbandonedCount requests were not packed because their callers had given up.
	AbandonedCount uint64 `json:"abandoned_count"`
	// ReplyCounts is indexed by multibatch.Status.
	ReplyCounts [multibatch.StatusLimit]uint64 `json:"reply_counts"`
	// ResultCounts counts the results of applied events by their first byte, which is the state
	// machine's status. Counting them here keeps that work off the primary.
	ResultCounts [256]uint64 `json:"-"`

	PackCount          uint64 `json:"pack_count"`
	PackRawBytes       uint64 `json:"pack_raw_bytes"`
	PackEncodedBytes   uint64 `json:"pack_encoded_bytes"`
	ResentPackCount    uint64 `json:"resent_pack_count"`
	PrimaryChangeCount uint64 `json:"primary_change_count"`

	// QueueDelay ends at the first transmission and Latency at the result. Both attribute the time
	// of a pack's oldest request to all of its requests.
	QueueDelay metrics.Histogram       `json:"queue_delay"`
	Latency    metrics.Histogram       `json:"latency"`
	Stages     metrics.StageStatistics `json:"stages"`
}

// GetStatistics returns the statistics as of the last input. Those of the first core include the uplink's.
func (g *Gateway) GetStatistics() Statistics {
	g.publishUsage()
	statistics := g.statistics
	statistics.HasPrimary = g.getPrimaryOutage() == 0
	statistics.ConnectionCount = len(g.clients)
	statistics.WaitingClientCount = g.scheduler.waiterCount
	statistics.QueueBytes = g.getQueueSize()
	if g.index == 0 {
		statistics.Add(g.uplink.getStatistics())
		g.uplink.usage.fillStatistics(g.now, &statistics)
	}
	return statistics
}

func (u *Uplink) getStatistics() *Statistics {
	statistics := u.statistics
	if u.getPrimaryOutage(u.now) == 0 {
		statistics.HasPrimary, statistics.View = true, u.replicas[u.primaryIndex].status.View
		statistics.IsForwarding = u.forwarding.isActive
	}
	statistics.InFlightBytes = u.packer.inFlightSize
	return &statistics
}

// Add merges the statistics of another core of the same process into s.
func (s *Statistics) Add(other *Statistics) {
	s.HasPrimary = s.HasPrimary && other.HasPrimary
	s.IsForwarding = s.IsForwarding || other.IsForwarding
	s.IsOverloaded = s.IsOverloaded || other.IsOverloaded
	s.View = max(s.View, other.View)
	s.ConnectionCount += other.ConnectionCount
	s.WaitingClientCount += other.WaitingClientCount
	s.QueueBytes += other.QueueBytes
	s.InFlightBytes += other.InFlightBytes
	s.AcceptedConnectionCount += other.AcceptedConnectionCount
	s.RejectedConnectionCount += other.RejectedConnectionCount
	s.AuthenticationFailureCount += other.AuthenticationFailureCount
	s.MalformedFrameCount += other.MalformedFrameCount
	s.ForcedDisconnectCount += other.ForcedDisconnectCount
	s.RequestCount += other.RequestCount
	s.EventCount += other.EventCount
	s.PauseCount += other.PauseCount
	s.RefusalCount += other.RefusalCount
	s.AbandonedCount += other.AbandonedCount
	for status, count := range other.ReplyCounts {
		s.ReplyCounts[status] += count
	}
	for status, count := range other.ResultCounts {
		s.ResultCounts[status] += count
	}
	s.PackCount += other.PackCount
	s.PackRawBytes += other.PackRawBytes
	s.PackEncodedBytes += other.PackEncodedBytes
	s.ResentPackCount += other.ResentPackCount
	s.PrimaryChangeCount = max(s.PrimaryChangeCount, other.PrimaryChangeCount)
	s.QueueDelay.Add(&other.QueueDelay)
	s.Latency.Add(&other.Latency)
	s.Stages.Add(&other.Stages)
}

func (s *Statistics) countReply(kind multibatch.Kind, reply *multibatch.Reply) {
	if kind == multibatch.KindNameActor ||
		kind == multibatch.KindCloseSession && reply.Status == multibatch.StatusUnknownSession {
		return // A probe, or another batch without effect.
	}
	s.ReplyCounts[reply.Status]++
	if reply.Status == multibatch.StatusApplied && kind != multibatch.KindOpenSession &&
		kind != multibatch.KindCloseSession {
		for offset := 0; offset < len(reply.Results); offset += multibatch.ResultSize {
			s.ResultCounts[reply.Results[offset]]++
		}
	}
}

func (s *Statistics) countDisconnect(code wire.ClientErrorCode) {
	s.ForcedDisconnectCount++
	switch code {
	case wire.ClientErrorTooManyConnections:
		s.RejectedConnectionCount++
	case wire.ClientErrorUnauthenticated, wire.ClientErrorForbidden:
		s.AuthenticationFailureCount++
	case wire.ClientErrorMalformed:
		s.MalformedFrameCount++
	default:
	}
}

// GetRequestCount returns Statistics.RequestCount without copying the other fields.
func (g *Gateway) GetRequestCount() uint64 { return g.statistics.RequestCount }
