package credentials

import (
	"cmp"
	"errors"
	"slices"
	"strings"
)

// maxExchangeSize is the size from which an ExchangeMessage takes no further change.
const maxExchangeSize = 1 << 20

// ExchangeMessage is a request or a response of the protocol that gives two parties the union of their changes.
type ExchangeMessage struct {
	// Digest identifies the sender's set of changes.
	Digest  string   `json:"digest"`
	Changes [][]byte `json:"changes,omitempty"`
	// IDs has the changes that a request asks for. In a response to another Digest, it has all of the sender's.
	IDs []string `json:"ids,omitempty"`
	// TokenHashes has the credentials that a request asks about. A response has those that the node lacks.
	TokenHashes []string `json:"token_hashes,omitempty"`
	// Revision and StoreError are set in a response. With StoreError, the node has changes only in memory.
	Revision   uint64 `json:"revision,omitempty"`
	StoreError string `json:"store_error,omitempty"`
}

// ExchangeFunc sends a request to Node.ServeExchange of another process.
type ExchangeFunc func(request ExchangeMessage) (ExchangeMessage, error)

// exchangeParty is a Node or an Editor.
type exchangeParty interface {
	getOffer() *changeOffer
	addChanges(changes []*change) error
}

// changeOffer has the changes of a registry that a trusted authority has signed. Those of a removed authority stay in
// effect, but no peer could verify them.
type changeOffer struct {
	registry *mergedRegistry
	signers  signerSet
	ids      []string
	digest   string
}

func newChangeOffer(registry *mergedRegistry, signers signerSet) *changeOffer {
	offer := &changeOffer{registry: registry, signers: signers}
	// The newest change goes first, so a credential never arrives before its revocation or its restriction.
	for _, c := range slices.Backward(signers.selectTrustedChanges(registry.changes)) {
		offer.ids = append(offer.ids, c.id)
	}
	offer.digest = computeFingerprint([]byte(strings.Join(offer.ids, "")))
	return offer
}

// encodeChanges returns a prefix of the known changes with these IDs.
func (o *changeOffer) encodeChanges(ids []string) (lines [][]byte) {
	size := 0
	for _, id := range ids {
		if c := o.registry.changesByID[id]; c != nil && size < maxExchangeSize {
			lines, size = append(lines, c.line), size+len(c.line)
		}
	}
	return lines
}

// receiveChanges adds each valid change of lines, and returns the first error.
func receiveChanges(party exchangeParty, lines [][]byte) (firstErr error) {
	var changes []*change
	for _, line := range lines {
		c, err := parseChange(line)
		if err == nil {
			err = party.getOffer().signers.verifyChange(c)
		}
		if firstErr = cmp.Or(firstErr, err); err == nil {
			changes = append(changes, c)
		}
	}
	if len(changes) == 0 {
		return firstErr
	}
	return cmp.Or(party.addChanges(changes), firstErr)
}

// runExchange sends requests until neither side lacks a change of the other, and returns the last response.
// With isFetchOnly it sends no change.
func runExchange(party exchangeParty, exchange ExchangeFunc, isFetchOnly bool) (ExchangeMessage, error) {
	for request := (ExchangeMessage{Digest: party.getOffer().digest}); ; {
		response, err := exchange(request)
		if err == nil {
			err = receiveChanges(party, response.Changes)
		}
		offer := party.getOffer()
		if err != nil || response.Digest == request.Digest || response.Digest == offer.digest {
			return response, err
		}
		next, remoteIDs := ExchangeMessage{Digest: offer.digest}, map[string]bool{}
		for _, id := range response.IDs {
			if remoteIDs[id] = true; offer.registry.changesByID[id] == nil {
				next.IDs = append(next.IDs, id)
			}
		}
		isRemote := func(id string) bool { return remoteIDs[id] }
		if !isFetchOnly {
			next.Changes = offer.encodeChanges(slices.DeleteFunc(slices.Clone(offer.ids), isRemote))
		}
		switch {
		case len(next.IDs) == 0 && len(next.Changes) == 0:
			return response, nil
		case slices.Equal(next.IDs, request.IDs) && slices.EqualFunc(next.Changes, request.Changes, slices.Equal):
			return response, errors.New("the exchange of the registry's changes makes no progress")
		}
		request = next
	}
}
