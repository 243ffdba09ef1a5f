package commands

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
)

// defaultClusterDirectory is where init and dev write a cluster by default.
const defaultClusterDirectory = "packlog-data"

// configFlags selects the cluster file.
type configFlags struct {
	path      string
	overrides []string
	pathFlag  *pflag.Flag // It is nil before AddFlags.
}

const (
	configVariable    = "PACKLOG_CONFIG"
	addressesVariable = "PACKLOG_ADDRESSES"
)

func getDefaultConfigPath() string {
	return cmp.Or(os.Getenv(configVariable), filepath.Join(defaultClusterDirectory, config.FileName))
}

func (f *configFlags) AddFlags(command *cobra.Command) {
	command.Flags().StringVarP(&f.path, "config", "c", getDefaultConfigPath(),
		"cluster `file` (environment: PACKLOG_CONFIG)")
	f.pathFlag = command.Flags().Lookup("config")
}

// HasConfigFlag reports whether the command line has --config, which overrides the environment.
func (f *configFlags) HasConfigFlag() bool { return f.pathFlag != nil && f.pathFlag.Changed }

// GetEnvironmentAddresses returns the elements of $PACKLOG_ADDRESSES for a command without --config.
func (f *configFlags) GetEnvironmentAddresses() []string {
	if list := os.Getenv(addressesVariable); list != "" && f.pathFlag != nil && !f.HasConfigFlag() {
		return strings.Split(list, ",")
	}
	return nil
}

// checkDefaultCluster fails if cluster is that of the default file, and $PACKLOG_ADDRESSES may name another.
func (f *configFlags) checkDefaultCluster(cluster *config.Cluster) error {
	if os.Getenv(configVariable) != "" {
		return nil
	}
	for _, address := range f.GetEnvironmentAddresses() {
		hasAddress := func(node config.Node) bool { return node.ClientAddress == strings.TrimSpace(address) }
		if !slices.ContainsFunc(slices.Concat(cluster.Gateways, cluster.Replicas), hasAddress) {
			return fmt.Errorf("this command needs a cluster file, and the default %s lacks the address %q of %s; "+
				"pass --config", f.path, address, addressesVariable)
		}
	}
	return nil
}

// LoadExpectedClusterID returns the ID that the nodes at explicit addresses must have and their earliest history, or
// zeros for any. They are those of a cluster file that is named at least as explicitly as the addresses. Only that of
// the environment may be absent.
func (f *configFlags) LoadExpectedClusterID(hasAddressFlag bool) (clusterID, minHistoryID [16]byte, err error) {
	if !f.HasConfigFlag() && (hasAddressFlag || os.Getenv(configVariable) == "") {
		return clusterID, minHistoryID, nil
	}
	cluster, err := f.LoadCluster()
	switch {
	case errors.Is(err, fs.ErrNotExist) && !f.HasConfigFlag():
		return clusterID, minHistoryID, nil
	case err != nil:
		return clusterID, minHistoryID, err
	}
	return cluster.ClusterID, cluster.GetRecoveredHistoryID(), nil
}

func (f *configFlags) addOverrideFlag(command *cobra.Command) {
	command.Flags().StringArrayVar(&f.overrides, "set", nil,
		"override a value of the cluster file, as `key=value`; repeatable")
}

func (f *configFlags) LoadCluster() (*config.Cluster, error) {
	cluster, err := config.Load(f.path, f.overrides...)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; pass --config, or create a cluster with 'packlog init' or 'packlog dev'", err)
	}
	return cluster, err
}

// AccessFlags selects the cluster file and the credential to present.
type AccessFlags struct {
	configFlags
	CredentialPath string
}

const credentialVariable = "PACKLOG_CREDENTIAL"

// NewAccessFlags returns the flags with these values, or their defaults for empty ones.
func NewAccessFlags(configPath, credentialPath string) *AccessFlags {
	return &AccessFlags{
		configFlags:    configFlags{path: cmp.Or(configPath, getDefaultConfigPath())},
		CredentialPath: cmp.Or(credentialPath, os.Getenv(credentialVariable)),
	}
}

// AddFlags adds --config and --credential to command.
func (f *AccessFlags) AddFlags(command *cobra.Command) {
	f.configFlags.AddFlags(command)
	command.Flags().StringVar(&f.CredentialPath, "credential", os.Getenv(credentialVariable),
		"client credential `file` (environment: PACKLOG_CREDENTIAL; default: the admin credential in "+
			"credentials_directory)")
}

// LoadAccess returns the cluster and the credential, which is nil if the
// cluster has no TLS.
func (f *AccessFlags) LoadAccess() (*config.Cluster, *credentials.Client, error) {
	cluster, err := f.LoadCluster()
	if err == nil {
		err = f.checkDefaultCluster(cluster)
	}
	if err != nil {
		return nil, nil, err
	}
	credential, err := credentials.LoadClientForCluster(cluster, f.CredentialPath)
	return cluster, credential, err
}
