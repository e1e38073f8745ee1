package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/yamlfile"
)

// The size distributions.
const (
	fixedSize     = "fixed"
	uniformSize   = "uniform"
	lognormalSize = "lognormal"
)

// SizeDistribution says how large a dataset's values are.
type SizeDistribution struct {
	Distribution string        `yaml:"distribution"`
	Median       yamlfile.Size `yaml:"median"`
	Min          yamlfile.Size `yaml:"min"`
	Max          yamlfile.Size `yaml:"max"`
	Sigma        *float64      `yaml:"sigma"`
}

// validate leaves Min and Max as the bounds of every size drawn.
func (s *SizeDistribution) validate() error {
	if s.Distribution == "" && *s == (SizeDistribution{Median: s.Median}) {
		s.Distribution = fixedSize
	}
	setDefault(&s.Sigma, 1)
	if err := cmp.Or(
		normalizeChoice("size.distribution", &s.Distribution, fixedSize, uniformSize, lognormalSize),
		checkRange("size.sigma", *s.Sigma, 0, 100),
	); err != nil {
		return err
	}
	switch {
	case s.Distribution == uniformSize && s.Max == 0:
		return errors.New("size.distribution uniform needs a size.max above 0")
	case s.Distribution != uniformSize && s.Median == 0:
		return fmt.Errorf("size.distribution %s needs a size.median above 0", s.Distribution)
	case s.Distribution == fixedSize:
		s.Min, s.Max = s.Median, s.Median
	case s.Max == 0:
		s.Max = max(s.Min, yamlfile.Size(min(float64(s.Median)*math.Exp(6**s.Sigma), object.MaxObjectSize)))
	}
	if err := cmp.Or(checkRange("the largest size", s.Max, 1, object.MaxObjectSize), checkRange("size.min", s.Min, 0, s.Max)); err != nil {
		return err
	}
	s.Min, s.Max = max(s.Min, MinValueSize), max(s.Max, MinValueSize)
	return nil
}

func (s *SizeDistribution) drawSize(random Random) int64 {
	switch s.Distribution {
	case uniformSize:
		return int64(s.Min) + random.DrawBelow(int64(s.Max-s.Min)+1)
	case lognormalSize:
		normal := math.Sqrt2 * math.Erfinv(max(2*random.DrawFraction()-1, -1+1e-15))
		return int64(min(max(float64(s.Median)*math.Exp(*s.Sigma*normal), float64(s.Min)), float64(s.Max)))
	default:
		return int64(s.Max)
	}
}
