package workload

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
)

// The key distributions.
const (
	uniformKeys = "uniform"
	zipfKeys    = "zipf"
	latestKeys  = "latest"
	hotspotKeys = "hotspot"
)

// KeyDistribution says how an operation chooses a key.
type KeyDistribution struct {
	Distribution string   `yaml:"distribution"`
	Theta        *float64 `yaml:"theta"`
	ShiftEvery   Duration `yaml:"shift_every"`
	// SiteAffinity is the chance of drawing from the client's home keys, whose
	// index modulo SiteCount is its home site, rather than from all keys.
	SiteAffinity float64 `yaml:"site_affinity"`
	// HotKeys is a number of keys or, below 1, a share of them.
	HotKeys float64 `yaml:"hot_keys"`
	// HotFraction is the share of the draws that go to the hot keys.
	HotFraction *float64 `yaml:"hot_fraction"`
}

func (k *KeyDistribution) validate(dataset *Dataset) error {
	switch {
	case k.Distribution != "":
	case k.Theta != nil:
		k.Distribution = zipfKeys
	case k.HotKeys != 0:
		k.Distribution = hotspotKeys
	default:
		k.Distribution = uniformKeys
	}
	setDefault(&k.Theta, 0.99)
	setDefault(&k.HotFraction, 0.9)
	k.HotKeys = cmp.Or(k.HotKeys, 0.1)
	if interval := k.ShiftEvery.Duration; interval > 0 && !slices.Contains(dataset.shiftIntervals, interval) {
		dataset.shiftIntervals = append(dataset.shiftIntervals, interval)
	}
	return cmp.Or(
		normalizeChoice("keys.distribution", &k.Distribution, uniformKeys, zipfKeys, latestKeys, hotspotKeys),
		checkRange("keys.theta", *k.Theta, 0, 100),
		checkRange("keys.site_affinity", k.SiteAffinity, 0, 1),
		checkRange("keys.hot_keys", k.HotKeys, 0, MaxKeyCount),
		checkRange("keys.hot_fraction", *k.HotFraction, 0, 1),
	)
}

// Client is the situation in which one operation draws its keys.
type Client struct {
	Random   Random
	HomeSite int
	// Elapsed counts from the end of the warmup, and is negative before it.
	Elapsed time.Duration
}

// countHomeKeys returns how many of the first keyCount keys belong to site.
func countHomeKeys(keyCount int64, site int) int64 {
	return (keyCount + SiteCount - 1 - int64(site)) / SiteCount
}

// DrawKey returns a key index. createdCount is the number of keys whose
// creation has begun; only "latest", and any distribution on a dataset with no
// preloaded key, draws from them. Without any key it returns index 0.
func (d *Dataset) DrawKey(keys *KeyDistribution, client *Client, createdCount int64) int64 {
	keyCount := d.Count
	if keys.Distribution == latestKeys || keyCount == 0 {
		keyCount = max(1, keyCount+createdCount)
	}
	hotKeyCount := int64(keys.HotKeys)
	if keys.HotKeys < 1 {
		hotKeyCount = int64(keys.HotKeys * float64(keyCount))
	}
	hotKeyCount = max(hotKeyCount, 1)
	// Rank r of all keys is rank r/SiteCount among the home keys of site r%SiteCount.
	var rank int64
	site := client.HomeSite
	homeKeyCount := countHomeKeys(keyCount, site)
	if homeKeyCount > 0 && keys.SiteAffinity > 0 && client.Random.DrawFraction() < keys.SiteAffinity {
		rank = keys.drawRank(&client.Random, homeKeyCount, max(1, countHomeKeys(hotKeyCount, site)))
		if keys.Distribution == latestKeys {
			return (homeKeyCount-1-rank)*SiteCount + int64(site)
		}
	} else {
		rank = keys.drawRank(&client.Random, keyCount, hotKeyCount)
		if keys.Distribution == latestKeys {
			return keyCount - 1 - rank
		}
		rank, site = rank/SiteCount, int(rank%SiteCount)
	}
	order := d.thirds[site]
	if d.Count == 0 {
		order = permutation{size: uint64(countHomeKeys(keyCount, site)), multiplier: 1}
		if len(d.shiftIntervals) == 0 {
			return rank*SiteCount + int64(site)
		}
	}
	return order.getPosition(rank, d.getShift(client.Elapsed)+uint64(site))*SiteCount + int64(site)
}

// getShift returns a number that changes whenever any shift_every of the
// dataset elapses.
func (d *Dataset) getShift(elapsed time.Duration) uint64 {
	shift := d.seed
	for _, interval := range d.shiftIntervals {
		shift += SiteCount * uint64((elapsed+MaxDuration/interval*interval+interval)/interval)
	}
	return shift
}

func (k *KeyDistribution) drawRank(random *Random, keyCount, hotKeyCount int64) int64 {
	switch {
	case k.Distribution == zipfKeys || k.Distribution == latestKeys:
		return drawZipf(random, keyCount, *k.Theta)
	case k.Distribution == uniformKeys || hotKeyCount >= keyCount:
		return random.DrawBelow(keyCount)
	case random.DrawFraction() < *k.HotFraction:
		return random.DrawBelow(hotKeyCount)
	default:
		return hotKeyCount + random.DrawBelow(keyCount-hotKeyCount)
	}
}

// drawZipf returns rank r in [0, count) with a probability proportional to
// (r+1)^-theta, by Hörmann and Derflinger's rejection-inversion. It needs no
// table, so count may grow, and unlike math/rand it accepts theta <= 1.
func drawZipf(random *Random, count int64, theta float64) int64 {
	power := 1 - theta
	integrate, invert := math.Log, math.Exp
	if math.Abs(power) > 1e-9 {
		integrate = func(x float64) float64 { return (math.Exp(power*math.Log(x)) - 1) / power }
		invert = func(area float64) float64 { return math.Exp(math.Log(max(0, 1+area*power)) / power) }
	}
	lowArea, highArea := integrate(1.5)-1, integrate(float64(count)+0.5)
	for {
		area := lowArea + random.DrawFraction()*(highArea-lowArea)
		x := invert(area)
		rank := min(max(math.Round(x), 1), float64(count))
		if rank <= x || area >= integrate(rank+0.5)-math.Exp(-theta*math.Log(rank)) {
			return int64(rank) - 1
		}
	}
}

// permutation scatters ranks over [0, size). Invariant: multiplier and size
// are coprime; otherwise two ranks would share a key.
type permutation struct{ size, multiplier uint64 }

func newPermutation(size int64) permutation {
	for multiplier := uint64(float64(size)/math.Phi) + 1; ; multiplier++ {
		a, b := multiplier, uint64(size)
		for b != 0 {
			a, b = b, a%b
		}
		if a == 1 {
			return permutation{size: uint64(size), multiplier: multiplier}
		}
	}
}

func (p permutation) getPosition(rank int64, shift uint64) int64 {
	high, low := bits.Mul64(uint64(rank), p.multiplier)
	return int64((bits.Rem64(high, low, p.size) + cluster.MixBits(shift)%p.size) % p.size)
}
