package httpserver

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestConnectionFromTheBacklogHasTwoRoundTripsForItsHandshake(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]time.Duration{
		0: minEvictionDelay, 200 * time.Millisecond: 420 * time.Millisecond, time.Minute: minEvictionAge,
	} {
		if delay := computeEvictionDelay(roundTrip); delay != expected {
			t.Errorf("roundTrip %s gives a delay of %s, expected %s", roundTrip, delay, expected)
		}
	}
	listener, dial := listenAndDial(t)
	dial()
	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()
	connection := &budgetConnection{Conn: socket}
	if delay := connection.getEvictionTime(time.Hour) - time.Hour; delay <= minEvictionDelay {
		t.Errorf("the delay is %s, expected minEvictionDelay plus the round trips of the socket", delay)
	}
}
