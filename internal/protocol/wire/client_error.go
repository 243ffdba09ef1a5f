package wire

import "fmt"

// ClientMaxErrorTextSize is the size limit of the text of an error frame in bytes.
const ClientMaxErrorTextSize = 1024

// ClientErrorCode says why a gateway closes a connection.
type ClientErrorCode uint8

// Codes below 128 are permanent: reconnecting with the same hello cannot succeed, or the client is
// defective. Codes from 128 are transient: the client reconnects, to another gateway if it has one.
const (
	ClientErrorMalformed       ClientErrorCode = 1 // invalid or unexpected frame
	ClientErrorVersion         ClientErrorCode = 2 // unsupported format version
	ClientErrorWrongCluster    ClientErrorCode = 3 // the hello names another cluster
	ClientErrorUnauthenticated ClientErrorCode = 4 // missing, unknown or revoked credential
	ClientErrorForbidden       ClientErrorCode = 5 // the credential's role may not send requests
	ClientErrorSessionExpired  ClientErrorCode = 6 // unknown session, or wrong secret

	ClientErrorTooManyConnections ClientErrorCode = 128 // the gateway is at its connection limit
	ClientErrorSessionTableFull   ClientErrorCode = 129 // the cluster has no free session
	ClientErrorShuttingDown       ClientErrorCode = 130 // the gateway is stopping
	ClientErrorTimeout            ClientErrorCode = 131 // the client wrote or read too slowly
	ClientErrorUnavailable        ClientErrorCode = 132 // any other transient condition
)

var clientErrorNames = map[ClientErrorCode]string{
	ClientErrorMalformed:          "malformed",
	ClientErrorVersion:            "unsupported_version",
	ClientErrorWrongCluster:       "wrong_cluster",
	ClientErrorUnauthenticated:    "unauthenticated",
	ClientErrorForbidden:          "forbidden",
	ClientErrorSessionExpired:     "session_expired",
	ClientErrorTooManyConnections: "too_many_connections",
	ClientErrorSessionTableFull:   "session_table_full",
	ClientErrorShuttingDown:       "shutting_down",
	ClientErrorTimeout:            "timeout",
	ClientErrorUnavailable:        "unavailable",
}

// IsTransient reports whether the client should reconnect after an error with this code.
func (c ClientErrorCode) IsTransient() bool { return c >= ClientErrorTooManyConnections }

// String returns the name of the code.
func (c ClientErrorCode) String() string {
	if name, ok := clientErrorNames[c]; ok {
		return name
	}
	return fmt.Sprintf("code_%d", uint8(c))
}

// ClientError is the last frame that a gateway sends before it closes a connection.
// It says nothing about the outcome of unanswered requests.
type ClientError struct {
	Code ClientErrorCode
	// Text is UTF-8 for people. It is truncated to ClientMaxErrorTextSize bytes on the wire.
	Text string
}

// Error implements the error interface.
func (e ClientError) Error() string {
	return fmt.Sprintf("gateway closed the connection (%s): %s", e.Code, e.Text)
}

// AppendClientError appends the frame of clientError to buffer.
func AppendClientError(buffer []byte, clientError ClientError) []byte {
	text := clientError.Text[:min(len(clientError.Text), ClientMaxErrorTextSize)]
	buffer = appendClientHeader(buffer, ClientHeaderSize+len(text), ClientFrameError, uint8(clientError.Code))
	return append(buffer, text...)
}

// ParseClientError decodes an error frame. It copies the text.
func ParseClientError(frame ClientFrame) (ClientError, error) {
	if err := frame.checkSize(ClientHeaderSize, ClientHeaderSize+ClientMaxErrorTextSize); err != nil {
		return ClientError{}, err
	}
	return ClientError{Code: ClientErrorCode(frame.getCode()), Text: string(frame[ClientHeaderSize:])}, nil
}
