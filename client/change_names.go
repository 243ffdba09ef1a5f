package client

import (
	"cmp"
	"slices"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/logclient"
	"github.com/palomar-seats/packlog/reservation"
)

// UnknownName replaces a name of a Change that the cluster no longer has.
const UnknownName = "?"

var publicAllocationName = reservation.PublicAllocation.String()

// nameCache has the names that one subscription has fetched, by eventview.MakeNameKey. A name never changes.
type nameCache map[uint64]string

// NewNameResolver returns a function that sets the Credential, Allocation and PriceLevel of one history's changes.
func NewNameResolver() logclient.NameResolver[Change] { return nameCache{}.resolveNames }

// resolveNames is a logclient.NameResolver.
func (c nameCache) resolveNames(changes []Change, fetchNames func(keys []uint64) ([]string, error)) error {
	missingKeys := c.setNames(changes)
	if len(missingKeys) == 0 {
		return nil
	}
	slices.Sort(missingKeys)
	missingKeys = slices.Compact(missingKeys)
	names, err := fetchNames(missingKeys)
	for index, name := range names {
		if name != "" {
			c[missingKeys[index]] = name
		}
	}
	c.setNames(changes)
	return err
}

func (c nameCache) setNames(changes []Change) (missingKeys []uint64) {
	var lastKeys [eventview.NameKindCount]uint64
	var names [eventview.NameKindCount]string
	for index := range changes {
		change := &changes[index]
		for kind, key := range change.names.ListKeys(change.Event.Show) {
			if key == lastKeys[kind] {
				continue
			}
			if lastKeys[kind], names[kind] = key, c[key]; key != 0 && names[kind] == "" {
				names[kind], missingKeys = UnknownName, append(missingKeys, key)
			}
		}
		change.Credential, change.PriceLevel = names[eventview.NameCredential], names[eventview.NamePriceLevel]
		change.Allocation = ""
		if change.names.HasClass() {
			change.Allocation = cmp.Or(names[eventview.NameAllocation], publicAllocationName)
		}
	}
	return missingKeys
}
