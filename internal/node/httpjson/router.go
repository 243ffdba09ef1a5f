package httpjson

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"
)

// Endpoint computes the body of WriteResponse for a caller of type C. A body that is an http.Handler writes its own
// response.
type Endpoint[C any] func(ctx context.Context, request *http.Request, caller C) (body any, err error)

// Router authenticates each request and passes it to its Endpoint.
type Router[C any] struct {
	// Authenticate returns an error unless the sender may use the API.
	Authenticate func(request *http.Request) (C, error)
	// RequestTimeout ends the context of an Endpoint, except that of a POST, which starts its own timeout once it has
	// read the body.
	RequestTimeout time.Duration
	// Mux may get further handlers, which are not authenticated.
	Mux http.ServeMux

	// endpoints is indexed by pattern and then by method.
	endpoints map[string]map[string]Endpoint[C]
}

// AddRoute precedes the first request.
func (r *Router[C]) AddRoute(method, pattern string, endpoint Endpoint[C]) {
	if r.endpoints == nil {
		r.endpoints = map[string]map[string]Endpoint[C]{}
	}
	if r.endpoints[pattern] == nil {
		byMethod := map[string]Endpoint[C]{}
		r.endpoints[pattern] = byMethod
		r.Mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			body, err := r.callEndpoint(byMethod, writer.Header(), request)
			if responder, isHandler := body.(http.Handler); isHandler && err == nil {
				responder.ServeHTTP(writer, request)
				return
			}
			WriteResponse(writer, body, err)
		})
	}
	r.endpoints[pattern][method] = endpoint
}

// RefuseOtherPaths answers them with status 404 and a message that ends in hint.
func (r *Router[C]) RefuseOtherPaths(hint string) {
	r.Mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		WriteResponse(writer, nil,
			NewError(http.StatusNotFound, "unknown_path", "path %q does not exist; %s", request.URL.Path, hint))
	})
}

// ServeHTTP implements http.Handler.
func (r *Router[C]) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// Only an authenticated caller may keep its connection; callEndpoint removes this value, and no earlier one.
	if header := writer.Header(); header["Connection"] == nil {
		header["Connection"] = CloseConnection
	} else {
		header.Add("Connection", "close")
	}
	r.Mux.ServeHTTP(writer, request)
}

func (r *Router[C]) callEndpoint(
	byMethod map[string]Endpoint[C], responseHeader http.Header, request *http.Request,
) (any, error) {
	caller, err := r.Authenticate(request)
	if err != nil {
		if ConvertError(err).statusCode == http.StatusUnauthorized {
			responseHeader.Set("WWW-Authenticate", "Bearer")
		}
		return nil, err
	}
	if len(responseHeader["Connection"]) == 1 { // With even an empty entry, net/http confirms no HTTP/1.0 keep-alive.
		delete(responseHeader, "Connection")
	} else {
		responseHeader["Connection"] = CloseConnection
	}
	endpoint := byMethod[request.Method]
	if endpoint == nil {
		methods := strings.Join(slices.Sorted(maps.Keys(byMethod)), ", ")
		responseHeader.Set("Allow", methods)
		return nil, NewError(http.StatusMethodNotAllowed, "method_not_allowed", "method is %s, expected %s",
			request.Method, methods)
	}
	if exchange := getExchange(request.Context()); exchange != nil {
		exchange.EnableDropping()
	}
	// The request's context ends when the caller half-closes, although it still waits for the response.
	if request.Method == http.MethodPost {
		return endpoint(context.WithoutCancel(request.Context()), request, caller)
	}
	ctx := WithDetachedTimeout(request.Context(), r.RequestTimeout)
	defer ctx.Cancel()
	return endpoint(ctx, request, caller)
}
