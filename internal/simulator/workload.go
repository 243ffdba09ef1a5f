package simulator

import (
	"math/rand/v2"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
)

// Workload is an application's part of one run: it generates the requests and checks their results.
type Workload interface {
	// GetLimits returns the limits of the state machine.
	GetLimits() inventory.Limits
	// Start begins a new run. random is the only permitted source of randomness. If setupEvents is not nil,
	// it is the first request of every session.
	Start(random *rand.Rand, counters *Counters) (setupEvents []byte)
	// GenerateRequest returns 1 to MaxEventCount new events.
	GenerateRequest() (events []byte)
	// ObserveResults receives each request that a client has had acknowledged.
	ObserveResults(events, results []byte)

	// BeginPrepare receives each committed prepare once, in log order.
	BeginPrepare(header *wire.PrepareHeader)
	// CheckRequest receives each applied request of that prepare, in order.
	CheckRequest(batch packlog.Batch, results []byte) error
}

// MaxEventCount is the size of the largest request that fits the smallest simulated pack.
const MaxEventCount = 8
