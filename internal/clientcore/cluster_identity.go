package clientcore

import "slices"

// ClusterIdentity recognizes the cluster of a client in another process, without a request.
type ClusterIdentity struct{ AuthorityIDs, Addresses []string }

// GetClusterIdentity returns the authorities that c trusts and the addresses of the nodes that it knows.
func GetClusterIdentity(c *Client) ClusterIdentity {
	identity := ClusterIdentity{AuthorityIDs: c.identity.GetAuthorityIDs()}
	for _, node := range c.GetNodes() {
		identity.Addresses = append(identity.Addresses, node.Address)
	}
	return identity
}

// Matches reports whether the two share an authority or an address. A cluster can replace all of either.
func (i ClusterIdentity) Matches(other ClusterIdentity) bool {
	return hasCommonElement(i.AuthorityIDs, other.AuthorityIDs) || hasCommonElement(i.Addresses, other.Addresses)
}

func hasCommonElement(first, second []string) bool {
	return slices.ContainsFunc(first, func(element string) bool { return slices.Contains(second, element) })
}
