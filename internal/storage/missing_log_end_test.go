package storage

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestMissingEndOfTheLogCountsAsALossOfUnknownOps(t *testing.T) {
	removeAll := func(fileSystem vfs.FileSystem, isSelected func(name string) bool) {
		names, err := fileSystem.List()
		require.NoError(t, err)
		for _, name := range names {
			if isSelected(name) {
				require.NoError(t, fileSystem.Remove(name))
			}
		}
	}
	isSegment := func(name string) bool {
		_, isValid := parseSegmentName(name)
		return isValid
	}
	for name, damageLog := range map[string]func(fileSystem vfs.FileSystem, newestName string){
		"newest file": func(fileSystem vfs.FileSystem, newestName string) {
			require.NoError(t, fileSystem.Remove(newestName))
		},
		"end of the newest file": func(fileSystem vfs.FileSystem, newestName string) {
			require.NoError(t, vfs.TruncateFile(fileSystem, newestName, 3*testBlockSize))
		},
		"every log file": func(fileSystem vfs.FileSystem, _ string) { removeAll(fileSystem, isSegment) },
		"every log file and the extent": func(fileSystem vfs.FileSystem, _ string) {
			removeAll(fileSystem, func(name string) bool {
				return isSegment(name) || strings.HasPrefix(name, extentFileName)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem, storage, prepares := createLog(t, 1, 100)
			require.NoError(t, storage.WriteMetadata(Metadata{View: 1, WasVerified: true}))
			newestName := getSegmentName(storage.Log.getNewestDescriptor().fileNumber)
			require.NoError(t, storage.Close())
			damageLog(fileSystem, newestName)
			damage := openStorage(t, fileSystem, testOptions).Recovered.Damage
			recovered := reopenAfterPowerLoss(t, fileSystem).Recovered
			lost := recovered.Metadata.GetLostPosition()
			if damage == nil || recovered.Damage != nil || lost.IsBefore(prepares[len(prepares)-1].GetPosition()) {
				t.Fatalf("damage is %+v, then %+v with the lost position %+v, expected one loss of op 100 or later",
					damage, recovered.Damage, lost)
			}
		})
	}
}
