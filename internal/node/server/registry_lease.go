package server

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
)

var errRegistryOutdated = fmt.Errorf("no replica's admin_address has sent this gateway the registry for %v, so it may "+
	"lack a revocation", admin.RegistrationTimeout)

// registryLease lets a joined gateway serve for admin.RegistrationTimeout after each exchange of the registry. By then
// the replicas forget a gateway that does not reach them, so no command could name it. A nil *registryLease, which the
// nodes of the cluster file have, never expires.
type registryLease struct {
	endTime atomic.Int64 // Of eventloop.ReadClock.
}

func (l *registryLease) renewLease() {
	if l != nil {
		l.endTime.Store(int64(eventloop.ReadClock() + admin.RegistrationTimeout))
	}
}

func (l *registryLease) checkLease() error {
	if l != nil && int64(eventloop.ReadClock()) >= l.endTime.Load() {
		return errRegistryOutdated
	}
	return nil
}

// checkRegistry fails while a standalone gateway may serve a credential that the replicas know as revoked. One of the
// cluster file keeps its clients during an outage of the cluster.
func (p *process) checkRegistry() error {
	if p.credentials != nil && time.Duration(p.adminSilence.Load()) > admin.RegistrationTimeout {
		return errRegistryOutdated
	}
	return p.registryLease.checkLease()
}

// guardWithRegistry answers each request with status 503 while checkRegistry fails.
func (p *process) guardWithRegistry(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := p.checkRegistry(); err != nil {
			writer.Header()["Connection"] = httpjson.CloseConnection
			httpjson.WriteResponse(writer, nil,
				httpjson.NewError(http.StatusServiceUnavailable, "unavailable", "%v", err))
			return
		}
		handler.ServeHTTP(writer, request)
	})
}
