package wire

import (
	"encoding/binary"
	"fmt"
	"net"
	"strings"
)

const clientTopologyFixedSize = ClientHeaderSize + 4

// ClientGateway describes a gateway to clients.
type ClientGateway struct {
	// Address is its client_address in the cluster file.
	Address string
	// Zone is empty unless the cluster file names one.
	Zone string
}

// ClientTopology tells a client which gateways exist, and which one it has reached.
type ClientTopology struct {
	// ConnectionCount is the number of connections of the sender's event loop. The more there are, the further
	// a client spreads its optional handshakes.
	ConnectionCount uint32
	Sender          ClientGateway
	Gateways        []ClientGateway
}

// AppendClientGateways appends a frame that lists the addresses of gateways, each followed by a newline. It omits
// the gateways from the first that exceeds ClientMaxFrameSize.
func AppendClientGateways(buffer []byte, gateways []ClientGateway) []byte {
	return appendGatewayLines(buffer, ClientFrameGateways, nil, gateways)
}

// AppendClientTopology appends the frame of topology, and omits gateways as AppendClientGateways does.
func AppendClientTopology(buffer []byte, topology ClientTopology) []byte {
	body := binary.LittleEndian.AppendUint32(nil, topology.ConnectionCount)
	gateways := append([]ClientGateway{topology.Sender}, topology.Gateways...)
	return appendGatewayLines(buffer, ClientFrameTopology, body, gateways)
}

func appendGatewayLines(buffer []byte, frameType ClientFrameType, body []byte, gateways []ClientGateway) []byte {
	for _, gateway := range gateways {
		line := gateway.Address
		if frameType == ClientFrameTopology && gateway.Zone != "" {
			line += " " + gateway.Zone
		}
		if ClientHeaderSize+len(body)+len(line) >= ClientMaxFrameSize {
			break
		}
		body = append(append(body, line...), '\n')
	}
	return append(appendClientHeader(buffer, ClientHeaderSize+len(body), frameType, 0), body...)
}

// ParseClientTopology decodes a topology frame, or a gateways frame, which has only the addresses of Gateways.
// The result does not alias the frame.
func ParseClientTopology(frame ClientFrame) (ClientTopology, error) {
	if frame.GetType() == ClientFrameGateways {
		gateways, err := parseGatewayLines(frame[ClientHeaderSize:])
		return ClientTopology{Gateways: gateways}, err
	}
	if err := frame.checkSize(clientTopologyFixedSize+1, ClientMaxFrameSize); err != nil {
		return ClientTopology{}, err
	}
	gateways, err := parseGatewayLines(frame[clientTopologyFixedSize:])
	if err != nil {
		return ClientTopology{}, err
	}
	return ClientTopology{
		ConnectionCount: binary.LittleEndian.Uint32(frame[ClientHeaderSize:]),
		Sender:          gateways[0],
		Gateways:        gateways[1:],
	}, nil
}

func parseGatewayLines(text []byte) ([]ClientGateway, error) {
	var gateways []ClientGateway
	for line := range strings.Lines(string(text)) {
		fields, isTerminated := strings.CutSuffix(line, "\n")
		address, zone, _ := strings.Cut(fields, " ")
		if _, port, err := net.SplitHostPort(address); err != nil || port == "" || !isTerminated {
			return nil, fmt.Errorf("%w: gateway address is %q, expected host:port and a newline", ErrClientFrame, line)
		}
		gateways = append(gateways, ClientGateway{Address: address, Zone: zone})
	}
	return gateways, nil
}
