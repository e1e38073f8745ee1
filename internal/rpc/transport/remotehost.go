package transport

import "net"

// GetRemoteHost returns the IP address of a caller, or "" for a one-way message and for the node's own call.
func (r *Request) GetRemoteHost() string {
	// An accepted connection gets its socket once, before its first request.
	if c, isRemote := r.replier.(*connection); isRemote {
		if address, isTCP := c.socket.RemoteAddr().(*net.TCPAddr); isTCP {
			return address.IP.String()
		}
	}
	return ""
}
