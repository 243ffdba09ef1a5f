package eventloop

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/network/datagram"
)

// datagramBatchSize is the number of packets per recvmmsg or sendmmsg call.
const datagramBatchSize = 64

// rawAddress is a sockaddr_in or a sockaddr_in6.
type rawAddress [unix.SizeofSockaddrInet6]byte

func (a *rawAddress) getHost() netip.Addr {
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET {
		return netip.AddrFrom4([4]byte(a[4:]))
	}
	return netip.AddrFrom16([16]byte(a[8:])).Unmap()
}

func (a *rawAddress) getPort() uint16 { return binary.BigEndian.Uint16(a[2:]) }

// messageHeader is struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	size uint32
}

// datagramBatch holds the arguments of recvmmsg or sendmmsg.
type datagramBatch struct {
	count     int
	headers   [datagramBatchSize]messageHeader
	vectors   [datagramBatchSize]unix.Iovec
	addresses [datagramBatchSize]rawAddress
	packets   [datagramBatchSize][datagram.MaxPacketSize]byte
}

func newDatagramBatch() *datagramBatch {
	batch := new(datagramBatch)
	for index := range batch.headers {
		batch.vectors[index].Base = &batch.packets[index][0]
		batch.vectors[index].SetLen(datagram.MaxPacketSize)
		header := &batch.headers[index]
		header.Name, header.Namelen = &batch.addresses[index][0], unix.SizeofSockaddrInet6
		header.Iov = &batch.vectors[index]
		header.SetIovlen(1)
	}
	return batch
}

// receivePackets fills the batch and returns the number of packets. Fewer than datagramBatchSize
// prove that the socket is empty.
func (b *datagramBatch) receivePackets(fd int) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(fd), uintptr(unsafe.Pointer(&b.headers)),
		datagramBatchSize, 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	for index := range count {
		b.headers[index].Namelen = unix.SizeofSockaddrInet6
	}
	return int(count), 0
}

func (b *datagramBatch) getPacket(index int) []byte { return b.packets[index][:b.headers[index].size] }

// getNextBuffer returns the buffer in which the next outgoing packet is built.
func (b *datagramBatch) getNextBuffer() []byte { return b.packets[b.count][:] }

// addPacket appends the packet of size bytes in getNextBuffer, and sends the batch if it is full.
func (b *datagramBatch) addPacket(fd, size int, destination *rawAddress, control []byte) {
	b.vectors[b.count].SetLen(size)
	b.addresses[b.count] = *destination
	b.headers[b.count].Control = unsafe.SliceData(control)
	b.headers[b.count].SetControllen(len(control))
	b.count++
	if b.count == datagramBatchSize {
		b.sendPackets(fd)
	}
}

// sendPackets sends and empties the batch. A packet that the kernel refuses counts as lost.
func (b *datagramBatch) sendPackets(fd int) {
	for index := 0; index < b.count; {
		count, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(fd), uintptr(unsafe.Pointer(&b.headers[index])),
			uintptr(b.count-index), 0, 0, 0)
		if errno != 0 {
			count = 1
		}
		index += int(count)
	}
	b.count = 0
}

// buildSourceControl returns the control message that makes host the source address of a packet.
func buildSourceControl(host netip.Addr) []byte {
	if host.Is4() {
		return unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: host.As4()})
	}
	return unix.PktInfo6(&unix.Inet6Pktinfo{Addr: host.As16()})
}
