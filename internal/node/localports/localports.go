// Package localports reserves the loopback ports of a cluster that runs on one machine.
package localports

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/node/config"
)

// Random ports lie below Linux's default ephemeral range, so that no UDP socket
// takes a gateway's datagram port while that gateway is down.
const (
	minRandomPort              = 10_000
	maxRandomPort              = 32_767
	maxReservationAttemptCount = 1000
)

// Reservations holds one socket per port, bound with SO_REUSEADDR but not
// listening. No other launcher and no outgoing connection then gets the port,
// yet a node can listen on it, and connections are refused while none does.
type Reservations struct {
	descriptors []int
}

// ReserveAll reserves a port for each address of the cluster and rewrites the
// address. With prefersConfiguredPorts, it keeps the ports that are free.
func (p *Reservations) ReserveAll(cluster *config.Cluster, prefersConfiguredPorts bool) error {
	for _, nodes := range [][]config.Node{cluster.Replicas, cluster.Gateways} {
		for index := range nodes {
			node := &nodes[index]
			for _, address := range []*string{&node.PeerAddress, &node.ClientAddress, &node.AdminAddress,
				&node.HTTPAddress} {
				if *address == "" {
					continue
				}
				configured, err := netip.ParseAddrPort(*address)
				if err != nil || !configured.Addr().Is4() || !configured.Addr().IsLoopback() {
					return fmt.Errorf("address is %q, but a local cluster needs IPv4 loopback addresses", *address)
				}
				if prefersConfiguredPorts && p.reserve(configured, true) == nil {
					continue
				}
				if *address, err = p.reserveRandomPort(configured.Addr()); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (p *Reservations) reserveRandomPort(ip netip.Addr) (_ string, err error) {
	for range maxReservationAttemptCount {
		address := netip.AddrPortFrom(ip, uint16(minRandomPort+rand.IntN(maxRandomPort-minRandomPort+1)))
		if err = p.reserve(address, false); err == nil {
			return address.String(), nil
		}
	}
	return "", fmt.Errorf("find a free port from %d to %d: %w", minRandomPort, maxRandomPort, err)
}

// reserve fails if the port has a listener. Unless toleratesReuse, it also
// fails if the port has another reservation or connections in TIME_WAIT.
func (p *Reservations) reserve(address netip.AddrPort, toleratesReuse bool) error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	allowReuse := func() error { return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) }
	if toleratesReuse {
		err = allowReuse()
	}
	socketAddress := &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}
	err = errors.Join(err, unix.Bind(descriptor, socketAddress), allowReuse())
	if err != nil {
		return errors.Join(err, unix.Close(descriptor))
	}
	p.descriptors = append(p.descriptors, descriptor)
	return nil
}

// Release ends every reservation.
func (p *Reservations) Release() {
	for _, descriptor := range p.descriptors {
		_ = unix.Close(descriptor)
	}
	p.descriptors = nil
}
