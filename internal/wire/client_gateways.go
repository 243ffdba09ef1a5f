package wire

import (
	"fmt"
	"net"
	"strings"
)

// AppendClientGateways appends a frame that lists the client addresses of the cluster's gateways, each
// followed by a newline. It omits the addresses from the first that exceeds ClientMaxFrameSize.
func AppendClientGateways(buffer []byte, addresses []string) []byte {
	var body []byte
	for _, address := range addresses {
		if ClientHeaderSize+len(body)+len(address) >= ClientMaxFrameSize {
			break
		}
		body = append(append(body, address...), '\n')
	}
	return append(appendClientHeader(buffer, ClientHeaderSize+len(body), ClientFrameGateways, 0, 0), body...)
}

// ParseClientGateways decodes a gateways frame. The addresses do not alias it.
func ParseClientGateways(frame ClientFrame) ([]string, error) {
	var addresses []string
	for line := range strings.Lines(string(frame[ClientHeaderSize:])) {
		address, isTerminated := strings.CutSuffix(line, "\n")
		if _, port, err := net.SplitHostPort(address); err != nil || port == "" || !isTerminated {
			return nil, fmt.Errorf("%w: gateway address is %q, expected host:port and a newline", ErrClientFrame, line)
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}
