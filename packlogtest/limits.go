package packlogtest

import (
	"fmt"
	"maps"
	"slices"

	"github.com/palomar-seats/packlog"
)

// applyLimits validates application, and returns a copy whose DefaultLimits have the values of limits.
func applyLimits(application *packlog.Application, limits packlog.Limits) (*packlog.Application, error) {
	if err := application.Validate(); err != nil {
		return nil, err
	}
	limited := *application
	limited.DefaultLimits = maps.Clone(application.DefaultLimits)
	for key, value := range limits {
		if _, exists := limited.DefaultLimits[key]; !exists {
			return nil, fmt.Errorf("the key %q of Limits is not in Application.DefaultLimits, which has %v",
				key, slices.Sorted(maps.Keys(limited.DefaultLimits)))
		}
		limited.DefaultLimits[key] = value
	}
	return &limited, nil
}
