package server

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A node that reaches a replica's peer address can write, so revocations take that path too if the admin address fails.

// maxRegistryFrameSize is that of the admin route's request.
const maxRegistryFrameSize = 64 << 20

// registryRequest is the state of an inbound wire.LinkRegistry.
type registryRequest struct{ isReceived bool }

func appendRegistryFrame(buffer []byte, message credentials.ExchangeMessage) ([]byte, error) {
	payload, err := json.Marshal(message)
	return append(wire.AppendLinkFrameHeader(buffer, wire.LinkFrameRegistry, len(payload)), payload...), err
}

// acceptRegistryLink admits every node that may act as a gateway.
func (l *inboundLink) acceptRegistryLink(hello wire.LinkHello) error {
	h := l.host
	if h.options.Credentials == nil {
		return errors.New("a cluster without TLS has no registry")
	}
	if err := cmp.Or(h.checkIdentity(l.conn, linkKey{kind: wire.LinkGateway}), h.checkHello(hello)); err != nil {
		return err
	}
	l.registry = &registryRequest{}
	l.conn.SetInputLimits(linkReadBytes, maxRegistryFrameSize)
	return nil
}

// handleRegistryFrame answers off the loop, because an exchange verifies signatures and writes files.
func (l *inboundLink) handleRegistryFrame(frame wire.LinkFrame) error {
	if frame.Type != wire.LinkFrameRegistry || l.registry.isReceived {
		return fmt.Errorf("unexpected frame type %d on a registry link", frame.Type)
	}
	l.registry.isReceived = true
	payload := append([]byte(nil), frame.Payload...)
	go func() {
		response, err := serveRegistryRequest(l.host.options.Credentials, payload)
		l.host.loop.Post(func() {
			if err != nil {
				l.refuse(err)
				return
			}
			l.conn.Write(response)
		})
	}()
	return nil
}

func serveRegistryRequest(node *credentials.Node, payload []byte) (frame []byte, err error) {
	var message credentials.ExchangeMessage
	if err = json.Unmarshal(payload, &message); err != nil {
		return nil, err
	}
	if message, err = node.ServeExchange(message); err != nil {
		return nil, err
	}
	return appendRegistryFrame(nil, message)
}

// syncOverPeerPort exchanges the registry's changes with a replica, with one connection per request.
func (p *process) syncOverPeerPort(ctx context.Context, id config.NodeID, timeout time.Duration) error {
	hello := wire.LinkHello{ClusterID: p.Cluster.ClusterID, Kind: wire.LinkRegistry, Target: uint8(id.Index)}
	dialer := tls.Dialer{Config: p.credentials.NewPeerDialerTLSConfig(id.Index)}
	return p.credentials.SyncWith(func(request credentials.ExchangeMessage) (credentials.ExchangeMessage, error) {
		var response credentials.ExchangeMessage
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		connection, err := dialer.DialContext(ctx, "tcp", getPeerAddress(p.Cluster, id.Index))
		if err != nil {
			return response, err
		}
		context.AfterFunc(ctx, func() { _ = connection.Close() }) // The response is complete or abandoned.
		frames, err := appendRegistryFrame(wire.AppendLinkHello(nil, hello), request)
		if err == nil {
			_, err = connection.Write(frames)
		}
		if err != nil {
			return response, err
		}
		scanner := bufio.NewScanner(connection)
		scanner.Buffer(nil, maxRegistryFrameSize)
		scanner.Split(splitRegistryFrame)
		if !scanner.Scan() {
			return response, cmp.Or(scanner.Err(), fmt.Errorf("%s has closed the registry link", id))
		}
		err = json.Unmarshal(scanner.Bytes(), &response)
		return response, err
	})
}

// splitRegistryFrame is a bufio.SplitFunc whose token is the payload.
func splitRegistryFrame(data []byte, _ bool) (size int, payload []byte, err error) {
	frame, size, err := wire.ParseLinkFrame(data)
	if size > 0 && frame.Type != wire.LinkFrameRegistry {
		return 0, nil, wire.ParseLinkRefusal(frame.Payload)
	}
	return size, frame.Payload, err
}
