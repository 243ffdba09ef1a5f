package admin

import (
	"errors"
	"net/http"
	"sync/atomic"
)

const (
	livenessPath    = "/healthz"
	startingMessage = "it is starting and loads its data directory"
)

// StartupHandler serves the admin listener from the start of the process, so that a liveness check does
// not kill a replica that loads a large checkpoint. The zero value is ready for use.
type StartupHandler struct {
	handler atomic.Pointer[Handler]
}

// SetHandler passes all further requests to handler.
func (s *StartupHandler) SetHandler(handler *Handler) { s.handler.Store(handler) }

// ServeHTTP implements http.Handler.
func (s *StartupHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if handler := s.handler.Load(); handler != nil {
		handler.ServeHTTP(writer, request)
		return
	}
	setDefaultHeaders(writer)
	if request.URL.Path == livenessPath {
		writeHealth(writer, true)
		return
	}
	http.Error(writer, startingMessage, http.StatusServiceUnavailable)
}

// isStartupError reports whether err is the answer of a StartupHandler that has no handler yet.
func isStartupError(err error) bool {
	refusal, isRefusal := errors.AsType[*RefusalError](err)
	return isRefusal && refusal.Message == startingMessage
}
