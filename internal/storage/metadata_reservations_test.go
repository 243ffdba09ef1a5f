package storage

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestFullDiskStoresReservationsDurably(t *testing.T) {
	fileSystem, storage, _ := createLog(t, 1, 1)
	metadata := Metadata{WasVerified: true, HistoryID: testHistoryID}
	require.NoError(t, storage.WriteMetadata(metadata))
	fileSystem.SetCapacity(fileSystem.GetUsedBytes())
	metadata.Reservations = wire.RecoveryGenerations{1, wire.MaxMemberCount - 1: 2}
	require.NoError(t, storage.WriteMetadata(metadata))
	fileSystem.SetCapacity(0)
	if actual := reopenAfterPowerLoss(t, fileSystem).Recovered.Metadata.Reservations; actual != metadata.Reservations {
		t.Fatalf("the reservations are %v, expected %v", actual, metadata.Reservations)
	}
}
