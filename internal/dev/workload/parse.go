package workload

import (
	"errors"
	"fmt"
	"io"
	"os"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/yamlfile"
)

// MaxFileSize is the largest workload file in bytes.
const MaxFileSize = 1 << 20

// ReadFile returns the text of the workload file at path, for Parse.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, MaxFileSize+1))
}

// Overrides replace fields of a workload file. Nil and empty fields do not.
type Overrides struct {
	Interface        string
	Rate             *float64
	Seed             *int64
	Warmup, Duration *Duration
	// OmitFaults removes all faults.
	OmitFaults bool
}

// Parse decodes and validates a workload file. Errors wrap object.ErrInvalid.
func Parse(text []byte, overrides Overrides) (*Workload, error) {
	workload, err := decodeWorkload(text)
	if err == nil {
		overrides.applyTo(workload)
		err = workload.validate()
	}
	if err == nil {
		return workload, nil
	}
	if !errors.Is(err, object.ErrInvalid) {
		err = fmt.Errorf("%w: %w", err, object.ErrInvalid)
	}
	return nil, err
}

func (o Overrides) applyTo(workload *Workload) {
	if o.Interface != "" {
		workload.Interface = o.Interface
	}
	assignIfSet(&workload.Rate, o.Rate)
	assignIfSet(&workload.Seed, o.Seed)
	assignIfSet(&workload.Warmup, o.Warmup)
	assignIfSet(&workload.Duration, o.Duration)
	if o.OmitFaults {
		workload.Faults = nil
	}
}

func assignIfSet[T any](destination, source *T) {
	if source != nil {
		*destination = *source
	}
}

func decodeWorkload(text []byte) (*Workload, error) {
	if len(text) > MaxFileSize {
		return nil, fmt.Errorf("the file exceeds %d bytes", MaxFileSize)
	}
	workload := &Workload{}
	return workload, yamlfile.Decode(text, workload)
}
