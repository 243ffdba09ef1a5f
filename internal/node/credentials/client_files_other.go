//go:build !linux

package credentials

import "fmt"

func syncFileSystem(string) error {
	return fmt.Errorf("only Linux can add more than %d credentials at once", maxSyncedFileCount)
}
