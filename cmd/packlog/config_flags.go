package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
)

// defaultClusterDirectory is where init and dev write a cluster by default.
const defaultClusterDirectory = "packlog-data"

// configFlags selects the cluster file.
type configFlags struct {
	path      string
	overrides []string
}

func (f *configFlags) addFlags(command *cobra.Command) {
	defaultPath := cmp.Or(os.Getenv("PACKLOG_CONFIG"), filepath.Join(defaultClusterDirectory, config.FileName))
	command.Flags().StringVarP(&f.path, "config", "c", defaultPath, "cluster `file` (environment: PACKLOG_CONFIG)")
}

func (f *configFlags) addOverrideFlag(command *cobra.Command) {
	command.Flags().StringArrayVar(&f.overrides, "set", nil,
		"override a value of the cluster file, as `key=value`; repeatable")
}

func (f *configFlags) loadCluster() (*config.Cluster, error) {
	cluster, err := config.Load(f.path, f.overrides...)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; pass --config, or create a cluster with 'packlog init' or 'packlog dev'", err)
	}
	return cluster, err
}

// accessFlags selects the cluster file and the credential to present.
type accessFlags struct {
	configFlags
	credentialPath string
}

func (f *accessFlags) addFlags(command *cobra.Command) {
	f.configFlags.addFlags(command)
	command.Flags().StringVar(&f.credentialPath, "credential", os.Getenv("PACKLOG_CREDENTIAL"),
		"client credential `file` (environment: PACKLOG_CREDENTIAL; default: the admin credential in "+
			"credentials_directory)")
}

// loadAccess returns the cluster and the credential, which is nil if the
// cluster has no TLS.
func (f *accessFlags) loadAccess() (*config.Cluster, *credentials.Client, error) {
	cluster, err := f.loadCluster()
	if err != nil {
		return nil, nil, err
	}
	credential, err := credentials.LoadClientForCluster(cluster, f.credentialPath)
	return cluster, credential, err
}
