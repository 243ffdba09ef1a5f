package wire

import (
	"cmp"

	"github.com/zeebo/xxh3"
)

// ApplicationName is packlog.Application.Name. Files and messages that have none belong to DefaultApplication.
type ApplicationName string

// DefaultApplication is the only application of the releases up to 0.2.
const DefaultApplication = "ticketing"

// MaxApplicationNameSize bounds an ApplicationName in bytes.
const MaxApplicationNameSize = 32

// String returns the name, and DefaultApplication for an empty one.
func (n ApplicationName) String() string { return cmp.Or(string(n), DefaultApplication) }

// Normalize returns the encoded form, which is empty for DefaultApplication so that earlier builds accept it.
func (n ApplicationName) Normalize() ApplicationName {
	if n == DefaultApplication {
		return ""
	}
	return n
}

// ComputeHash returns the LinkHello.ConfigurationHash of the application's gateways.
func (n ApplicationName) ComputeHash() uint64 {
	if n.Normalize() == "" {
		return 0
	}
	return xxh3.HashString(string(n))
}
