package gateway

import (
	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// One client can open many connections, so those of a core share a budget for scans, and get it round robin.
const (
	// scanAllowance is the scan weight that each connection may have in flight outside the budget.
	scanAllowance = maxLightSubmissionWeight
	// scanBudget is about 35 ms of execution.
	scanBudget = 8 * packlog.MaxInFlightWeight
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
	return !weight.usesBudget || hasTurn || g.scanWeight < scanBudget && g.scanWaiters.GetLength() == 0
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
	for weight := g.scanWeight; weight < scanBudget && g.scanWaiters.GetLength() > 0; {
		if client := g.scanWaiters.Pop(); client.state != clientClosed {
			weight += client.nextWeight.scan
			client.hasScanTurn, hasAdmitted = true, true
			g.resumeClient(client, pauseScanBudget)
		}
	}
	return hasAdmitted
}
