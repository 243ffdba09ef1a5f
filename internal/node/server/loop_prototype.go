package server

import (
	"os"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
)

var httpLoopMode = os.Getenv("HTTP_LOOP")

func (p *process) getHTTPListenAddress() string {
	if httpLoopMode != "" {
		return "127.0.0.1:0"
	}
	return p.addresses.HTTPAddress
}

func (p *process) serveOnLoops(server *httpserver.Server) *httpserver.Server {
	if httpLoopMode == "" {
		return server
	}
	options := eventloop.ListenOptions{TLS: p.credentials.NewClientListenerTLSConfig()}
	states := map[*eventloop.Loop]*httpserver.LoopState{}
	for _, loop := range p.gateway.loops {
		options.Loops = append(options.Loops, loop.loop)
		states[loop.loop] = &httpserver.LoopState{ServesViewsInline: httpLoopMode == "inline"}
	}
	options.Loops[0].Post(func() {
		_, err := options.Loops[0].Listen(p.addresses.HTTPAddress, options, func(conn *eventloop.Conn) eventloop.Handler {
			return server.AcceptOnLoop(conn, states[conn.GetLoop()])
		})
		if err != nil {
			panic(err)
		}
	})
	return server
}
