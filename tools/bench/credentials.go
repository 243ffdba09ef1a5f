package bench

import (
	"context"
	"fmt"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/logclient"
)

// createCredentials adds sales credentials to a local cluster with TLS, and waits until every gateway accepts them.
func (target *targetCluster) createCredentials(ctx context.Context, names []string) error {
	if target.local == nil || target.credentialPath == "" || len(names) == 0 {
		return nil
	}
	directory := target.local.Config.CredentialsDirectory
	for _, name := range names {
		if err := credentials.AddClient(directory, name, credentials.RoleSales); err != nil {
			return fmt.Errorf("clients.groups[].credential: %w", err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, agreementTimeout)
	defer cancel()
	for _, address := range target.addresses {
		// A registry with the last credential has the earlier ones too.
		config := logclient.Config{
			Addresses: []string{address}, CredentialFile: credentials.GetClientPath(directory, names[len(names)-1]),
			Application: target.local.GetClientConfig().Application, Transport: logclient.TransportTCP,
		}
		err := admin.RetryUntilSuccess(ctx, func() error {
			session, err := logclient.Connect(ctx, config)
			if err != nil {
				return err
			}
			return session.Shutdown(ctx)
		})
		if err != nil {
			return fmt.Errorf("connect to %s with %s: %w", address, config.CredentialFile, err)
		}
	}
	return nil
}
