package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// startHAProxy runs deploy/haproxy.cfg with the addresses of the fixture, and returns the address for clients.
func (f *fixture) startHAProxy() string {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(f.t, err)
	defer listener.Close()
	socket, err := listener.File()
	require.NoError(f.t, err)
	defer socket.Close()

	replacements := []string{
		"maxconn 200000", "maxconn 200", "bind :7401", "bind fd@3", "/etc/packlog", filepath.Dir(f.ConfigPath),
	}
	for index, node := range f.Config.Gateways {
		_, adminPort, _ := net.SplitHostPort(node.AdminAddress)
		replacements = append(replacements,
			fmt.Sprintf("gateway-%d:7401 port 7402", index), node.ClientAddress+" port "+adminPort)
	}
	template, err := os.ReadFile("../../deploy/haproxy.cfg")
	require.NoError(f.t, err)
	path := filepath.Join(f.t.TempDir(), "haproxy.cfg")
	content := strings.NewReplacer(replacements...).Replace(string(template))
	require.NoError(f.t, os.WriteFile(path, []byte(content), 0o600))

	command := exec.CommandContext(f.t.Context(), "haproxy", "-db", "-f", path)
	command.ExtraFiles, command.Stderr = []*os.File{socket}, f.t.Output()
	require.NoError(f.t, command.Start())
	f.t.Cleanup(func() { _ = command.Wait() })
	return listener.Addr().String()
}

func TestStandbysBehindHAProxyHideAPausedGateway(t *testing.T) {
	t.Parallel()
	require.FindProgram(t, "haproxy")
	f := startFixture(t, Options{GatewayCount: 3, HasTLS: true})
	var isDialingDisabled atomic.Bool
	settings := client.Config{
		Addresses: []string{f.startHAProxy()},
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if isDialingDisabled.Load() {
				return nil, errors.New("dialing is disabled")
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	}
	var sessions []*client.Client
	for range 40 {
		f.replaceClient(settings)
		sessions = append(sessions, f.session)
	}
	// The balancer selects at random, so the last clients may need many attempts.
	var withStandby []*client.Client
	for len(withStandby) < 36 {
		require.NoError(t, f.ctx.Err())
		time.Sleep(10 * time.Millisecond)
		withStandby = withStandby[:0]
		for _, session := range sessions {
			if session.GetStatistics().HasStandby {
				withStandby = append(withStandby, session)
			}
		}
	}
	isDialingDisabled.Store(true)
	require.NoError(t, f.Pause(config.NewGatewayID(0)))
	var moveCount uint64
	for _, f.session = range withStandby {
		_, err := f.submitHold().Wait()
		require.NoError(t, err)
		moveCount += f.session.GetStatistics().MoveCount
	}
	if moveCount == 0 {
		t.Error("no client has moved, expected those of the paused gateway")
	}
	require.NoError(t, f.Resume(config.NewGatewayID(0)))
	f.verifyState()
}
