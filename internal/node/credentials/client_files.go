package credentials

import (
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
)

// maxSyncedFileCount is the largest number of new credential files that are synced one by one.
const maxSyncedFileCount = 256

// saveNewClients durably writes credentials that no registry has yet, so a partial file does no harm.
func saveNewClients(directory string, clients []*Client) error {
	if len(clients) <= maxSyncedFileCount {
		var writers errgroup.Group
		for _, client := range clients {
			writers.Go(func() error { return client.save(GetClientPath(directory, client.Name)) })
		}
		return writers.Wait()
	}
	clientDirectory := filepath.Dir(GetClientPath(directory, ""))
	if err := os.MkdirAll(clientDirectory, 0o700); err != nil {
		return err
	}
	for _, client := range clients {
		content, err := client.encode()
		if err == nil {
			err = os.WriteFile(GetClientPath(directory, client.Name), content, secretFileMode)
		}
		if err != nil {
			return err
		}
	}
	return syncFileSystem(clientDirectory)
}
