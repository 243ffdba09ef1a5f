package simulator

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// adaptToOverload raises the rate of the clients, and lets each gateway have only one small pack in flight.
func (p *parameters) adaptToOverload(random *rand.Rand) {
	p.isOverloaded = true
	p.meanRequestInterval /= drawOneOf[time.Duration](random, 5, 10, 20)
	p.meanFaultInterval *= drawOneOf[time.Duration](random, 1, 4, 8)
	p.network.meanDelay = drawOneOf(random, time.Millisecond, 3*time.Millisecond)
	p.gateway.MaxQueueSize, p.gateway.MaxWindowSize = p.gateway.MaxPackSize, 1
	p.gateway.MaxClientInFlightCount = drawOneOf(random, 16, 128, 128)
}

func (s *simulation) drawCallTimeout() time.Duration {
	return 1 + s.drawDelay(drawOneOf(s.random, 5*time.Millisecond, 100*time.Millisecond, 500*time.Millisecond))
}

func (s *simulation) drawPriority() wire.Priority {
	return drawOneOf(s.random, wire.PriorityNormal, wire.PriorityNormal, wire.PriorityNormal, wire.PriorityLow,
		wire.PriorityUrgent, wire.PriorityBulk)
}

// drawSender returns an HTTP caller, which in an overload may state a timeout and close its connection.
func (s *simulation) drawSender() gateway.Sender {
	if !s.parameters.isOverloaded {
		return gateway.Sender{}
	}
	closeTime := s.now + s.drawCallTimeout()
	return gateway.Sender{
		Timeout: drawOneOf(s.random, 0, s.drawCallTimeout()), Priority: s.drawPriority(),
		IsWithdrawn: func() bool { return s.now >= closeTime },
	}
}

func (c *clientNode) queueRandomCall() {
	request := clientcore.Request{
		Events: c.workload.GenerateRequest(), Tag: uint64(c.now), Deadline: c.now + c.drawCallTimeout(),
		Priority: c.drawPriority(), IsOrdered: c.random.IntN(8) == 0,
	}
	c.calls.Push(c.now, request, struct{}{})
}

func (c *clientNode) submitQueuedCalls() {
	for call, isFound := c.calls.Pop(c.now, c.session); isFound; call, isFound = c.calls.Pop(c.now, c.session) {
		if call.Err == nil {
			c.submitRequest(call.Request)
		} else if errors.Is(call.Err, wire.ErrOverloaded) {
			c.counters[CounterShedCall]++
		}
	}
}
