//go:build !race

package arraystore

// storeOrdered stores value after all earlier stores and before all later ones. On
// amd64 a plain store does that. A locked instruction would also wait for every
// earlier store that missed the CPU cache.
//
//go:noescape
func storeOrdered(address *uint64, value uint64)
