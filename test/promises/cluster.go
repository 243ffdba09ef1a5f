package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const gatewayCount = 2

// node is a replica or a gateway. Each reads its own cluster file, in which the peer address of
// every other node is a proxy.
type node struct {
	role    string
	index   int             // That of its name. The methods of cluster take indexes into cluster.nodes.
	links   map[*node]*link // To each node.
	process *os.Process
	exited  chan struct{}
	// rollbackCount is the latest count that the current process has reported.
	rollbackCount uint64
	runsRelease   bool // It runs options.releasePath.
}

func (n *node) getName() string { return fmt.Sprintf("%s-%d", n.role, n.index) }

// cluster runs real processes through the documented commands. Its nodes are replicaCount voters, the listed
// gateways, and the learners. The first error of any method is kept in err, so that a fault reads as a script.
type cluster struct {
	options
	ctx          context.Context
	directory    string
	subnet       string // Three octets of a loopback network, so that concurrent runs share no address.
	endpoints    *endpoints
	nodes        []*node
	proxyContext context.Context
	stopProxies  context.CancelFunc
	proxies      map[*link]*proxy
	volumes      []string
	isFlooded    bool
	err          error
	// totalRollbackCount omits the rollbacks of a process that was killed before a status showed them.
	totalRollbackCount uint64
}

func (c *cluster) setError(err error) {
	if c.err == nil {
		c.err = err
	}
}

func (c *cluster) runCommand(name string, arguments ...string) {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		c.setError(fmt.Errorf("%s %s: %w: %s", name, strings.Join(arguments, " "), err, output))
	}
}

func (c *cluster) getPath(name string) string { return filepath.Join(c.directory, name) }

func (c *cluster) getDataDirectory(index int) string {
	return c.getPath(fmt.Sprintf("disk-%d/replica-%[1]d", c.nodes[index].index))
}

func (c *cluster) getWatermarkPath(index int) string {
	return fmt.Sprintf("/dev/shm/packlog-%s-%d.watermark", c.endpoints.ClusterID, c.nodes[index].index)
}

func (c *cluster) getLink(sourceIndex, targetIndex int) *link {
	source, target := c.nodes[sourceIndex], c.nodes[targetIndex]
	if source.links[target] == nil {
		source.links[target] = new(link)
	}
	return source.links[target]
}

// startCluster returns a cluster that must be closed even if its err is set.
func startCluster(ctx context.Context, settings options, directory string) *cluster {
	c := &cluster{options: settings, ctx: ctx, directory: directory, stopProxies: func() {},
		subnet: fmt.Sprintf("127.%d.%d", 2+rand.IntN(250), rand.IntN(256))}
	nodeCount := c.replicaCount + gatewayCount
	var hosts []string
	for index := range nodeCount {
		hosts = append(hosts, fmt.Sprintf("%s.%d", c.subnet, 10+index))
		added := &node{role: "replica", index: index, links: map[*node]*link{}, runsRelease: c.releasePath != ""}
		if index >= c.replicaCount {
			added.role, added.index = "gateway", index-c.replicaCount
		}
		c.nodes = append(c.nodes, added)
		if c.usesVolumes && index < c.replicaCount {
			c.mountVolume(index)
		}
	}
	arguments := []string{"init", "--dir", directory, "--base-port", "17400",
		"--replicas", strings.Join(hosts[:c.replicaCount], ","), "--gateways",
		strings.Join(hosts[c.replicaCount:], ",")}
	if c.application != "" {
		arguments = append(arguments, "--application", c.application)
	}
	if !c.usesTLS {
		arguments = append(arguments, "--no-tls")
	}
	replication := []string{"star", "fan_out"}[c.seed%2]
	defaults := []string{"retention_bytes=96MiB", "replica.checkpoint_interval_bytes=4MiB",
		"replica.replication=" + replication}
	if c.usesArchive {
		c.setError(os.Mkdir(c.getPath("archive"), 0o700))
		setting := fmt.Sprintf("archive_stores=[%q]", c.getPath("archive"))
		if c.releasePath != "" {
			setting = "archive_directory=" + c.getPath("archive")
		}
		defaults = append(defaults, setting)
	}
	for _, setting := range slices.Concat(defaults, c.settings) {
		arguments = append(arguments, "--set", setting)
	}
	c.runCommand(c.getFirstBinary(), arguments...)
	c.replaceProxies()
	for index := 0; index < c.replicaCount && c.restoreArguments != nil; index++ {
		c.runCommand(c.binaryPath, append([]string{"restore", "--config", c.getPath("cluster.toml"),
			"--index", strconv.Itoa(index), "--set", fmt.Sprintf("data_directory=disk-%d", index)},
			c.restoreArguments...)...)
	}
	if c.err == nil {
		c.startStoppedNodes()
		if c.restoreArguments == nil {
			c.runCommand(c.getFirstBinary(), "bootstrap", "--config", c.getPath("cluster.toml"))
		}
		if c.err != nil {
			logText, readError := os.ReadFile(c.getPath("replica-0.log"))
			c.err = errors.Join(c.err, readError, fmt.Errorf("log of replica-0:\n%s", logText))
		}
		c.waitUntilHealthy()
	}
	if c.err == nil && c.usesStandbys {
		c.addStandbys()
	}
	return c
}

// getFirstBinary returns the path of the binary that creates the cluster.
func (c *cluster) getFirstBinary() string { return cmp.Or(c.releasePath, c.binaryPath) }

func (c *cluster) replaceProxies() {
	c.stopProxies()
	c.proxyContext, c.stopProxies = context.WithCancel(c.ctx)
	c.proxies = map[*link]*proxy{}
	c.writeNodeFiles()
}

// writeNodeFiles starts the missing proxies and derives each node's cluster file from cluster.toml.
func (c *cluster) writeNodeFiles() {
	text, readError := os.ReadFile(c.getPath("cluster.toml"))
	target, err := loadEndpoints(c.getPath("cluster.toml"))
	c.setError(errors.Join(readError, err))
	if c.err != nil {
		return
	}
	c.endpoints = target
	for sourceIndex, source := range c.nodes {
		nodeText := string(text)
		for targetIndex, peer := range c.nodes {
			if peer == source || peer.role != "replica" {
				continue
			}
			address, outbound := target.Replicas[peer.index].Peer, c.getLink(sourceIndex, targetIndex)
			if c.proxies[outbound] == nil {
				c.proxies[outbound], err = startProxy(c.proxyContext, c.subnet+".1", address, outbound,
					c.getLink(targetIndex, sourceIndex))
				if c.setError(err); err != nil {
					return
				}
			}
			nodeText = strings.Replace(nodeText, address, c.proxies[outbound].listener.Addr().String(), 1)
		}
		path := c.getPath(source.getName() + ".toml")
		c.setError(errors.Join(os.WriteFile(path+".new", []byte(nodeText), 0o600), os.Rename(path+".new", path)))
	}
}

func (c *cluster) startNodes(indexes ...int) {
	for _, index := range indexes {
		started := c.nodes[index]
		c.startProcess(started, "--config", c.getPath(started.getName()+".toml"),
			"--index", strconv.Itoa(started.index), "--set", fmt.Sprintf("data_directory=disk-%d", started.index))
	}
}

func (c *cluster) startProcess(started *node, flags ...string) {
	logFile, err := os.OpenFile(c.getPath(started.getName()+".log"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	c.setError(err)
	if err != nil {
		return
	}
	path := c.binaryPath
	if started.runsRelease {
		path = c.releasePath
	}
	command := exec.Command(path, append([]string{started.role}, flags...)...)
	command.Env = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", c.getProcessorCount(started)))
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	err = command.Start()
	logFile.Close()
	c.setError(err)
	if err != nil {
		return
	}
	exited := make(chan struct{})
	started.process, started.exited, started.rollbackCount = command.Process, exited, 0
	go func() {
		_ = command.Wait() // Most exits are injected; verifyProcesses finds the others.
		close(exited)
	}()
}

func (c *cluster) startStoppedNodes() {
	for index, stopped := range c.nodes {
		if stopped.process == nil {
			c.startNodes(index)
		}
	}
}

// verifyProcesses fails if a node has exited by itself.
func (c *cluster) verifyProcesses() {
	for _, running := range c.nodes {
		select {
		case <-running.exited:
			c.setError(fmt.Errorf("%s exited by itself; see %s", running.getName(),
				c.getPath(running.getName()+".log")))
		default:
		}
	}
}

func (c *cluster) signalNodes(signal syscall.Signal, indexes ...int) {
	for _, index := range indexes {
		if process := c.nodes[index].process; process != nil {
			if err := process.Signal(signal); err != nil {
				c.setError(fmt.Errorf("send signal %d to %s: %w", signal, c.nodes[index].getName(), err))
			}
		}
	}
}

// stopNodes returns when the processes have exited.
func (c *cluster) stopNodes(signal syscall.Signal, indexes ...int) {
	c.signalNodes(signal, indexes...)
	for _, index := range indexes {
		if stopped := c.nodes[index]; stopped.process != nil {
			<-stopped.exited
			stopped.process, stopped.exited = nil, nil
		}
	}
}

// pauseNodes returns when every thread of the processes has stopped.
func (c *cluster) pauseNodes(indexes ...int) {
	c.signalNodes(syscall.SIGSTOP, indexes...)
	for _, index := range indexes {
		c.setError(waitUntil(c.ctx, c.nodes[index].getName()+" is paused", func() bool {
			paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", c.nodes[index].process.Pid))
			return !slices.ContainsFunc(paths, func(path string) bool {
				text, _ := os.ReadFile(path)
				return !strings.Contains(string(text), ") T ")
			})
		}))
	}
}

// crashMachines kills replicas and deletes the watermarks that a reboot loses (docs/internals/storage.md).
func (c *cluster) crashMachines(indexes ...int) {
	c.stopNodes(syscall.SIGKILL, indexes...)
	c.deleteWatermarks(indexes...)
}

func (c *cluster) deleteWatermarks(indexes ...int) {
	for _, index := range indexes {
		c.setError(os.Remove(c.getWatermarkPath(index)))
	}
}

func (c *cluster) cutLinks(sourceIndexes, targetIndexes []int) {
	for _, sourceIndex := range sourceIndexes {
		for _, targetIndex := range targetIndexes {
			c.getLink(sourceIndex, targetIndex).isCut.Store(true)
		}
	}
}

func (c *cluster) partitionNodes(firstSide, secondSide []int) {
	c.cutLinks(firstSide, secondSide)
	c.cutLinks(secondSide, firstSide)
}

func (c *cluster) restoreLinks() {
	for _, source := range c.nodes {
		for _, restored := range source.links {
			restored.isCut.Store(false)
			restored.delay.Store(0)
			restored.dropsRepair.Store(false)
		}
	}
}

// clusterStatus is the output of "packlog status --json".
type clusterStatus struct {
	Health     string
	Primary    string
	VoterCount int `json:"voter_count"`
	Problems   []string
	Gateways   []struct {
		Status struct {
			Gateway struct {
				IsForwarding bool `json:"is_forwarding"`
			}
		}
	}
	// Replicas has the reports of the voters, in the order of cluster.nodes.
	Replicas    []replicaReport
	allReplicas []replicaReport // With the learners.
	text        []byte
}

type replicaReport struct {
	Node   string
	Status struct {
		Replica struct {
			HistoryID            string `json:"history_id"`
			WaitingReason        string `json:"waiting_reason"`
			RulesVersion         int    `json:"rules_version"`
			HeadOp               uint64 `json:"head_op"`
			OldestOp             uint64 `json:"oldest_op"`
			RollbackCount        uint64 `json:"rollback_count"`
			SpooledPrepareCount  uint64 `json:"spooled_prepare_count"`
			EvaluatedCount       uint64 `json:"evaluated_request_count"`
			IsVerified           bool   `json:"is_verified"`
			HasStateHashMismatch bool   `json:"has_state_hash_mismatch"`
		}
	}
}

// findReport returns the zero report if the replica has none.
func (s clusterStatus) findReport(name string) replicaReport {
	for _, report := range s.allReplicas {
		if report.Node == name {
			return report
		}
	}
	return replicaReport{}
}

func (s clusterStatus) getMaxHeadOp() (headOp uint64) {
	for _, replica := range s.Replicas {
		headOp = max(headOp, replica.Status.Replica.HeadOp)
	}
	return headOp
}

// getStatus returns the zero status if the command prints none.
func (c *cluster) getStatus() (status clusterStatus) {
	// The exit status only repeats the health.
	status.text, _ = exec.Command(c.binaryPath, "status", "--json", "--config", c.getPath("cluster.toml")).Output()
	_ = json.Unmarshal(status.text, &status)
	reports := status.Replicas
	status.allReplicas = reports
	status.Replicas = make([]replicaReport, min(len(reports), c.replicaCount))
	for _, replica := range reports {
		index := c.findNode(replica.Node)
		if index < 0 {
			c.setError(fmt.Errorf("status reports the unknown node %q", replica.Node))
			break
		}
		if index < len(status.Replicas) {
			status.Replicas[index] = replica
		}
		if count, reporter := replica.Status.Replica.RollbackCount, c.nodes[index]; count > reporter.rollbackCount {
			c.totalRollbackCount += count - reporter.rollbackCount
			reporter.rollbackCount = count
		}
		if replica.Status.Replica.HasStateHashMismatch {
			c.setError(fmt.Errorf("%s reports a state hash mismatch", replica.Node))
		}
	}
	return status
}

// isOnlyOverloaded reports whether each problem is a gateway whose requests wait for their turn. It checks
// VoterCount too, because status reports a missing voter only if it has no other problem.
func (s clusterStatus) isOnlyOverloaded() bool {
	overloadCount := strings.Count(strings.Join(s.Problems, "\n"), "is overloaded, so requests wait")
	return s.Health == "degraded" && overloadCount > 0 && overloadCount == len(s.Problems) &&
		s.VoterCount == len(s.Replicas)
}

// waitUntilHealthy returns the index of the primary. During a flood, it accepts an overload.
func (c *cluster) waitUntilHealthy() int {
	var status clusterStatus
	lastLogTime := time.Now()
	err := waitUntil(c.ctx, "the cluster is healthy", func() bool {
		status = c.getStatus()
		if time.Since(lastLogTime) > 10*time.Second {
			log.Printf("the cluster is %s: %q", status.Health, status.Problems)
			lastLogTime = time.Now()
		}
		c.verifyProcesses()
		return status.Health == "healthy" || c.isFlooded && status.isOnlyOverloaded() || c.err != nil
	})
	if err != nil {
		c.setError(errors.Join(err, os.WriteFile(c.getPath("status.json"), status.text, 0o600)))
	}
	return max(0, c.findNode(status.Primary))
}

// findNode returns the index of the node called name, or -1.
func (c *cluster) findNode(name string) int {
	return slices.IndexFunc(c.nodes, func(candidate *node) bool { return candidate.getName() == name })
}

// mountVolume gives a replica a file system of its own, which a fault can freeze or fill.
func (c *cluster) mountVolume(index int) {
	path := filepath.Dir(c.getDataDirectory(index))
	c.runCommand("mkfs.ext4", "-q", "-m", "0", path+".img", "1500M")
	c.runCommand("mount", "-o", "loop,X-mount.mkdir", path+".img", path)
	if c.err == nil {
		c.volumes = append(c.volumes, path)
	}
}

func (c *cluster) closeCluster() {
	for index := range c.nodes {
		c.stopNodes(syscall.SIGKILL, index)
	}
	c.stopProxies()
	for _, path := range c.volumes {
		c.runCommand("umount", path)
	}
	if c.endpoints != nil {
		paths, _ := filepath.Glob("/dev/shm/packlog-" + c.endpoints.ClusterID + "-*")
		for _, path := range paths {
			c.setError(os.Remove(path))
		}
	}
}
