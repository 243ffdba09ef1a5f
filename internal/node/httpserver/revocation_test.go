package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
)

func TestRevocationEndsARequestInProgress(t *testing.T) {
	directory, node := fakecluster.NewCredentials(t)
	admin, err := credentials.LoadClient(credentials.GetClientPath(directory, "admin"))
	require.NoError(t, err)
	cluster, outcomes, revoked := fakecluster.New(t), make(chan error, 2), make(chan struct{})
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		batch := multibatch.NewKeyedBatch("admin", "key", make([]byte, multibatch.EventSize))
		for range cap(outcomes) {
			_, err := SubmitBatch(context.WithoutCancel(request.Context()), cluster, batch)
			outcomes <- err
			<-revoked
		}
		_ = http.NewResponseController(writer).SetReadDeadline(time.Time{}) // As an import extends it.
		_, _ = io.Copy(io.Discard, request.Body)
	})
	listener, dial := listenAndDial(t)
	options := Options{Handler: handler, Credentials: node}
	defer StartServer(listener, options, unlimitedBudget{}, slog.New(slog.DiscardHandler)).Close()
	connection := tls.Client(dial(), admin.NewTLSConfig())
	_, err = fmt.Fprintf(connection,
		"POST / HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer %s\r\nContent-Length: 9\r\n\r\n", admin.Token)
	require.NoError(t, err)
	require.NoError(t, <-outcomes)

	require.NoError(t, credentials.RevokeClient(directory, "admin"))
	_, err = node.Reload()
	close(revoked)
	require.NoError(t, err)
	if err := <-outcomes; !errors.Is(err, logclient.ErrNotApplied) {
		t.Errorf("a submission after the revocation has error %v, expected ErrNotApplied", err)
	}
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Minute)))
	if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read has error %v, expected a closed connection", err)
	}
}
