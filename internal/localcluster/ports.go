package localcluster

import (
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/config"
)

// portReservations holds one socket per port, bound with SO_REUSEADDR but not
// listening. The kernel then never picks the port for another bind or connect,
// yet a node can listen on it, and connections are refused while none does.
type portReservations struct {
	descriptors []int
}

// reserveAll reserves a port for each address of the cluster and rewrites the
// address. With prefersConfiguredPorts, it keeps the ports that are free.
func (p *portReservations) reserveAll(cluster *config.Cluster, prefersConfiguredPorts bool) error {
	for _, nodes := range [][]config.Node{cluster.Replicas, cluster.Gateways} {
		for index := range nodes {
			node := &nodes[index]
			for _, address := range []*string{&node.PeerAddress, &node.ClientAddress, &node.AdminAddress, &node.HTTPAddress} {
				if *address == "" {
					continue
				}
				configured, err := netip.ParseAddrPort(*address)
				if err != nil || !configured.Addr().Is4() || !configured.Addr().IsLoopback() {
					return fmt.Errorf("address is %q, but a local cluster needs IPv4 loopback addresses", *address)
				}
				if prefersConfiguredPorts {
					if _, err := p.reserve(configured); err == nil {
						continue
					}
				}
				if *address, err = p.reserve(netip.AddrPortFrom(configured.Addr(), 0)); err != nil {
					return fmt.Errorf("reserve a port: %w", err)
				}
			}
		}
	}
	return nil
}

func (p *portReservations) reserve(address netip.AddrPort) (string, error) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return "", err
	}
	p.descriptors = append(p.descriptors, descriptor)
	if err := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err != nil {
		return "", err
	}
	if err := unix.Bind(descriptor, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}); err != nil {
		return "", err
	}
	bound, err := unix.Getsockname(descriptor)
	if err != nil {
		return "", err
	}
	return netip.AddrPortFrom(address.Addr(), uint16(bound.(*unix.SockaddrInet4).Port)).String(), nil
}

func (p *portReservations) release() {
	for _, descriptor := range p.descriptors {
		_ = unix.Close(descriptor)
	}
	p.descriptors = nil
}
