package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/logging"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// childArgument is the first argument of a process that Start launches. This is
// the only way into the fault injection: "packlog replica" has none.
const childArgument = "__local-cluster-node"

// childSpecification is the second argument, as JSON.
type childSpecification struct {
	Node          config.NodeID
	Directory     string
	IsNullServer  bool
	HasDiskFaults bool
	HasSlowDisks  bool
	// Join is nil unless the node is a gateway that registers itself.
	Join *server.JoinOptions
}

// RunChildIfRequested runs one node and exits if Start launched this process.
// Otherwise it returns at once. Call it first in main or TestMain.
func RunChildIfRequested(applications ...*packlog.Application) {
	if len(os.Args) != 3 || os.Args[1] != childArgument {
		return
	}
	if err := runChild(os.Args[2], applications); err != nil {
		fmt.Fprintln(os.Stderr, err)
		if !errors.Is(err, replica.ErrRemoved) {
			os.Exit(1)
		}
	}
	os.Exit(0)
}

func runChild(encodedSpecification string, applications []*packlog.Application) error {
	ctx, stopSignals := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stopSignals()
	// The name of a process started as /proc/self/exe would be "exe" in ps and top.
	_ = os.WriteFile("/proc/self/comm", []byte(filepath.Base(os.Args[0])), 0)

	var specification childSpecification
	if err := json.Unmarshal([]byte(encodedSpecification), &specification); err != nil {
		return err
	}
	cluster, err := config.Load(filepath.Join(specification.Directory, config.FileName))
	if err != nil {
		return err
	}
	application, err := server.FindApplication(applications, cluster.Application.String())
	if err != nil {
		return err
	}
	index := specification.Node.Index
	logQueue := logging.NewQueue(os.Stderr)
	defer logQueue.Close()
	logger, err := logQueue.NewLogger("text", slog.LevelInfo)
	if err != nil {
		return err
	}
	processOptions := server.ProcessOptions{
		Cluster: cluster, Index: index, HasProfiler: true, Logger: logger, LogQueue: logQueue,
		Application: application, OwnsProcess: true,
	}
	if specification.Join != nil {
		if err := processOptions.JoinCluster(ctx, *specification.Join); err != nil {
			return err
		}
	}
	faults, err := openFaultTable(specification.Directory)
	if err != nil {
		return err
	}
	delays := faults.getDelays(specification.Node)
	eventloop.SetOutputDelaySource(&delays.output)
	if specification.Node.Kind == config.KindGateway {
		return server.RunGateway(ctx,
			server.GatewayOptions{ProcessOptions: processOptions, IsNullServer: specification.IsNullServer})
	}

	options := server.ReplicaOptions{ProcessOptions: processOptions, DropMessage: faults.isLinkDropped}
	if specification.HasDiskFaults {
		isFull := func() bool { return faults.fullDisks.Load()&(1<<index) != 0 }
		options.FileSystem, err = newFaultyDisk(cluster.GetDataDirectory(index),
			getUndoDirectory(specification.Directory, index), isFull)
		if err != nil {
			return err
		}
	}
	if specification.HasSlowDisks {
		if options.FileSystem == nil {
			if options.FileSystem, err = vfs.NewOSFileSystem(cluster.GetDataDirectory(index)); err != nil {
				return err
			}
		}
		options.FileSystem = slowDisk{options.FileSystem, delays}
	}
	return server.RunReplica(ctx, options)
}
