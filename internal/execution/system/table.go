package system

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

const (
	// ArrayID is the array that holds the size of the encoded State as a u32, and then that State. It is all zero
	// before wire.RulesVersion4, so earlier checkpoints do not have it.
	ArrayID = arraystore.FirstSystemID
	// MaxStateSize bounds the encoded State in bytes.
	MaxStateSize = 256<<10 - sizeFieldSize

	sizeFieldSize = 4
)

// Table keeps the State in a store, and so in each checkpoint. One goroutine at a time uses it.
type Table struct {
	array *arraystore.Array[byte]
	state *State
}

// NewTable adds the array of the State to store.
func NewTable(store *arraystore.Store) *Table {
	return &Table{array: arraystore.NewArray[byte](store, ArrayID, sizeFieldSize+MaxStateSize), state: &State{}}
}

// GetState returns the current state. The pointer changes whenever the state does.
func (t *Table) GetState() *State { return t.state }

// Reload must be called after the store was reset or loaded.
func (t *Table) Reload() { t.state = t.decodeState() }

// BeginPrepare starts the format at the first prepare with wire.RulesVersion4.
func (t *Table) BeginPrepare(header *wire.PrepareHeader) {
	if t.state.FormatOp != 0 || header.RulesVersion.GetLogPart() < wire.RulesVersion4 {
		return
	}
	next := t.decodeState()
	next.startFormat(header)
	if err := t.storeState(next); err != nil {
		panic(fmt.Sprintf("system: start the format at op %d: %v", header.Op, err))
	}
}

// Apply executes the op of the prepare with header, after BeginPrepare. An error leaves the state unchanged.
func (t *Table) Apply(op Op, header *wire.PrepareHeader) error {
	if t.state.FormatOp == 0 {
		return ErrFormatNotStarted
	}
	next := t.decodeState()
	err := next.apply(op, header)
	if err == nil {
		err = t.storeState(next)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrRejected, err)
	}
	return nil
}

func (t *Table) getEncodedState() []byte {
	return t.array.GetRange(sizeFieldSize, int(binary.LittleEndian.Uint32(t.array.GetRange(0, sizeFieldSize))))
}

// decodeState returns a State that shares no memory with another.
func (t *Table) decodeState() *State {
	state := &State{}
	if encoded := t.getEncodedState(); len(encoded) > 0 {
		if err := json.Unmarshal(encoded, state); err != nil {
			panic(fmt.Sprintf("system: the memory of the state is damaged: %v", err))
		}
	}
	return state
}

// storeState decodes what it has stored, so that the state in memory equals that of a loaded checkpoint.
func (t *Table) storeState(state *State) error {
	encoded, err := json.Marshal(state)
	if err != nil {
		return err
	}
	if len(encoded) > MaxStateSize {
		return fmt.Errorf("the system state would have %d bytes, expected at most %d", len(encoded), MaxStateSize)
	}
	memory := t.array.MutateRange(0, sizeFieldSize+max(len(encoded), len(t.getEncodedState())))
	clear(memory)
	binary.LittleEndian.PutUint32(memory, uint32(len(encoded)))
	copy(memory[sizeFieldSize:], encoded)
	t.Reload()
	return nil
}

// DecodeCatalog is storage.Options.DecodeCatalog.
func DecodeCatalog(readArray func(arrayID uint32) ([]byte, error)) (*catalog.Catalog, error) {
	state := &State{}
	array, err := readArray(ArrayID)
	if err == nil && len(array) > sizeFieldSize {
		err = json.Unmarshal(bytes.TrimRight(array[sizeFieldSize:], "\x00"), state)
	}
	return state.GetCatalog(), err
}
