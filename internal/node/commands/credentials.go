package commands

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/server"
)

func (p *Program) newCredentialsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "credentials",
		Short: "Add, limit and revoke client credentials, and renew node certificates",
		Long: `A change of a credential is signed with authority.key and takes effect on every
reachable node within a second, also without a majority. The other nodes get it
from the replicas when they return. Only certificates have to be copied.`,
		Example: "  packlog credentials add kiosk-17 --reservations own\n  packlog credentials revoke kiosk-17",
		// Without Args and RunE, a mistyped subcommand would exit with status 0.
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(p.newAddCredentialCommand(), p.newSetCredentialCommand(), newRevokeCredentialCommand(),
		newListCredentialsCommand(), newSyncCredentialsCommand(),
		newRenewCertificateCommand(), newReplaceAuthorityCommand())
	return command
}

// completeCredentialsCommand makes command call run with a cluster that has TLS.
func completeCredentialsCommand(
	command *cobra.Command, run func(command *cobra.Command, cluster *config.Cluster, arguments []string) error,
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
		return run(command, cluster, arguments)
	}
	return command
}

// completeEditCommand makes command edit the registry for the names in its arguments and in --names-from.
func completeEditCommand(
	command *cobra.Command, edit func(cluster *config.Cluster, editor *credentials.Editor, names []string) error,
) *cobra.Command {
	namesPath := command.Flags().String("names-from", "", "`file` with further names, one per line")
	return completeCredentialsCommand(command, func(_ *cobra.Command, cluster *config.Cluster, names []string) error {
		if *namesPath != "" {
			content, err := os.ReadFile(*namesPath)
			if err != nil {
				return err
			}
			names = append(names, strings.Fields(string(config.TrimByteOrderMark(content)))...)
		}
		if len(names) == 0 {
			return errors.New("expected the name of a credential")
		}
		return editRegistry(command.Context(), command.OutOrStdout(), cluster, func(editor *credentials.Editor) error {
			return edit(cluster, editor, names)
		})
	})
}

// updatePolicy applies the flags of command, and refuses a scope that the cluster's application would not enforce.
func (p *Program) updatePolicy(command *cobra.Command, cluster *config.Cluster, policy *credentials.Policy) error {
	if err := applyPolicyFlags(command, policy); err != nil {
		return err
	}
	application, err := server.FindApplication(p.Applications, cluster.Application.String())
	switch {
	case !policy.HasSalesScope():
		return nil
	case err != nil:
		return err
	case application.Admission.Scopes == nil:
		return fmt.Errorf("application %q has no scopes and no holds", application.Name)
	case cluster.Application.Normalize() != "" && (policy.IsOwnerOnly || policy.MaxHeldSeatCount != 0):
		return fmt.Errorf("application %q cannot enforce --reservations own or --max-held-seats, because its state "+
			"machine gets no credential", application.Name)
	}
	return application.Admission.Scopes.ValidateScope((*packlog.Scope)(&policy.Scope))
}

// checkSellerFlags requires that the operator has chosen whose reservations a new ticketing credential can access.
func checkSellerFlags(command *cobra.Command, policy *credentials.Policy) error {
	switch {
	case !command.Flags().Changed("reservations"):
		return errors.New("role sales needs --reservations: 'own' for only those that the credential creates, as " +
			"for a kiosk, or 'any' for all of its channel, as for servers that retry each other's checkouts")
	case !policy.IsOwnerOnly && !command.Flags().Changed("channel"):
		return errors.New("--reservations any needs --channel, because the credential can read and refund every " +
			"order of its channel: pass an unused number for another seller (see 'packlog credentials list'), or 0 " +
			"to share the orders of the credential sales")
	}
	return nil
}

func (p *Program) newAddCredentialCommand() *cobra.Command {
	var role credentials.Role
	var channel uint8
	command := &cobra.Command{
		Use:   "add NAME...",
		Short: "Create client credentials",
		Example: `  packlog credentials add prometheus --role monitor
  packlog credentials add agency --reservations any --channel 3 --shows 1,2
  packlog credentials add --names-from kiosks.txt --reservations own \
    --operations hold,confirm,release`,
	}
	completeEditCommand(command, func(cluster *config.Cluster, editor *credentials.Editor, names []string) error {
		var policy credentials.Policy
		if err := p.updatePolicy(command, cluster, &policy); err != nil {
			return err
		}
		if role == credentials.RoleSales && cluster.Application.Normalize() == "" {
			if err := checkSellerFlags(command, &policy); err != nil {
				return err
			}
		}
		if err := editor.AddCredentials(names, role, channel, policy); err != nil {
			return err
		}
		files := credentials.GetClientPath(cluster.CredentialsDirectory, names[0])
		if len(names) > 1 {
			files += fmt.Sprintf(" and %d more", len(names)-1)
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote %s (%s).\n", files,
			strings.TrimSpace("role "+role.String()+" "+formatPolicy(&policy)))
		return nil
	})
	run := command.RunE
	command.RunE = func(_ *cobra.Command, names []string) error {
		return tolerateStoppedCluster(command.OutOrStdout(), run(command, names))
	}
	command.Flags().TextVar(&role, "role", credentials.RoleSales, "`role`: sales, consumer, monitor or admin")
	command.Flags().Uint8Var(&channel, "channel", 0,
		"`number` of the channel that the credential may access, 0 to 127; required with --reservations any")
	addPolicyFlags(command)
	return command
}

func (p *Program) newSetCredentialCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set NAME...",
		Short: "Change the limits and scopes of client credentials",
		Long: `Change the limits and scopes of client credentials, also for their open
connections. The value "any" removes one. Those that are not named stay.`,
		Example: `  packlog credentials set agency --max-connections 20 --allocations public
  packlog credentials set agency --shows any`,
	}
	command.MarkFlagsOneRequired(addPolicyFlags(command)...)
	completeEditCommand(command, func(cluster *config.Cluster, editor *credentials.Editor, names []string) error {
		return editor.UpdatePolicies(names, func(policy *credentials.Policy) error {
			return p.updatePolicy(command, cluster, policy)
		})
	})
	return command
}

func newRevokeCredentialCommand() *cobra.Command {
	return completeEditCommand(&cobra.Command{
		Use:     "revoke NAME...",
		Short:   "Revoke client credentials and close their connections",
		Example: "  packlog credentials revoke kiosk-17",
	}, func(_ *config.Cluster, editor *credentials.Editor, names []string) error {
		return editor.RevokeCredentials(names)
	})
}

func newSyncCredentialsCommand() *cobra.Command {
	var revokesDeleted bool
	command := completeCredentialsCommand(&cobra.Command{
		Use:     "sync",
		Short:   "Exchange the changes of the registry between this machine and the nodes",
		Example: "  packlog credentials sync",
		Args:    cobra.NoArgs,
	}, func(command *cobra.Command, cluster *config.Cluster, _ []string) error {
		if revokesDeleted {
			if err := credentials.RevokeDeletedCredentials(cluster.CredentialsDirectory); err != nil {
				return err
			}
		}
		return editRegistry(command.Context(), command.OutOrStdout(), cluster, nil)
	})
	command.Flags().BoolVar(&revokesDeleted, "revoke-deleted", false,
		"revoke the credentials that version 0.4 has removed from registry.toml")
	return command
}

func newListCredentialsCommand() *cobra.Command {
	return completeCredentialsCommand(&cobra.Command{
		Use:     "list",
		Short:   "List the client credentials that this machine knows",
		Example: "  packlog credentials list",
		Args:    cobra.NoArgs,
	}, func(command *cobra.Command, cluster *config.Cluster, _ []string) error {
		list, err := credentials.ListCredentials(cluster.CredentialsDirectory)
		if err != nil {
			return err
		}
		output := bufio.NewWriter(command.OutOrStdout())
		table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "NAME\tROLE\tCHANNEL\tID\tPOLICY")
		for _, entry := range list {
			fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%s\n", entry.Name, entry.Role, entry.Channel, entry.GetID(),
				cmp.Or(formatPolicy(&entry.Policy), "-"))
		}
		return errors.Join(table.Flush(), output.Flush())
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
  packlog credentials renew gateway-shared            # for every 'gateway --join'
  packlog credentials renew replica-2 --revoke-old    # the machine is lost`,
		Args: cobra.MinimumNArgs(1),
	}, func(command *cobra.Command, cluster *config.Cluster, names []string) error {
		output := command.OutOrStdout()
		if revokesOld {
			return replaceCertificates(command.Context(), output, cluster, names, validity)
		}
		if err := fetchRevocations(command.Context(), output, cluster); err != nil {
			return err
		}
		err := renewCertificates(output, cluster, names, func(id config.NodeID) error {
			return credentials.RenewNodeCertificate(cluster, id, validity, false)
		})
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "Before that, copy %s to the callers that have it, such as Prometheus.\n",
			credentials.GetServerCertificatesPath(cluster.CredentialsDirectory))
		return nil
	})
	command.Flags().DurationVar(&validity, "validity", credentials.DefaultCertificateValidity,
		"lifetime of the new certificate")
	command.Flags().BoolVar(&revokesOld, "revoke-old", false, "revoke all earlier certificates of the node")
	return command
}

// replaceCertificates sends the revocations before it rewrites the client files, and also if a later name fails.
func replaceCertificates(
	ctx context.Context, output io.Writer, cluster *config.Cluster, names []string, validity time.Duration,
) error {
	var renewalErr error
	err := editRegistry(ctx, output, cluster, func(editor *credentials.Editor) error {
		renewalErr = renewCertificates(output, cluster, names, func(id config.NodeID) error {
			return editor.ReplaceNodeCertificate(cluster, id, validity)
		})
		return nil
	})
	return errors.Join(renewalErr, tolerateStoppedCluster(output, err))
}

func renewCertificates(
	output io.Writer, cluster *config.Cluster, names []string, renew func(config.NodeID) error,
) error {
	for _, name := range names {
		id, err := config.ParseNodeID(name)
		if err != nil {
			return err
		}
		if err := renew(id); err != nil {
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
	return nil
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
	}, func(command *cobra.Command, cluster *config.Cluster, _ []string) (err error) {
		output := command.OutOrStdout()
		nextStep := "Then renew every node's certificate, and run this command with --finish."
		if isFinishing {
			nextStep, err = "They then refuse the old authority.", removeOldAuthorities(command, cluster)
		} else if err = fetchRevocations(command.Context(), output, cluster); err == nil {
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

// removeOldAuthorities first fetches the changes of other operators, which need the new authority's signature too.
func removeOldAuthorities(command *cobra.Command, cluster *config.Cluster) error {
	if err := syncRegistry(command, io.Discard, cluster); err != nil {
		return err
	}
	if err := credentials.RemoveOldAuthorities(cluster); err != nil {
		return err
	}
	return syncRegistry(command, command.OutOrStdout(), cluster)
}

// syncRegistry also succeeds if no node runs.
func syncRegistry(command *cobra.Command, output io.Writer, cluster *config.Cluster) error {
	return tolerateStoppedCluster(output, editRegistry(command.Context(), output, cluster, nil))
}

func addPermitHostsFlag(command *cobra.Command, hosts *[]string) {
	command.Flags().StringSliceVar(hosts, "permit-hosts", nil,
		"`domains`, IP addresses or prefixes of future nodes, for which the authority is valid besides the nodes' "+
			"hosts")
}
