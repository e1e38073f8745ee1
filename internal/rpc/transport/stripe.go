package transport

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
)

// A TCP connection carries one send buffer per round trip: with Linux's defaults, under
// 100 MB/s across 40 ms. So a faster log is striped over more connections. The first piece of
// each message stays on ClassLog, which keeps the order. See journal/ordering-voters.md.
const (
	maxStripeCount = 4
	// stripeRate is the bytes per second for which one more connection is used.
	stripeRate = 32 << 20
	// rateWindow is the period over which that rate is measured.
	rateWindow    = 250 * time.Millisecond
	minPieceBytes = 32 << 10
	// pieceTimeout is the wait after which a piece, and its message, count as lost.
	pieceTimeout = time.Second
)

// piece is part Index of the Count parts of a message for Method.
type piece struct {
	// Session is random for each sender, and Sequence counts its striped messages.
	Session, Sequence uint64
	Index, Count      uint8
	Method            Method
	Data              []byte
}

// Code implements codec.Message.
func (p *piece) Code(c *codec.Coder) {
	codec.Fixed64(c, &p.Session)
	codec.Uint(c, &p.Sequence)
	codec.Uint(c, &p.Index)
	codec.Uint(c, &p.Count)
	codec.Uint(c, &p.Method)
	codec.Remainder(c, &p.Data)
	if c.IsDecoding() && (p.Index >= maxStripeCount || p.Count > maxStripeCount) {
		c.Fail("piece index or count is out of range")
	}
}

func (p *piece) estimateSize() int {
	const maxFieldBytes = 32
	return maxFieldBytes + len(p.Data)
}

// Encoded is a message that is encoded already.
type Encoded []byte

// Code implements codec.Message.
func (e *Encoded) Code(c *codec.Coder) { codec.Remainder(c, (*[]byte)(e)) }

func (e *Encoded) estimateSize() int { return len(*e) }

// stripedLink is the state of the striped messages to and from one node.
type stripedLink struct {
	// sendMutex gives every connection the pieces in one order, and guards the next fields.
	sendMutex         sync.Mutex
	session, sequence uint64
	windowStart       time.Duration
	windowBytes       int
	// rate is the bytes per second of the previous window.
	rate int

	// stripes holds the received pieces by index. The first is unused.
	stripes [maxStripeCount]pieceQueue
}

func (n *Network) getStripedLink(id cluster.NodeID) *stripedLink {
	stored, found := n.stripedLinks.Load(id)
	if !found {
		created := &stripedLink{session: rand.Uint64()}
		for index := range created.stripes {
			created.stripes[index].arrivals = make(chan struct{}, 1)
		}
		stored, _ = n.stripedLinks.LoadOrStore(id, created)
	}
	link, _ := stored.(*stripedLink)
	return link
}

func getStripeClass(index int) TrafficClass { return classFirstStripe + TrafficClass(index-1) }

// SendStriped is Send on ClassLog, with as many connections as the recent rate to another site needs.
func (n *Network) SendStriped(to cluster.NodeID, method Method, message *Encoded) bool {
	peer := n.findPeer(to, ClassLog)
	if peer == nil || peer.site == n.self.Site || len(*message) < 2*minPieceBytes {
		return n.Send(to, ClassLog, method, message)
	}
	link := n.getStripedLink(to)
	link.sendMutex.Lock()
	defer link.sendMutex.Unlock()
	n.measureRate(to, link, len(*message))
	count := 1
	for count < min(1+link.rate/stripeRate, len(*message)/minPieceBytes, maxStripeCount) &&
		!n.IsDown(to, getStripeClass(count)) {
		count++
	}
	if count == 1 {
		return peer.Send(method, message)
	}
	link.sequence++
	next := piece{Session: link.session, Sequence: link.sequence, Count: uint8(count), Method: method}
	for index := count - 1; index > 0; index-- {
		next.Index, next.Data = uint8(index), (*message)[len(*message)*index/count:len(*message)*(index+1)/count]
		if !n.Send(to, getStripeClass(index), methodPiece, &next) {
			return peer.Send(method, message)
		}
	}
	next.Index, next.Data = 0, (*message)[:len(*message)/count]
	return peer.Send(methodPiece, &next)
}

// measureRate also dials the next connection before it is needed, so that no message waits for a handshake.
func (n *Network) measureRate(to cluster.NodeID, link *stripedLink, byteCount int) {
	now := clock.GetUptime()
	link.windowBytes += byteCount
	if now-link.windowStart < rateWindow {
		return
	}
	link.rate = int(float64(link.windowBytes) / (now - link.windowStart).Seconds())
	link.windowStart, link.windowBytes = now, 0
	for index := 1; index < maxStripeCount && 2*link.rate >= index*stripeRate; index++ {
		if peer := n.getPeer(to, getStripeClass(index)); peer != nil {
			// A peer that is down is being dialled already.
			_, _ = peer.getConnection()
		}
	}
}

// handlePiece blocks ClassLog's reader until a message is whole, because later ones must not pass it.
func (n *Network) handlePiece(request *Request) {
	var received piece
	err := codec.Decode(request.Payload, &received)
	if err != nil {
		n.config.Logger.Error("dropping a malformed piece", "from", request.From, "error", err)
		return
	}
	link := n.getStripedLink(request.From)
	if received.Index > 0 {
		link.stripes[received.Index].addPiece(received)
		return
	}
	parts := [][]byte{received.Data}
	for index := 1; index < int(received.Count); index++ {
		data, found := link.stripes[index].awaitPiece(&received)
		if !found {
			return
		}
		parts = append(parts, data)
	}
	whole := &Request{Payload: slices.Concat(parts...), Credential: request.Credential}
	n.dispatch(n.handlers[received.Method].Load(), frameHeader{kind: frameOneWay, method: received.Method}, whole, nil)
}

// pieceQueue holds the pieces from one connection whose first pieces have not arrived.
type pieceQueue struct {
	arrivals chan struct{}

	mutex     sync.Mutex
	pieces    []piece
	byteCount int
	// isSilent says that nothing has arrived since a timeout, so no further message waits.
	isSilent bool
}

func (q *pieceQueue) addPiece(added piece) {
	q.mutex.Lock()
	q.pieces, q.byteCount, q.isSilent = append(q.pieces, added), q.byteCount+len(added.Data), false
	for q.byteCount > maxQueuedBytes {
		q.dropPieces(1)
	}
	q.mutex.Unlock()
	select {
	case q.arrivals <- struct{}{}:
	default:
	}
}

func (q *pieceQueue) dropPieces(count int) {
	for _, dropped := range q.pieces[:count] {
		q.byteCount -= len(dropped.Data)
	}
	q.pieces = slices.Delete(q.pieces, 0, count)
}

// takePiece removes the piece of first's message, and those before it, whose messages are lost.
func (q *pieceQueue) takePiece(first *piece, hasTimedOut bool) (data []byte, found, mayArrive bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index, queued := range q.pieces {
		if queued.Session == first.Session && queued.Sequence > first.Sequence {
			return nil, false, false
		}
		if queued.Session == first.Session && queued.Sequence == first.Sequence {
			q.dropPieces(index + 1)
			return queued.Data, true, false
		}
	}
	q.isSilent = q.isSilent || hasTimedOut
	return nil, false, !q.isSilent
}

func (q *pieceQueue) awaitPiece(first *piece) ([]byte, bool) {
	timer := time.NewTimer(pieceTimeout)
	defer timer.Stop()
	for hasTimedOut := false; ; {
		data, found, mayArrive := q.takePiece(first, hasTimedOut)
		if !mayArrive {
			return data, found
		}
		select {
		case <-q.arrivals:
		case <-timer.C:
			hasTimedOut = true
		}
	}
}
