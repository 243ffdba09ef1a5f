package statestore

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func loadBalances[K, V any](t *testing.T) error {
	type key struct{ Customer, Region uint32 }
	source, target := arraystore.New(arraystore.Options{}), arraystore.New(arraystore.Options{})
	defer source.Close()
	defer target.Close()
	NewMap[key, uint32]((*Store)(source), 1, 10).Set(key{1, 2}, 3)
	NewMap[K, V]((*Store)(target), 1, 10)
	require.NoError(t, source.RecordLayouts())
	require.NoError(t, target.RecordLayouts())
	snapshot := source.BeginSnapshot()
	defer snapshot.Finish(true)
	if err := snapshot.ForEachDirtyChunk(target.LoadChunk); err != nil {
		return err
	}
	return target.CheckLayouts()
}

func TestFieldCannotMoveBetweenKeyAndValue(t *testing.T) {
	require.NoError(t, loadBalances[struct{ Buyer, Area uint32 }, struct{ Balance uint32 }](t))
	require.ErrorText(t, loadBalances[uint32, struct{ Region, Balance uint32 }](t), "element.Key.Region is no longer")
	require.ErrorText(t, loadBalances[struct{ Customer, Region, Balance uint32 }, struct{}](t), "does not match")
}
