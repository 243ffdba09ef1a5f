// Package system holds the replicated facts about the log itself, and the ops that change them. No application
// sees either. Both are encoded as JSON, which is part of the format of the log and of checkpoints.
package system

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// MaxOpSize bounds an encoded Op in bytes. It fits the smallest prepare.
const MaxOpSize = 8 << 10

var (
	// ErrRejected means that an op has not changed the state, and that repeating it is useless.
	ErrRejected = errors.New("rejected")
	// ErrFormatNotStarted means that the log does not have wire.RulesVersion4 yet.
	ErrFormatNotStarted = errors.New("the cluster has not reached rules version 4; upgrade and start every replica")
)

// Op is one change of the State. Exactly one field is set. A proposer repeats an op after a view change, so a second
// application must change nothing.
type Op struct {
	Barrier     *Barrier      `json:"barrier,omitzero"`
	EditCatalog *catalog.Edit `json:"edit_catalog,omitzero"`
	// ConfirmCheckpoint records that a majority of the replicas has computed a state hash.
	ConfirmCheckpoint *Checkpoint `json:"confirm_checkpoint,omitzero"`
	// ChangeMembership ends the stores of the removed members. Package vsr interprets it before its execution.
	ChangeMembership *wire.Membership `json:"change_membership,omitzero"`
	RaiseLimit       *RaiseLimit      `json:"raise_limit,omitzero"`
}

// RaiseLimit raises the limit of a session table, which stores it. The executor applies it.
type RaiseLimit struct {
	Table string `json:"table"`
	Limit uint64 `json:"limit"`
}

// Barrier changes nothing. The state after it includes every op that was committed before its proposal.
type Barrier struct{}

// EndsSessions reports whether the op begins a history to which no earlier session belongs.
func (o Op) EndsSessions() bool {
	return o.EditCatalog != nil && o.EditCatalog.BeginHistory != nil && o.EditCatalog.BeginHistory.EndsSessions
}

// IsPromotion reports whether the op begins the history of a promoted standby region.
func (o Op) IsPromotion() bool {
	return o.EditCatalog != nil && o.EditCatalog.BeginHistory != nil && o.EditCatalog.BeginHistory.IsPromotion
}

// Encode returns the body of the prepare that logs the op.
func (o Op) Encode() ([]byte, error) {
	data, err := json.Marshal(o)
	if err == nil {
		_, err = ParseOp(data)
	}
	return data, err
}

// ParseOp is the inverse of Encode. Its errors wrap ErrRejected.
func ParseOp(data []byte) (op Op, err error) {
	if len(data) > MaxOpSize {
		return Op{}, fmt.Errorf("%w: system op has %d bytes, expected at most %d", ErrRejected, len(data), MaxOpSize)
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&op); err != nil {
		return Op{}, fmt.Errorf("%w: decode system op: %w", ErrRejected, err)
	}
	if count := op.countSetFields(); count != 1 {
		return Op{}, fmt.Errorf("%w: system op has %d fields, expected 1", ErrRejected, count)
	}
	return op, nil
}

func (o Op) countSetFields() (count int) {
	for _, value := range reflect.ValueOf(o).Fields() {
		if !value.IsZero() {
			count++
		}
	}
	return count
}
