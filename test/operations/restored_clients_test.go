package operations_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

func allocateReplicaHosts() string {
	return allocateHost() + "," + allocateHost() + "," + allocateHost()
}

// initializePlainCluster returns a cluster without TLS, whose clients need no new credentials after a restore.
func initializePlainCluster(t *testing.T, hosts string, flags ...string) *deployment {
	d := &deployment{t: t, directory: t.TempDir(), machines: map[config.NodeID]*machine{}}
	d.runCommand(0, append([]string{"init", "--no-tls", "--replicas", hosts, "--set", "retention_bytes=64MiB", "--set",
		"gateway.loop_count=1"}, flags...)...)
	d.loadCluster()
	for _, id := range d.cluster.GetNodeIDs() {
		d.machines[id] = &machine{directory: filepath.Dir(d.getConfigPath())}
		t.Cleanup(func() {
			d.machines[id].killProcess()
			require.NoError(t, server.DeleteWatermark(d.cluster, id.Index))
		})
	}
	return d
}

// restoreOnHosts replaces the cluster of initializePlainCluster.
func (d *deployment) restoreOnHosts(hosts string, flags ...string) *deployment {
	flags = append(flags, "--set", fmt.Sprintf("replaced_cluster_ids=[%q]", d.cluster.ClusterID))
	return d.rehearseOnHosts(hosts, flags...)
}

// rehearseOnHosts stops the cluster of initializePlainCluster, and starts a restore of it.
func (d *deployment) rehearseOnHosts(hosts string, flags ...string) *deployment {
	backupPath := filepath.Join(d.t.TempDir(), "sale.packlog")
	d.runCommand(0, "backup", backupPath)
	d.terminateEveryNode()
	restored := initializePlainCluster(d.t, hosts, flags...)
	for _, id := range restored.cluster.GetNodeIDs() {
		restored.runCommand(0, "restore", backupPath, "--index", strconv.Itoa(id.Index), expectAnyOpFlag)
	}
	for _, id := range restored.cluster.GetNodeIDs() {
		restored.startNode(id)
	}
	restored.waitUntilHealthy()
	return restored
}

type lineage struct {
	History          string
	EarlierHistories []string `json:"earlier_histories"`
}

func (d *deployment) fetchLineage() (result lineage) {
	url := "http://" + d.cluster.Replicas[0].HTTPAddress + "/v1/lineage"
	waitUntil(d.t, func() error {
		request, err := http.NewRequestWithContext(d.t.Context(), http.MethodGet, url, nil)
		require.NoError(d.t, err)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return errors.New(response.Status)
		}
		return json.NewDecoder(response.Body).Decode(&result)
	})
	return result
}

func TestRestoredClusterNamesItsSourceToHTTPCallers(t *testing.T) {
	t.Parallel()
	hosts := allocateReplicaHosts()
	d := initializePlainCluster(t, hosts)
	d.startAndBootstrap()
	source := d.fetchLineage()
	restored := d.restoreOnHosts(hosts).fetchLineage()
	if len(source.EarlierHistories) > 0 || !slices.Equal(restored.EarlierHistories, []string{source.History}) {
		t.Errorf("the restored cluster has %+v, expected the history of %+v", restored, source)
	}
}

// submitAfterRestore returns the error of the first call that a running client makes in a new session.
func submitAfterRestore(t *testing.T, configure func(*client.Config)) error {
	hosts := allocateReplicaHosts()
	d := initializePlainCluster(t, hosts)
	d.startAndBootstrap()
	settings := client.Config{Addresses: d.cluster.GetClientAddresses(), RequestTimeout: waitTimeout}
	configure(&settings)
	session, err := client.Connect(t.Context(), settings)
	require.NoError(t, err)
	defer func() { _ = session.Shutdown(t.Context()) }() // It may return a refusal.
	d.restoreOnHosts(hosts)
	if _, err = session.Submit(t.Context(), reservation.NewLookupShow(1)); errors.Is(err, client.ErrHistoryChanged) {
		_, err = session.Submit(t.Context(), reservation.NewLookupShow(1))
	}
	return err
}

func TestBinaryClientFollowsARestore(t *testing.T) {
	t.Parallel()
	require.NoError(t, submitAfterRestore(t, func(*client.Config) {}))
}

func TestClientWithOneKnownGatewayFollowsARestore(t *testing.T) {
	t.Parallel()
	err := submitAfterRestore(t, func(settings *client.Config) {
		settings.Addresses, settings.DisableDiscovery = settings.Addresses[:1], true
	})
	require.NoError(t, err)
}

func TestClientFollowsARestoreThatLacksAGateway(t *testing.T) {
	t.Parallel()
	keptHosts := allocateHost() + "," + allocateHost() + ","
	d := initializePlainCluster(t, keptHosts+allocateHost())
	d.startAndBootstrap()
	session, err := client.Connect(t.Context(), client.Config{Addresses: d.cluster.GetClientAddresses()[:2]})
	require.NoError(t, err)
	defer session.Close()
	_, err = session.Submit(t.Context(), reservation.NewLookupShow(1))
	require.NoError(t, err)
	d.restoreOnHosts(keptHosts + allocateHost())
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err = session.Submit(ctx, reservation.NewLookupShow(1)); errors.Is(err, client.ErrHistoryChanged) {
		err = nil
	}
	require.NoError(t, err)
}

func TestKeyedAppendFollowsARestoreButNoRehearsal(t *testing.T) {
	t.Parallel()
	keptHosts := allocateHost() + "," + allocateHost() + ","
	hosts := keptHosts + allocateHost()
	stores := fmt.Sprintf("archive_stores=[%q]", t.TempDir())
	flags := []string{"--application", eventlog.ApplicationName, "--set", stores}
	d := initializePlainCluster(t, hosts, flags...)
	d.startAndBootstrap()
	settings := client.Config{RequestTimeout: waitTimeout}
	for _, replica := range d.cluster.Replicas {
		settings.Addresses = append(settings.Addresses, replica.HTTPAddress)
	}
	appendEvent := func(key string) error {
		_, err := eventlog.AppendWithKey(t.Context(), settings, key, eventlog.Event{1})
		return err
	}
	require.NoError(t, appendEvent("original"))

	rehearsal := d.rehearseOnHosts(hosts, flags...)
	err := appendEvent("rehearsal")
	require.ErrorIs(t, err, client.ErrNotApplied, "")
	require.ErrorText(t, err, "the caller expects cluster")
	rehearsal.terminateEveryNode()

	for _, id := range d.cluster.GetNodeIDs() {
		d.startNode(id)
	}
	require.NoError(t, appendEvent("returned"))
	d.restoreOnHosts(keptHosts+allocateHost(), flags...)
	waitUntil(t, func() error { return appendEvent("restored") })
}
