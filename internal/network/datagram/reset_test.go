package datagram

import (
	"encoding/binary"
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// exchangePackets delivers the client's packets and the server's answers, and returns a copy of the last answer.
func exchangePackets(t *testing.T, now time.Duration, client, server *Stream) (answer []byte) {
	t.Helper()
	for _, direction := range [][2]*Stream{{client, server}, {server, client}} {
		for _, packet := range collectPackets(direction[0]) {
			answer = slices.Clone(packet)
			_, err := direction[1].HandlePacket(now, packet)
			require.NoError(t, err)
		}
	}
	return answer
}

func TestResetEndsOnlyAConnectionWhoseServerIsSilent(t *testing.T) {
	for cause, sendReset := range map[error]func(*Stream, time.Duration) error{
		ErrReset: func(client *Stream, now time.Duration) error {
			_, err := client.HandlePacket(now, binary.LittleEndian.AppendUint64(nil, testConnectionID))
			return err
		},
		syscall.ECONNREFUSED: func(client *Stream, now time.Duration) error {
			return client.HandleReset(now, syscall.ECONNREFUSED)
		},
	} {
		client, server := newStreamPair(t, true)
		client.StartPathCheck(0, time.Millisecond)
		answer, now := exchangePackets(t, 0, client, server), time.Duration(0)
		for range 10 {
			require.NoError(t, sendReset(client, now))
			exchangePackets(t, now, client, server)
			now += time.Second
			require.NoError(t, client.CheckTimeout(now, false))
		}

		startTime, probeCount := now, 0
		var err error
		for err == nil && probeCount <= resetProbeCount {
			require.NoError(t, sendReset(client, now))
			if _, err := client.HandlePacket(now, slices.Clone(answer)); !errors.Is(err, ErrDiscarded) {
				t.Fatalf("a replayed answer returned %v, expected ErrDiscarded", err)
			}
			probeCount += len(collectPackets(client))
			now, _ = client.GetProbeDeadline()
			err = client.CheckTimeout(now, false)
		}
		if !errors.Is(err, cause) || probeCount != resetProbeCount || now-startTime != 33*time.Millisecond {
			t.Errorf("the error is %v after %d probes and %v, expected %v after %d and 33ms", err, probeCount,
				now-startTime, cause, resetProbeCount)
		}
	}
}
