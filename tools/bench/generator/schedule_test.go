package generator

import (
	"net"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

type discardingHandler struct{}

func (discardingHandler) HandleOpen(*eventloop.Conn)                    {}
func (discardingHandler) HandleData(_ *eventloop.Conn, data []byte) int { return len(data) }
func (discardingHandler) HandleClose(*eventloop.Conn, error)            {}

// After a stall, a loop has more ready sockets than one poll returns.
func TestArrivalsDoNotWaitForUnreadInput(t *testing.T) {
	const readySocketCount = 300
	s := newTestStream(t, 0, workload.Group{ClientFraction: 1, RequestFraction: 1, MaxInFlight: 1})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	for range readySocketCount {
		s.loop.Dial(listener.Addr().String(), eventloop.DialOptions{Timeout: time.Hour}, discardingHandler{})
		accepted, err := listener.Accept()
		require.NoError(t, err)
		defer accepted.Close()
	}
	arrivalTime := eventloop.ReadClock()
	s.run.requests = arrivalProcess{next: arrivalTime, kind: workload.ArrivalUniform} // It has no further arrival.
	s.loop.SetIterationHook(func(now time.Duration) time.Duration {
		if horizon := s.loop.GetInputHorizon(); horizon >= arrivalTime {
			t.Errorf("the input horizon is %v, expected unread input from before %v", horizon, arrivalTime)
		}
		s.now = now
		s.scheduleRequests()
		s.loop.Stop()
		return never
	})
	require.NoError(t, s.loop.Run())
	if s.run.requests.next != never {
		t.Errorf("the arrival at %v is still pending at %v", arrivalTime, s.now)
	}
}
