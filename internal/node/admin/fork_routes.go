package admin

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	prepareForkPath = "/v1/prepare-fork"
	forceQuorumPath = "/v1/force-quorum"
	fenceForksPath  = "/v1/fence-fork-requests"
	// parentParameter names the history that the fork ends.
	parentParameter = "parent"

	// These are the arguments of vsr.Replica.PrepareFork.
	headViewParameter = "head_view"
	headOpParameter   = "head_op"
	suspendParameter  = "suspend"

	// These are the vsr.ForkOptions. promotedParameter and knownParameter are repeated.
	promotedParameter  = "promoted"
	abandonParameter   = "abandon_inherited_log"
	noOldDiskParameter = "no_old_disk"
	latestParameter    = "latest"
	knownParameter     = "known"
	forkIDParameter    = "id"
	forkTokenParameter = "fork_token"
)

type forceQuorumResponse struct {
	// IsForced is false after vsr.ErrQuorumNotNeeded.
	IsForced bool `json:"is_forced"`
}

func (h *Handler) servePrepareFork(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	var parentID wire.HistoryID
	view, viewErr := strconv.ParseUint(query.Get(headViewParameter), 10, 64)
	op, opErr := strconv.ParseUint(query.Get(headOpParameter), 10, 64)
	if err := cmp.Or(parentID.UnmarshalText([]byte(query.Get(parentParameter))), viewErr, opErr); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	err := h.options.Replica.PrepareFork(parentID, wire.Position{View: view, Op: op}, isTrue(query, suspendParameter))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusConflict)
	}
}

func (c *Client) callPrepareFork(
	ctx context.Context, id config.NodeID, parentID wire.HistoryID, head wire.Position, suspendsVoting bool,
) error {
	query := url.Values{
		parentParameter:   {parentID.String()},
		headViewParameter: {strconv.FormatUint(head.View, 10)},
		headOpParameter:   {strconv.FormatUint(head.Op, 10)},
		suspendParameter:  {strconv.FormatBool(suspendsVoting)},
	}
	return c.Call(ctx, id, http.MethodPost, prepareForkPath+"?"+query.Encode(), nil)
}

func (h *Handler) serveForceQuorum(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	options := vsr.ForkOptions{
		AbandonsInheritedLog: isTrue(query, abandonParameter), ExcludesOldDisks: isTrue(query, noOldDiskParameter),
	}
	var parentID wire.HistoryID
	err := parentID.UnmarshalText([]byte(query.Get(parentParameter)))
	if query.Has(latestParameter) {
		err = cmp.Or(err, options.LatestID.UnmarshalText([]byte(query.Get(latestParameter))))
	}
	if query.Has(forkIDParameter) {
		err = cmp.Or(err, options.ID.UnmarshalText([]byte(query.Get(forkIDParameter))))
	}
	if query.Has(forkTokenParameter) {
		token, parseErr := strconv.ParseUint(query.Get(forkTokenParameter), 10, 64)
		options.Token, err = token, cmp.Or(err, parseErr)
	}
	options.KnownIDs = make([]wire.HistoryID, len(query[knownParameter]))
	for index, text := range query[knownParameter] {
		err = cmp.Or(err, options.KnownIDs[index].UnmarshalText([]byte(text)))
	}
	for _, text := range query[promotedParameter] {
		id, parseErr := strconv.Atoi(text)
		options.PromotedIDs, err = append(options.PromotedIDs, id), cmp.Or(err, parseErr)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	if err = h.options.Replica.ForceQuorum(parentID, options); err != nil && !errors.Is(err, vsr.ErrQuorumNotNeeded) {
		http.Error(writer, err.Error(), http.StatusConflict)
		return
	}
	writeJSON(writer, forceQuorumResponse{IsForced: err == nil})
}

// callForceQuorum may return vsr.ErrQuorumNotNeeded.
func (c *Client) callForceQuorum(
	ctx context.Context, id config.NodeID, parentID wire.HistoryID, options vsr.ForkOptions,
) error {
	query := url.Values{
		parentParameter:    {parentID.String()},
		abandonParameter:   {strconv.FormatBool(options.AbandonsInheritedLog)},
		noOldDiskParameter: {strconv.FormatBool(options.ExcludesOldDisks)},
		latestParameter:    {options.LatestID.String()},
		forkIDParameter:    {options.ID.String()},
		forkTokenParameter: {strconv.FormatUint(options.Token, 10)},
	}
	for _, id := range options.KnownIDs {
		query.Add(knownParameter, id.String())
	}
	for _, id := range options.PromotedIDs {
		query.Add(promotedParameter, strconv.Itoa(id))
	}
	var response forceQuorumResponse
	err := c.Call(ctx, id, http.MethodPost, forceQuorumPath+"?"+query.Encode(), &response)
	if err == nil && !response.IsForced {
		return vsr.ErrQuorumNotNeeded
	}
	return err
}

func isTrue(query url.Values, name string) bool { return query.Get(name) == "true" }
