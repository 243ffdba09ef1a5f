// Package packlognode runs the nodes of a packlog.Application, on Linux.
//
// [Main] makes a program that has all operator commands:
//
//	func main() { packlognode.Main(application) }
//
// "PROGRAM dev" then runs a local cluster. For several machines, "PROGRAM init" writes the cluster file and the
// credentials, "PROGRAM replica" and "PROGRAM gateway" run the nodes, and "PROGRAM bootstrap" starts the log, once.
// "PROGRAM --help" lists status, backup, restore and the other commands, which are those of the packlog program.
//
// [RunReplica] and [RunGateway] run one node of such a cluster inside a process that does other work.
package packlognode

import (
	"cmp"
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/commands"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/logging"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/logclient"
)

// Main runs the command in os.Args, and exits the process if it fails. furtherCommands, such as the application's
// clients, are added to the operator commands. Call it at the start of main, because dev starts the same executable
// for each node. It handles signals, and tunes GOMAXPROCS and the garbage collector for low latency.
func Main(application *packlog.Application, furtherCommands ...*cobra.Command) {
	cobra.CheckErr(application.Validate())
	program := &commands.Program{Name: application.Name, Applications: []*packlog.Application{application}}
	program.Run(program.NewRootCommand(furtherCommands...))
}

// Options selects one node of a cluster.
type Options struct {
	// ConfigPath is the cluster file that the init command has written.
	ConfigPath string
	// Index is the position among the file's replicas, or among its gateways, from 0.
	Index int
	// Overrides are assignments that replace values of the file, such as "gateway.loop_count=2".
	Overrides []string
	// IsInsecure permits listeners beyond loopback in a cluster without TLS and credentials.
	IsInsecure bool
	// Logger defaults to slog.Default(). The node never waits for it, and drops the records beyond a queue of 1 MiB.
	Logger *slog.Logger
}

// RunReplica runs a replica with its embedded gateway. It returns an error when that fails, and nil after ctx has
// ended and the primary's role and the clients have moved to other nodes. It changes no setting of the process, so
// the node shares the Go scheduler and the garbage collector with it, and has a longer latency tail than under Main.
func RunReplica(ctx context.Context, application *packlog.Application, options Options) error {
	processOptions, err := options.load(application)
	if err != nil {
		return err
	}
	defer processOptions.LogQueue.Close()
	return server.RunReplica(ctx, server.ReplicaOptions{ProcessOptions: processOptions})
}

// RunGateway is RunReplica for a standalone gateway, which serves clients and has no part of the log.
func RunGateway(ctx context.Context, application *packlog.Application, options Options) error {
	processOptions, err := options.load(application)
	if err != nil {
		return err
	}
	defer processOptions.LogQueue.Close()
	return server.RunGateway(ctx, server.GatewayOptions{ProcessOptions: processOptions})
}

// load starts LogQueue, which the caller must close.
func (o Options) load(application *packlog.Application) (server.ProcessOptions, error) {
	cluster, err := config.Load(o.ConfigPath, o.Overrides...)
	if err != nil {
		return server.ProcessOptions{}, err
	}
	queue := logging.NewQueue(nil)
	return server.ProcessOptions{
		Application: application, Cluster: cluster, Index: o.Index, IsInsecure: o.IsInsecure,
		Logger: queue.WrapLogger(cmp.Or(o.Logger, slog.Default())), LogQueue: queue,
	}, nil
}

// Access holds the settings with which package logclient reaches a cluster.
type Access struct {
	Client       logclient.Config
	Subscription logclient.SubscribeConfig
}

// LoadAccess reads a cluster file and a client credential. As in the commands, an empty configPath selects
// $PACKLOG_CONFIG or else the file that init and dev write by default, and an empty credentialPath selects
// $PACKLOG_CREDENTIAL or else the admin credential.
func LoadAccess(application *packlog.Application, configPath, credentialPath string) (Access, error) {
	cluster, credential, err := commands.NewAccessFlags(configPath, credentialPath).LoadAccess()
	if err == nil {
		err = cluster.CheckApplication(application.Name, application.DefaultLimits)
	}
	if err != nil {
		return Access{}, err
	}
	return Access{admin.NewClientConfig(cluster, credential), admin.NewSubscribeConfig(cluster, credential)}, nil
}
