package eventloop

import (
	"slices"
	"testing"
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
				isWatched <- slices.Contains(loop.probeList.items, session) || isRunning && session.probeTimer != nil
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
