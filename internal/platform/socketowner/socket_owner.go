// Package socketowner restricts a loopback listener to the processes of the listener's own user. It asks
// the kernel who owns the other end of each connection (sock_diag(7)).
package socketowner

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// socketID is struct inet_diag_sockid. Its ports and addresses are in network byte order.
type socketID struct {
	SourcePort, DestinationPort       [2]byte
	SourceAddress, DestinationAddress [16]byte
	Interface                         uint32
	Cookie                            [2]uint32
}

// diagnosticRequest is a netlink message with struct inet_diag_req_v2.
type diagnosticRequest struct {
	Header                          unix.NlMsghdr
	Family, Protocol, Extensions, _ uint8
	States                          uint32
	ID                              socketID
}

// diagnosticResponse is a netlink message with struct inet_diag_msg.
type diagnosticResponse struct {
	Header                                       unix.NlMsghdr
	Family, State, Timer, RetransmissionCount    uint8
	ID                                           socketID
	Expiry, ReadQueue, WriteQueue, UserID, Inode uint32
}

const (
	anyCookie = ^uint32(0)
	allStates = ^uint32(0)
)

// CheckPeer returns an error unless the effective user of this process owns the socket at remote that is
// connected to local. It makes four system calls that do not block.
func CheckPeer(local, remote netip.AddrPort) error {
	response, err := querySocket(remote, local)
	switch {
	case err != nil:
		return fmt.Errorf("find the owner of the socket at %s: %w", remote, err)
	case response.Inode == 0 || response.State == unix.BPF_TCP_LISTEN:
		// The kernel reports a closed socket with user 0, and a listener if no connection matches.
		return fmt.Errorf("the socket at %s is closed", remote)
	case int(response.UserID) != os.Geteuid():
		return fmt.Errorf("the socket at %s belongs to user %d, expected %d", remote, response.UserID, os.Geteuid())
	default:
		return nil
	}
}

// CheckSupport returns an error if this kernel cannot identify the peer of a loopback connection.
func CheckSupport() error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return err
	}
	defer connection.Close()
	return CheckPeer(convertAddress(connection.RemoteAddr()), convertAddress(connection.LocalAddr()))
}

func querySocket(source, destination netip.AddrPort) (response diagnosticResponse, err error) {
	request := diagnosticRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: allStates}
	request.Header = unix.NlMsghdr{
		Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST,
	}
	if source.Addr().Is4() {
		request.Family = unix.AF_INET
	}
	request.ID.Cookie = [2]uint32{anyCookie, anyCookie}
	binary.BigEndian.PutUint16(request.ID.SourcePort[:], source.Port())
	binary.BigEndian.PutUint16(request.ID.DestinationPort[:], destination.Port())
	copy(request.ID.SourceAddress[:], source.Addr().AsSlice())
	copy(request.ID.DestinationAddress[:], destination.Addr().AsSlice())
	message, err := binary.Append(nil, binary.NativeEndian, request)
	if err != nil {
		return response, err
	}
	if message, err = exchangeMessage(message); err != nil {
		return response, err
	}
	if _, err := binary.Decode(message, binary.NativeEndian, &response.Header); err != nil {
		return response, err
	}
	if response.Header.Type == unix.NLMSG_ERROR {
		var failure unix.NlMsgerr
		_, err = binary.Decode(message[unix.SizeofNlMsghdr:], binary.NativeEndian, &failure)
		return response, errors.Join(unix.Errno(-failure.Error), err)
	}
	_, err = binary.Decode(message, binary.NativeEndian, &response)
	return response, err
}

// exchangeMessage needs no wait, because the kernel queues its response during the write.
func exchangeMessage(request []byte) ([]byte, error) {
	const maxResponseSize = 1024
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK,
		unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	if _, err := unix.Write(fd, request); err != nil {
		return nil, err
	}
	response := make([]byte, maxResponseSize)
	size, err := unix.Read(fd, response)
	return response[:max(size, 0)], err
}

func convertAddress(address net.Addr) netip.AddrPort {
	converted := address.(*net.TCPAddr).AddrPort()
	return netip.AddrPortFrom(converted.Addr().Unmap(), converted.Port())
}

// RestrictListener returns a listener that closes each connection of a TCP listener that isPermitted refuses.
func RestrictListener(listener net.Listener, isPermitted func(local, remote netip.AddrPort) bool) net.Listener {
	return restrictedListener{listener, isPermitted}
}

type restrictedListener struct {
	net.Listener
	isPermitted func(local, remote netip.AddrPort) bool
}

func (l restrictedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil || l.isPermitted(convertAddress(connection.LocalAddr()),
			convertAddress(connection.RemoteAddr())) {
			return connection, err
		}
		_ = connection.Close()
	}
}
