package httpserver

import (
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/palomar-seats/packlog/internal/node/httpjson"
)

// RestrictHost refuses each request whose Host header is not an IP address, localhost or hostName.
// A listener that relies on loopback instead of credentials needs it, because a web page can make
// its own name resolve to 127.0.0.1 (DNS rebinding). An empty hostName restricts nothing.
func RestrictHost(handler http.Handler, hostName string) http.Handler {
	if hostName == "" {
		return handler
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		host := (&url.URL{Host: request.Host}).Hostname()
		_, err := netip.ParseAddr(host)
		if err == nil || strings.EqualFold(host, "localhost") || strings.EqualFold(host, hostName) {
			handler.ServeHTTP(writer, request)
			return
		}
		writer.Header()["Connection"] = httpjson.CloseConnection
		httpjson.WriteResponse(writer, nil, httpjson.NewError(http.StatusForbidden, "forbidden",
			"the Host header is %q, expected localhost or %s, because this node has no credentials", request.Host,
			hostName))
	})
}
