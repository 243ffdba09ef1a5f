package worker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/platform/affinity"
)

const (
	// childArgument is the first argument of a process that StartChild launches.
	childArgument = "__bench-worker"
	// childDescriptor is the child's end of the control connection.
	childDescriptor = 3
)

// Child is a worker process on the coordinator's machine. It exits when Conn is closed, so it cannot
// outlive the coordinator, even one that is killed.
type Child struct {
	// Conn is the coordinator's end of the control connection.
	Conn    net.Conn
	command *exec.Cmd
}

// StartChild launches a copy of the running executable, whose main or TestMain must call
// RunChildIfRequested first.
func StartChild(options Options) (*Child, error) {
	options.IsLocal = true
	encodedOptions, err := json.Marshal(options)
	if err != nil {
		return nil, err
	}
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("create a control connection: %w", err)
	}
	childFile := os.NewFile(uintptr(descriptors[1]), "worker")
	defer childFile.Close()
	conn, err := openDescriptor(descriptors[0])
	if err != nil {
		return nil, err
	}
	command := exec.Command("/proc/self/exe", childArgument, string(encodedOptions))
	command.Args[0] = os.Args[0]
	command.ExtraFiles, command.Stderr = []*os.File{childFile}, os.Stderr
	// Its own process group keeps the terminal's SIGINT away from the worker.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := affinity.StartCommand(command, options.CPUs); err != nil {
		return nil, errors.Join(fmt.Errorf("start a worker: %w", err), conn.Close())
	}
	return &Child{Conn: conn, command: command}, nil
}

// GetProcessID returns the ID of the process.
func (child *Child) GetProcessID() int { return child.command.Process.Pid }

// Kill ends the process and waits for it.
func (child *Child) Kill() {
	// Both fail if the process has exited with an error, which the control connection has reported.
	_ = child.command.Process.Kill()
	_ = child.command.Wait()
}

func openDescriptor(descriptor int) (net.Conn, error) {
	file := os.NewFile(uintptr(descriptor), "control")
	defer file.Close()
	return net.FileConn(file)
}

// RunChildIfRequested runs a worker and exits if StartChild launched this process. Otherwise it
// returns at once.
func RunChildIfRequested() {
	if len(os.Args) != 3 || os.Args[1] != childArgument {
		return
	}
	eventloop.ClaimProcessors()
	var options Options
	conn, err := openDescriptor(childDescriptor)
	if err = errors.Join(err, json.Unmarshal([]byte(os.Args[2]), &options)); err != nil {
		fmt.Fprintln(os.Stderr, "packlog: bench worker:", err)
		os.Exit(1)
	}
	// The coordinator reports the errors of a run.
	if Run(context.Background(), conn, options) != nil {
		os.Exit(1)
	}
	os.Exit(0)
}
