package eventloop

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/network/datagram"
)

func TestProbeTimerRunsAfterInputOnlyIfMoreIsAwaited(t *testing.T) {
	port, _, _ := startDatagramEcho(t, "127.0.0.1", nil)
	loop := startLoop(t)
	for _, isAwaiting := range []bool{false, true} {
		isWatched := make(chan bool, 1)
		events := newTestHandler()
		events.onOpen = func(conn *Conn) { conn.Write([]byte("request")) }
		events.onData = func(conn *Conn, data []byte) int {
			loop.Post(func() { // It runs before the timers of this iteration.
				session := conn.datagram
				_, isRunning := session.stream.GetProbeDeadline()
				isScheduled := session.probeTimer != nil && session.probeTimer.index >= 0
				isWatched <- slices.Contains(loop.probeList.items, session) || isRunning && isScheduled
			})
			return len(data)
		}
		var handler Handler = events
		if isAwaiting {
			handler = awaitingHandler{events}
		}
		runOnLoop(t, loop, func() { loop.Dial(formatAddress("127.0.0.1", port), DialOptions{Datagram: true}, handler) })
		if actual := receiveValue(t, isWatched); actual != isAwaiting {
			t.Fatalf("isWatched is %v after the reply, expected %v", actual, isAwaiting)
		}
	}
}

// checkCountingHandler counts the checks of its connection's probe timer.
type checkCountingHandler struct {
	Handler
	checkCount int
}

func (h *checkCountingHandler) IsAwaitingInput(*Conn) bool {
	h.checkCount++
	return true
}

func TestSaturatedLoopChecksAProbeTimerOnlyWhenItCanExpire(t *testing.T) {
	loop := createLoop(t)
	t.Cleanup(loop.Close)
	session, conn := &datagramSession{stream: datagram.NewStream(1, nil, true)}, newConn(loop)
	handler := &checkCountingHandler{Handler: newTestHandler()}
	conn.state, conn.handler = stateOpen, handler
	conn.switchToDatagrams(session)
	session.stream.Write(loop.now-900*time.Millisecond, []byte("request"))
	deadline, _ := session.stream.GetProbeDeadline()
	session.watchProbeTimer()

	loop.poller.isSaturated = true
	for expectedCount, inputHorizon := range []time.Duration{deadline - 1, deadline} {
		loop.delays.inputDrainTime = inputHorizon
		for range 5 {
			time.Sleep(2 * time.Millisecond)
			loop.now = ReadClock()
			loop.runTimers()
		}
		if handler.checkCount != expectedCount {
			t.Fatalf("checkCount is %d with the input horizon %v after the deadline, expected %d",
				handler.checkCount, inputHorizon-deadline, expectedCount)
		}
	}
}

func TestProbeTimerIsReusedAndHasOneEntry(t *testing.T) {
	loop := createLoop(t)
	t.Cleanup(loop.Close)
	session, conn := &datagramSession{stream: datagram.NewStream(1, nil, true)}, newConn(loop)
	conn.state, conn.handler = stateOpen, newTestHandler()
	conn.switchToDatagrams(session)
	session.scheduleProbeTimer(time.Second)
	timer := session.probeTimer
	loop.inputTimers.runDueTimers(time.Second)
	for _, deadline := range []time.Duration{3 * time.Second, 2 * time.Second} {
		session.scheduleProbeTimer(deadline)
		if expected := (timerHeap{{deadline, timer}}); !slices.Equal(loop.inputTimers, expected) {
			t.Fatalf("inputTimers is %v, expected %v", loop.inputTimers, expected)
		}
	}
}

func TestProbeListKeepsAConnectionUntilItsDeadlineIsNear(t *testing.T) {
	loop := createLoop(t)
	t.Cleanup(loop.Close)
	session := &datagramSession{stream: datagram.NewStream(1, nil, true)}
	newConn(loop).switchToDatagrams(session)
	session.stream.Write(loop.now, []byte("request"))
	deadline, _ := session.stream.GetProbeDeadline()
	for session.watchProbeTimer(); session.isInProbeList && loop.now < deadline; loop.scanProbeList() {
		loop.now += probeScanInterval
	}
	if session.probeTime != deadline || deadline >= loop.now+probeScanInterval {
		t.Fatalf("probeTime is %v at %v, expected %v from the last scan", session.probeTime, loop.now, deadline)
	}
}
