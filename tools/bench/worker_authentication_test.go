package bench

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/tools/bench/control"
	"github.com/palomar-seats/packlog/tools/bench/worker"
	"github.com/palomar-seats/packlog/tools/localcluster"
)

func writeSecretFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "worker.secret")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// sendHelloOverTLS sends a hello and a ping without verifying the coordinator, and returns nil if it gets a reply.
func sendHelloOverTLS(t *testing.T, address string, certificate *tls.Certificate) error {
	dialer := tls.Dialer{Config: &tls.Config{
		InsecureSkipVerify:   true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil },
	}}
	netConn, err := dialer.DialContext(t.Context(), "tcp", address)
	if err != nil {
		return err
	}
	conn := control.NewConn(netConn)
	defer conn.Close()
	// Receive reports the coordinator's alert also after a failed Send.
	_ = conn.Send(control.Message{Hello: &control.Hello{Version: control.Version, ThreadCount: 1}})
	_ = conn.Send(control.Message{Ping: new(time.Second)})
	_, err = conn.Receive(nil)
	return err
}

func TestCoordinatorAcceptsOnlyAWorkerWithItsSecret(t *testing.T) {
	t.Parallel()
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{GatewayCount: 1, HasTLS: true})
	require.NoError(t, err)
	defer cluster.Close()
	w := loadScaledWorkload(t, "smoke", 0.05, 1000)
	w.Faults = nil
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address, secret := listener.Addr().String(), strings.Repeat("a", 32)
	editedPath, otherPath := writeSecretFile(t, "\ufeff"+secret+"\r\n"), writeSecretFile(t, strings.Repeat("b", 32))
	otherConfig, err := control.LoadTLSConfig(otherPath, true)
	require.NoError(t, err)

	var workers errgroup.Group
	t.Cleanup(func() { _ = workers.Wait() })
	workers.Go(func() error {
		for _, path := range []string{"", otherPath} {
			err := worker.RunRemote(t.Context(), address, time.Minute, worker.Options{ThreadCount: 1, SecretPath: path})
			if err == nil || !strings.Contains(err.Error(), "--worker-secret") {
				t.Errorf("a worker with SecretPath %q returned %v, expected an error about --worker-secret", path, err)
			}
		}
		for index, certificate := range []*tls.Certificate{{}, &otherConfig.Certificates[0]} {
			if sendHelloOverTLS(t, address, certificate) == nil {
				t.Errorf("the coordinator answered a worker with the invalid certificate %d", index)
			}
		}
		return worker.RunRemote(t.Context(), address, time.Minute, worker.Options{
			ThreadCount: 2, SecretPath: editedPath,
			CredentialPath: credentials.GetClientPath(cluster.Config.CredentialsDirectory, credentials.AdminClientName),
		})
	})
	requireEveryCheck(t, requirePass(t, Options{Workload: w, RunningCluster: cluster.Config, IsExclusive: true,
		WorkerListener: listener, WorkerCount: 1, WorkerSecretPath: writeSecretFile(t, secret)}))
	require.NoError(t, workers.Wait())
}

func TestDistributedRunWithTLSRequiresASecret(t *testing.T) {
	t.Parallel()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := listener.Addr().String()
	_, coordinatorErr := Run(t.Context(), Options{Workload: loadScaledWorkload(t, "smoke", 0.05, 1000),
		Addresses: []string{address}, CredentialPath: "admin.credential",
		WorkerListener: listener, WorkerCount: 1, WorkerTimeout: time.Second})
	workerErr := worker.RunRemote(t.Context(), address, time.Second, worker.Options{CredentialPath: "sales.credential"})
	if !errors.Is(coordinatorErr, control.ErrMissingSecret) || !errors.Is(workerErr, control.ErrMissingSecret) {
		t.Errorf("the coordinator returned %v and the worker %v, expected ErrMissingSecret", coordinatorErr, workerErr)
	}
}

func TestSecretOfInvalidSizeIsRefused(t *testing.T) {
	for _, content := range []string{"", strings.Repeat("a", 31) + "\n", strings.Repeat("a", 4097)} {
		if _, err := control.LoadTLSConfig(writeSecretFile(t, content), false); err == nil {
			t.Errorf("a secret file of %d bytes was accepted", len(content))
		}
	}
}
