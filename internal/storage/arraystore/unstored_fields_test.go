package arraystore

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

type cachingModule struct {
	rows     *Array[uint64]
	rowCount int
}

func TestCheckFieldsNamesEachFieldOutsideTheStore(t *testing.T) {
	store := New(Options{})
	defer store.Close()
	array := NewArray[uint64](store, 1, 1)
	type clock struct {
		now time.Time `statestore:",derived"`
	}
	type declared struct {
		fmt.Stringer
		store   *Store
		shards  []*Array[uint64]
		modules map[string]any
		clock   *clock
		renamed int64 `statestore:"limit,derived"`
		_       int
		marker  struct{}
	}
	valid := &declared{
		store: store, shards: []*Array[uint64]{array}, modules: map[string]any{"rows": array},
		clock: &clock{now: time.Time{}}, renamed: 1, marker: struct{}{},
	}
	valid.Stringer = valid
	require.NoError(t, CheckFields[fmt.Stringer](&ledgerWrapper{valid}))

	require.ErrorText(t, CheckFields[fmt.Stringer](&struct {
		*declared
		sum      uint64
		owners   map[string]int
		values   map[string]any
		lastTime struct{ seconds int64 }
		logger   *slog.Logger
		next     func() int
		last     any
		module   any
	}{declared: valid, values: map[string]any{}, module: &cachingModule{array, 0}}),
		"would lose machine.sum, machine.owners, machine.values, machine.lastTime, machine.logger, machine.next, "+
			"machine.last, machine.module.rowCount; move")
}
