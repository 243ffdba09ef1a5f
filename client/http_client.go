package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/network/httptransport"
	"github.com/palomar-seats/packlog/internal/protocol/gatewaylist"
	"github.com/palomar-seats/packlog/internal/protocol/historyheader"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

// maxHTTPResponseSize exceeds the layout of reservation.MaxSeatMapSeatCount seats.
const maxHTTPResponseSize = 128 << 20

// HTTPClient calls what only the HTTP API serves: seat maps, lists of reservations and imports. It needs no
// session, and is safe for concurrent use.
type HTTPClient struct {
	config     Config
	httpClient *http.Client
	// addressIndex is the one of listAddresses that answered last, or the one after a failed address.
	addressIndex atomic.Int64
	histories    historyheader.Tracker
	gateways     gatewaylist.Directory
	// gatewayDigest is that of the last response.
	gatewayDigest atomic.Pointer[string]
}

// NewHTTPClient returns a client for the nodes whose http_address values are config.Addresses. It also uses
// ClusterID, MinHistoryID, DisableDiscovery, CredentialFile, TLSConfig, Token, RequestTimeout, OnHistoryChange and
// Dial.
func NewHTTPClient(config Config) (*HTTPClient, error) {
	if err := config.Normalize(); err != nil {
		return nil, err
	}
	if len(config.Addresses) == 0 {
		return nil, errors.New("no address is set, expected the http_address of at least one node")
	}
	transport := httptransport.New(httptransport.Options{
		Dial: config.Dial, TLSConfig: config.TLSConfig, MaxConnectionCount: maxConcurrentReadCount,
	})
	c := &HTTPClient{config: config, httpClient: &http.Client{Transport: transport}}
	c.histories.OnChange = config.OnHistoryChange
	c.histories.RequireHistory(config.MinHistoryID)
	c.addressIndex.Store(rand.Int64N(int64(len(config.Addresses))))
	return c, nil
}

// Close closes the idle connections.
func (c *HTTPClient) Close() { c.httpClient.CloseIdleConnections() }

func (c *HTTPClient) listAddresses() []string { return c.gateways.ListAddresses(c.config.Addresses) }

// selectAddress returns listAddresses, and the index of the current one.
func (c *HTTPClient) selectAddress() (addresses []string, index int) {
	addresses, stored := c.listAddresses(), c.addressIndex.Load()
	index = int(stored) % len(addresses) // The list may have become shorter.
	c.addressIndex.CompareAndSwap(stored, int64(index))
	return addresses, index
}

// refreshGateways follows a final response from address.
func (c *HTTPClient) refreshGateways(ctx context.Context, address string) {
	if c.config.DisableDiscovery || !gatewaylist.CanVerifyGateways(c.config.TLSConfig) {
		return
	}
	fetchList := func(ctx context.Context, list *gatewaylist.GatewayList) error {
		_, err := c.callNode(ctx, address, gatewaylist.Path, list)
		return err
	}
	c.gateways.RefreshList(ctx, address, *c.gatewayDigest.Load(), fetchList)
}

// GetShowJSON returns the body of GET /v1/shows/{show}: the settings and the counts of all sections, from one state.
func (c *HTTPClient) GetShowJSON(ctx context.Context, show uint32) (json.RawMessage, error) {
	body, err := fetchJSON[json.RawMessage](ctx, c, fmt.Sprint("/v1/shows/", show))
	if err != nil {
		return nil, err
	}
	return *body, nil
}

// errUnavailable is wrapped by the error of a node that may serve the call later, as after a view change.
var errUnavailable = errors.New("unavailable")

// fetchJSON decodes the response to a GET of path. Within RequestTimeout, it repeats a round of attempts in which a
// node was unavailable.
func fetchJSON[T any](ctx context.Context, c *HTTPClient, path string) (*T, error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.RequestTimeout)
	defer cancel()
	ctx = httptransport.ShareConnectTime(ctx, len(c.listAddresses()))
	for {
		value, err := fetchFromAnyNode[T](ctx, c, path)
		if !errors.Is(err, errUnavailable) || !waitAfterRefusal(ctx) {
			return value, err
		}
	}
}

// fetchFromAnyNode tries each address once, and once more after a restore.
func fetchFromAnyNode[T any](ctx context.Context, c *HTTPClient, path string) (*T, error) {
	var failures []error
	addresses, firstIndex := c.selectAddress()
	isClusterPinned := c.config.TLSConfig != nil || c.config.ClusterID != [16]byte{}
	for offset := 0; offset < 2*len(addresses) && ctx.Err() == nil; offset++ {
		if offset == len(addresses) && !c.histories.AdoptHistory(isClusterPinned, failures...) {
			break
		}
		index, value := (firstIndex+offset)%len(addresses), new(T)
		isFinal, err := c.callNode(ctx, addresses[index], path, value)
		for errors.Is(err, ErrLimitExceeded) && waitAfterRefusal(ctx) ||
			c.histories.ProbeAddresses(ctx, isClusterPinned, err, addresses, c.probeAddress) {
			isFinal, err = c.callNode(ctx, addresses[index], path, value)
		}
		if err == nil {
			c.addressIndex.Store(int64(index))
			c.refreshGateways(ctx, addresses[index])
			return value, nil
		}
		if isFinal {
			c.refreshGateways(ctx, addresses[index])
			return nil, &RequestError{Cause: err}
		}
		failures = append(failures, err)
		c.httpClient.CloseIdleConnections() // Behind a load balancer, they may lead to the failed node too.
		c.addressIndex.CompareAndSwap(int64(index), int64((index+1)%len(addresses)))
	}
	return nil, &RequestError{Cause: cmp.Or(errors.Join(failures...), ctx.Err())}
}

func (c *HTTPClient) probeAddress(ctx context.Context, address string) error {
	_, _, err := c.sendRequest(ctx, http.MethodGet, address+gatewaylist.Path, nil)
	return err
}

// waitAfterRefusal waits for 1 to 1.5 s, and returns false if ctx ends first.
func waitAfterRefusal(ctx context.Context) bool {
	select {
	case <-time.After(time.Second + rand.N(time.Second/2)):
		return true
	case <-ctx.Done():
		return false
	}
}

// callNode reports with isFinal that another node would return the same error.
func (c *HTTPClient) callNode(ctx context.Context, address, path string, value any) (isFinal bool, err error) {
	// A node that does not answer leaves time for two others.
	ctx, cancel := context.WithTimeout(ctx, c.config.RequestTimeout/time.Duration(min(len(c.config.Addresses), 3)))
	defer cancel()
	statusCode, body, err := c.sendRequest(ctx, http.MethodGet, address+path, nil)
	switch {
	case err != nil:
		return false, err
	case statusCode == http.StatusOK:
		return false, json.Unmarshal(body, value)
	default:
		return convertHTTPError(address, statusCode, body)
	}
}

func (c *HTTPClient) sendRequest(
	ctx context.Context, method, addressAndPath string, requestBody io.Reader,
) (statusCode int, body []byte, err error) {
	scheme := "http://"
	if c.config.TLSConfig != nil {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, method, scheme+addressAndPath, requestBody)
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.config.Token)
	if clusterID := wire.ClusterID(c.config.ClusterID); clusterID != (wire.ClusterID{}) {
		request.Header.Set(wire.ClusterHeader, clusterID.String())
	}
	c.histories.SetHeader(request)
	response, err := c.httpClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	if err := c.histories.CheckResponse(response); err != nil {
		return 0, nil, fmt.Errorf("%s: %w", request.Host, err)
	}
	c.gatewayDigest.Store(new(response.Header.Get(gatewaylist.DigestHeader)))
	body, err = io.ReadAll(io.LimitReader(response.Body, maxHTTPResponseSize))
	return response.StatusCode, body, err
}

// finalStatusCodes reject the request itself, so every node would return them.
var finalStatusCodes = []int{
	http.StatusBadRequest, http.StatusConflict, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity,
}

func convertHTTPError(address string, statusCode int, body []byte) (isFinal bool, err error) {
	var failure struct {
		Error, Message string
		IsOutOfScope   bool `json:"out_of_scope"`
	}
	_ = json.Unmarshal(body, &failure) // A proxy's error has only its status code.
	err = fmt.Errorf("%s answered with status %d: %s", address, statusCode, failure.Message)
	var status reservation.Status
	isRejection := status.UnmarshalText([]byte(failure.Error)) == nil
	switch {
	case isRejection:
		rejection := &RejectionError{Operation: reservation.OperationLookupShow, Status: status}
		return true, fmt.Errorf("%w (%w)", err, rejection)
	case failure.IsOutOfScope:
		return true, &wire.Refusal{Text: err.Error(), IsForbidden: true}
	case statusCode == http.StatusUnauthorized || statusCode == http.StatusForbidden:
		return false, fmt.Errorf("%w: %w", ErrAccessDenied, err)
	case statusCode == http.StatusTooManyRequests:
		return true, &wire.Refusal{Text: err.Error()}
	case failure.Error == "unavailable":
		return false, fmt.Errorf("%w: %w", errUnavailable, err)
	default:
		return slices.Contains(finalStatusCodes, statusCode), err
	}
}
