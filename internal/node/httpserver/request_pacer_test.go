package httpserver

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog/internal/node/credentials"
)

// pacerModel runs connections against a requestPacer of three cores, on a fake clock.
type pacerModel struct {
	pacer         *requestPacer
	delaysClients atomic.Bool
	reportedCount atomic.Int64
	connections   sync.WaitGroup
}

// pacedGroup holds the measurements of equal connections, without those of their first 500 ms.
type pacedGroup struct {
	mutex        sync.Mutex
	requestCount float64
	maxWait      time.Duration
}

func (m *pacerModel) TakeClientDelaySignal() bool { return m.delaysClients.Load() }

func (*pacerModel) ReportHandshakeOverload() {}

func (m *pacerModel) AddHandlerUsage(_ string, requestCount int, _ time.Duration) {
	m.reportedCount.Add(int64(requestCount))
}

func runPacerModel(t *testing.T, delaysClients bool, test func(*testing.T, *pacerModel)) {
	synctest.Test(t, func(t *testing.T) {
		m := &pacerModel{}
		m.delaysClients.Store(delaysClients)
		m.pacer = newRequestPacer(3, m, func(start []byte) bool { return string(start) == "confirm" })
		test(t, m)
		time.Sleep(3 * usageReportInterval)
		synctest.Wait()
		if count := len(m.pacer.shares); count != 0 {
			t.Errorf("%d shares remain after the load, expected 0", count)
		}
	})
}

// startConnections sends request from each of count connections for 1.5 s, with pause between two.
func (m *pacerModel) startConnections(
	principal credentials.Principal, count int, request string, pause time.Duration,
) *pacedGroup {
	group, startTime := &pacedGroup{}, time.Now().Add(500*time.Millisecond)
	for range count {
		m.connections.Go(func() {
			turns := make(chan struct{}, 1)
			connection := &pacedConnection{grantTurn: func() { turns <- struct{}{} }}
			for ; time.Since(startTime) < time.Second; time.Sleep(pause) {
				sendTime := time.Now()
				if m.pacer.enqueueRequest(connection, &principal, []byte(request)) {
					<-turns
				}
				if elapsed := time.Since(startTime); elapsed > 0 && elapsed < time.Second {
					group.mutex.Lock()
					group.requestCount, group.maxWait = group.requestCount+1, max(group.maxWait, time.Since(sendTime))
					group.mutex.Unlock()
				}
			}
		})
	}
	return group
}

func requireWithin[T float64 | time.Duration](t *testing.T, name string, actual, minValue, maxValue T) {
	t.Helper()
	if actual < minValue || actual > maxValue {
		t.Errorf("%s is %v, expected %v to %v", name, actual, minValue, maxValue)
	}
}

func TestPacedFloodDelaysOnlyItsOwnConnections(t *testing.T) {
	runPacerModel(t, true, func(t *testing.T, m *pacerModel) {
		bot := credentials.Principal{ID: 1}
		bots := m.startConnections(bot, 1000, "hold", time.Microsecond)
		others := map[string]*pacedGroup{
			"another credential": m.startConnections(credentials.Principal{ID: 2}, 1, "hold", 5*time.Millisecond),
			"a light connection": m.startConnections(bot, 1, "hold", 300*time.Millisecond),
			"a confirm":          m.startConnections(bot, 1, "confirm", time.Microsecond),
		}
		m.connections.Wait()
		for name, group := range others {
			requireWithin(t, "the wait of "+name, group.maxWait, 0, 2*pacingInterval)
			requireWithin(t, "the request count of "+name, group.requestCount, 3, 1001)
		}
		const minRate = 2*minPacingRate + furtherMinPacingRate
		requireWithin(t, "the rate of the bots", bots.requestCount, minRate-1300, minRate)
		requireWithin(t, "their wait", bots.maxWait, 100*time.Millisecond, 150*time.Millisecond)
		requireWithin(t, "the reported count", float64(m.reportedCount.Load()), 1.5*minRate, 2*minRate)
	})
}

func TestPacerSharesByWeightAndNotByConnectionCount(t *testing.T) {
	runPacerModel(t, true, func(t *testing.T, m *pacerModel) {
		principal := credentials.Principal{ID: 1}.WithPolicy(credentials.Policy{Weight: 300})
		shop := m.startConnections(principal, 20, "hold", time.Microsecond)
		bots := m.startConnections(credentials.Principal{ID: 2}, 200, "hold", time.Microsecond)
		m.connections.Wait()
		requireWithin(t, "the ratio of the rates", shop.requestCount/bots.requestCount, 2.9, 3.1)
	})
}

func TestPacerLeavesSpareCapacityUsable(t *testing.T) {
	runPacerModel(t, false, func(t *testing.T, m *pacerModel) {
		bots := m.startConnections(credentials.Principal{ID: 1}, 1000, "hold", 15*time.Millisecond)
		m.connections.Wait()
		requireWithin(t, "the rate", bots.requestCount, 2*3*idlePacingRate, 67_000)
	})
}

func TestPacerServesConfirmsFirstAndReadsLast(t *testing.T) {
	runPacerModel(t, true, func(t *testing.T, m *pacerModel) {
		groups := map[string]*pacedGroup{}
		for _, request := range []string{"confirm", "hold", "GET /confirm"} {
			groups[request] = m.startConnections(credentials.Principal{ID: 1}, 300, request, time.Microsecond)
		}
		m.connections.Wait()
		holdCount := groups["hold"].requestCount
		requireWithin(t, "the ratio of confirms to holds", groups["confirm"].requestCount/holdCount, 3.8, 4.2)
		requireWithin(t, "the ratio of holds to reads", holdCount/groups["GET /confirm"].requestCount, 2.8, 3.2)
	})
}
