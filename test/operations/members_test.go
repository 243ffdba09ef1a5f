package operations_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// changeMembers runs packlog member, and copies the cluster file to the nodes that have a machine.
func (d *deployment) changeMembers(arguments ...string) {
	d.t.Helper()
	d.runCommand(0, slices.Concat([]string{"member"}, arguments, []string{"--timeout", waitTimeout.String()})...)
	d.loadCluster()
	for _, id := range d.cluster.GetNodeIDs() {
		if d.machines[id] != nil {
			d.copyFiles(id)
		}
	}
}

func (d *deployment) addLearner() config.NodeID {
	d.t.Helper()
	host := allocateHost()
	d.changeMembers("add", host)
	id := config.NewReplicaID(len(d.cluster.Replicas) - 1)
	requireText(d.t, d.runCommand(0, "member", "add", host, "--timeout", waitTimeout.String()), "start "+id.String())
	d.provisionMachine(id)
	d.startNode(id)
	return id
}

func (d *deployment) requireVoters(expected ...int) {
	d.t.Helper()
	d.waitUntilHealthy()
	if status := d.getStatus(); !slices.Equal(status.Membership.Voters, expected) {
		d.t.Fatalf("the voters are %v, expected %v", status.Membership.Voters, expected)
	}
}

func TestLearnerServesReadsAndNeverVotes(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, getArchiveStoresSetting(t.TempDir()))
	load := d.startLoad()
	learner := d.addLearner()
	d.requireVoters(0, 1, 2)
	requireText(t, d.runCommand(0, "member", "list"), "replica-3  learner")
	waitUntil(t, func() error {
		if uploader := d.waitForUploader(); uploader != learner {
			return fmt.Errorf("the uploader is %s, expected %s", uploader, learner)
		}
		return nil
	})
	require.NoError(t, d.machines[learner].process.Process.Signal(syscall.SIGSTOP))
	d.killNode(config.NewReplicaID(0))
	load.waitForProgress()
	require.NoError(t, d.machines[learner].process.Process.Signal(syscall.SIGCONT))
	load.stopAndVerify()
	expected := d.runCommand(0, "tail", fromOldestFlag)
	backupPath := filepath.Join(t.TempDir(), "sale.packlog")
	d.runCommand(0, "backup", backupPath, "--index", "3")
	d.runCommand(0, "verify", backupPath)

	d.killNode(config.NewReplicaID(1))
	d.waitForStatusText(3, "No majority: 2 of 3 replicas must vote")
	requireText(t, d.runCommand(1, "member", "remove", "3", "--timeout", "1s"), "no primary has a majority")
	d.killNode(config.NewReplicaID(2))
	requireSameOutput(t, d.runCommand(0, "tail", fromOldestFlag, "--allow-stale"), expected)
}

func TestRemovedReplicaExitsAndItsCertificateIsRefused(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 5, 1)
	running, stopped := config.NewReplicaID(3), config.NewReplicaID(4)
	oldCredentials, err := credentials.LoadNode(filepath.Join(d.machines[stopped].directory, "credentials"), stopped)
	require.NoError(t, err)
	oldClient := admin.NewClient(d.cluster, oldCredentials.NewMonitorClient())
	defer oldClient.Close()
	_, err = oldClient.GetStatus(t.Context(), config.NewGatewayID(0))
	require.NoError(t, err)
	d.killNode(stopped)

	d.changeMembers("remove", running.String(), stopped.String())
	d.changeMembers("remove", running.String())
	d.waitForLogText(running, "has been removed from the cluster")
	for _, id := range d.cluster.GetNodeIDs() {
		if _, err := oldClient.GetStatus(t.Context(), id); err == nil {
			t.Fatalf("%s accepts the certificate of %s", id, stopped)
		}
	}
	d.startNode(stopped)
	d.waitForLogText(stopped, "the certificate of replica-4 is revoked")
	d.requireVoters(0, 1, 2)
	requireText(t, d.runCommand(1, "member", "remove", "replica-2"), "would have 2 voters")
	requireText(t, d.runCommand(1, "member", "add", allocateHost()+":7400"), "expected one name or IP address")
	requireText(t, d.runCommand(1, "member", "promote", "replica-3"), "replica-3 is no member")
	if id := d.addLearner(); id.Index != 5 {
		t.Fatalf("the next member is %s, expected replica-5", id)
	}
	d.waitUntilHealthy()
}

// The steps are those of docs/guide/members.md.
func TestVotersGrowAndShrinkUnderLoad(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	load := d.startLoad()
	d.compareStateHashes() // The learners start after a checkpoint.
	first, second := d.addLearner(), d.addLearner()
	d.waitUntilHealthy()
	d.killNode(second)
	requireText(t, d.runCommand(1, "member", "promote", second.String(), "--timeout", "2s"),
		"learners [4] are unreachable")
	d.changeHost(second)
	d.copyFiles(d.cluster.GetNodeIDs()...)
	d.startNode(second)
	d.changeMembers("promote", first.String(), second.String())
	d.requireVoters(0, 1, 2, 3, 4)
	for _, index := range []int{0, 1} {
		d.killNode(config.NewReplicaID(index))
	}
	load.waitForProgress()
	d.startNode(config.NewReplicaID(1))
	d.changeMembers("remove", "replica-0")
	d.requireVoters(1, 2, 3, 4)
	d.changeMembers("remove", d.getStatus().Primary.String())
	load.waitForProgress()
	for _, index := range d.cluster.GetReplicaIndexes() {
		d.powerOffMachine(config.NewReplicaID(index))
	}
	for _, index := range d.cluster.GetReplicaIndexes() {
		d.startNode(config.NewReplicaID(index))
	}
	d.requireVoters(d.cluster.GetReplicaIndexes()...)
	load.waitForProgress()
	load.stopAndVerify()
}

// The new indexes exceed the slots, and the restore begins a history without replica 0.
func TestAllVotersAreReplacedAndRestored(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1, "replica.replication=fan_out")
	load := d.startLoad()
	d.cluster.InitialReplicaCount = 3
	skipped := slices.Repeat([]config.Node{{Role: config.RoleRemoved}}, 7)
	require.NoError(t, config.SaveReplicas(d.getConfigPath(), slices.Concat(d.cluster.Replicas, skipped)))
	ids := []config.NodeID{d.addLearner(), d.addLearner(), d.addLearner()}
	d.changeMembers("promote", "10", "11", "15", "--demote", "0,1,2")
	d.changeMembers("remove", "0", "1", "2")
	d.requireVoters(10, 11, 15)
	d.killNode(ids[2])
	require.NoError(t, os.RemoveAll(d.getDataDirectory(ids[2])))
	d.startNode(ids[2])
	d.waitUntilHealthy()
	d.killNode(ids[0])
	d.recreateContainer(ids[2]) // Its seal names a slot above 7.
	d.startNode(ids[2])
	load.waitForProgress()
	load.stopAndVerify()

	backupPath := filepath.Join(t.TempDir(), "sale.packlog")
	d.runCommand(0, "backup", backupPath)
	for _, id := range d.cluster.GetNodeIDs() {
		d.killNode(id)
	}
	content, err := os.ReadFile(d.getConfigPath())
	require.NoError(t, err)
	content = bytes.Replace(content, []byte(d.cluster.ClusterID.String()), []byte(wire.NewClusterID().String()), 1)
	require.NoError(t, os.WriteFile(d.getConfigPath(), content, 0o600))
	d.loadCluster()
	for _, id := range d.cluster.GetNodeIDs() {
		d.provisionMachine(id)
	}
	for _, id := range ids {
		output, exitCode := runPacklog(t, d.machines[id].directory, "restore", backupPath, "--config", config.FileName,
			"--index", strconv.Itoa(id.Index))
		if exitCode != 0 {
			t.Fatalf("the restore of %s fails:\n%s", id, output)
		}
	}
	for _, id := range d.cluster.GetNodeIDs() {
		d.startNode(id)
	}
	d.requireVoters(10, 11, 15)
	load.verifySeats()
}
