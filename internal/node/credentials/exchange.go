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

// isCoveredBy reports whether each content of o is in one of the changes with these IDs.
func (o *changeOffer) isCoveredBy(ids []string) bool {
	isCovered := map[string]bool{}
	for _, id := range ids {
		if c := o.registry.changesByID[id]; c != nil {
			isCovered[c.contentID] = true
		}
	}
	return !slices.ContainsFunc(o.ids, func(id string) bool { return !isCovered[o.registry.changesByID[id].contentID] })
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

// syncChanges runs an exchange between parties that may trust different authorities. It succeeds if party then has
// every content that the other one offers. sendErr says that the other one has not taken all changes of party.
func syncChanges(party exchangeParty, exchange ExchangeFunc) (response ExchangeMessage, sendErr, err error) {
	unverifiable := map[string]*change{}
	exchange = omitUnverifiableChanges(party, exchange, unverifiable)
	hasSentChanges := false
	response, err = runExchange(party, func(request ExchangeMessage) (ExchangeMessage, error) {
		hasSentChanges = len(request.Changes) > 0
		return exchange(request)
	}, false)
	if err != nil && hasSentChanges {
		sendErr = err
		response, err = runExchange(party, exchange, true)
	}
	if err != nil || len(unverifiable) == 0 {
		return response, sendErr, err
	}
	offer, isVerified := party.getOffer(), map[string]bool{}
	for _, id := range offer.ids {
		isVerified[offer.registry.changesByID[id].contentID] = true
	}
	var remainingLines [][]byte
	for _, c := range unverifiable {
		if !isVerified[c.contentID] {
			remainingLines = append(remainingLines, c.line)
		}
	}
	return response, sendErr, receiveChanges(party, remainingLines)
}

// omitUnverifiableChanges moves the changes of an unknown authority from the responses to unverifiable. During the
// replacement of an authority, another node may have the same content with both signatures.
func omitUnverifiableChanges(party exchangeParty, exchange ExchangeFunc, unverifiable map[string]*change) ExchangeFunc {
	return func(request ExchangeMessage) (ExchangeMessage, error) {
		response, err := exchange(request)
		signers := party.getOffer().signers
		response.Changes = slices.DeleteFunc(response.Changes, func(line []byte) bool {
			c, err := parseChange(line)
			if err != nil || signers[c.signer] != nil {
				return false
			}
			unverifiable[c.id] = c
			return true
		})
		isUnverifiable := func(id string) bool { return unverifiable[id] != nil }
		response.IDs = slices.DeleteFunc(slices.Clone(response.IDs), isUnverifiable)
		return response, err
	}
}
