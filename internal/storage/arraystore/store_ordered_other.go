//go:build !amd64 || race

package arraystore

import "sync/atomic"

// storeOrdered stores value after all earlier stores and before all later ones.
// The race detector needs this version too, because it does not see assembly.
func storeOrdered(address *uint64, value uint64) {
	atomic.StoreUint64(address, value)
	atomic.LoadUint64(address) // Later stores cannot pass this load, which cannot pass the store.
}
