package gateway

import (
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// One client can open many connections, so those of a core share a budget for scans, and get it round robin.
const (
	// scanAllowance is the scan weight that each connection may have in flight outside the budget.
	scanAllowance = maxLightSubmissionWeight
	// scanBudget is about 35 ms of execution.
	scanBudget = 8 * packlog.MaxInFlightWeight

	// Weights are upper bounds, and a request is also in flight during its commit. So the budget has an extension,
	// which grows below lowExecutionDelay and shrinks above highExecutionDelay
	// (journal/1220-scan-budget-starved-searches.md).
	lowExecutionDelay      = 10 * time.Millisecond
	highExecutionDelay     = 35 * time.Millisecond
	maxScanBudgetExtension = 1 << 29
	// scanExtensionDecayDivisor gives a half-life of about 90 times Options.MaintenanceInterval.
	scanExtensionDecayDivisor = 128
)

type requestWeight struct {
	total, scan int32
	// usesBudget says that scan counts against scanBudget instead of scanAllowance.
	usesBudget bool
}

// admitScans sets client.nextWeight for a request, and reports whether frame needs no further wait for scanBudget.
func (g *Gateway) admitScans(client *Client, frame wire.ClientFrame, hasTurn bool) bool {
	if frame.GetType() != wire.ClientFrameRequest || client.state != clientReady {
		return true
	}
	if !client.hasNextWeight { // A HintWeigher has state, so it gets each request once.
		request, err := wire.ParseClientRequest(frame)
		if err != nil {
			return true // handleRequest reports it.
		}
		client.nextWeight, client.hasNextWeight = g.computeRequestWeight(request.Events), true
	}
	weight := &client.nextWeight
	weight.usesBudget = client.scanWeight+weight.scan > scanAllowance
	return !weight.usesBudget || hasTurn || g.scanWeight < g.getScanBudget() && g.scanWaiters.GetLength() == 0
}

func (g *Gateway) getScanBudget() int32 { return scanBudget + g.scanBudgetExtension }

// adjustScanBudget follows the reply to a request of weight. The budget at most doubles per round trip. timing is zero
// unless the primary has reported it.
func (g *Gateway) adjustScanBudget(weight requestWeight, timing *wire.PackTiming) {
	switch {
	case !weight.usesBudget || timing.GetTotal() == 0:
	case timing.Execution > highExecutionDelay:
		g.scanBudgetExtension = max(g.scanBudgetExtension-weight.scan, 0)
	case timing.Execution < lowExecutionDelay && g.scanWaiters.GetLength() > 0:
		g.scanBudgetExtension = min(g.scanBudgetExtension+weight.scan, maxScanBudgetExtension)
	}
}

// addScanWeight counts an admitted request if sign is 1, and an answered one if it is -1.
func (g *Gateway) addScanWeight(client *Client, weight requestWeight, sign int32) {
	if weight.usesBudget {
		g.scanWeight += sign * weight.scan
	} else {
		client.scanWeight += sign * weight.scan
	}
}

// admitScanWaiters gives turns of one request while scanBudget has room, and reports whether it gave any.
func (g *Gateway) admitScanWaiters() (hasAdmitted bool) {
	for weight := g.scanWeight; weight < g.getScanBudget() && g.scanWaiters.GetLength() > 0; {
		if client := g.scanWaiters.Pop(); client.state != clientClosed {
			weight += client.nextWeight.scan
			client.hasScanTurn, hasAdmitted = true, true
			g.resumeClient(client, pauseScanBudget)
		}
	}
	return hasAdmitted
}
