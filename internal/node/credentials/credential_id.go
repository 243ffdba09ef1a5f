package credentials

import (
	"cmp"
	"fmt"
	"strconv"
	"sync"
)

// computeID returns the first 32 bits of a hexadecimal hash, or 1 in place of 0.
func computeID(hash string) uint32 {
	id, _ := strconv.ParseUint(hash[:8], 16, 32) // No token matches a hash that is not hexadecimal.
	return max(uint32(id), 1)
}

func (c *mergedCredential) getID() uint32 {
	return cmp.Or(c.assignedID, c.separatedID, computeID(c.TokenHash))
}

// getSessionOwnerID omits the sessions of earlier tokens from the count of c, since their clients cannot close them.
func (c *mergedCredential) getSessionOwnerID() uint32 {
	if c.replacesToken {
		return computeID(c.TokenHash)
	}
	return c.getID()
}

// markReplacingTokens runs while r.credentials includes the revoked ones.
func (r *mergedRegistry) markReplacingTokens() {
	revokedIDs := map[uint32]bool{}
	for tokenHash := range r.revokedTokenHashes {
		revokedIDs[computeID(tokenHash)] = true
	}
	for _, c := range r.credentials {
		if r.revokedTokenHashes[c.TokenHash] {
			revokedIDs[c.getID()] = true
		}
	}
	for index := range r.credentials {
		c := &r.credentials[index]
		c.replacesToken = c.assignedID != 0 && revokedIDs[c.assignedID]
	}
}

// separateUnsignedIDs gives each credential of version 0.4 whose ID another of them has an ID that is derived from its
// name. That version drew its tokens without regard to their IDs.
func (r *mergedRegistry) separateUnsignedIDs() {
	counts := map[uint32]int{}
	for _, c := range r.credentials {
		if c.change == nil {
			counts[c.getID()]++
		}
	}
	getAllocator := sync.OnceValue(func() *idAllocator { return newIDAllocator(r) })
	for index := range r.credentials {
		if c := &r.credentials[index]; c.change == nil && counts[c.getID()] > 1 {
			c.separatedID = getAllocator().findStableID(c.Name)
			getAllocator().recordID(c.separatedID, c.Name)
		}
	}
}

// idAllocator knows the IDs of all present and revoked credentials.
type idAllocator struct {
	// namesByID has "" for an ID with several names or an unknown one.
	namesByID map[uint32]string
	lastIDs   map[string]uint32
}

func newIDAllocator(registry *mergedRegistry) *idAllocator {
	a := &idAllocator{namesByID: map[uint32]string{}, lastIDs: map[string]uint32{}}
	for _, c := range registry.changes {
		for index := range c.Credentials {
			a.recordID(c.Credentials[index].GetID(), c.Credentials[index].Name)
		}
	}
	for _, c := range registry.credentials {
		a.recordID(c.getID(), c.Name)
	}
	for tokenHash := range registry.revokedTokenHashes {
		a.reserveTokenID(tokenHash)
	}
	for _, c := range registry.credentials {
		a.reserveTokenID(c.TokenHash)
	}
	return a
}

// reserveTokenID keeps other credentials from the ID of a token, which may own sessions.
func (a *idAllocator) reserveTokenID(tokenHash string) {
	if id := computeID(tokenHash); !a.isUsed(id) {
		a.namesByID[id] = ""
	}
}

func (a *idAllocator) isUsed(id uint32) bool {
	_, exists := a.namesByID[id]
	return exists
}

func (a *idAllocator) recordID(id uint32, name string) {
	if a.lastIDs[name] = id; a.isUsed(id) && a.namesByID[id] != name {
		name = ""
	}
	a.namesByID[id] = name
}

// findStableID returns the last ID of name, or else one that a restored cluster derives from name again.
func (a *idAllocator) findStableID(name string) uint32 {
	if id := a.lastIDs[name]; a.namesByID[id] == name {
		return id
	}
	for attempt := 0; ; attempt++ {
		if id := computeID(hashToken(fmt.Appendf(nil, "%s %d", name, attempt))); !a.isUsed(id) {
			return id
		}
	}
}

// findSharedIDs returns the IDs of several names, which two operators have assigned concurrently.
func (r *mergedRegistry) findSharedIDs() map[uint32]bool {
	namesByID, sharedIDs := make(map[uint32]string, len(r.credentials)), map[uint32]bool{}
	for _, c := range r.credentials {
		id := c.getID()
		if name, exists := namesByID[id]; exists && name != c.Name {
			sharedIDs[id] = true
		}
		namesByID[id] = c.Name
	}
	return sharedIDs
}

// hasSharedID reports whether nodes refuse c. An unsigned credential keeps the rights that version 0.4 gave it.
func (c *mergedCredential) hasSharedID(sharedIDs map[uint32]bool) bool {
	return c.change != nil && sharedIDs[c.getID()]
}

// ListNamesWithSharedID returns the credentials that nodes refuse because another one has the same ID.
func (e *Editor) ListNamesWithSharedID() (names []string) {
	sharedIDs := e.offer.registry.findSharedIDs()
	for _, c := range e.offer.registry.credentials {
		if c.hasSharedID(sharedIDs) {
			names = append(names, c.Name)
		}
	}
	return names
}
