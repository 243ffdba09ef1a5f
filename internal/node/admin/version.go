package admin

import "runtime/debug"

// Release is the version number of packlog in this build.
const Release = "0.7"

// GetVersion returns the module version that the Go toolchain derived from the
// Git tag and commit, or "(devel)" if it recorded none, as with go run.
func GetVersion() string {
	if info, exists := debug.ReadBuildInfo(); exists && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
