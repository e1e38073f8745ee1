package transport

import (
	"encoding/binary"
	"fmt"
	"slices"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/rpc/security"
)

// getProtocolNames returns the names that ALPN negotiates, newest first.
func getProtocolNames() (names []string) {
	for version := protocol.Newest; version >= protocol.Oldest; version-- {
		names = append(names, fmt.Sprint("tierstore/", version))
	}
	return names
}

// appendFrames appends a frame for each of versions, or none if one is too large.
// A connection has several versions only until its handshake ends.
func appendFrames(buffer []byte, header frameHeader, message codec.Message, versions protocol.Range) ([]byte, error) {
	extended := buffer
	for version := versions.Oldest; version <= versions.Newest; version++ {
		var err error
		extended, err = appendFrame(extended, header, message, version)
		if err != nil {
			return buffer, err
		}
	}
	return extended, nil
}

// selectFrames reduces results of appendFrames, in place, to the frames of version selected.
func selectFrames(data []byte, versions protocol.Range, selected protocol.Version) []byte {
	kept := data[:0]
	for len(data) > 0 {
		for version := versions.Oldest; version <= versions.Newest; version++ {
			size := headerBytes + binary.LittleEndian.Uint32(data)
			if version == selected {
				kept = append(kept, data[:size]...)
			}
			data = data[size:]
		}
	}
	return kept
}

// selectVersion applies the result of the handshake to the queued frames. The caller holds c.mutex.
func (c *connection) selectVersion(selected protocol.Version) {
	for _, buffer := range slices.Concat(c.pending, c.delayed) {
		previousBytes := len(buffer.data)
		buffer.data = selectFrames(buffer.data, c.versions, selected)
		c.queuedBytes.Add(int64(len(buffer.data) - previousBytes))
	}
	c.versions = protocol.Range{Oldest: selected, Newest: selected}
}

// GetClusterVersion returns the highest cluster version that the node has from its map, from a
// handshake or from RaiseClusterVersion. It is zero until then, and may exceed protocol.Newest.
func (n *Network) GetClusterVersion() protocol.Version {
	version := protocol.Version(n.clusterVersion.Load())
	if source := n.mapSource.Load(); source != nil {
		version = max(version, (*source).GetMap().GetClusterVersion())
	}
	return version
}

// RaiseClusterVersion records that the cluster has committed version.
func (n *Network) RaiseClusterVersion(version protocol.Version) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.clusterVersion.Store(max(n.clusterVersion.Load(), uint32(version)))
}

// checkPeerVersion refuses a connection between nodes unless both support the cluster version,
// in which relayed bytes are encoded. A client needs only a common protocol version.
func (n *Network) checkPeerVersion(remote *security.Credential, negotiated protocol.Version) error {
	clusterVersion := n.GetClusterVersion()
	if remote.Node == 0 || clusterVersion == 0 {
		return nil
	}
	if negotiated < clusterVersion {
		return fmt.Errorf("connection with node %s has protocol version %d, and the cluster version is %d",
			remote.Name, negotiated, clusterVersion)
	}
	return protocol.GetSupported().CheckClusterVersion(clusterVersion)
}
