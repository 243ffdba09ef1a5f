package fakecluster

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Fault is what a gateway does with one request.
type Fault uint8

// The faults.
const (
	FaultNone         Fault = iota
	FaultDropRequest        // neither execute nor answer
	FaultDropReply          // execute without answering
	FaultDisconnect         // execute, then close the connection without answering
	FaultCorruptReply       // execute, then flip a bit of the results
	FaultDamage             // answer with StatusMalformed, as if the pack were damaged
)

// GatewayOptions configures StartGateway.
type GatewayOptions struct {
	// Credentials, if nil, disables TLS and authentication.
	Credentials *credentials.Node
	// ChooseFault, if not nil, is called for each request, concurrently for different connections.
	ChooseFault func(wire.ClientRequest) Fault
}

// Gateway serves the client protocol on a loopback port.
type Gateway struct {
	// Address is the host:port of the listener.
	Address string

	cluster    *Cluster
	options    GatewayOptions
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// StartGateway starts a gateway of the cluster. It is stopped when the test ends.
func (c *Cluster) StartGateway(t Scope, options GatewayOptions) *Gateway {
	ctx, cancel := context.WithCancel(context.Background())
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	g := &Gateway{Address: listener.Addr().String(), cluster: c, options: options, cancel: cancel}
	t.Cleanup(g.Stop)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	g.goroutines.Go(func() {
		for {
			socket, err := listener.Accept()
			if err != nil {
				return
			}
			g.goroutines.Go(func() { g.serveConnection(ctx, socket) })
		}
	})
	return g
}

// Stop closes the listener and every connection.
func (g *Gateway) Stop() {
	g.cancel()
	g.goroutines.Wait()
}

func (g *Gateway) serveConnection(ctx context.Context, socket net.Conn) {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	stream := socket
	if tlsConfig := g.options.Credentials.NewClientListenerTLSConfig(); tlsConfig != nil {
		stream = tls.Server(socket, tlsConfig)
	}
	scanner := bufio.NewScanner(stream)
	scanner.Split(func(data []byte, _ bool) (int, []byte, error) {
		frame, err := wire.SplitClientFrame(data)
		return len(frame), frame, err
	})
	state := connection{Gateway: g}
	for !state.isClosed && scanner.Scan() {
		if _, err := stream.Write(state.handleFrame(scanner.Bytes())); err != nil {
			return
		}
	}
	if errors.Is(scanner.Err(), wire.ErrClientFrame) {
		_, _ = stream.Write(state.failConnection(wire.ClientErrorMalformed, scanner.Err()))
	}
}

type connection struct {
	*Gateway
	session      uint64
	isPrivileged bool
	isClosed     bool
}

// handleFrame returns the answer to a frame, if any.
func (c *connection) handleFrame(frame wire.ClientFrame) []byte {
	switch frame.GetType() {
	case wire.ClientFrameHello:
		return c.handleHello(frame)
	case wire.ClientFrameRequest:
		return c.handleRequest(frame)
	case wire.ClientFrameClose:
		c.cluster.Execute(multibatch.Batch{Kind: multibatch.KindCloseSession, Session: c.session})
		c.isClosed = true
		return wire.AppendClientClose(nil)
	default:
		return wire.AppendClientPong(nil, wire.ClientPong{})
	}
}

func (c *connection) failConnection(code wire.ClientErrorCode, err error) []byte {
	c.isClosed = true
	return wire.AppendClientError(nil, wire.ClientError{Code: code, Text: err.Error()})
}

func (c *connection) handleHello(frame wire.ClientFrame) []byte {
	hello, err := wire.ParseClientHello(frame)
	if err != nil {
		return c.failConnection(wire.ClientErrorMalformed, err)
	}
	principal, err := c.options.Credentials.Authenticate(hello.Token)
	if err != nil {
		return c.failConnection(wire.ClientErrorUnauthenticated, err)
	}
	c.isPrivileged = principal.Role.IsPrivileged()
	reply := c.cluster.Execute(multibatch.NewOpenSessionBatch(hello.Session, hello.Secret))
	if c.session, err = multibatch.ParseOpenSessionResult(reply.Results); err != nil {
		return c.failConnection(wire.ClientErrorSessionExpired, err)
	}
	return wire.AppendClientWelcome(nil, wire.ClientWelcome{Session: c.session})
}

func (c *connection) handleRequest(frame wire.ClientFrame) []byte {
	request, err := wire.ParseClientRequest(frame)
	if err != nil {
		return c.failConnection(wire.ClientErrorMalformed, err)
	}
	fault := FaultNone
	if c.options.ChooseFault != nil {
		fault = c.options.ChooseFault(request)
	}
	if fault == FaultDropRequest {
		return nil
	}
	if fault == FaultDamage {
		reply := wire.ClientReply{Sequence: request.Sequence, Status: uint8(multibatch.StatusMalformed)}
		return wire.AppendClientReply(nil, reply)
	}
	reply := c.cluster.Execute(multibatch.Batch{
		Kind: multibatch.KindRequest, Session: c.session, Sequence: request.Sequence,
		LowestUnanswered: request.LowestUnanswered, Privileged: c.isPrivileged, Events: request.Events,
	})
	c.isClosed = fault == FaultDisconnect
	if c.isClosed || fault == FaultDropReply {
		return nil
	}
	if fault == FaultCorruptReply && len(reply.Results) > 0 {
		reply.Results[0] ^= 1
	}
	return wire.AppendClientReply(nil, wire.ClientReply{
		Sequence: request.Sequence, Status: uint8(reply.Status), Checksum: reply.Checksum, Results: reply.Results,
	})
}
