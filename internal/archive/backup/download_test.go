package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

// fakeReplica serves a backup up to the commit op of its latest status.
type fakeReplica struct {
	status replica.Status
	// commitStatusNumber, if not 0, is the status call from which the head is committed.
	commitStatusNumber int32
	statusCount        atomic.Int32
}

func newFakeReplicas(commitOp, headOp uint64) (replicas []*fakeReplica) {
	for index := range config.MinReplicaCount {
		replicas = append(replicas, &fakeReplica{status: replica.Status{
			State: wire.StatusNormal.String(), View: 3, IsPrimary: index == 0, IsVerified: true, ConnectedPeerCount: 2,
			HistoryID: wire.HistoryID{1}, CommitOp: commitOp, HeadOp: headOp,
		}})
	}
	return replicas
}

func (r *fakeReplica) startServer(t *testing.T, index int) (address string) {
	source, backups := replaytest.NewReplica(t, 1, storage.Options{}), map[uint64][]byte{}
	require.NoError(t, source.Source.Storage.WriteMetadata(storage.Metadata{HistoryID: r.status.HistoryID}))
	for op := range r.status.HeadOp {
		source.LogPrepare()
		backups[op+1] = writeBackup(t, source)
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != Path {
			r.statusCount.Add(1)
		}
		status := r.status
		if r.commitStatusNumber > 0 && r.statusCount.Load() >= r.commitStatusNumber {
			status.CommitOp = status.HeadOp
		}
		if request.URL.Path == Path {
			_, _ = writer.Write(backups[status.CommitOp])
			return
		}
		_ = json.NewEncoder(writer).Encode(admin.NodeStatus{Node: config.NewReplicaID(index), Replica: &status})
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func newDownloadOptions(t *testing.T, replicas []*fakeReplica) DownloadOptions {
	cluster := replaytest.NewCluster(wire.ClusterID{1})
	for index, fake := range replicas {
		cluster.Replicas[index].AdminAddress = fake.startServer(t, index)
	}
	client := admin.NewClient(cluster, nil)
	t.Cleanup(client.Close)
	return DownloadOptions{Admin: client, ReplicaCount: len(replicas), Path: filepath.Join(t.TempDir(), "backup")}
}

func TestDownloadWaitsForTheOpsOfThePreviousView(t *testing.T) {
	replicas := newFakeReplicas(5, 7)
	replicas[0].commitStatusNumber = 5
	result, err := Download(t.Context(), newDownloadOptions(t, replicas))
	require.NoError(t, err)
	if result.LastOp != 7 {
		t.Fatalf("the backup ends at op %d, expected 7", result.LastOp)
	}
}

func TestDownloadIgnoresAnotherHistory(t *testing.T) {
	for _, isVerified := range []bool{false, true} {
		replicas := newFakeReplicas(5, 5)
		replicas[2].status = replica.Status{HistoryID: wire.HistoryID{2}, IsVerified: isVerified,
			CommitOp: 9, HeadOp: 9}
		options := newDownloadOptions(t, replicas)
		options.ReplicaIndexes = []int{2}
		_, err := Download(t.Context(), options)
		require.ErrorText(t, err, "serving history")
		options.ReplicaIndexes = nil
		result, err := Download(t.Context(), options)
		require.NoError(t, err)
		if result.HistoryID != (wire.HistoryID{1}) {
			t.Fatalf("the backup has history %s", result.HistoryID)
		}
		_, err = options.planStaleBackup(t.Context())
		require.ErrorText(t, err, "select a replica with --index")
	}
}

func TestBackupOfDataInTheLogNeedsAWorkingArchive(t *testing.T) {
	fullArchive := vfs.NewMemoryFileSystem(512, 1)
	fullArchive.SetCapacity(1)
	for expectedText, archiveFiles := range map[string]vfs.FileSystem{
		"set archive_directory": nil, "the archive ends at op 0, before op 3": fullArchive,
	} {
		source := replaytest.NewReplica(t, 1, storage.Options{Archives: storetest.NewStores(archiveFiles)})
		source.Source.Application.KeepsDataInLog = true
		executePrepares(t, source, 3)
		source.Source.Storage.Log.FlushArchive()
		require.ErrorText(t, Write(t.Context(), source.Source, 3, &bytes.Buffer{}), expectedText)
	}
}

func TestRenameOfABackupReplacesNoFile(t *testing.T) {
	oldPath, newPath := filepath.Join(t.TempDir(), "partial"), filepath.Join(t.TempDir(), "backup")
	require.NoError(t, errors.Join(os.WriteFile(oldPath, nil, 0o600), os.WriteFile(newPath, nil, 0o600)))
	require.ErrorIs(t, renameExclusively(oldPath, newPath), fs.ErrExist, "never overwrites")
}
