package workload

import "encoding/binary"

// A seat map is a Value whose first word stays as written and names the writer.
// The rest is seats. A seat's stored bytes are its token masked with the
// value's own bytes, so an untouched seat has token 0 and the map stays
// incompressible.
const (
	// SeatSize is the size of a seat in bytes.
	SeatSize = 4
	// SeatTakenBit marks a token whose other bits name the holder. Without it
	// they name the operation that released the seat, so no token repeats.
	SeatTakenBit = 1 << 31
)

// GetSeatCount returns the number of seats in the value.
func (v Value) GetSeatCount() int64 { return (v.Size - WordSize) / SeatSize }

// GetSeatOffset returns the offset of a seat. Seats are numbered from 1.
func GetSeatOffset(seat uint32) int64 { return WordSize + int64(seat-1)*SeatSize }

// EncodeSeat returns the bytes that store token in seat.
func (v Value) EncodeSeat(seat, token uint32) []byte {
	data := binary.LittleEndian.AppendUint32(nil, token)
	v.Mask(data, GetSeatOffset(seat))
	return data
}

// DecodeSeat returns the token in the SeatSize bytes of data.
func (v Value) DecodeSeat(seat uint32, data []byte) uint32 {
	token := [SeatSize]byte(data)
	v.Mask(token[:], GetSeatOffset(seat))
	return binary.LittleEndian.Uint32(token[:])
}
