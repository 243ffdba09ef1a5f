package system

import (
	"errors"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// State is what the log has recorded about itself. A State that a Table has returned is immutable.
type State struct {
	// FormatOp is the first op with wire.RulesVersion4, or 0 before it. It is 1 in a log that began with those rules.
	FormatOp uint64          `json:"format_op"`
	Catalog  catalog.Catalog `json:"catalog,omitzero"`
	// ConfirmedCheckpoint is the latest Op.ConfirmCheckpoint.
	ConfirmedCheckpoint Checkpoint `json:"confirmed_checkpoint,omitzero"`
}

// GetCatalog returns Catalog, or before wire.RulesVersion4 one that has not started.
func (s *State) GetCatalog() *catalog.Catalog {
	if s.FormatOp == 0 {
		return catalog.GetUnstarted()
	}
	return &s.Catalog
}

// startFormat runs the migrations, before anything else in the first prepare with wire.RulesVersion4.
func (s *State) startFormat(header *wire.PrepareHeader) {
	s.FormatOp = header.Op
	s.Catalog.UncataloguedOp = header.Op - 1
}

// apply executes the op of the prepare with header. After an error the caller discards s.
func (s *State) apply(op Op, header *wire.PrepareHeader) error {
	switch {
	case op.Barrier != nil:
		return nil
	case op.ChangeMembership != nil:
		for index, store := range s.Catalog.Stores {
			if store.IsCurrent() && op.ChangeMembership.IsRemoved(store.ReplicaIndex) {
				s.Catalog.Stores[index].LastOp = header.Op
			}
		}
		return nil
	case op.EditCatalog != nil:
		return s.Catalog.Apply(*op.EditCatalog, header.Op)
	case op.ConfirmCheckpoint != nil:
		return s.confirmCheckpoint(*op.ConfirmCheckpoint, header)
	default:
		return errors.New("the system op has no rule")
	}
}
