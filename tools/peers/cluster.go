package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// replicaVariable holds a replicaConfig in the environment of a replica process.
	replicaVariable = "PACKLOG_PEERS_REPLICA"
	startupTimeout  = 60 * time.Second
	probeTimeout    = 2 * time.Second
	// clockTicksPerSecond is USER_HZ, the unit of the CPU times in /proc.
	clockTicksPerSecond = 100
)

// cluster is three replica processes and their temporary directory.
type cluster struct {
	config    clusterConfig
	directory string
	processes []*replicaProcess
}

type replicaProcess struct {
	command *exec.Cmd
	logPath string
	exited  chan struct{}
}

// runReplicaIfRequested turns this process into a replica when replicaVariable
// is set, and then never returns.
func runReplicaIfRequested() {
	encodedConfig := os.Getenv(replicaVariable)
	if encodedConfig == "" {
		return
	}
	var config replicaConfig
	err := json.Unmarshal([]byte(encodedConfig), &config)
	if err == nil {
		err = knownPeers[config.PeerName].runReplica(config)
	}
	fmt.Fprintln(os.Stderr, "replica stopped:", err)
	os.Exit(1)
}

// startCluster starts the replicas in a new directory under options.dataDirectory.
func startCluster(ctx context.Context, target peer, values settings, options *options) (*cluster, error) {
	config := clusterConfig{Settings: values}
	if err := allocateAddresses(&config); err != nil {
		return nil, err
	}
	parentDirectory, err := filepath.Abs(options.dataDirectory)
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(parentDirectory, "peers-"+target.name+"-")
	if err != nil {
		return nil, err
	}
	result := &cluster{config: config, directory: directory}
	if target.usesSharedMemory {
		result.config.SharedMemoryDirectory, err = os.MkdirTemp("/dev/shm", "peers-"+target.name+"-")
		if err != nil {
			return nil, errors.Join(err, result.stop())
		}
	}
	for index := range replicaCount {
		replica := replicaConfig{result.config, target.name, index, filepath.Join(directory, strconv.Itoa(index))}
		process, err := startReplica(ctx, target, replica, options.installationPaths[target.name])
		if err != nil {
			return nil, errors.Join(fmt.Errorf("start replica %d: %w", index, err), result.stop())
		}
		result.processes = append(result.processes, process)
	}
	return result, nil
}

func allocateAddresses(config *clusterConfig) error {
	for _, addresses := range [][]string{config.ClientAddresses[:], config.PeerAddresses[:]} {
		for index := range addresses {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				return err
			}
			// All listeners stay open until return, so that the ports are distinct.
			defer listener.Close()
			addresses[index] = listener.Addr().String()
		}
	}
	return nil
}

func buildReplicaCommand(ctx context.Context, target peer, config replicaConfig, installationPath string,
) (*exec.Cmd, error) {
	if target.prepareCommand != nil {
		arguments, err := target.prepareCommand(ctx, installationPath, config)
		if err != nil {
			return nil, err
		}
		return exec.Command(arguments[0], arguments[1:]...), nil
	}
	if target.prepareDirectory != nil {
		if err := target.prepareDirectory(config); err != nil {
			return nil, err
		}
	}
	executablePath, err := os.Executable()
	if err != nil {
		return nil, err
	}
	encodedConfig, err := json.Marshal(config)
	if err != nil {
		return nil, err
	}
	command := exec.Command(executablePath)
	command.Dir = config.DataDirectory
	command.Env = append(os.Environ(), replicaVariable+"="+string(encodedConfig),
		"GOGC="+strconv.Itoa(config.Settings["gogc"]))
	return command, nil
}

func startReplica(ctx context.Context, target peer, config replicaConfig, installationPath string,
) (*replicaProcess, error) {
	if err := os.Mkdir(config.DataDirectory, 0o700); err != nil {
		return nil, err
	}
	command, err := buildReplicaCommand(ctx, target, config, installationPath)
	if err != nil {
		return nil, err
	}
	logFile, err := os.Create(config.DataDirectory + ".log")
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return nil, err
	}
	process := &replicaProcess{command, logFile.Name(), make(chan struct{})}
	go func() {
		_ = command.Wait() // checkRunning reports the exit status.
		close(process.exited)
	}()
	return process, nil
}

// checkRunning returns the end of the log of a replica that has exited.
func (c *cluster) checkRunning() error {
	for index, process := range c.processes {
		select {
		case <-process.exited:
			logText, _ := os.ReadFile(process.logPath)
			return fmt.Errorf("replica %d exited (%v): %s", index, process.command.ProcessState,
				logText[max(0, len(logText)-2000):])
		default:
		}
	}
	return nil
}

// waitForDriver retries target.openDriver until the cluster has a leader.
func (c *cluster) waitForDriver(ctx context.Context, target peer) (driver, error) {
	ctx, cancel := context.WithTimeout(ctx, startupTimeout)
	defer cancel()
	for {
		result, err := target.openDriver(ctx, c.config)
		if err == nil {
			return result, nil
		}
		if err := c.checkRunning(); err != nil {
			return nil, err
		}
		if waitErr := sleepFor(ctx, 50*time.Millisecond); waitErr != nil {
			return nil, fmt.Errorf("wait for a leader: %w; last error: %w", waitErr, err)
		}
	}
}

// stop kills the replicas and deletes their data.
func (c *cluster) stop() error {
	for _, process := range c.processes {
		_ = process.command.Process.Kill() // It fails only if the process has exited.
	}
	for _, process := range c.processes {
		<-process.exited
	}
	return errors.Join(os.RemoveAll(c.directory), os.RemoveAll(c.config.SharedMemoryDirectory))
}

func (c *cluster) getProcessIDs() []int {
	var processIDs []int
	for _, process := range c.processes {
		processIDs = append(processIDs, process.command.Process.Pid)
	}
	return processIDs
}

// readCPUSeconds returns the total user and system time of the processes.
func readCPUSeconds(processIDs ...int) (float64, error) {
	var totalTicks uint64
	for _, processID := range processIDs {
		text, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID))
		if err != nil {
			return 0, err
		}
		// utime and stime are fields 14 and 15; field 2 ends with the last ')'.
		fields := bytes.Fields(text[bytes.LastIndexByte(text, ')')+1:])
		for _, field := range fields[11:13] {
			ticks, err := strconv.ParseUint(string(field), 10, 64)
			if err != nil {
				return 0, err
			}
			totalTicks += ticks
		}
	}
	return float64(totalTicks) / clockTicksPerSecond, nil
}

// newDialer spreads connections over 16 loopback source addresses, because
// connect slows down once half of one address's ephemeral ports are in use.
// Closing a connection resets it, so that no TIME_WAIT state outlasts a run.
func newDialer(connectionIndex int) *net.Dialer {
	return &net.Dialer{
		Timeout:   startupTimeout,
		LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(1+connectionIndex%16))},
		Control: func(_, _ string, rawConnection syscall.RawConn) error {
			var optionErr error
			err := rawConnection.Control(func(descriptor uintptr) {
				optionErr = errors.Join(
					unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1),
					unix.SetsockoptLinger(int(descriptor), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}))
			})
			return errors.Join(err, optionErr)
		},
	}
}

func sleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(duration):
		return nil
	}
}
