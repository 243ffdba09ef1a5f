package localcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/platform/affinity"
)

var errNoMember = errors.New("the node has not been added, or has been removed")

// node is the state of one node across its processes. Cluster.mutex guards it.
type node struct {
	id   config.NodeID
	cpus []int
	// isAbsent is set for a spare before StartSpares, and for a removed replica.
	isAbsent bool
	// process is the latest process, which may have exited.
	process *process
	// exitedUsage accumulates the usage of the processes that have exited.
	exitedUsage Usage
	// cancelStutter is nil before the first Stutter.
	cancelStutter func()
}

type process struct {
	handle *os.Process
	// exited is closed after the process was reaped and the fields were updated.
	exited         chan struct{}
	hasExited      bool
	isPaused       bool
	isExitExpected bool
	// exitError describes the exit, unless its status was 0.
	exitError error
}

func (n *node) isRunning() bool { return n.process != nil && !n.process.hasExited }

// Restart starts a process for each node. It does not wait until they are
// ready, and it skips nodes that are running.
func (c *Cluster) Restart(ids ...config.NodeID) error {
	return c.updateNodes(ids, func(n *node) error {
		if c.isClosed {
			return errors.New("the cluster is closed")
		}
		if n.isAbsent {
			return errNoMember
		}
		if n.isRunning() {
			return nil
		}
		return c.startProcess(n)
	})
}

// updateNodes calls update for each node while holding the mutex.
func (c *Cluster) updateNodes(ids []config.NodeID, update func(*node) error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, id := range ids {
		n, exists := c.nodes[id]
		if !exists {
			return fmt.Errorf("the cluster has no process for %s", id)
		}
		if err := update(n); err != nil {
			return fmt.Errorf("%s: %w", id, err)
		}
	}
	return nil
}

func (c *Cluster) startProcess(n *node) error {
	specification, err := json.Marshal(childSpecification{
		Node: n.id, Directory: c.directory, IsNullServer: c.options.IsNullServer,
		HasDiskFaults: c.options.HasDiskFaults,
		HasSlowDisks:  c.options.HasSlowDisks, Join: c.getJoinOptions(n.id),
	})
	if err != nil {
		return err
	}
	logFile, err := os.OpenFile(c.GetLogPath(n.id), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	// /proc/self/exe stays valid when the executable is rebuilt or deleted.
	command := exec.Command(cmp.Or(c.options.Executable, "/proc/self/exe"), childArgument, string(specification))
	command.Args[0] = os.Args[0]
	command.Stdout, command.Stderr = logFile, logFile
	// Its own process group keeps the terminal's SIGINT away from the node.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}

	started := make(chan error)
	p := &process{exited: make(chan struct{})}
	go func() {
		// The kernel sends Pdeathsig when the parent *thread* exits, so this
		// goroutine keeps its thread for as long as the child lives.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := affinity.StartCommand(command, n.cpus)
		started <- err
		if err == nil {
			c.recordExit(n, p, command.Wait(), command)
		}
	}()
	if err := <-started; err != nil {
		return err
	}
	p.handle = command.Process
	n.process = p
	return nil
}

func (c *Cluster) recordExit(n *node, p *process, waitErr error, command *exec.Cmd) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p.hasExited = true
	if state := command.ProcessState; state != nil {
		n.exitedUsage.CPUTime += state.UserTime() + state.SystemTime()
	}
	if waitErr != nil || !p.isExitExpected {
		p.exitError = fmt.Errorf("%s exited (%v); its log ends with:\n%s", n.id, command.ProcessState,
			readLogTail(c.GetLogPath(n.id)))
	}
	if !p.isExitExpected {
		c.unexpectedExits = append(c.unexpectedExits, p.exitError)
	}
	close(p.exited)
}

// readLogTail returns the last lines of a log, or the start of a panic, whose
// cause precedes the long goroutine dump.
func readLogTail(path string) string {
	const lineCount = 25
	content, _ := os.ReadFile(path)
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	first := max(len(lines)-lineCount, 0)
	for index, line := range lines {
		if strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") {
			first = index
		}
	}
	return strings.Join(lines[first:min(first+lineCount, len(lines))], "\n")
}

// Kill sends SIGKILL to the nodes, all at once, and waits until they have
// exited. It skips nodes that are not running.
func (c *Cluster) Kill(ids ...config.NodeID) error {
	processes, err := c.signalExit(ids, syscall.SIGKILL)
	for _, p := range processes {
		<-p.exited
	}
	return err
}

// Terminate sends SIGTERM to the nodes and waits until they have exited. It
// fails if a node exits with an error, or has to be killed after 30 seconds.
func (c *Cluster) Terminate(ids ...config.NodeID) error {
	const terminateTimeout = 30 * time.Second
	processes, err := c.signalExit(ids, syscall.SIGTERM)
	timer := time.AfterFunc(terminateTimeout, func() { _ = c.Kill(ids...) })
	defer timer.Stop()
	for _, p := range processes {
		<-p.exited
		err = errors.Join(err, p.exitError)
	}
	return err
}

func (c *Cluster) signalExit(ids []config.NodeID, signal syscall.Signal) (processes []*process, err error) {
	err = c.updateNodes(ids, func(n *node) error {
		if n.isRunning() {
			n.recordPeakRSS()
			n.process.isExitExpected = true
			processes = append(processes, n.process)
			// Signal fails only if the process has just exited.
			_ = n.process.handle.Signal(signal)
			_ = n.process.handle.Signal(syscall.SIGCONT)
		}
		return nil
	})
	return processes, err
}

// Pause sends SIGSTOP to the nodes and waits until all their threads have stopped.
func (c *Cluster) Pause(ids ...config.NodeID) error {
	if err := c.setPaused(ids, true, syscall.SIGSTOP); err != nil {
		return err
	}
	for _, id := range ids {
		for processID := c.GetProcessID(id); hasRunningThread(processID); {
			time.Sleep(time.Millisecond)
		}
	}
	return nil
}

// Resume sends SIGCONT to the nodes. It skips nodes that are not running.
func (c *Cluster) Resume(ids ...config.NodeID) error {
	return c.setPaused(ids, false, syscall.SIGCONT)
}

func (c *Cluster) setPaused(ids []config.NodeID, isPaused bool, signal syscall.Signal) error {
	return c.updateNodes(ids, func(n *node) error {
		if !n.isRunning() {
			if isPaused {
				return errors.New("cannot pause a node that is not running")
			}
			return nil
		}
		n.process.isPaused = isPaused
		return n.process.handle.Signal(signal)
	})
}

// GetProcessID returns the process ID of a node, or 0 if it is not running.
func (c *Cluster) GetProcessID(id config.NodeID) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if n, exists := c.nodes[id]; exists && n.isRunning() {
		return n.process.handle.Pid
	}
	return 0
}

// GetUnexpectedExits returns one error, with the end of the log, for each
// process that exited without Kill, Terminate or PowerLoss.
func (c *Cluster) GetUnexpectedExits() []error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return append([]error(nil), c.unexpectedExits...)
}

// isExpectedToAnswer reports whether no fault has stopped or paused the node.
func (c *Cluster) isExpectedToAnswer(id config.NodeID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	n, exists := c.nodes[id]
	return exists && !n.isAbsent && !n.process.isPaused && !n.process.isExitExpected
}

// getExitError returns nil unless the node's latest process exited with an error.
func (c *Cluster) getExitError(id config.NodeID) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if n, exists := c.nodes[id]; exists && n.process != nil {
		return n.process.exitError
	}
	return nil
}
