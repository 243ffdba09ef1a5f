package admin

import "runtime/debug"

// GetVersion returns the module version that the Go toolchain derived from the
// Git tag and commit, or "(devel)" if it recorded none, as with go run.
func GetVersion() string {
	if info, exists := debug.ReadBuildInfo(); exists && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
