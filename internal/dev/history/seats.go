package history

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
	"sync"
	"time"
)

const (
	tokenSize    = 4
	seatsPerPage = 64
)

// SeatMapRead says that every seat of Key outside ChangedSeats was read as
// Absent between Call and Return.
type SeatMapRead struct {
	Key          Key
	Site         int
	Call, Return time.Duration
	// ChangedSeats is sorted.
	ChangedSeats []uint32
}

type seatViewKey struct {
	key  Key
	site int
}

// seatView reduces one site's reads of a seat map to two reads per token: the
// one that returned first and the one that was called last. The reads between
// them constrain nothing further.
type seatView struct {
	mutex sync.Mutex
	// pages holds the last read. A page is nil while all its seats were Absent.
	pages []*seatPage
	// latestCalls holds the reads that no later read was called after, so its
	// first element from some index on has the latest call from that index on.
	latestCalls []seatRead
	readCount   uint32
}

type seatPage struct {
	tokens [seatsPerPage * tokenSize]byte
	// firstIndexes has the number of the first read that returned each token,
	// counted from 1, and 0 for a seat that never changed.
	firstIndexes [seatsPerPage]uint32
}

type seatRead struct {
	index                uint32
	callTime, returnTime time.Duration
}

var absentPage seatPage

// RecordSeatMap adds a read of all seats of key. Tokens holds the Value of
// seats 1, 2, ... as little-endian 32-bit numbers, and has the same length on
// each call for one key. Memory grows with the seats that change, not the reads.
func (h *History) RecordSeatMap(key Key, site int, callTime, returnTime time.Duration, tokens []byte) {
	viewKey := seatViewKey{key, site}
	stored, isFound := h.seatViews.Load(viewKey)
	if !isFound {
		pageCount := (len(tokens)/tokenSize + seatsPerPage - 1) / seatsPerPage
		stored, _ = h.seatViews.LoadOrStore(viewKey, &seatView{pages: make([]*seatPage, pageCount)})
	}
	view := stored.(*seatView)
	view.mutex.Lock()
	defer view.mutex.Unlock()
	view.readCount++
	read := seatRead{view.readCount, callTime, returnTime}
	for pageIndex, page := range view.pages {
		received := tokens[:min(len(tokens)&^(tokenSize-1), len(absentPage.tokens))]
		tokens = tokens[len(received):]
		if page == nil {
			page = &absentPage
		}
		if bytes.Equal(page.tokens[:len(received)], received) {
			continue
		}
		if page == &absentPage {
			page = &seatPage{}
			view.pages[pageIndex] = page
		}
		for slot := range len(received) / tokenSize {
			if token := received[slot*tokenSize:][:tokenSize]; Value(binary.LittleEndian.Uint32(token)) != page.getToken(slot) {
				h.recordLatestSeatRead(viewKey, view, pageIndex, slot)
				copy(page.tokens[slot*tokenSize:], token)
				page.firstIndexes[slot] = read.index
				h.recordSeatRead(viewKey, view, pageIndex, slot, read)
			}
		}
	}
	for len(view.latestCalls) > 0 && view.latestCalls[len(view.latestCalls)-1].callTime <= callTime {
		view.latestCalls = view.latestCalls[:len(view.latestCalls)-1]
	}
	view.latestCalls = append(view.latestCalls, read)
}

func (p *seatPage) getToken(slot int) Value {
	return Value(binary.LittleEndian.Uint32(p.tokens[slot*tokenSize:]))
}

func getSeatNumber(pageIndex, slot int) uint32 { return uint32(pageIndex*seatsPerPage + slot + 1) }

func (h *History) recordSeatRead(viewKey seatViewKey, view *seatView, pageIndex, slot int, read seatRead) {
	h.entries.Append(Entry{
		Call: read.callTime, Return: read.returnTime, Site: uint8(viewKey.site), Kind: Read,
		Key: viewKey.key, Seat: getSeatNumber(pageIndex, slot), Value: view.pages[pageIndex].getToken(slot),
	})
}

// recordLatestSeatRead records the last called read of a seat's current token.
func (h *History) recordLatestSeatRead(viewKey seatViewKey, view *seatView, pageIndex, slot int) {
	firstIndex := view.pages[pageIndex].firstIndexes[slot]
	position := sort.Search(len(view.latestCalls), func(position int) bool { return view.latestCalls[position].index >= firstIndex })
	if position < len(view.latestCalls) && view.latestCalls[position].index != firstIndex {
		h.recordSeatRead(viewKey, view, pageIndex, slot, view.latestCalls[position])
	}
}

func (h *History) flushSeatViews() {
	h.seatViews.Range(func(key, stored any) bool {
		viewKey, view := key.(seatViewKey), stored.(*seatView)
		read := SeatMapRead{Key: viewKey.key, Site: viewKey.site, Call: view.latestCalls[0].callTime, Return: view.latestCalls[0].returnTime}
		for pageIndex, page := range view.pages {
			for slot := 0; page != nil && slot < seatsPerPage; slot++ {
				if page.firstIndexes[slot] != 0 {
					h.recordLatestSeatRead(viewKey, view, pageIndex, slot)
					read.ChangedSeats = append(read.ChangedSeats, getSeatNumber(pageIndex, slot))
				}
			}
		}
		h.seatMapReads = append(h.seatMapReads, read)
		return true
	})
	h.seatViews.Clear()
}

// appendUnchangedSeatReads appends what reads say about one seat.
func appendUnchangedSeatReads(entries []Entry, reads []SeatMapRead, seat uint32) []Entry {
	for _, read := range reads {
		if _, isChanged := slices.BinarySearch(read.ChangedSeats, seat); !isChanged {
			entries = append(entries, Entry{Call: read.Call, Return: read.Return, Key: read.Key, Seat: seat, Kind: Read, Site: uint8(read.Site)})
		}
	}
	return entries
}
