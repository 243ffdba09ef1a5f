package eventlog

import (
	"slices"

	"github.com/palomar-seats/packlog/logclient"
)

// nameCache has the names that one subscription has fetched, by Result.CredentialNumber. A name never changes.
type nameCache map[uint64]string

// NewNameResolver returns a function that sets the Credential of one log's entries.
func NewNameResolver() logclient.NameResolver[Entry] { return nameCache{}.resolveNames }

func (c nameCache) resolveNames(entries []Entry, fetchNames func(numbers []uint64) ([]string, error)) error {
	missingNumbers := c.setNames(entries)
	if len(missingNumbers) == 0 {
		return nil
	}
	slices.Sort(missingNumbers)
	missingNumbers = slices.Compact(missingNumbers)
	names, err := fetchNames(missingNumbers)
	for index, name := range names {
		c[missingNumbers[index]] = name
	}
	c.setNames(entries)
	return err
}

func (c nameCache) setNames(entries []Entry) (missingNumbers []uint64) {
	lastNumber, name := uint64(0), ""
	for index := range entries {
		if number := uint64(entries[index].credentialNumber); number != lastNumber {
			if lastNumber, name = number, c[number]; number != 0 && name == "" {
				missingNumbers = append(missingNumbers, number)
			}
		}
		entries[index].Credential = name
	}
	return missingNumbers
}
