package credentials

import (
	"errors"
	"slices"
)

// SyncWith exchanges the signed changes of the registry with another node. It succeeds if n then has all changes of
// that node, which refuses those of an authority that it has removed.
func (n *Node) SyncWith(exchange ExchangeFunc) error {
	_, _, err := syncChanges(n, exchange)
	return err
}

// completedExchange is an exchange that has left neither side anything to send.
type completedExchange struct {
	offer        *changeOffer
	remoteDigest string
}

// PollPeer is SyncWith for repeated calls. While neither side has changed since the last one, it transfers no IDs and
// no changes, even if their digests differ because they trust different authorities.
func (n *Node) PollPeer(peerName string, exchange ExchangeFunc) error {
	current, hasFailed := completedExchange{offer: n.getOffer()}, false
	if value, isKnown := n.completedExchanges.Load(peerName); isKnown {
		if last := value.(completedExchange); last.offer == current.offer {
			response, err := exchange(ExchangeMessage{Digest: last.remoteDigest})
			if err != nil || response.Digest == last.remoteDigest {
				return err
			}
		}
	}
	n.completedExchanges.Delete(peerName)
	err := n.SyncWith(func(request ExchangeMessage) (ExchangeMessage, error) {
		response, err := exchange(request)
		current.remoteDigest, hasFailed = response.Digest, hasFailed || err != nil
		return response, err
	})
	if err == nil && !hasFailed && current.remoteDigest != current.offer.digest {
		n.completedExchanges.Store(peerName, current)
	}
	return err
}

// ServeExchange answers a request of SyncWith, after its changes have taken effect and have been stored.
func (n *Node) ServeExchange(request ExchangeMessage) (ExchangeMessage, error) {
	if err := receiveChanges(n, request.Changes); err != nil {
		return ExchangeMessage{}, err
	}
	state := n.state.Load()
	response := ExchangeMessage{
		Digest: state.offer.digest, Changes: state.offer.encodeChanges(request.IDs), Revision: state.registry.revision,
		TokenHashes: slices.DeleteFunc(request.TokenHashes, func(tokenHash string) bool {
			return state.principals[tokenHash] != nil
		}),
	}
	if request.Digest != response.Digest {
		response.IDs = state.offer.ids
	}
	if storeError := n.storeError.Load(); storeError != nil {
		response.StoreError = *storeError
	}
	return response, nil
}

func (n *Node) getOffer() *changeOffer { return n.state.Load().offer }

// addChanges enforces changes even if it cannot store them.
func (n *Node) addChanges(changes []*change) error {
	n.updateState(func(state *nodeState) bool {
		previous := state.registry
		state.registry = previous.withChanges(changes)
		return state.registry != previous
	})
	n.storeChanges()
	return nil
}

// storeChanges sets storeError unless one of the node's files has all changes.
func (n *Node) storeChanges() {
	n.storeMutex.Lock()
	defer n.storeMutex.Unlock()
	registry := n.state.Load().registry
	if registry == n.storedRegistry {
		return
	}
	var failures []error
	for _, store := range n.stores {
		failures = append(failures, store.storeChanges(registry.changes))
	}
	err := errors.Join(failures...)
	if err == nil {
		n.storedRegistry = registry
	}
	if err == nil || slices.Contains(failures, nil) {
		n.storeError.Store(nil)
	} else {
		n.storeError.Store(new(err.Error()))
	}
}
