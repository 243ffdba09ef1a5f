package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
)

const (
	// RegistryPath is the route of credentials.Node.ServeExchange.
	RegistryPath = "/v1/registry"

	exchangeTimeout = 5 * time.Second
	// stragglerTimeout is how much longer than the first node the others may take to answer in SyncWithResponsiveNodes.
	stragglerTimeout       = 200 * time.Millisecond
	maxExchangeRequestSize = 64 << 20
)

// ServeRegistry answers the holder of a certificate at RegistryPath.
func (h *Handler) ServeRegistry(writer http.ResponseWriter, request *http.Request) {
	if getToken(request) != "" {
		http.Error(writer, "only nodes and 'packlog credentials' may read the registry", http.StatusForbidden)
		return
	}
	var message credentials.ExchangeMessage
	err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxExchangeRequestSize)).Decode(&message)
	if err == nil {
		message, err = h.options.Credentials.ServeExchange(message)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	writeJSON(writer, message)
}

// NewExchangeFunc returns the function that calls RegistryPath of a node.
func (c *Client) NewExchangeFunc(ctx context.Context, id config.NodeID) credentials.ExchangeFunc {
	return func(request credentials.ExchangeMessage) (response credentials.ExchangeMessage, err error) {
		body, err := json.Marshal(request)
		if err != nil {
			return response, err
		}
		ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
		defer cancel()
		err = c.CallWithBody(ctx, id, http.MethodGet, RegistryPath, body, &response)
		return response, err
	}
}

// SyncFunc exchanges the registry's changes with one node.
type SyncFunc func(id config.NodeID, exchange credentials.ExchangeFunc) error

// SyncWithNodes calls syncNode concurrently, and returns the error for each of ids. timeout bounds the wait for the
// first answer of a node.
func (c *Client) SyncWithNodes(
	ctx context.Context, ids []config.NodeID, timeout time.Duration, syncNode SyncFunc,
) []error {
	return c.syncConcurrently(ctx, ids, timeout, timeout, syncNode)
}

// SyncWithResponsiveNodes is SyncWithNodes, but once a node has answered, a paused one delays it only briefly.
func (c *Client) SyncWithResponsiveNodes(
	ctx context.Context, ids []config.NodeID, timeout time.Duration, syncNode SyncFunc,
) []error {
	return c.syncConcurrently(ctx, ids, timeout, stragglerTimeout, syncNode)
}

func (c *Client) syncConcurrently(
	ctx context.Context, ids []config.NodeID, timeout, timeoutAfterAnswer time.Duration, syncNode SyncFunc,
) []error {
	firstCtx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no answer within %v", timeout))
	defer cancel()
	recordAnswer := sync.OnceFunc(func() { time.AfterFunc(timeoutAfterAnswer, cancel) })
	failures := make([]error, len(ids))
	var calls sync.WaitGroup
	for index, id := range ids {
		requestCtx := firstCtx
		exchange := func(request credentials.ExchangeMessage) (credentials.ExchangeMessage, error) {
			response, err := c.NewExchangeFunc(requestCtx, id)(request)
			if requestCtx = ctx; err == nil {
				recordAnswer()
			}
			return response, err
		}
		calls.Go(func() { failures[index] = syncNode(id, exchange) })
	}
	calls.Wait()
	return failures
}
