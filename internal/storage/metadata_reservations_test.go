package storage

import (
	"reflect"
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

// fillWithOnes sets each number in value to 1, and each boolean to true.
func fillWithOnes(value reflect.Value) {
	switch {
	case !value.CanSet():
	case value.Kind() == reflect.Struct:
		for index := range value.NumField() {
			fillWithOnes(value.Field(index))
		}
	case value.Kind() == reflect.Array:
		for index := range value.Len() {
			fillWithOnes(value.Index(index))
		}
	case value.Kind() == reflect.Bool:
		value.SetBool(true)
	default:
		value.Set(reflect.ValueOf(1).Convert(value.Type()))
	}
}

// The tests of package vsr never encode the metadata, so they pass if the file lacks a field.
func TestMetadataFileHasEveryField(t *testing.T) {
	stored := storedMetadata{identity: testIdentity}
	fillWithOnes(reflect.ValueOf(&stored.metadata).Elem())
	parsed, err := parseMetadata(testIdentity.ClusterID, encodeMetadata(stored))
	require.NoError(t, err)
	if parsed.metadata != stored.metadata {
		t.Fatalf("the parsed metadata is %+v, expected %+v", parsed.metadata, stored.metadata)
	}
}
