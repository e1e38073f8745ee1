package objecttest

import "math/rand/v2"

// GenerateBytes returns size incompressible bytes that depend only on seed.
func GenerateBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data) // It never fails.
	return data
}
