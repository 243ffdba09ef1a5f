package httpserver

import (
	"context"
	"errors"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

// FencingNode is the packlog.Node of an application whose state machine never gives a zero result.
type FencingNode interface {
	packlog.Node
	// SubmitUnlessFenced is Submit for a write with the token of id, or without a token if id is 0.
	SubmitUnlessFenced(ctx context.Context, request packlog.Request, id multibatch.FenceID) ([]byte, error)
	// SubmitFence returns once no new write with id can apply. Before wire.RulesVersion5 it has no effect.
	SubmitFence(ctx context.Context, caller packlog.Caller, id multibatch.FenceID) error
}

// SubmitUnlessFenced implements FencingNode.
func (n *Node) SubmitUnlessFenced(ctx context.Context, request packlog.Request, id multibatch.FenceID) ([]byte, error) {
	batch, err := buildBatch(&request)
	if err != nil {
		return nil, err
	}
	batch.FenceID = id
	results, err := n.submitAsCaller(ctx, &request.Caller, batch)
	if err == nil && id != 0 && multibatch.AreResultsFenced(results) {
		return nil, httpjson.NewFencedError()
	}
	return results, err
}

// SubmitFence implements FencingNode.
func (n *Node) SubmitFence(ctx context.Context, caller packlog.Caller, id multibatch.FenceID) error {
	if !caller.CanSubmit { // None of its writes can apply.
		return nil
	}
	batch := multibatch.NewFenceBatch(id, make([]byte, packlog.EventSize))
	batch.IsKeyLookup = true // Earlier rules would otherwise execute the event.
	batch.Channel, batch.Privileged = caller.Channel, caller.IsPrivileged
	if _, err := n.submitAsCaller(ctx, &caller, batch); !errors.Is(err, ErrKeyNotFound) {
		return err
	}
	return nil
}
