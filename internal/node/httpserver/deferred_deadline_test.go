package httpserver

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestTransferEndsAtItsDeferredDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, peer := net.Pipe()
		defer peer.Close()
		c := &budgetConnection{Conn: socket, transport: socket}
		for deadline, transfer := range map[*deferredDeadline]func([]byte) (int, error){
			&c.readDeadline: c.Read, &c.writeDeadline: c.Write,
		} {
			for _, earlierTimeout := range []time.Duration{0, -time.Second, time.Second, time.Minute, time.Hour} {
				startTime, earlierDeadline := time.Now(), time.Time{}
				if earlierTimeout != 0 {
					earlierDeadline = startTime.Add(earlierTimeout)
				}
				require.NoError(t, c.SetDeadline(earlierDeadline))
				deadline.deferDeadline(startTime.Add(time.Minute))
				_, err := transfer(make([]byte, 1))
				duration := time.Since(startTime)
				if !errors.Is(err, os.ErrDeadlineExceeded) || duration != time.Minute {
					t.Errorf("after a timeout of %v, a transfer took %v and returned %v, expected a timeout of 1m",
						earlierTimeout, duration, err)
				}
			}
		}
	})
}

func TestResumedWriteRepeatsNoByte(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, peer := net.Pipe()
		c := &budgetConnection{Conn: socket, transport: socket}
		require.NoError(t, c.SetWriteDeadline(time.Now().Add(time.Second)))
		c.writeDeadline.deferDeadline(time.Now().Add(time.Minute))
		go func() {
			defer socket.Close()
			if size, err := io.WriteString(c, "abc"); size != 3 || err != nil {
				t.Errorf("Write returned %d and %v, expected 3 and no error", size, err)
			}
		}()
		_, err := peer.Read(make([]byte, 1))
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		if rest, err := io.ReadAll(peer); string(rest) != "bc" || err != nil {
			t.Errorf("the rest of the output is %q with error %v, expected bc", rest, err)
		}
	})
}
