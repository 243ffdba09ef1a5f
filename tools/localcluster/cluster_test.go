package localcluster

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/samplevenue"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/ticketing"
)

// launcherVariable makes the test binary start a cluster in the named directory.
const launcherVariable = "PACKLOG_TEST_LAUNCHER_DIRECTORY"

func TestMain(m *testing.M) {
	RunChildIfRequested(ticketing.NewApplication())
	if directory := os.Getenv(launcherVariable); directory != "" {
		cluster, err := Start(context.Background(), Options{Directory: directory})
		if err != nil {
			panic(err)
		}
		fmt.Println(cluster.GetProcessID(config.NewReplicaID(0)))
		_, _ = io.Copy(io.Discard, os.Stdin)
		return
	}
	m.Run()
}

// fixture is a cluster with the sample venue and one client.
type fixture struct {
	*Cluster
	t         *testing.T
	ctx       context.Context
	session   *client.Client
	heldCount uint32
}

func startFixture(t *testing.T, options Options) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	options.Overrides = append(options.Overrides, "retention_bytes=16MiB", "gateway.loop_count=1")
	cluster, err := Start(ctx, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(cluster.Close(), errors.Join(cluster.GetUnexpectedExits()...))) })
	require.NoError(t, samplevenue.Create(ctx, cluster.GetClientConfig()))
	session, err := client.Connect(ctx, cluster.GetClientConfig())
	require.NoError(t, err)
	t.Cleanup(func() { _ = session.Shutdown(t.Context()) })
	return &fixture{Cluster: cluster, t: t, ctx: ctx, session: session}
}

func (f *fixture) submitHold() *client.Call {
	id := reservation.NewID()
	f.heldCount++
	return f.session.SubmitAsync(f.ctx,
		reservation.NewHold(reservation.Seats{Show: samplevenue.Show, Seat: f.heldCount, Quantity: 1}, id, id, 0))
}

func (f *fixture) holdSeat() {
	f.t.Helper()
	_, err := f.submitHold().Wait()
	require.NoError(f.t, err)
}

// verifyState checks that every replica that runs has exactly the submitted holds.
func (f *fixture) verifyState() {
	f.t.Helper()
	availability, err := f.session.GetAvailability(f.ctx, samplevenue.Show, 0)
	if err != nil || availability.Held != f.heldCount {
		f.t.Fatalf("%d seats are held (error %v), expected %d", availability.Held, err, f.heldCount)
	}
	_, err = f.CompareStateHashes(f.ctx)
	require.NoError(f.t, err)
}

func (f *fixture) waitForPrimary() int {
	f.t.Helper()
	index, err := f.Admin.WaitForPrimary(f.ctx)
	require.NoError(f.t, err)
	return index
}

func (f *fixture) waitForHealth(expectedHealth admin.Health, expectedProblem string) {
	f.t.Helper()
	require.NoError(f.t, admin.RetryUntilSuccess(f.ctx, func() error {
		status := f.Admin.GetClusterStatus(f.ctx)
		if status.Health != expectedHealth || !strings.Contains(strings.Join(status.Problems, "\n"), expectedProblem) {
			return fmt.Errorf("health is %s with %q, expected %s with %q", status.Health, status.Problems,
				expectedHealth, expectedProblem)
		}
		return nil
	}))
}

func (f *fixture) requirePending(call *client.Call) {
	f.t.Helper()
	select {
	case <-call.Done():
		results, err := call.Wait()
		f.t.Fatalf("a request completed without a majority: %v, %v", results, err)
	default:
	}
}

func TestPartitionBlocksCommitsUntilHealed(t *testing.T) {
	t.Parallel()
	f := startFixture(t, Options{ReplicaCount: 4, GatewayCount: 1, HasTLS: true})
	require.NoError(t, f.Partition([][]int{{0, 3}, {1, 2}}, false))
	call := f.submitHold()
	f.waitForHealth(admin.HealthUnavailable, "No majority")
	f.requirePending(call)
	f.Heal()
	f.verifyState()
}

func TestStatusReportsReplicaThatIsCutOffInOneDirection(t *testing.T) {
	t.Parallel()
	f := startFixture(t, Options{GatewayCount: 1})
	for _, sides := range [][][]int{{{0}, {1, 2}}, {{1, 2}, {0}}} {
		require.NoError(t, f.Partition(sides, true))
		f.waitForHealth(admin.HealthDegraded, "")
		f.holdSeat()
		f.Heal()
		f.waitForHealth(admin.HealthOK, "")
	}
	f.verifyState()
}

func TestPausedPrimaryIsReplaced(t *testing.T) {
	t.Parallel()
	f := startFixture(t, Options{GatewayCount: 1})
	paused := config.NewReplicaID(f.waitForPrimary())
	require.NoError(t, f.Pause(paused))
	f.holdSeat()
	if usage := f.GetUsage(paused); usage.RSSBytes == 0 || usage.PeakRSSBytes < usage.RSSBytes || usage.DiskBytes == 0 {
		t.Errorf("the usage of a paused replica is %+v", usage)
	}
	require.NoError(t, f.Resume(paused))
	f.verifyState()
}

func TestDiskFaultsLoseNoAcknowledgedRequest(t *testing.T) {
	t.Parallel()
	f := startFixture(t, Options{GatewayCount: 1, HasDiskFaults: true})
	require.ErrorText(t, f.EraseDisk(2), "is running")
	require.ErrorText(t, f.RestoreDisk(2), "no saved disk")
	require.NoError(t, f.CopyDisk(2))
	for _, injectFault := range []func() error{
		func() error { return f.PowerLoss(0, 1, 2) },
		func() error { return errors.Join(f.PowerLoss(2), f.RestoreDisk(2)) },
		func() error { return errors.Join(f.Kill(config.NewReplicaID(1)), f.EraseDisk(1)) },
		func() error { return f.Terminate(config.NewGatewayID(0), config.NewReplicaID(0)) },
	} {
		f.holdSeat()
		f.submitHold()
		require.NoError(t, errors.Join(injectFault(), f.Restart(f.GetNodeIDs()...), f.WaitUntilReady(f.ctx)))
		f.verifyState()
	}
}

func TestFullDiskLeavesQuorumAndResumesWithSpace(t *testing.T) {
	t.Parallel()
	f := startFixture(t, Options{GatewayCount: 1, HasDiskFaults: true})
	first := f.waitForPrimary()
	second := (first + 1) % 3
	require.NoError(t, f.SetDiskFull(first, true))
	f.holdSeat()
	f.waitForHealth(admin.HealthDegraded, "no space left")

	require.NoError(t, f.SetDiskFull(second, true))
	call := f.submitHold()
	f.waitForHealth(admin.HealthUnavailable, "free the disk")
	f.requirePending(call)

	// A replica must also start on a full disk, and wait there.
	require.NoError(t, errors.Join(f.Kill(config.NewReplicaID(first)), f.Restart(config.NewReplicaID(first)),
		f.SetDiskFull(second, false)))
	f.holdSeat()
	require.NoError(t, f.SetDiskFull(first, false))
	f.waitForHealth(admin.HealthOK, "")
	f.verifyState()
}

func TestPersistentDirectoryKeepsItsData(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	first := startFixture(t, Options{Directory: directory, HasTLS: true})
	first.holdSeat()
	_, err := Start(t.Context(), Options{Directory: directory})
	require.ErrorText(t, err, "another local cluster is running")
	require.NoError(t, first.Close())
	_, err = Start(t.Context(), Options{Directory: directory, ReplicaCount: 5})
	require.ErrorText(t, err, "has 3 replicas, not 5")

	second := startFixture(t, Options{Directory: directory})
	second.heldCount = first.heldCount
	second.verifyState()
}

func TestCloseLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	for _, options := range []Options{{}, {IsNullServer: true}} {
		f := startFixture(t, options)
		id := f.GetNodeIDs()[0]
		processPath := fmt.Sprintf("/proc/%d", f.GetProcessID(id))
		require.NoError(t, errors.Join(f.Pause(id), f.Close()))
		for _, path := range []string{f.directory, processPath,
			storage.GetWatermarkPath(storage.DefaultWatermarkDirectory, f.Config.ClusterID, 0)} {
			if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("%s still exists (error %v)", path, err)
			}
		}
	}
}

// A null server has no replica to which it could announce itself, which must not make it refuse clients.
func TestNullServerWithTLSAcceptsLateClients(t *testing.T) {
	t.Parallel()
	f := startFixture(t, Options{IsNullServer: true, HasTLS: true})
	time.Sleep(admin.RegistrationTimeout + 2*admin.AnnouncementInterval)
	session, err := client.Connect(f.ctx, f.GetClientConfig())
	require.NoError(t, err)
	require.NoError(t, session.Shutdown(f.ctx))
}

func TestNodesRunFromAnotherExecutable(t *testing.T) {
	t.Parallel()
	missingPath := filepath.Join(t.TempDir(), "packlog")
	_, err := Start(t.Context(), Options{Executable: missingPath})
	require.ErrorText(t, err, missingPath)
}

func TestStartReportsWhyANodeExited(t *testing.T) {
	t.Parallel()
	_, err := Start(t.Context(), Options{Overrides: []string{"data_directory=" + config.FileName}})
	require.ErrorText(t, err, "not a directory")
}

func TestNodesDieWithTheLauncher(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	launcher := exec.CommandContext(t.Context(), os.Args[0])
	launcher.Env, launcher.Stderr = append(os.Environ(), launcherVariable+"="+directory), os.Stderr
	_, err := launcher.StdinPipe()
	require.NoError(t, err)
	output, err := launcher.StdoutPipe()
	require.NoError(t, errors.Join(err, launcher.Start()))
	var processID int
	_, err = fmt.Fscan(bufio.NewReader(output), &processID)
	require.NoError(t, errors.Join(err, launcher.Process.Kill()))
	_ = launcher.Wait()

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, admin.RetryUntilSuccess(ctx, func() error {
		if hasRunningThread(processID) {
			return fmt.Errorf("process %d still runs", processID)
		}
		return nil
	}))
	cluster, err := config.Load(directory + "/" + config.FileName)
	require.NoError(t, err)
	for index := range cluster.Replicas {
		require.NoError(t, server.DeleteWatermark(cluster, index))
	}
}

func TestListenersWithoutCredentialsRefuseAnotherHostName(t *testing.T) {
	f := startFixture(t, Options{})
	node := f.Config.Replicas[0]
	for _, url := range []string{"http://" + node.AdminAddress + "/v1/status",
		"http://" + node.HTTPAddress + "/v1/openapi.json"} {
		for host, expectedCode := range map[string]int{"": http.StatusOK, "localhost:1": http.StatusOK,
			"[::1]:1": http.StatusOK, "rebound.example:1": http.StatusForbidden} {
			request, err := http.NewRequestWithContext(f.ctx, http.MethodGet, url, nil)
			require.NoError(t, err)
			request.Host, request.Close = host, true
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			if response.StatusCode != expectedCode {
				t.Errorf("%s with host %q has status %d, expected %d", url, host, response.StatusCode, expectedCode)
			}
		}
	}
}
