package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/network/httptransport"
	"github.com/palomar-seats/packlog/internal/network/resolver"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
)

const (
	// statusTimeout bounds one status call, so that a paused node is reported
	// as unreachable.
	statusTimeout   = 2 * time.Second
	connectTimeout  = 5 * time.Second
	maxResponseSize = 128 << 20 // The answers to state queries are the largest.
	maxErrorSize    = 4 << 10
)

// Client calls the admin listeners of a cluster. It is safe for concurrent use.
type Client struct {
	cluster    *config.Cluster
	credential *credentials.Client
	httpClient *http.Client
}

// NewClient returns a client. credential is nil for a cluster without TLS.
func NewClient(cluster *config.Cluster, credential *credentials.Client) *Client {
	for _, node := range cluster.IterateReplicas {
		resolver.Default.StartLookups(node.AdminAddress)
	}
	transport := httptransport.New(
		httptransport.Options{TLSConfig: credential.NewTLSConfig(), ConnectTimeout: connectTimeout})
	return &Client{cluster: cluster, credential: credential, httpClient: &http.Client{Transport: transport}}
}

// Close closes idle connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// GetCluster returns the argument of NewClient.
func (c *Client) GetCluster() *config.Cluster { return c.cluster }

// GetReplicaIndexes returns those of the cluster file.
func (c *Client) GetReplicaIndexes() []int { return c.cluster.GetReplicaIndexes() }

// GetURL returns the URL of path on the admin listener of a node.
func (c *Client) GetURL(id config.NodeID, path string) (string, error) {
	node, err := c.cluster.GetNode(id)
	if c.credential == nil {
		return "http://" + node.AdminAddress + path, err
	}
	return "https://" + node.AdminAddress + path, err
}

// OpenStream sends a request and returns the body of a successful response,
// which the caller closes.
func (c *Client) OpenStream(ctx context.Context, id config.NodeID, method, path string) (io.ReadCloser, error) {
	return c.sendRequest(ctx, id, method, path, nil)
}

func (c *Client) sendRequest(
	ctx context.Context, id config.NodeID, method, path string, body []byte,
) (io.ReadCloser, error) {
	address, err := c.GetURL(id, path)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if c.cluster.ClusterID != [16]byte{} { // A joining gateway does not know it yet.
		request.Header.Set(targetHeader, formatTarget(c.cluster.ClusterID, id))
	}
	if token := c.credential.GetToken(); token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := c.httpClient.Do(request)
	if urlErr, isURLError := errors.AsType[*url.Error](err); isURLError {
		return nil, fmt.Errorf("%s: %w", id, urlErr.Err)
	} else if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorSize))
		return nil, &RefusalError{Node: id, StatusCode: response.StatusCode,
			Message: strings.TrimSpace(string(message))}
	}
	return response.Body, nil
}

// RefusalError means that a node answered, but not with success.
type RefusalError struct {
	Node       config.NodeID
	StatusCode int
	Message    string
}

func (e *RefusalError) Error() string { return fmt.Sprintf("%s: %s", e.Node, e.Message) }

// Call sends a request and decodes the JSON response into result, unless
// result is nil.
func (c *Client) Call(ctx context.Context, id config.NodeID, method, path string, result any) error {
	return c.CallWithBody(ctx, id, method, path, nil, result)
}

// CallWithBody is Call for a request with a body.
func (c *Client) CallWithBody(
	ctx context.Context, id config.NodeID, method, path string, requestBody []byte, result any,
) error {
	body, err := c.sendRequest(ctx, id, method, path, requestBody)
	if err != nil {
		return err
	}
	defer body.Close()
	content := responseBuffers.Get().(*bytes.Buffer)
	if _, err = content.ReadFrom(io.LimitReader(body, maxResponseSize)); err == nil && result != nil {
		err = json.Unmarshal(content.Bytes(), result)
	}
	if content.Reset(); content.Cap() <= maxPooledResponseSize {
		responseBuffers.Put(content)
	}
	if err != nil {
		return fmt.Errorf("%s: read the response to %s: %w", id, path, err)
	}
	return nil
}

// maxPooledResponseSize covers the seat maps that a gateway reads several times per second.
const maxPooledResponseSize = 4 << 20

var responseBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// GetStatus returns the status of one node. It gives up two seconds after DNS has answered.
func (c *Client) GetStatus(ctx context.Context, id config.NodeID) (*NodeStatus, error) {
	return c.fetchStatus(ctx, id, statusPath, statusTimeout)
}

// GetProbedStatus is GetStatus with the result of a new probe, which adds to the log.
func (c *Client) GetProbedStatus(ctx context.Context, id config.NodeID) (*NodeStatus, error) {
	return c.fetchStatus(ctx, id, statusPath+"?"+probeParameter, statusTimeout+probeTimeout)
}

func (c *Client) fetchStatus(
	ctx context.Context, id config.NodeID, path string, timeout time.Duration,
) (*NodeStatus, error) {
	node, err := c.cluster.GetNode(id)
	if err != nil {
		return nil, err
	}
	if _, err := resolver.Default.ResolveAddress(ctx, node.AdminAddress); err != nil {
		return nil, fmt.Errorf("%s: %w", id, err)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no answer within %v", timeout))
	defer cancel()
	status := &NodeStatus{}
	if err := c.Call(ctx, id, http.MethodGet, path, status); err != nil {
		return nil, err
	}
	return status, nil
}
