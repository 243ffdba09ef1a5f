package server

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/ticketing"
)

func changeLogFiles(directory string, changeFile func(path string) error) error {
	paths, err := filepath.Glob(filepath.Join(directory, "log-*"))
	for _, path := range paths {
		err = errors.Join(err, changeFile(path))
	}
	return err
}

func TestReplicaExitsWithoutItsLogFile(t *testing.T) {
	for name, injectFault := range map[string]func(directory string) error{
		"moved directory": func(directory string) error { return os.Rename(directory, directory+".moved") },
		"deleted files":   func(directory string) error { return changeLogFiles(directory, os.Remove) },
		"replaced files": func(directory string) error {
			return changeLogFiles(directory, func(path string) error {
				return errors.Join(os.WriteFile(directory+".copy", nil, 0o600), os.Rename(directory+".copy", path))
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newLoopbackCluster(t)
			ctx, stop := context.WithTimeout(t.Context(), gatewayTestTimeout)
			defer stop()
			result := make(chan error, 1)
			go func() {
				result <- RunReplica(ctx, ReplicaOptions{ProcessOptions: ProcessOptions{
					Application: ticketing.NewApplication(), Cluster: cluster, Logger: slog.New(slog.DiscardHandler),
				}})
			}()
			client := admin.NewClient(cluster, nil)
			defer client.Close()
			require.NoError(t, admin.RetryUntilSuccess(ctx, func() error {
				return client.Call(ctx, config.NewReplicaID(0), http.MethodGet, "/metrics", nil)
			}))
			require.NoError(t, injectFault(cluster.GetDataDirectory(0)))
			err := <-result
			require.NoError(t, DeleteWatermark(cluster, 0))
			require.ErrorText(t, err, "while it was in use")
		})
	}
}
