// Package pgtest runs a PostgreSQL server for a test. It listens only on a socket in a temporary directory.
package pgtest

import (
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

const startTimeout = 2 * time.Minute

// Server has one database.
type Server struct {
	// URL is the connection string.
	URL string

	t                          testing.TB
	directory, binaryDirectory string
	credential                 *syscall.Credential
	process                    *exec.Cmd
}

// StartServer makes the program initdb a prerequisite. The server ends with the test.
func StartServer(t testing.TB) *Server {
	t.Helper()
	initdbPath := "initdb"
	if debianPaths, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb"); len(debianPaths) > 0 {
		initdbPath = debianPaths[0]
	}
	s := &Server{t: t, binaryDirectory: filepath.Dir(require.FindProgram(t, initdbPath))}
	var err error
	s.directory, err = os.MkdirTemp("", "packlog-postgres-") // Another user cannot enter t.TempDir.
	require.NoError(t, err)
	t.Cleanup(func() {
		s.Crash()
		require.NoError(t, os.RemoveAll(s.directory))
	})
	if os.Geteuid() == 0 { // PostgreSQL does not run as root.
		account, err := user.Lookup("nobody")
		require.NoError(t, err)
		id, err := strconv.Atoi(account.Uid)
		require.NoError(t, err)
		require.NoError(t, os.Chown(s.directory, id, id))
		s.credential = &syscall.Credential{Uid: uint32(id), Gid: uint32(id)}
	}
	output, err := s.newCommand("initdb", "--pgdata=data", "--username=test", "--auth=trust", "--encoding=UTF8",
		"--locale=C", "--no-sync").CombinedOutput()
	if err != nil {
		t.Fatalf("initdb: %v\n%s", err, output)
	}
	s.URL = fmt.Sprintf("postgres://test@/postgres?host=%s", s.directory)
	s.Restart()
	return s
}

func (s *Server) newCommand(name string, arguments ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(s.binaryDirectory, name), arguments...)
	command.Dir, command.SysProcAttr = s.directory, &syscall.SysProcAttr{Credential: s.credential}
	return command
}

// Restart starts the server after Crash, and waits until it accepts connections.
func (s *Server) Restart() {
	s.t.Helper()
	process := s.newCommand("postgres", "-D", "data", "-k", s.directory, "-c", "listen_addresses=")
	require.NoError(s.t, process.Start())
	s.process = process
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(20 * time.Millisecond) {
		connection, err := pgx.Connect(s.t.Context(), s.URL)
		if err == nil {
			require.NoError(s.t, connection.Close(s.t.Context()))
			return
		}
		if time.Now().After(deadline) {
			s.t.Fatalf("PostgreSQL accepts no connection after %v: %v", startTimeout, err)
		}
	}
}

// Crash stops the server without a checkpoint.
func (s *Server) Crash() {
	if s.process != nil {
		_ = s.process.Process.Signal(syscall.SIGQUIT) // It fails only if the server has exited.
		_ = s.process.Wait()
		s.process = nil
	}
}

// QueryTexts returns the only column of a query's rows.
func (s *Server) QueryTexts(query string) ([]string, error) {
	connection, err := pgx.Connect(s.t.Context(), s.URL)
	if err != nil {
		return nil, err
	}
	defer func() { _ = connection.Close(s.t.Context()) }()
	rows, _ := connection.Query(s.t.Context(), query, pgx.QueryExecModeSimpleProtocol) // CollectRows returns its error.
	return pgx.CollectRows(rows, pgx.RowTo[string])
}
