package server

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"syscall"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/platform/socketowner"
)

// newOwnerFilter returns the connection filter of every listener, or nil if owner_only does not apply.
func newOwnerFilter(cluster *config.Cluster, logger *slog.Logger) func(local, remote netip.AddrPort) bool {
	if !cluster.IsRestrictedToOwner() {
		return nil
	}
	return func(local, remote netip.AddrPort) bool {
		err := socketowner.CheckPeer(local, remote)
		if err != nil {
			logger.Warn("closing a connection because of owner_only", "address", local, "reason", err)
		}
		return err == nil
	}
}

// listen opens the listener of an HTTP server at one of the node's addresses.
func (p *process) listen(address string) (net.Listener, error) {
	listenConfig := net.ListenConfig{Control: func(_, _ string, conn syscall.RawConn) error {
		return conn.Control(func(fd uintptr) { eventloop.SelectCongestionControl(int(fd)) })
	}}
	listener, err := listenConfig.Listen(context.Background(), "tcp", p.addresses.GetListenAddress(address))
	if isPermitted := newOwnerFilter(p.Cluster, p.Logger); err == nil && isPermitted != nil {
		listener = socketowner.RestrictListener(listener, isPermitted)
	}
	return listener, err
}
