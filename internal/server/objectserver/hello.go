package objectserver

import (
	"cmp"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// FaultHints supplies the fields of a clientwire.HelloReply by which a client adapts to a fault.
type FaultHints interface {
	GetSuspects() []cluster.NodeID
	GetRemoteLookupTime() time.Duration
}

func (s *Server) handleHello(request *transport.Request) {
	var hello clientwire.HelloRequest
	if !s.decodeRequest(request, &hello) {
		return
	}
	reply := clientwire.HelloReply{
		Node: s.config.Self, LogTime: s.config.Metadata.GetLogTime(),
		Prefix: request.Credential.Prefix, IsReadOnly: request.Credential.ReadOnly,
	}
	err := s.checkServing()
	if err != nil || reply.LogTime == 0 {
		request.Fail(cmp.Or(err, errNotServing))
		return
	}
	s.addRoutingHints(&reply, hello.HomesHash)
	reply.Nodes = s.getNewerNodeList(hello.KnownNodes)
	reply.ClusterVersion = s.config.Network.GetClusterVersion()
	request.Reply(&reply)
}

// getNewerNodeList returns nil unless the client should replace known.
func (s *Server) getNewerNodeList(known *clientwire.NodeList) *clientwire.NodeList {
	clusterMap := s.config.Cluster.GetMap()
	if known == nil || clusterMap.Version <= known.MapVersion {
		return nil
	}
	list := s.nodeList.Load()
	if list == nil || list.MapVersion != clusterMap.Version {
		list = clientwire.NewNodeList(clusterMap)
		s.nodeList.Store(list)
	}
	if list.Hash == known.Hash {
		return nil
	}
	return list
}

// addRoutingHints sets the fields of reply by which a client chooses among the site's nodes.
func (s *Server) addRoutingHints(reply *clientwire.HelloReply, knownHomesHash uint64) {
	clusterMap := s.config.Cluster.GetMap()
	self := clusterMap.GetNode(s.config.Self)
	if self == nil {
		return
	}
	reply.IsReserved, reply.Weight = clusterMap.IsReservedVoter(self), self.Weight
	if hints := s.config.FaultHints; hints != nil {
		reply.IsVoter = slices.Contains(clusterMap.Voters, self.ID)
		reply.Suspects, reply.RemoteLookupTime = hints.GetSuspects(), hints.GetRemoteLookupTime()
	}
	homes := s.homes.GetHomes(clusterMap, self.Site)
	if homes.AreExecutors {
		if clusterMap.IsActive(self.ID) {
			for _, executors := range clusterMap.Partitions {
				reply.LocalPartitions = append(reply.LocalPartitions, slices.Contains(executors, self.ID))
			}
		}
		return
	}
	reply.IsReserved = reply.IsReserved || self.Metadata && len(homes.Groups) > 1
	reply.HomesHash = homes.Hash
	if homes.Hash != knownHomesHash {
		reply.Homes = homes.GetAddressHashes()
	}
}
