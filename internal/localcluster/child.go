// Package localcluster runs a cluster on this machine, one process per node,
// and injects faults into it.
package localcluster

// RunChildIfRequested runs one node and exits if Start launched this process.
// Otherwise it returns at once. Call it first in main or TestMain.
func RunChildIfRequested() {}
