package commands

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
)

func newCredentialsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "credentials",
		Short: "Add and revoke client credentials, and renew node certificates",
		Long: `Change the files in credentials_directory on this machine. Copy the changed
files to the nodes, which reload them within a second, without a restart.`,
		Example: "  packlog credentials add kiosk-17 --role sales\n  packlog credentials revoke kiosk-17",
		// Without Args and RunE, a mistyped subcommand would exit with status 0.
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newAddCredentialCommand(), newRevokeCredentialCommand(), newListCredentialsCommand(),
		newRenewCertificateCommand(), newReplaceAuthorityCommand())
	return command
}

// completeCredentialsCommand makes command call run with a cluster that has TLS.
func completeCredentialsCommand(
	command *cobra.Command, run func(output io.Writer, cluster *config.Cluster, arguments []string) error,
) *cobra.Command {
	var flags configFlags
	flags.AddFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		cluster, err := flags.LoadCluster()
		if err != nil {
			return err
		}
		if cluster.CredentialsDirectory == "" {
			return fmt.Errorf("%s has no credentials_directory: the cluster uses no TLS", flags.path)
		}
		return run(command.OutOrStdout(), cluster, arguments)
	}
	return command
}

func printRegistryReminder(output io.Writer, cluster *config.Cluster) {
	fmt.Fprintf(output, "Copy %s to every node that does not read it from there.\n",
		credentials.GetRegistryPath(cluster.CredentialsDirectory))
	fmt.Fprintln(output, "'packlog status' names the nodes that still enforce an older copy.")
}

func newAddCredentialCommand() *cobra.Command {
	var role credentials.Role
	var channel uint8
	command := completeCredentialsCommand(&cobra.Command{
		Use:     "add NAME",
		Short:   "Create a client credential",
		Example: "  packlog credentials add prometheus --role monitor",
		Args:    cobra.ExactArgs(1),
	}, func(output io.Writer, cluster *config.Cluster, arguments []string) error {
		err := credentials.AddClientInChannel(cluster.CredentialsDirectory, arguments[0], role, channel)
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "Wrote %s (role %s).\n",
			credentials.GetClientPath(cluster.CredentialsDirectory, arguments[0]), role)
		printRegistryReminder(output, cluster)
		return nil
	})
	command.Flags().TextVar(&role, "role", credentials.RoleSales, "`role`: sales, consumer, monitor or admin")
	command.Flags().Uint8Var(&channel, "channel", 0,
		"`number` of the channel that the credential may access, 0 to 127")
	return command
}

func newRevokeCredentialCommand() *cobra.Command {
	return completeCredentialsCommand(&cobra.Command{
		Use:     "revoke NAME",
		Short:   "Revoke a client credential and close its connections",
		Example: "  packlog credentials revoke kiosk-17",
		Args:    cobra.ExactArgs(1),
	}, func(output io.Writer, cluster *config.Cluster, arguments []string) error {
		if err := credentials.RevokeClient(cluster.CredentialsDirectory, arguments[0]); err != nil {
			return err
		}
		fmt.Fprintf(output, "Revoked %s.\n", arguments[0])
		printRegistryReminder(output, cluster)
		return nil
	})
}

func newListCredentialsCommand() *cobra.Command {
	return completeCredentialsCommand(&cobra.Command{
		Use:     "list",
		Short:   "List the client credentials",
		Example: "  packlog credentials list",
		Args:    cobra.NoArgs,
	}, func(output io.Writer, cluster *config.Cluster, _ []string) error {
		registry, err := credentials.LoadRegistry(cluster.CredentialsDirectory)
		if err != nil {
			return err
		}
		table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "NAME\tROLE\tCHANNEL")
		for _, entry := range registry.Clients {
			fmt.Fprintf(table, "%s\t%s\t%d\n", entry.Name, entry.Role, entry.Channel)
		}
		return table.Flush()
	})
}

func newRenewCertificateCommand() *cobra.Command {
	var validity time.Duration
	var revokesOld bool
	command := completeCredentialsCommand(&cobra.Command{
		Use:   "renew NODE...",
		Short: "Issue a new key and certificate for nodes",
		Long: "Issue a new key and certificate for each node, also for a gateway that is new in the cluster file. " +
			"It needs authority.key.",
		Example: `  packlog credentials renew replica-0 replica-1 replica-2
  packlog credentials renew replica-2 --revoke-old    # the machine is lost`,
		Args: cobra.MinimumNArgs(1),
	}, func(output io.Writer, cluster *config.Cluster, names []string) error {
		for _, name := range names {
			id, err := config.ParseNodeID(name)
			if err != nil {
				return err
			}
			if err := credentials.RenewNodeCertificate(cluster, id, validity, revokesOld); err != nil {
				return err
			}
			fmt.Fprintf(output, "Wrote %s. Copy it to the machine of %s.\n",
				credentials.GetNodePath(cluster.CredentialsDirectory, id), id)
			unlistedHosts, err := credentials.FindUnlistedHosts(cluster, id)
			if err != nil {
				return err
			}
			for _, host := range unlistedHosts {
				fmt.Fprintf(output, "  The authority is not valid for %s. Browsers and other HTTP callers must reach "+
					"this node as %s; packlog's own programs and clients do. To add the host, see "+
					"'packlog credentials replace-authority --help'.\n", host, credentials.ServerName)
			}
		}
		if revokesOld {
			fmt.Fprintln(output, "The files in clients/ now refuse the old certificates. Copy them to their holders.")
			printRegistryReminder(output, cluster)
		}
		return nil
	})
	command.Flags().DurationVar(&validity, "validity", credentials.DefaultCertificateValidity,
		"lifetime of the new certificate")
	command.Flags().BoolVar(&revokesOld, "revoke-old", false, "revoke all earlier certificates of the node")
	return command
}

func newReplaceAuthorityCommand() *cobra.Command {
	var furtherHosts []string
	var isFinishing bool
	command := completeCredentialsCommand(&cobra.Command{
		Use:   "replace-authority",
		Short: "Replace the certificate authority of a running cluster",
		Long: `Replace the certificate authority of a running cluster, after a leak of its key
or to make it valid for new hosts. Complete each step before the next:

1. Run this command. Copy authority.crt and the files in clients/ to their
   holders, which then trust both authorities. Restart the applications.
2. Run 'packlog credentials renew' for every node, and copy the certificates.
3. Run this command with --finish, and copy the files of step 1 again.`,
		Example: `  packlog credentials replace-authority --permit-hosts log.example.com
  packlog credentials replace-authority --finish`,
		Args: cobra.NoArgs,
	}, func(output io.Writer, cluster *config.Cluster, _ []string) (err error) {
		nextStep := "Then renew every node's certificate, and run this command with --finish."
		if isFinishing {
			nextStep, err = "They then refuse the old authority.", credentials.RemoveOldAuthorities(cluster)
		} else {
			err = credentials.AddAuthority(cluster, furtherHosts...)
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "Copy %s to every node and HTTP caller, and the files in clients/ to their holders.\n%s\n",
			credentials.GetAuthorityCertificatePath(cluster.CredentialsDirectory), nextStep)
		return nil
	})
	addPermitHostsFlag(command, &furtherHosts)
	command.Flags().BoolVar(&isFinishing, "finish", false, "remove the old authority")
	command.MarkFlagsMutuallyExclusive("permit-hosts", "finish")
	return command
}

func addPermitHostsFlag(command *cobra.Command, hosts *[]string) {
	command.Flags().StringSliceVar(hosts, "permit-hosts", nil,
		"`domains`, IP addresses or prefixes of future nodes, for which the authority is valid besides the nodes' "+
			"hosts")
}
