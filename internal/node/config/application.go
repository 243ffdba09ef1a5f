package config

import (
	"fmt"
	"maps"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// SeatCountKey is the key under which an application gets Limits.MaxSeatCount.
const SeatCountKey = "max_seat_count"

// SetApplication makes c the configuration of a new cluster of an application.
func (c *Cluster) SetApplication(name string, defaultLimits map[string]int64) {
	c.Application = wire.ApplicationName(name).Normalize()
	c.Limits.Application = maps.Clone(defaultLimits)
	if c.Application != "" {
		c.Limits.MaxSeatCount = 0
	}
}

// CheckApplication returns an error unless c describes a cluster of the application with these values.
func (c *Cluster) CheckApplication(name string, defaultLimits map[string]int64) error {
	if c.Application.String() != name {
		return fmt.Errorf("the cluster file is for application %q, expected %q", c.Application, name)
	}
	for key := range c.Limits.Application {
		if _, exists := defaultLimits[key]; !exists {
			return fmt.Errorf("limits.application.%s is unknown: application %q has the limits %q",
				key, name, slices.Sorted(maps.Keys(defaultLimits)))
		}
	}
	return nil
}

// GetApplicationLimits returns the limits that the application's state machine gets.
func (l Limits) GetApplicationLimits(defaultLimits map[string]int64) map[string]int64 {
	limits := map[string]int64{}
	maps.Copy(limits, defaultLimits)
	maps.Copy(limits, l.Application)
	if l.MaxSeatCount != 0 {
		limits[SeatCountKey] = int64(l.MaxSeatCount)
	}
	return limits
}

// ComputeConfigurationHash returns the hash of the application's name and the limits.
func (c *Cluster) ComputeConfigurationHash() uint64 {
	return c.Limits.ComputeHash() + c.Application.ComputeHash()
}
