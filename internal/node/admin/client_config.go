package admin

import (
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/logclient"
)

// NewClientConfig returns the settings with which a client sends requests to cluster. credential is nil without TLS.
func NewClientConfig(cluster *config.Cluster, credential *credentials.Client) logclient.Config {
	return logclient.Config{
		Application: cluster.Application.String(), ClusterID: cluster.ClusterID,
		MinHistoryID: cluster.GetRecoveredHistoryID(),
		Addresses:    cluster.GetClientAddresses(), TLSConfig: credential.NewTLSConfig(), Token: credential.GetToken(),
	}
}

// NewSubscribeConfig is NewClientConfig for the change feed.
func NewSubscribeConfig(cluster *config.Cluster, credential *credentials.Client) logclient.SubscribeConfig {
	settings := logclient.SubscribeConfig{
		Application: cluster.Application.String(), ClusterID: cluster.ClusterID,
		MinHistoryID: cluster.GetRecoveredHistoryID(),
		TLSConfig:    credential.NewTLSConfig(), Token: credential.GetToken(),
	}
	for _, node := range cluster.IterateReplicas {
		settings.AdminAddresses = append(settings.AdminAddresses, node.AdminAddress)
	}
	return settings
}
