package system

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestFirstPrepareWithRulesVersion4StartsTheFormat(t *testing.T) {
	store := arraystore.New(arraystore.Options{UseHeap: true})
	defer store.Close()
	table, barrier := NewTable(store), Op{Barrier: &Barrier{}}

	header := &wire.PrepareHeader{Op: 7, RulesVersion: wire.RulesVersion3.SetApplicationPart(9)}
	table.BeginPrepare(header)
	require.ErrorIs(t, table.Apply(barrier, header), ErrFormatNotStarted, "upgrade")
	if store.HasDirtyChunks() {
		t.Fatal("the table has written to the store under rules version 3, whose builds lack its array")
	}

	for op := uint64(8); op <= 9; op++ {
		header = &wire.PrepareHeader{Op: op, RulesVersion: wire.RulesVersion4}
		table.BeginPrepare(header)
		require.NoError(t, table.Apply(barrier, header))
		table.Reload()
		if formatOp := table.GetState().FormatOp; formatOp != 8 {
			t.Fatalf("FormatOp is %d after op %d, expected 8", formatOp, op)
		}
	}

	store.Reset()
	table.Reload()
	if formatOp := table.GetState().FormatOp; formatOp != 0 {
		t.Fatalf("FormatOp is %d after a reset, expected 0", formatOp)
	}
}

func TestParseOpRejectsInvalidInput(t *testing.T) {
	for input, expectedText := range map[string]string{
		``:                        "EOF",
		`{}`:                      "0 fields",
		`{"unknown":{}}`:          "unknown",
		`{"barrier":{"extra":1}}`: "extra",
		`{"barrier":{}}` + strings.Repeat(" ", MaxOpSize): "expected at most",
	} {
		_, err := ParseOp([]byte(input))
		require.ErrorIs(t, err, ErrRejected, expectedText)
	}
}

func FuzzApplyOp(f *testing.F) {
	f.Add([]byte(`{"barrier":{}}`))
	f.Add([]byte(`{"edit_catalog":{"record_gap":{"first_op":1,"last_op":2}}}`))
	f.Add([]byte(`{"edit_catalog":{"add_store":{"replica_index":0,"url":"/a","is_earlier":true}}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		op, err := ParseOp(data)
		if err != nil {
			return
		}
		store := arraystore.New(arraystore.Options{UseHeap: true})
		defer store.Close()
		table, header := NewTable(store), &wire.PrepareHeader{Op: 100, RulesVersion: wire.RulesVersion4}
		table.BeginPrepare(header)
		before := string(table.getEncodedState())
		if err := table.Apply(op, header); err != nil && string(table.getEncodedState()) != before {
			t.Fatalf("the op %s has changed the state, although it failed: %v", data, err)
		}
	})
}
