package eventloop

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The data path uses raw system calls: the sockets never block, so the Go scheduler need not be
// notified. The socket calls also skip the file layer that read and write pass through.

func receiveBytes(fd int, buffer []byte) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(fd),
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), 0, 0, 0)
	return int(count), errno
}

func sendBytes(fd int, data []byte) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd),
		uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	return int(count), errno
}

func sendVectors(fd int, vectors []unix.Iovec) (int, unix.Errno) {
	if len(vectors) == 1 {
		return sendBytes(fd, unsafe.Slice(vectors[0].Base, vectors[0].Len))
	}
	header := unix.Msghdr{Iov: &vectors[0]}
	header.SetIovlen(len(vectors))
	count, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(fd), uintptr(unsafe.Pointer(&header)),
		unix.MSG_NOSIGNAL)
	return int(count), errno
}

// readStart reads a file that never blocks from offset 0, and returns 0 on failure.
func readStart(fd int, buffer []byte) int {
	count, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(fd),
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}

func signalEventFD(fd int) {
	increment := uint64(1)
	// The write fails only when the counter overflows, after 2^64 wake-ups.
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(fd), uintptr(unsafe.Pointer(&increment)), 8)
}

// closeDescriptor ignores the result: Linux releases the descriptor even if close fails.
func closeDescriptor(fd int) { _ = unix.Close(fd) }

// SocketOptions holds the options common to dialed and accepted sockets.
type SocketOptions struct {
	// ReceiveBufferSize and SendBufferSize set SO_RCVBUF and SO_SNDBUF. Zero keeps auto-tuning.
	ReceiveBufferSize, SendBufferSize int
	// IsNodeLink marks TCP connections between nodes, which retransmit sooner.
	IsNodeLink bool
	// DetectsDeadPeer closes a TCP connection whose peer has acknowledged nothing for deadPeerTimeout.
	DetectsDeadPeer bool
}

// createSocket creates a non-blocking socket of socketType for the family of address.
func createSocket(address netip.Addr, socketType int, options SocketOptions) (int, error) {
	family := unix.AF_INET6
	if address.Is4() {
		family = unix.AF_INET
	}
	fd, err := unix.Socket(family, socketType|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("create socket: %w", err)
	}
	if socketType == unix.SOCK_STREAM {
		err = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
		SelectCongestionControl(fd)
	}
	if options.IsNodeLink {
		lowerMinRetransmissionTimeout(fd)
	}
	if err == nil && options.DetectsDeadPeer && socketType == unix.SOCK_STREAM {
		err = enableKeepAlive(fd)
	}
	if err == nil && address == netip.IPv6Unspecified() {
		err = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0)
	}
	if err == nil && options.ReceiveBufferSize > 0 {
		err = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, options.ReceiveBufferSize)
	}
	if err == nil && options.SendBufferSize > 0 {
		err = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, options.SendBufferSize)
	}
	if err != nil {
		closeDescriptor(fd)
		return -1, fmt.Errorf("set socket options %+v: %w", options, err)
	}
	return fd, nil
}

// deadPeerTimeout is about that of a datagram connection.
const deadPeerTimeout = (maxKeepAliveCount + 2) * keepAliveInterval

// enableKeepAlive also bounds retransmissions, during which TCP sends no keep-alive. Accepted sockets inherit it.
func enableKeepAlive(fd int) error {
	intervalSeconds := int(keepAliveInterval.Seconds())
	return errors.Join(
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, 2*intervalSeconds),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, intervalSeconds),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(deadPeerTimeout.Milliseconds())))
}

// SelectCongestionControl avoids BBR where it is the system default. BBR paces packets at a rate
// that it learned from traffic without a backlog, and shrinks the window to four packets for 200 ms
// every 10 s; both add latency (journal/003-congestion-control.md). Accepted sockets inherit the
// choice. Reno is the one algorithm that every process may select.
func SelectCongestionControl(fd int) {
	if unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	}
}

func toSockaddr(address netip.AddrPort) unix.Sockaddr {
	if address.Addr().Is4() {
		return &unix.SockaddrInet4{Port: int(address.Port()), Addr: address.Addr().As4()}
	}
	return &unix.SockaddrInet6{Port: int(address.Port()), Addr: address.Addr().As16()}
}

func fromSockaddr(address unix.Sockaddr) netip.AddrPort {
	switch typed := address.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(typed.Addr), uint16(typed.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(typed.Addr).Unmap(), uint16(typed.Port))
	default:
		return netip.AddrPort{}
	}
}

// resolveAddress resolves "host:port" and may block. An empty host means every IPv4 interface.
func resolveAddress(address string) (netip.AddrPort, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	host := resolved.AddrPort().Addr().Unmap()
	if !host.IsValid() {
		host = netip.IPv4Unspecified()
	}
	return netip.AddrPortFrom(host, uint16(resolved.Port)), nil
}

// bindSocket binds fd to address and returns the bound address, with the port that the kernel chose.
func bindSocket(fd int, address netip.AddrPort) (netip.AddrPort, error) {
	if err := unix.Bind(fd, toSockaddr(address)); err != nil {
		return netip.AddrPort{}, err
	}
	bound, err := unix.Getsockname(fd)
	return fromSockaddr(bound), err
}

// GetDescriptorLimit returns the maximum number of descriptors that this process may hold.
func GetDescriptorLimit() (int, error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	return int(min(limit.Cur, 1<<30)), nil
}
