package server

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// primaryTransferTimeout bounds the primary transfer at shutdown. After it, the peers replace
// the primary when its connections close.
const primaryTransferTimeout = 2 * time.Second

// ReplicaOptions configures RunReplica.
type ReplicaOptions struct {
	ProcessOptions
	// FileSystem, if set, replaces the data directory, and DropMessage is
	// ReplicaNodeOptions.DropMessage. Only tools/localcluster sets them: no
	// flag, environment variable or configuration key does.
	FileSystem  vfs.FileSystem
	DropMessage func(from, to int) bool
	// GetWallClockError is that of ReplicaNodeOptions. Only tests set it.
	GetWallClockError func() time.Duration
}

// RunReplica runs a replica and its embedded gateway until one fails, or until
// ctx ends and the primary's role and the clients have moved elsewhere. A stop that
// leaves committed ops out of the archive returns storage.ErrUnarchived.
func RunReplica(ctx context.Context, options ReplicaOptions) error {
	return runForEachHistory(ctx, &options.ProcessOptions, func(ctx context.Context) error {
		return runReplicaProcess(ctx, options)
	})
}

func runReplicaProcess(ctx context.Context, options ReplicaOptions) error {
	p, err := newProcess(options.ProcessOptions, config.KindReplica)
	if err != nil {
		return err
	}
	if err := p.runReplica(ctx, options); err != nil {
		return err
	}
	if err := p.replica.Wait(); errors.Is(err, storage.ErrUnarchived) {
		return err
	}
	return nil
}

func (p *process) runReplica(ctx context.Context, options ReplicaOptions) error {
	defer p.close()
	if err := p.startReplica(options); err != nil {
		return err
	}
	return p.serve(ctx, false)
}

func (p *process) startReplica(options ReplicaOptions) (err error) {
	nodeOptions := ReplicaNodeOptions{
		Application: p.Application, Cluster: p.Cluster, Index: p.Index, Credentials: p.credentials, Logger: p.Logger,
		FileSystem: options.FileSystem, DropMessage: options.DropMessage, GetWallClockError: options.GetWallClockError,
	}
	if nodeOptions.FileSystem == nil {
		if nodeOptions.FileSystem, err = vfs.NewOSFileSystem(p.Cluster.GetDataDirectory(p.Index)); err != nil {
			return fmt.Errorf("data_directory: %w", err)
		}
	}
	if err := p.checkDataDirectoryIsDurable(); err != nil {
		return err
	}
	for _, url := range p.Cluster.GetArchiveStores(p.Index) {
		nodeOptions.Archives = append(nodeOptions.Archives, objectstore.Open(url))
	}
	if nodeOptions.Watermark, err = p.openWatermark(); err != nil {
		return err
	}
	if mapped, isMapped := nodeOptions.Watermark.(*storage.MappedWatermarkStore); isMapped {
		nodeOptions.HasEarlierWatermark = mapped.WasEverStored()
	}
	if err := p.startAdminListener(); err != nil {
		return err
	}
	if err := p.checkListenAddresses(); err != nil {
		return err
	}
	if p.replica, err = StartReplicaNode(nodeOptions); err != nil {
		return p.explainStartError(err)
	}
	var recordWriter sync.WaitGroup
	recordWriter.Go(p.replica.writeJoinRecord)
	p.closers = append(p.closers, recordWriter.Wait)
	p.superviseNode(p.replica)
	if directory, isOSDirectory := nodeOptions.FileSystem.(*vfs.OSFileSystem); isOSDirectory {
		p.superviseDataDirectory(directory)
	}
	p.writeApplicationFile()
	p.startDeterminismMonitor()
	p.measureDisk = admin.NewDiskMeter(p.Cluster.GetDataDirectory(p.Index))
	return nil
}

// superviseDataDirectory ends the process once the next start would not find the files that it writes to.
func (p *process) superviseDataDirectory(directory *vfs.OSFileSystem) {
	ctx, cancel := context.WithCancel(context.Background())
	p.closers = append(p.closers, cancel)
	go func() {
		var err error
		for ticks := time.Tick(reloadInterval); err == nil; err = directory.CheckPaths() {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
		}
		select {
		case <-ctx.Done():
		case p.failures <- err:
		}
	}()
}

// checkListenAddresses finds an unusable address before the data directory is opened, and perhaps converted.
func (p *process) checkListenAddresses() error {
	node := p.addresses
	for _, address := range []string{node.PeerAddress, node.ClientAddress, node.HTTPAddress} {
		if address == "" {
			continue
		}
		listener, err := net.Listen("tcp", node.GetListenAddress(address))
		if err != nil {
			return err
		}
		_ = listener.Close() // It has no connection.
	}
	return nil
}

// checkDataDirectoryIsDurable refuses a file system on which a sync stores nothing.
func (p *process) checkDataDirectoryIsDurable() error {
	directory := p.Cluster.GetDataDirectory(p.Index)
	isVolatile, err := storage.IsVolatile(directory)
	if err != nil || !isVolatile || p.Cluster.AllowVolatileDataDirectory {
		return err
	}
	return fmt.Errorf("data_directory: %s is on tmpfs or ramfs, or on an overlay over one, so a reboot would erase "+
		"acknowledged requests; mount a disk there, or set allow_volatile_data_directory=true for a test", directory)
}

func (p *process) openWatermark() (storage.WatermarkStore, error) {
	watermark, err := storage.OpenWatermarkStore(storage.DefaultWatermarkDirectory, p.Cluster.ClusterID, p.Index)
	if errors.Is(err, storage.ErrWatermarkUnavailable) {
		p.Logger.Warn("each restart of this replica will count as a reboot and need its peers", "error", err)
		return &storage.MemoryWatermarkStore{}, nil
	} else if err != nil {
		return nil, err
	}
	p.closers = append(p.closers, func() { _ = watermark.Close() })
	return watermark, nil
}

// transferPrimary does nothing unless this process is the primary.
func (p *process) transferPrimary() {
	if p.replica == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), primaryTransferTimeout)
	defer cancel()
	if err := p.replica.TransferPrimary(ctx); err != nil {
		p.Logger.Warn("stopping without a primary transfer", "error", err)
	}
}

// DeleteWatermark does to a stopped replica's watermark what a reboot does.
func DeleteWatermark(cluster *config.Cluster, replicaIndex int) error {
	err := os.Remove(storage.GetWatermarkPath(storage.DefaultWatermarkDirectory, cluster.ClusterID, replicaIndex))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
