package localcluster

import (
	"github.com/palomar-seats/packlog/internal/config"
)

// childArgument is the first argument of a process that Start launches.
const childArgument = "__local-cluster-node"

type childSpecification struct {
	Node          config.NodeID
	Directory     string
	IsNullServer  bool
	HasDiskFaults bool
}

// RunChildIfRequested runs one node and exits if Start launched this process.
// Otherwise it returns at once. Call it first in main or TestMain.
func RunChildIfRequested() {}

func (c *Cluster) deleteWatermark(int) error { return nil }
