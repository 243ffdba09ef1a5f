package eventloop

import "golang.org/x/sys/unix"

// tcpMinRTOOption is TCP_RTO_MIN_US of Linux 6.15.
const tcpMinRTOOption = 45

// lowerMinRetransmissionTimeout replaces the 200 ms that TCP adds to the round trip before it resends a lost last
// segment. Delayed acknowledgements follow it, so both ends of a connection need it. The kernel refuses less than
// two of its ticks, and an older one refuses any value (journal/208-packet-loss-between-nodes.md).
func lowerMinRetransmissionTimeout(fd int) {
	for _, microseconds := range []int{4000, 8000, 20000} {
		if unix.SetsockoptInt(fd, unix.IPPROTO_TCP, tcpMinRTOOption, microseconds) == nil {
			return
		}
	}
}
