package credentials

import (
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// refreshClients is refreshTrustFiles with the stored registry.
func refreshClients(directory string) error {
	registry, _, err := loadMergedRegistry(directory)
	if err == nil {
		_, err = refreshTrustFiles(directory, registry, nil)
	}
	return err
}

// refreshTrustFiles copies the authorities and the revoked certificates into the client credentials, and updates
// servers.crt and authority.crt. It skips the credentials that were moved out of the directory.
func refreshTrustFiles(
	directory string, registry *mergedRegistry, serverCertificates []byte,
) (hasChangedClients bool, err error) {
	authority, err := readAuthorities(directory)
	if err != nil {
		return false, err
	}
	expected := Client{Authority: string(authority)}
	expected.addRevocations(registry.revokedCertificates)
	var writers errgroup.Group
	var hasChanged atomic.Bool
	writers.SetLimit(fileWriterCount)
	for _, entry := range registry.credentials {
		writers.Go(func() error {
			path := GetClientPath(directory, entry.Name)
			client, err := LoadClient(path)
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			if err != nil || client.Authority == expected.Authority &&
				slices.Equal(client.RevokedCertificates, expected.RevokedCertificates) &&
				slices.Equal(client.RevokedRanges, expected.RevokedRanges) {
				return err
			}
			hasChanged.Store(true)
			client.Authority = expected.Authority
			client.RevokedCertificates, client.RevokedRanges = expected.RevokedCertificates, expected.RevokedRanges
			return client.save(path)
		})
	}
	err = errors.Join(writers.Wait(), updateServerCertificates(directory, serverCertificates...),
		excludeRevokedRanges(directory, registry.revokedCertificates))
	return hasChanged.Load(), err
}

// RefreshTrustFiles makes the client credentials and servers.crt refuse each revoked certificate of the registry.
func (e *Editor) RefreshTrustFiles() (hasChangedClients bool, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	registry := e.offer.registry
	if hasChangedClients, err = refreshTrustFiles(e.directory, registry, e.serverCertificates); err == nil {
		e.refreshedRevocations = registry.revokedCertificates
	}
	return hasChangedClients, err
}

// HasOutdatedTrustFiles reports whether the registry has gained a revoked certificate since RefreshTrustFiles.
func (e *Editor) HasOutdatedTrustFiles() bool {
	return !slices.Equal(e.getOffer().registry.revokedCertificates, e.refreshedRevocations)
}
