package httpjson

import (
	"net/http"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const maxFencingTokenSize = 255

// FenceRequest is the body of a POST to wire.FencesPath.
type FenceRequest struct {
	Token string `json:"token"`
}

// Fence is the response to a FenceRequest.
type Fence struct {
	IsFenced bool `json:"fenced"`
}

// NewFencedError returns the error of a write whose token has been fenced.
func NewFencedError() error {
	return NewError(http.StatusConflict, "fenced", "the %s of the write has been fenced", wire.FencingTokenHeader)
}

func parseFencingToken(credentialName, token string) (multibatch.FenceID, error) {
	if token == "" || len(token) > maxFencingTokenSize {
		return 0, NewInputError("the fencing token has %d bytes, expected 1 to %d", len(token), maxFencingTokenSize)
	}
	return multibatch.ComputeFenceID(credentialName, token), nil
}

// ParseFencingHeader returns 0 for a request without wire.FencingTokenHeader.
func ParseFencingHeader(credentialName string, header http.Header) (multibatch.FenceID, error) {
	switch tokens := header[wire.FencingTokenHeader]; len(tokens) {
	case 0:
		return 0, nil
	case 1:
		return parseFencingToken(credentialName, tokens[0])
	default:
		return 0, NewInputError("the request has %d %s headers, expected one", len(tokens), wire.FencingTokenHeader)
	}
}

// ParseFenceRequest returns the ID of the token in the FenceRequest of request.
func ParseFenceRequest(credentialName string, request *http.Request) (multibatch.FenceID, error) {
	var body FenceRequest
	if err := DecodeBody(request, &body); err != nil {
		return 0, err
	}
	if _, err := ParseQuery(request); err != nil {
		return 0, err
	}
	return parseFencingToken(credentialName, body.Token)
}
