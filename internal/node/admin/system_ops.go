package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/node/config"
)

const (
	systemOpsPath = "/v1/system-ops"
	// systemOpAttemptTimeout bounds the wait for a primary that has paused or lost its majority.
	systemOpAttemptTimeout = 10 * time.Second
)

// ProposeSystemOp logs op, repeating it across view changes, and returns the system state after it. It fails at once
// with system.ErrRejected or system.ErrFormatNotStarted. After any other error the op may still be committed.
func (c *Client) ProposeSystemOp(ctx context.Context, op system.Op) (*system.State, error) {
	body, err := op.Encode()
	if err != nil {
		return nil, err
	}
	var state *system.State
	var rejection error
	err = RetryUntilSuccess(ctx, func() (err error) {
		state, err = c.sendSystemOp(ctx, body)
		if errors.Is(err, system.ErrRejected) || errors.Is(err, system.ErrFormatNotStarted) {
			rejection, err = err, nil
		}
		return err
	})
	return state, cmp.Or(err, rejection)
}

func (c *Client) sendSystemOp(ctx context.Context, body []byte) (state *system.State, err error) {
	ctx, cancel := context.WithTimeout(ctx, systemOpAttemptTimeout)
	defer cancel()
	primaryIndex, err := c.FindPrimary(ctx)
	if err != nil {
		return nil, err
	}
	err = c.CallWithBody(ctx, config.NewReplicaID(primaryIndex), http.MethodPost, systemOpsPath, body, &state)
	return state, parseSystemOpError(err)
}

// parseSystemOpError is the inverse of writeSystemOpError.
func parseSystemOpError(err error) error {
	if refusal, isRefusal := errors.AsType[*RefusalError](err); isRefusal {
		switch refusal.StatusCode {
		case http.StatusUnprocessableEntity:
			reason := strings.TrimPrefix(refusal.Message, system.ErrRejected.Error()+": ")
			err = fmt.Errorf("%w: %s", system.ErrRejected, reason)
		case http.StatusPreconditionFailed:
			err = system.ErrFormatNotStarted
		}
	}
	return err
}

func (h *Handler) serveSystemOp(writer http.ResponseWriter, request *http.Request) {
	if state, err := h.proposeSystemOp(request); err != nil {
		writeSystemOpError(writer, err)
	} else {
		writeJSON(writer, state)
	}
}

func writeSystemOpError(writer http.ResponseWriter, err error) {
	switch {
	case errors.Is(err, system.ErrRejected):
		http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
	case errors.Is(err, system.ErrFormatNotStarted):
		http.Error(writer, err.Error(), http.StatusPreconditionFailed)
	default:
		http.Error(writer, err.Error(), http.StatusConflict)
	}
}

func (h *Handler) proposeSystemOp(request *http.Request) (*system.State, error) {
	body, err := io.ReadAll(io.LimitReader(request.Body, system.MaxOpSize+1))
	if err != nil {
		return nil, err
	}
	op, err := system.ParseOp(body)
	if err != nil {
		return nil, err
	}
	return h.options.Replica.ProposeSystemOp(request.Context(), op)
}
