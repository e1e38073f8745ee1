package workload

import (
	"bytes"
	"compress/flate"
	"math"
	"slices"
	"testing"
	"time"
)

const drawCount = 200_000

// getKeyShares returns the share of the draws that each key index received.
func getKeyShares(t *testing.T, keys string, client Client, createdCount int64) []float64 {
	workload := parseSample(t, "{distribution: zipf, theta: 0.99}", keys)
	shares := make([]float64, 1000+createdCount)
	for range drawCount {
		shares[workload.Datasets[0].DrawKey(&workload.Operations[0].Keys, &client, createdCount)] += 1.0 / drawCount
	}
	return shares
}

func sumShares(shares []float64) (total float64) {
	for _, share := range shares {
		total += share
	}
	return total
}

func TestZipfMatchesItsDefinition(t *testing.T) {
	for _, theta := range []float64{0, 0.4, 0.99, 1, 1.1, 3} {
		actual, expected := make([]float64, 50), make([]float64, 50)
		random := NewRandom(1, 0)
		for range drawCount {
			actual[drawZipf(&random, 50, theta)] += 1.0 / drawCount
		}
		for rank := range expected {
			expected[rank] = math.Pow(float64(rank+1), -theta)
		}
		for rank := range expected {
			if share := expected[rank] / sumShares(expected); math.Abs(actual[rank]-share) > 5*math.Sqrt(share/drawCount) {
				t.Errorf("theta=%v: rank %d has share %v, expected %v", theta, rank, actual[rank], share)
			}
		}
	}
}

func TestKeyDistributions(t *testing.T) {
	getHottest := func(shares []float64) int { return slices.Index(shares, slices.Max(shares)) }
	if shares := getKeyShares(t, "{distribution: uniform}", Client{}, 0); slices.Min(shares) < 0.0005 {
		t.Errorf("uniform: smallest share = %v, expected about 0.001", slices.Min(shares))
	}
	hotspot := getKeyShares(t, "{distribution: hotspot, hot_keys: 10, hot_fraction: 0.7}", Client{}, 0)
	zipf := getKeyShares(t, "{distribution: zipf, theta: 1.2}", Client{}, 0)
	if share := hotspot[getHottest(zipf)]; share < 0.06 {
		t.Errorf("the hottest zipf key has hotspot share %v, expected 0.07: the rank-to-key mapping is not shared", share)
	}
	slices.Sort(hotspot)
	if math.Abs(sumShares(hotspot[990:])-0.7) > 0.01 {
		t.Errorf("hotspot: the 10 hottest keys have share %v, expected 0.7", sumShares(hotspot[990:]))
	}
	if hottest := getHottest(getKeyShares(t, "{distribution: latest, theta: 0.9}", Client{}, 50)); hottest != 1049 {
		t.Errorf("latest: hottest key = %d, expected 1049", hottest)
	}
	homeShare := 0.0
	for index, share := range getKeyShares(t, "{distribution: uniform, site_affinity: 0.7}", Client{HomeSite: 1}, 0) {
		if index%SiteCount == 1 {
			homeShare += share
		}
	}
	if math.Abs(homeShare-0.8) > 0.01 {
		t.Errorf("site_affinity 0.7: home share = %v, expected 0.7 + 0.3/3", homeShare)
	}
	var hottest []int
	for _, elapsed := range []time.Duration{0, 9 * time.Second, 10 * time.Second} {
		hottest = append(hottest, getHottest(getKeyShares(t, "{distribution: zipf, shift_every: 10s}", Client{Elapsed: elapsed}, 0)))
	}
	if hottest[0] != hottest[1] || hottest[1] == hottest[2] {
		t.Errorf("shift_every 10s: hottest keys at 0, 9 and 10 s = %v, expected a change at 10 s only", hottest)
	}
}

func TestLognormalSizes(t *testing.T) {
	dataset := parseSample(t).Datasets[0]
	var sizes []float64
	for writer := range uint64(drawCount) {
		sizes = append(sizes, float64(dataset.GetValue(7, writer).Size))
	}
	slices.Sort(sizes)
	median, oneSigma := sizes[drawCount/2], sizes[drawCount*8413/10000]
	if sizes[0] != 256 || math.Abs(median/4096-1) > 0.02 || math.Abs(oneSigma/4096/math.E-1) > 0.02 {
		t.Errorf("minimum, median, one sigma = %v, %v, %v, expected 256, 4096, 11134", sizes[0], median, oneSigma)
	}
}

func TestVerifierAcceptsOnlyRangesOfOneValue(t *testing.T) {
	dataset := parseSample(t).Datasets[0]
	value := dataset.GetValue(3, 42)
	data, other := value.GetBytes(), dataset.GetValue(3, 43).GetBytes()
	flipped := bytes.Clone(data)
	flipped[len(data)-1] ^= 1
	for _, testCase := range []struct {
		name           string
		offset, length int64
		data           []byte
		isValid        bool
	}{
		{"whole", 0, 1 << 30, data, true},
		{"range", 64, 101, data[64:165], true},
		{"range past the end", 64, 1 << 20, data[64:], true},
		{"wrong range", 64, 96, data[72:168], false},
		{"empty", 0, 1 << 30, nil, false},
		{"truncated", 0, 1 << 30, data[:len(data)-1], false},
		{"two writers", 0, 200, slices.Concat(data[:100], other[100:200]), false},
		{"flipped bit", 0, 1 << 30, flipped, false},
		{"other key", 0, 1 << 30, dataset.GetValue(4, 42).GetBytes(), false},
	} {
		for _, chunkSize := range []int{3, 1 << 20} {
			verifier := dataset.NewVerifier(3, testCase.offset, testCase.length)
			for chunk := range slices.Chunk(testCase.data, chunkSize) {
				_, _ = verifier.Write(chunk)
			}
			if actual, err := verifier.GetResult(); (err == nil) != testCase.isValid || err == nil && actual != value {
				t.Errorf("%s in chunks of %d: GetResult() = %+v, %v, expected valid=%t", testCase.name, chunkSize, actual, err, testCase.isValid)
			}
		}
	}
}

func TestValuesAreIncompressible(t *testing.T) {
	var compressed bytes.Buffer
	writer, _ := flate.NewWriter(&compressed, flate.BestCompression)
	dataset, size := parseSample(t).Datasets[0], 0
	for index := range int64(100) {
		count, _ := writer.Write(dataset.GetValue(index/10, uint64(index%10)).GetBytes())
		size += count
	}
	_ = writer.Close()
	if compressed.Len() < size {
		t.Errorf("%d bytes compress to %d", size, compressed.Len())
	}
}
