package clock

import "time"

// GetHolderExpiry returns the end of a lease for the process that requested it
// at requestedAt. With GetGrantorExpiry it allows each clock a rate error of 1% (I5).
func GetHolderExpiry(requestedAt, duration time.Duration) time.Duration {
	return requestedAt + duration - duration/100
}

// GetGrantorExpiry returns the end of a lease for the process that received
// the request at receivedAt.
func GetGrantorExpiry(receivedAt, duration time.Duration) time.Duration {
	return receivedAt + duration + duration/100
}
