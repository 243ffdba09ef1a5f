package credentials

// HasCredential reports whether a client credential called name is neither revoked nor expired.
func (n *Node) HasCredential(name string) bool {
	if n == nil {
		return false
	}
	for _, principal := range n.state.Load().principals {
		if principal.Name == name {
			return n.IsValid(*principal)
		}
	}
	return false
}
