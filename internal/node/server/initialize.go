package server

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// InitializeOptions describes a new cluster.
type InitializeOptions struct {
	Application *packlog.Application
	// Directory receives the cluster file and the credentials.
	Directory                  string
	ReplicaHosts, GatewayHosts []string
	// BasePort is explained at config.Cluster.AddNodes.
	BasePort int
	// DataDirectory is relative to Directory unless it is absolute.
	DataDirectory string
	HasTLS        bool
	// FurtherHosts is the parameter of credentials.Initialize.
	FurtherHosts []string
	// Overrides are key=value assignments for the cluster file.
	Overrides []string
}

// InitializeCluster writes the cluster file and the credentials of a new
// cluster, and returns the loaded configuration. It overwrites nothing.
func InitializeCluster(options InitializeOptions) (*config.Cluster, error) {
	path := filepath.Join(options.Directory, config.FileName)
	if _, err := os.Stat(path); err == nil {
		return nil, fmt.Errorf("%s already exists; choose another --dir", path)
	}
	cluster := config.NewDefault()
	cluster.ClusterID, cluster.DataDirectory = wire.NewClusterID(), options.DataDirectory
	cluster.SetApplication(options.Application.Name, options.Application.DefaultLimits)
	cluster.AddNodes(options.ReplicaHosts, options.GatewayHosts, options.BasePort)
	for position := range cluster.Gateways {
		cluster.Gateways[position].Name = config.NewGatewayID(position).String()
	}
	if options.HasTLS {
		cluster.CredentialsDirectory = "credentials"
	}
	resolved, err := cluster.ResolvePaths(options.Directory)
	if err != nil {
		return nil, err
	}
	if cluster.RetentionBytes, err = computeRetention(resolved.DataDirectory, options.ReplicaHosts); err != nil {
		return nil, err
	}
	if err := cluster.ApplyOverrides(options.Overrides); err != nil {
		return nil, err
	}
	application := options.Application
	err = cmp.Or(cluster.CheckApplication(application.Name, application.DefaultLimits), cluster.Validate())
	if err != nil {
		return nil, err
	}
	if resolved, err = cluster.ResolvePaths(options.Directory); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(options.Directory, 0o755); err != nil {
		return nil, err
	}
	if resolved.CredentialsDirectory != "" {
		if err := credentials.Initialize(resolved, options.FurtherHosts...); err != nil {
			return nil, err
		}
	}
	return resolved, cluster.Save(path)
}

// computeRetention returns half of the free space of the file system that will
// hold dataDirectory, divided among the replicas that share a host.
func computeRetention(dataDirectory string, replicaHosts []string) (config.ByteSize, error) {
	var fileSystem syscall.Statfs_t
	err := syscall.Statfs(dataDirectory, &fileSystem)
	for ; errors.Is(err, fs.ErrNotExist); err = syscall.Statfs(dataDirectory, &fileSystem) {
		dataDirectory = filepath.Dir(dataDirectory)
	}
	if err != nil {
		return 0, fmt.Errorf("measure the file system of %s: %w", dataDirectory, err)
	}
	replicaCounts, maxReplicaCount := map[string]int64{}, int64(1)
	for _, host := range replicaHosts {
		replicaCounts[host]++
		maxReplicaCount = max(maxReplicaCount, replicaCounts[host])
	}
	size := config.ByteSize(int64(fileSystem.Bavail) * fileSystem.Bsize / 2 / maxReplicaCount)
	if size >= 1<<30 {
		return size &^ (1<<30 - 1), nil
	}
	return max(size&^(1<<20-1), 1<<20), nil
}
