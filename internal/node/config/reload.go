package config

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// source remembers where a configuration came from, and its newest node lists.
type source struct {
	path string
	// load returns the present configuration, and the content of its file.
	load func() (*Cluster, string, error)
	// content is that of the last valid file.
	content atomic.Pointer[string]
	// mutex serializes the writers of current.
	mutex   sync.Mutex
	current atomic.Pointer[Cluster]
	// initial is the file at the start, and reloaded the last valid one since.
	initial  Cluster
	reloaded atomic.Pointer[Cluster]
	// recoveredID and pendingID are the forks of the last finished and unfinished recovery.
	recoveredID, pendingID wire.HistoryID
}

func loadSource(path string, load func() (*Cluster, string, error)) (*Cluster, error) {
	cluster, content, err := load()
	if err != nil {
		return nil, err
	}
	cluster.source = &source{path: path, load: load, initial: *cluster}
	cluster.source.content.Store(&content)
	cluster.source.current.Store(cluster)
	if path != "" {
		if err := cluster.loadRecoveredHistoryID(); err != nil {
			return nil, err
		}
	}
	return cluster, nil
}

// GetFileContent returns the last valid cluster file, without the overrides. It is empty unless Load made c.
func (c *Cluster) GetFileContent() string {
	if c.source == nil {
		return ""
	}
	return *c.source.content.Load()
}

// GetPath returns the path from which Load made c, or "".
func (c *Cluster) GetPath() string {
	if c.source == nil {
		return ""
	}
	return c.source.path
}

// GetCurrent returns c with the node addresses of the latest ReloadAddresses.
// Whoever dials a node reads its address from here at each attempt.
func (c *Cluster) GetCurrent() *Cluster {
	if c.source == nil {
		return c
	}
	return c.source.current.Load()
}

// ReloadAddresses reads the file from which Load made c again, and reports
// whether its node lists have changed. All other values need a restart. c itself
// does not change, so other goroutines may use it meanwhile.
func (c *Cluster) ReloadAddresses() (hasChanged bool, err error) {
	if c.source == nil {
		return false, nil
	}
	loaded, content, err := c.source.load()
	if err != nil {
		return false, err
	}
	if loaded.ClusterID != c.ClusterID || loaded.GetInitialReplicaCount() != c.GetInitialReplicaCount() {
		return false, fmt.Errorf("%s now describes cluster %s with %d replicas, expected cluster %s with %d",
			c.source.path, loaded.ClusterID, loaded.GetInitialReplicaCount(), c.ClusterID, c.GetInitialReplicaCount())
	}
	if initial := &c.source.initial; loaded.Limits.ComputeHash() != initial.Limits.ComputeHash() ||
		loaded.Application.String() != initial.Application.String() {
		return false, fmt.Errorf("%s now has other [limits] or another application, which are fixed: restore them",
			c.source.path)
	}
	c.source.reloaded.Store(loaded)
	c.source.content.Store(&content)
	c.source.mutex.Lock()
	defer c.source.mutex.Unlock()
	current := *c.GetCurrent()
	if slices.Equal(loaded.Replicas, current.Replicas) && slices.Equal(loaded.Gateways, current.Gateways) {
		return false, nil
	}
	current.Replicas, current.Gateways = loaded.Replicas, loaded.Gateways
	current.InitialReplicaCount = loaded.InitialReplicaCount
	c.source.current.Store(&current)
	return true, nil
}
