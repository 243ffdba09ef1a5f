package simulator

import (
	"math/rand/v2"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Workload is an application's part of one run: it generates the requests and checks their results.
type Workload interface {
	// GetApplication returns the application, with the limits of the run as its DefaultLimits.
	GetApplication() *packlog.Application
	// Start begins a new run. random is the only permitted source of randomness. If setupEvents is not nil,
	// it is the first request of every session.
	Start(random *rand.Rand, counters *Counters) (setupEvents []byte)
	// GenerateRequest returns 1 to MaxEventCount new events.
	GenerateRequest() (events []byte)
	// ObserveResults receives each request that a client has had acknowledged.
	ObserveResults(events, results []byte)

	// CheckState is called once for each committed prepare, in log order. machine has just applied it.
	CheckState(machine packlog.StateMachine) error
	// BeginPrepare then receives that prepare.
	BeginPrepare(header *wire.PrepareHeader)
	// CheckRequest receives each applied request of that prepare, in order.
	CheckRequest(batch packlog.Batch, results []byte) error
}

// FeedModel is a Workload with its own model of the change feed.
type FeedModel interface {
	// CheckChanges ends the calls for a prepare. Every consumer must get records for it.
	CheckChanges(records []byte) error
	// CheckSnapshot checks the records of a snapshot that a consumer has received.
	CheckSnapshot(op uint64, records []byte) error
}

// MaxEventCount is the size of the largest request that fits the smallest simulated pack.
const MaxEventCount = 8
