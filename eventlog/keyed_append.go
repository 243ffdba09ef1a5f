package eventlog

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/network/httptransport"
	"github.com/palomar-seats/packlog/internal/protocol/gatewaylist"
	"github.com/palomar-seats/packlog/internal/protocol/historyheader"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/logclient"
)

const (
	eventsPath = "/v1/events"
	// maxResponseSize exceeds the positions of logclient.MaxEventCount events, and the list of gateways.
	maxResponseSize = 1 << 20
	// keyedRetryDelay separates two rounds through the addresses.
	keyedRetryDelay = 250 * time.Millisecond
	// maxKeyedAppendDuration keeps every attempt of a call within the shortest window of a key.
	maxKeyedAppendDuration = 5 * time.Minute
)

// ErrKeyConflict means that an earlier call of [AppendWithKey] had the same key and other events.
var ErrKeyConflict = errors.New("idempotency key conflict")

// errNodeRefusal may be the fault of one node, which lacks a new credential or belongs to another cluster.
var errNodeRefusal = errors.New("refused by the node")

// addressSets has an *addressSet for each set of addresses.
var addressSets sync.Map

// addressSet is what the calls of AppendWithKey with the same addresses share.
type addressSet struct {
	histories historyheader.Tracker
	gateways  gatewaylist.Directory
	// failedAddress is the last one whose attempt has failed, or nil. The next call starts after it.
	failedAddress atomic.Pointer[indexedAddress]
	// tokenSources has a *tokenSource for each logclient.Config.Token.
	tokenSources sync.Map
}

// indexedAddress tells apart the occurrences of a configured address in a list.
type indexedAddress struct {
	address string
	index   int
}

// findFirstIndex returns the index in addresses at which a call starts.
func (s *addressSet) findFirstIndex(addresses []string) int {
	switch failed := s.failedAddress.Load(); {
	case failed == nil:
		return 0
	case failed.index < len(addresses) && addresses[failed.index] == failed.address:
		return failed.index + 1
	default:
		return slices.Index(addresses, failed.address) + 1
	}
}

// AppendWithKey is Client.Append with an idempotency key of the HTTP API, so it can be repeated after an unknown
// outcome, also by another process. While the cluster remembers key for this credential, a repetition returns the first
// positions and appends nothing, and a call with other events fails with [ErrKeyConflict].
//
// config.Addresses are http_address values, which it tries in turn until config.RequestTimeout has passed. It also uses
// ClusterID, MinHistoryID, DisableDiscovery, CredentialFile, TLSConfig, Token and Dial. An error is a
// *logclient.RequestError. The calls of one process with the same addresses share the gateways that they have learned,
// never return to a history that a fork has replaced, and log a warning at each change.
//
// Those that also have the same credential keep their order: a call whose outcome is unknown never applies after a
// later one. For that, the later call first logs a fence, and is not applied if it cannot.
func AppendWithKey(ctx context.Context, config logclient.Config, key string, events ...Event) ([]Position, error) {
	request, err := newKeyedAppend(config, key, events)
	if err != nil {
		return nil, &logclient.RequestError{Cause: err}
	}
	ctx, cancel := context.WithTimeout(ctx, min(request.config.RequestTimeout, maxKeyedAppendDuration))
	defer cancel()
	if err := request.fenceEarlierCalls(ctx); err != nil {
		return nil, &logclient.RequestError{Cause: err}
	}
	positions, err := request.sendAttempts(ctx)
	if request.openToken != nil {
		request.openToken.needsFence.Store(true)
	}
	if err == nil {
		return positions, nil
	}
	return nil, &logclient.RequestError{IsOutcomeUnknown: request.openToken != nil, Cause: err}
}

func (a *keyedAppend) sendAttempts(ctx context.Context) (positions []Position, err error) {
	addresses := a.config.Addresses
	learnsGateways := !a.config.DisableDiscovery && gatewaylist.CanVerifyGateways(a.config.TLSConfig)
	if learnsGateways {
		addresses = a.gateways.ListAddresses(addresses)
	}
	firstIndex := a.findFirstIndex(addresses)
	ctx = httptransport.ShareConnectTime(ctx, len(addresses))
	isClusterPinned := a.config.TLSConfig != nil || a.config.ClusterID != [16]byte{}
	var refusal error
	lastFailures := make([]error, len(addresses))
	failedCount := 0 // Of the last attempts, each of which was refused by its node or had no connection.
	for attempt, isFinal := 0, false; !isFinal && ctx.Err() == nil; attempt++ {
		index := (firstIndex + attempt) % len(addresses)
		address := addresses[index]
		positions, isFinal, err = a.callNode(ctx, address)
		for errors.Is(err, errFenced) && ctx.Err() == nil ||
			a.histories.ProbeAddresses(ctx, isClusterPinned, err, addresses, a.probeAddress) {
			positions, isFinal, err = a.callNode(ctx, address)
		}
		if err == nil {
			if learnsGateways {
				a.refreshGateways(ctx, address)
			}
			return positions, nil
		}
		if lastFailures[attempt%len(addresses)] = err; !isFinal {
			a.failedAddress.Store(&indexedAddress{address, index})
		}
		switch {
		case errors.Is(err, errNodeRefusal):
			failedCount, refusal, err = failedCount+1, err, nil
		case !a.wasConnected:
			failedCount++
		default:
			failedCount = 0
		}
		isFinal = isFinal || failedCount >= len(addresses) && errors.Is(refusal, errNodeRefusal)
		if errors.Is(err, wire.ErrLimitExceeded) { // A later attempt that times out must not hide the limit.
			refusal, err = err, nil
		}
		a.histories.AdoptHistory(isClusterPinned, lastFailures...)
		if !isFinal && (attempt+1)%len(addresses) == 0 {
			select {
			case <-time.After(keyedRetryDelay):
			case <-ctx.Done():
			}
		}
	}
	return nil, errors.Join(refusal, err, ctx.Err())
}

func (a *keyedAppend) refreshGateways(ctx context.Context, address string) {
	fetchList := func(ctx context.Context, list *gatewaylist.GatewayList) error {
		read := keyedAppend{addressSet: a.addressSet, config: a.config, path: gatewaylist.Path}
		statusCode, err := read.sendRequest(ctx, address, nil, list)
		if err == nil && statusCode != http.StatusOK {
			return fmt.Errorf("%s answered with status %d", address, statusCode)
		}
		return err
	}
	a.gateways.RefreshList(ctx, address, a.gatewayDigest, fetchList)
}

func (a *keyedAppend) probeAddress(ctx context.Context, address string) error {
	read := keyedAppend{addressSet: a.addressSet, config: a.config, path: gatewaylist.Path}
	if statusCode, err := read.sendRequest(ctx, address, nil, &struct{}{}); statusCode == 0 {
		return err
	}
	return nil
}

type keyedAppend struct {
	*addressSet
	tokens *tokenSource
	config logclient.Config
	// path is eventsPath, or wire.FencesPath or gatewaylist.Path with an empty key.
	path, key string
	body      []byte
	// openToken is that of the last attempt that has had a connection, but neither positions nor an answer that proves
	// it unapplied. Any earlier token has been fenced.
	openToken *fencingToken
	// wasConnected and gatewayDigest describe the last attempt.
	wasConnected  bool
	gatewayDigest string
}

func newKeyedAppend(config logclient.Config, key string, events []Event) (*keyedAppend, error) {
	if err := config.Normalize(); err != nil {
		return nil, err
	}
	if len(config.Addresses) == 0 {
		return nil, errors.New("no address is set, expected the http_address of at least one node")
	}
	if err := wire.CheckIdempotencyKey(key); err != nil {
		return nil, err
	}
	inputs := make([]map[string][]byte, len(events))
	for index := range events {
		inputs[index] = map[string][]byte{"base64": events[index][:]}
	}
	body, err := json.Marshal(map[string]any{"events": inputs})
	addresses := strings.Join(slices.Sorted(slices.Values(config.Addresses)), " ")
	shared, _ := addressSets.LoadOrStore(addresses, &addressSet{})
	set := shared.(*addressSet)
	set.histories.RequireHistory(config.MinHistoryID)
	tokens, _ := set.tokenSources.LoadOrStore(config.Token, &tokenSource{})
	return &keyedAppend{
		addressSet: set, tokens: tokens.(*tokenSource), config: config, path: eventsPath, key: key, body: body,
	}, err
}

// callNode reports with isFinal that another attempt would fail alike.
func (a *keyedAppend) callNode(ctx context.Context, address string) (positions []Position, isFinal bool, err error) {
	// A node that does not answer leaves time for two others.
	ctx, cancel := context.WithTimeout(ctx, a.config.RequestTimeout/time.Duration(min(len(a.config.Addresses), 3)))
	defer cancel()
	a.wasConnected = false
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) { a.wasConnected = true },
	})
	var body struct {
		Results                 []Position
		Fenced                  bool
		Error, Message, Outcome string
	}
	token := a.tokens.getToken()
	statusCode, err := a.sendRequest(ctx, address, token, &body)
	isSuccess := statusCode == http.StatusOK && len(body.Results) > 0
	if a.path == wire.FencesPath {
		isSuccess = body.Fenced || body.Error == "unknown_path" // A node of version 0.5 has no fences.
	}
	if err == nil && isSuccess {
		return body.Results, false, nil
	}
	if a.wasConnected && body.Outcome != "not_applied" && !historyheader.IsRefusal(err) {
		a.openToken = token
	}
	if err != nil {
		return nil, false, err
	}
	if body.Error == "fenced" {
		a.tokens.replaceToken(token)
		return nil, false, errFenced
	}
	err = fmt.Errorf("%s answered with status %d: %s", address, statusCode, body.Message)
	switch statusCode {
	case http.StatusUnauthorized:
		return nil, false, fmt.Errorf("%w: %w: %w", logclient.ErrAccessDenied, errNodeRefusal, err)
	case http.StatusMisdirectedRequest:
		return nil, false, fmt.Errorf("%w: %w", errNodeRefusal, err)
	case http.StatusForbidden:
		err = fmt.Errorf("%w: %w", logclient.ErrAccessDenied, err)
	case http.StatusUnprocessableEntity:
		err = fmt.Errorf("%w: %w", ErrKeyConflict, err)
	case http.StatusTooManyRequests:
		return nil, false, &wire.Refusal{Text: err.Error()}
	}
	return nil, statusCode < http.StatusInternalServerError, err
}

func (a *keyedAppend) sendRequest(
	ctx context.Context, address string, token *fencingToken, body any,
) (statusCode int, err error) {
	scheme := "http://"
	if a.config.TLSConfig != nil {
		scheme = "https://"
	}
	method := http.MethodPost
	if a.path == gatewaylist.Path {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(ctx, method, scheme+address+a.path, bytes.NewReader(a.body))
	if err != nil {
		return 0, err
	}
	request.Header.Set("Authorization", "Bearer "+a.config.Token)
	if a.path == eventsPath {
		request.Header.Set("Idempotency-Key", a.key)
		request.Header.Set(wire.FencingTokenHeader, token.value)
	}
	if clusterID := wire.ClusterID(a.config.ClusterID); clusterID != (wire.ClusterID{}) {
		request.Header.Set(wire.ClusterHeader, clusterID.String())
	}
	a.histories.SetHeader(request)
	transport := httptransport.New(
		httptransport.Options{Dial: a.config.Dial, TLSConfig: a.config.TLSConfig, DisablesReuse: true})
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", address, err)
	}
	defer response.Body.Close()
	if err := a.histories.CheckResponse(response); err != nil {
		return 0, fmt.Errorf("%s: %w", address, err)
	}
	a.gatewayDigest = response.Header.Get(gatewaylist.DigestHeader)
	return response.StatusCode, json.NewDecoder(io.LimitReader(response.Body, maxResponseSize)).Decode(body)
}
