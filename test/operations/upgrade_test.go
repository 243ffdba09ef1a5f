package operations_test

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// releaseDirectory holds a killed cluster of the first release. Its README describes the content.
const releaseDirectory = "testdata/first-release"

type opAndHash struct {
	Op        uint64 `json:"op"`
	StateHash string `json:"state_hash"`
}

// releaseRecord is what the first release answered.
type releaseRecord struct {
	Host string `json:"host"`
	// Checkpoint is on replicas 0 and 1. Replica 2 was killed before its op.
	Checkpoint      opAndHash `json:"checkpoint"`
	RestoredBackup  opAndHash `json:"restored_backup"`
	RestoredArchive opAndHash `json:"restored_archive"`
	// RestoredHead is a restore up to the last op of the log, which the archive lacks.
	RestoredHead opAndHash `json:"restored_head"`
	// Session has hexadecimal frames of the client protocol.
	Session struct {
		Hello          string `json:"hello"`
		Request        string `json:"request"`
		DuplicateReply string `json:"duplicate_reply"`
	} `json:"session"`
	KeyedRequests []struct {
		Key      string          `json:"key"`
		Request  json.RawMessage `json:"request"`
		Response any             `json:"response"`
	} `json:"keyed_requests"`
	// Lookups maps HTTP paths to their last responses.
	Lookups map[string]any `json:"lookups"`
}

func extractTar(t *testing.T, path, directory string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	input, err := gzip.NewReader(bytes.NewReader(content))
	require.NoError(t, err)
	reader := tar.NewReader(input)
	for header, err := reader.Next(); !errors.Is(err, io.EOF); header, err = reader.Next() {
		require.NoError(t, err)
		content, err = io.ReadAll(reader)
		require.NoError(t, err)
		target := filepath.Join(directory, header.Name)
		require.NoError(t, os.MkdirAll(filepath.Dir(target), 0o700))
		require.NoError(t, os.WriteFile(target, content, 0o600))
	}
}

// extractRelease returns the stopped cluster of the first release, moved to an unused address.
func extractRelease(t *testing.T) (*deployment, *releaseRecord) {
	d, record := &deployment{t: t, directory: t.TempDir(), machines: map[config.NodeID]*machine{}}, &releaseRecord{}
	content, err := os.ReadFile(filepath.Join(releaseDirectory, "expected.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, record))
	extractTar(t, filepath.Join(releaseDirectory, "cluster.tar.gz"), filepath.Dir(d.getConfigPath()))
	content, err = os.ReadFile(filepath.Join(releaseDirectory, config.FileName))
	require.NoError(t, err)
	content = bytes.ReplaceAll(content, []byte(record.Host), []byte(allocateHost()))
	require.NoError(t, os.WriteFile(d.getConfigPath(), content, 0o600))
	d.loadCluster()
	return d, record
}

func (d *deployment) getReleasePath(name string) string {
	return filepath.Join(filepath.Dir(d.getConfigPath()), name)
}

// startRelease starts the replicas, with the watermarks that the killed processes left or without.
func (d *deployment) startRelease(keepsWatermarks bool) {
	// The cluster ID names the watermarks, so that one machine can run this cluster only once at a time.
	lock, err := os.Open(storage.DefaultWatermarkDirectory)
	require.NoError(d.t, err)
	d.t.Cleanup(func() { require.NoError(d.t, lock.Close()) })
	require.NoError(d.t, unix.Flock(int(lock.Fd()), unix.LOCK_EX))
	for _, id := range d.cluster.GetNodeIDs() {
		m := &machine{directory: filepath.Dir(d.getConfigPath())}
		d.machines[id] = m
		d.t.Cleanup(func() {
			m.killProcess()
			require.NoError(d.t, server.DeleteWatermark(d.cluster, id.Index))
			if d.t.Failed() && id.Index == 0 {
				d.t.Logf("log of the replicas:\n%s", m.readLog())
			}
		})
		require.NoError(d.t, server.DeleteWatermark(d.cluster, id.Index))
		if keepsWatermarks {
			content, err := os.ReadFile(storage.GetWatermarkPath(d.getReleasePath("watermarks"), d.cluster.ClusterID,
				id.Index))
			require.NoError(d.t, err)
			path := storage.GetWatermarkPath(storage.DefaultWatermarkDirectory, d.cluster.ClusterID, id.Index)
			require.NoError(d.t, os.WriteFile(path, content, 0o600))
		}
		d.startNode(id)
	}
}

// callHTTPAPI sends a POST if there is a body, and returns the decoded response.
func (d *deployment) callHTTPAPI(path, key string, body []byte) (response any) {
	d.t.Helper()
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	url := "http://" + d.cluster.Replicas[2].HTTPAddress + path
	request, err := http.NewRequestWithContext(d.t.Context(), method, url, bytes.NewReader(body))
	require.NoError(d.t, err)
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	request.Close = true
	reply, err := new(http.Transport).RoundTrip(request)
	require.NoError(d.t, err)
	defer reply.Body.Close()
	require.NoError(d.t, json.NewDecoder(reply.Body).Decode(&response))
	return response
}

// containsJSON is equality, except that objects of actual may have further keys.
func containsJSON(actual, expected any) bool {
	switch expected := expected.(type) {
	case map[string]any:
		object, isEqual := actual.(map[string]any)
		for key, value := range expected {
			isEqual = isEqual && containsJSON(object[key], value)
		}
		return isEqual
	case []any:
		array, isEqual := actual.([]any)
		for index, value := range expected {
			isEqual = isEqual && len(array) == len(expected) && containsJSON(array[index], value)
		}
		return isEqual && len(array) == len(expected)
	}
	return reflect.DeepEqual(actual, expected)
}

func (d *deployment) requireReleaseLookups(record *releaseRecord) {
	d.t.Helper()
	for path, expected := range record.Lookups {
		if actual := d.callHTTPAPI(path, "", nil); !containsJSON(actual, expected) {
			d.t.Errorf("%s returns %v, expected %v", path, actual, expected)
		}
	}
}

// requireReleaseRetries repeats every keyed request, and the request of the open session.
func (d *deployment) requireReleaseRetries(record *releaseRecord) {
	for _, keyed := range record.KeyedRequests {
		if actual := d.callHTTPAPI("/v1/requests", keyed.Key, keyed.Request); !containsJSON(actual, keyed.Response) {
			d.t.Errorf("the retry with key %s returns %v, expected %v", keyed.Key, actual, keyed.Response)
		}
	}
	connection, err := new(net.Dialer).DialContext(d.t.Context(), "tcp", d.cluster.Replicas[0].ClientAddress)
	require.NoError(d.t, err)
	defer connection.Close()
	require.NoError(d.t, connection.SetDeadline(time.Now().Add(waitTimeout)))
	exchangeFrames := func(frame string, replySize int) string {
		_, err := io.Copy(connection, hex.NewDecoder(strings.NewReader(frame)))
		require.NoError(d.t, err)
		reply := make([]byte, replySize)
		_, err = io.ReadFull(connection, reply)
		require.NoError(d.t, err)
		return hex.EncodeToString(reply)
	}
	const welcomeSize = 36
	session := record.Session
	exchangeFrames(session.Hello, welcomeSize)
	if actual := exchangeFrames(session.Request, len(session.DuplicateReply)/2); actual != session.DuplicateReply {
		d.t.Errorf("the retry in the session returns %s, expected %s", actual, session.DuplicateReply)
	}
}

// requireNewRules sends the requests that got a false success again, under new keys.
func (d *deployment) requireNewRules(record *releaseRecord) {
	for _, keyed := range record.KeyedRequests {
		kind, isLate := strings.CutPrefix(keyed.Key, "late-")
		if !isLate {
			continue
		}
		// The release did not store where a hold ends, so the two pool holds get a new reservation.
		request := bytes.ReplaceAll(keyed.Request, []byte(`010e"`), []byte(`020e"`))
		response := d.callHTTPAPI("/v1/requests", "new-"+kind, request)
		var statuses []string
		results, _ := response.(map[string]any)["results"].([]any)
		for _, result := range results {
			statuses = append(statuses, fmt.Sprint(result.(map[string]any)["status"]))
		}
		index := map[string]int{
			"other-customer": 2, "second-payment": 2, "transfer-of-nothing": 2,
			"smaller-pool-hold": 1, "purchase-after-refund": 3,
		}[kind]
		if len(statuses) <= index || statuses[index] == "ok" || statuses[index] == "repeated" {
			d.t.Errorf("%s returns %v, expected a rejection of event %d", kind, response, index)
		}
	}
}

// requireRestoredHash restores the release's backup with its cluster file under another cluster ID.
func (d *deployment) requireRestoredHash(expected opAndHash, arguments ...string) {
	d.t.Helper()
	output := d.runCommand(0, append([]string{
		"restore", d.getReleasePath("backup.packlog"), "--index", "0",
		"--set", "cluster_id=" + strings.Repeat("ab", 16), "--set", "data_directory=" + d.t.TempDir(),
	}, addExpectedEnd(arguments)...)...)
	requireText(d.t, output, fmt.Sprintf("up to op %d (", expected.Op))
	requireText(d.t, output, "State hash: "+expected.StateHash)
	requireText(d.t, output, "sale open --show 1,2\n")
}

func (d *deployment) verifyReleaseFiles() {
	d.t.Helper()
	d.runCommand(0, "verify", expectAnyOpFlag, d.getReleasePath("backup.packlog"), d.cluster.ArchiveDirectory,
		d.cluster.GetDataDirectory(0), d.cluster.GetDataDirectory(1), d.cluster.GetDataDirectory(2))
}

// requireReleaseCheckpoint compares the checkpoint that replica 2 computes with the one that the others load from the
// release. The start of the new rules soon replaces it in the status, but not among the recent checkpoints.
func (d *deployment) requireReleaseCheckpoint(expected opAndHash) {
	d.t.Helper()
	d.waitForReplicaStatuses(func(status *replica.Status) bool { return status.CheckpointOp >= expected.Op })
	adminClient := admin.NewClient(d.cluster, nil)
	defer adminClient.Close()
	for index := range d.cluster.Replicas {
		var actual opAndHash
		require.NoError(d.t, adminClient.Call(d.t.Context(), config.NewReplicaID(index), http.MethodGet,
			fmt.Sprint("/v1/array-hashes/", expected.Op), &actual))
		if actual != expected {
			d.t.Fatalf("replica %d has the checkpoint %+v, expected %+v", index, actual, expected)
		}
	}
}

func TestKilledClusterOfTheFirstReleaseUpgrades(t *testing.T) {
	t.Parallel()
	for name, keepsWatermarks := range map[string]bool{"same boot": true, "after a reboot": false} {
		t.Run(name, func(t *testing.T) {
			d, record := extractRelease(t)
			d.startRelease(keepsWatermarks)
			d.requireReleaseCheckpoint(record.Checkpoint)
			d.waitUntilHealthy()
			d.requireReleaseLookups(record)
			d.requireReleaseRetries(record)
			d.requireReleaseLookups(record)
			d.requireNewRules(record)

			adminClient := admin.NewClient(d.cluster, nil)
			defer adminClient.Close()
			_, err := adminClient.CompareStateHashes(t.Context(), []int{0, 1, 2})
			require.NoError(t, err)
			d.waitForReplicaStatuses(isFullyArchived)
			historyID := d.getStatus().Replicas[0].Status.Replica.HistoryID
			d.killAllNodes()
			d.requireRestoredHash(record.RestoredHead, "--to-op", formatOffset(historyID, record.RestoredHead.Op))
			d.verifyReleaseFiles()
		})
	}
}

func TestBackupAndArchiveOfTheFirstReleaseRestore(t *testing.T) {
	t.Parallel()
	d, record := extractRelease(t)
	d.verifyReleaseFiles()
	d.requireRestoredHash(record.RestoredBackup, "--no-archive")
	d.requireRestoredHash(record.RestoredArchive)

	arguments := []string{"archive_directory=" + d.cluster.ArchiveDirectory}
	for _, limit := range []string{"session_idle_timeout", "idempotency_key_window"} {
		arguments = append(arguments, "limits."+limit+"=8760h")
	}
	restored := initializeCluster(t, 3, 0, arguments...)
	for _, id := range restored.cluster.GetNodeIDs() {
		restored.runCommand(0, "restore", expectAnyOpFlag,
			d.getReleasePath("backup.packlog"), "--index", strconv.Itoa(id.Index),
			"--config", filepath.Join(restored.machines[id].directory, config.FileName))
		restored.startNode(id)
	}
	restored.waitUntilHealthy()
	requireText(t, restored.runCommand(0, "lookup", "--reservation", fmt.Sprintf("%032x", 0x50)), "sold")
	restored.compareStateHashes()
}

func TestClientsOfThePreviousReleaseWorkThroughAFailover(t *testing.T) {
	t.Parallel()
	requireReleaseBuild(t, sixthReleaseCommit)
	d := deployCluster(t, 3, 0)
	// The consumer is that release's "packlog tail".
	linkPath := filepath.Join(d.directory, releaseLinkName)
	require.NoError(t, os.Symlink(getReleaseBuildPath(sixthReleaseCommit, "packlog"), linkPath))
	waitForSales := d.startFeedConsumer()
	uninstallRelease(t, d.directory)
	stopReleaseClient, httpLoad := d.startReleaseClient(sixthReleaseCommit), d.startHTTPLoad()
	httpLoad.waitForProgress()

	primary := d.waitForPrimary()[0]
	httpLoad.excludeNode(primary)
	d.killNode(primary)
	httpLoad.waitForProgress()
	d.startNode(primary)
	d.waitUntilHealthy()

	stopReleaseClient()
	httpLoad.stopAndVerify()
	waitForSales(httpLoad.soldCount.Load())
}
