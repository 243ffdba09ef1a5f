package wire

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

func newSampleClientFrames() [][]byte {
	return [][]byte{
		AppendClientHello(nil,
			ClientHello{ClusterID: [16]byte{1}, Session: 2, Secret: [16]byte{3}, Token: []byte("token")}),
		AppendClientWelcome(nil, ClientWelcome{ClusterID: [16]byte{1}, Session: 2, KeepAliveInterval: time.Minute}),
		AppendClientWelcome(nil, ClientWelcome{Session: 2, HistoryID: HistoryID{3, 15: 4}}),
		AppendClientRequest(nil, ClientRequest{Sequence: 70, LowestUnanswered: 7, Events: make([]byte, 64*128)}),
		AppendClientReply(nil, ClientReply{Sequence: 70, Status: 1, Checksum: 9, Results: make([]byte, 64)}),
		AppendClientError(nil,
			ClientError{Code: ClientErrorTimeout, Text: strings.Repeat("x", 2*ClientMaxErrorTextSize)}),
		AppendClientPing(nil, ClientPing{RefreshSession: true}),
		AppendClientPong(nil, ClientPong{PrimaryOutage: time.Second}),
		AppendClientPong(nil, ClientPong{RecentLatency: time.Millisecond, HasLatency: true}),
		AppendClientGateways(nil, []ClientGateway{{Address: "gateway-0:7401"}, {Address: "[::1]:7411"}}),
		AppendClientTopology(nil, ClientTopology{
			ConnectionCount: 9, Sender: ClientGateway{"a:1", "west"},
			Gateways: []ClientGateway{{"a:1", "west"}, {Address: "[::1]:7411"}},
		}),
		AppendClientClose(nil),
	}
}

func reencodeClientValue[T any](
	frame ClientFrame, parse func(ClientFrame) (T, error), encode func([]byte, T) []byte,
) ([]byte, error) {
	value, err := parse(frame)
	return encode(nil, value), err
}

func reencodeClientFrame(data []byte) ([]byte, error) {
	frame, err := SplitClientFrame(data)
	if frame == nil {
		return nil, err
	}
	switch frame.GetType() {
	case ClientFrameHello:
		return reencodeClientValue(frame, ParseClientHello, AppendClientHello)
	case ClientFrameWelcome:
		return reencodeClientValue(frame, ParseClientWelcome, AppendClientWelcome)
	case ClientFrameRequest:
		return reencodeClientValue(frame, ParseClientRequest, AppendClientRequest)
	case ClientFrameReply:
		return reencodeClientValue(frame, ParseClientReply, AppendClientReply)
	case ClientFrameError:
		return reencodeClientValue(frame, ParseClientError, AppendClientError)
	case ClientFramePing:
		return reencodeClientValue(frame, ParseClientPing, AppendClientPing)
	case ClientFramePong:
		return reencodeClientValue(frame, ParseClientPong, AppendClientPong)
	case ClientFrameGateways:
		return reencodeClientValue(frame, ParseClientTopology, func(buffer []byte, topology ClientTopology) []byte {
			return AppendClientGateways(buffer, topology.Gateways)
		})
	case ClientFrameTopology:
		return reencodeClientValue(frame, ParseClientTopology, AppendClientTopology)
	default:
		return AppendClientClose(nil), nil
	}
}

func TestClientFramesRoundTrip(t *testing.T) {
	for _, data := range newSampleClientFrames() {
		if encoded, err := reencodeClientFrame(data); err != nil || !bytes.Equal(encoded, data) {
			t.Errorf("%v changes in a round trip, error %v", ClientFrame(data).GetType(), err)
		}
		if frame, err := SplitClientFrame(data[:len(data)-1]); frame != nil || err != nil {
			t.Errorf("partial %v gives a frame or error %v", ClientFrame(data).GetType(), err)
		}
	}
}

func TestInvalidClientFramesNameTheValue(t *testing.T) {
	event := make([]byte, 128)
	otherVersion := AppendClientHello(nil, ClientHello{})
	otherVersion[12] = 9
	for expected, data := range map[string][]byte{
		"request has 24 bytes": AppendClientRequest(nil,
			ClientRequest{Sequence: 1, LowestUnanswered: 1}),
		"request has 151 bytes": AppendClientRequest(nil,
			ClientRequest{Sequence: 1, LowestUnanswered: 1, Events: event[1:]}),
		"size 8344": AppendClientRequest(nil, ClientRequest{Events: bytes.Repeat(event, 65)}),
		"sequence 65 and lowest unanswered 1": AppendClientRequest(nil,
			ClientRequest{Sequence: 65, LowestUnanswered: 1, Events: event}),
		"version 9":            otherVersion,
		"unknown frame type 0": {8, 0, 0, 0, 0, 0, 0, 0},
	} {
		_, err := reencodeClientFrame(data)
		if !errors.Is(err, ErrClientFrame) && !errors.Is(err, ErrClientVersion) ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

var (
	emptyZonePattern = regexp.MustCompile(`(?m)^([^ \n]*) $`)
	zonePattern      = regexp.MustCompile(`(?m) .*$`)
)

// getCanonicalBody returns the body of a frame without the zones that its encoder omits.
func getCanonicalBody(frame ClientFrame) []byte {
	switch frame.GetType() {
	case ClientFrameGateways:
		return zonePattern.ReplaceAll(frame[ClientHeaderSize:], nil)
	case ClientFrameTopology:
		lines := emptyZonePattern.ReplaceAll(frame[clientTopologyFixedSize:], []byte("$1"))
		return slices.Concat([]byte(frame[ClientHeaderSize:clientTopologyFixedSize]), lines)
	default:
		return frame[ClientHeaderSize:]
	}
}

func FuzzClientFrame(f *testing.F) {
	f.Add(AppendClientTopology(nil, ClientTopology{Sender: ClientGateway{Address: "host:1 "}}))
	f.Add(AppendClientGateways(nil, []ClientGateway{{Address: "host:1 zone"}}))
	for _, data := range newSampleClientFrames() {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		encoded, err := reencodeClientFrame(data)
		if err == nil && encoded != nil && !bytes.HasPrefix(getCanonicalBody(data), encoded[ClientHeaderSize:]) {
			t.Errorf("body %x is reencoded as %x", data, encoded)
		}
	})
}
