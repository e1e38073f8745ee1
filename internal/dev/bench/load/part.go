package load

import (
	"bytes"
	"encoding/gob"
	"errors"

	"github.com/klauspost/compress/zstd"

	"tierstore.example/tierstore/internal/dev/bench/report"
	"tierstore.example/tierstore/internal/dev/history"
)

// Part is a piece of a Recording that is small enough for one message.
type Part struct {
	History history.Export
	Samples []report.Sample
	// Summary is set in the last part only.
	Summary *Summary
}

// TakePart returns the next part of the recording, for DecodePart. It is compressed, because
// the coordinator's link carries the recordings of all generators.
func (g *Generator) TakePart(_ None, encoded *[]byte) error {
	var buffer bytes.Buffer
	compressor, err := zstd.NewWriter(&buffer, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	err = errors.Join(gob.NewEncoder(compressor).Encode(takePart(g.recording)), compressor.Close())
	*encoded = buffer.Bytes()
	return err
}

// DecodePart decodes a result of TakePart.
func DecodePart(encoded []byte) (part Part, err error) {
	decompressor, err := zstd.NewReader(bytes.NewReader(encoded), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return part, err
	}
	defer decompressor.Close()
	err = gob.NewDecoder(decompressor).Decode(&part)
	return part, err
}

func takePart(recording *Recording) (part Part) {
	if recording.pendingParts == nil {
		export := recording.History.Export()
		for _, chunk := range export.Entries {
			recording.pendingParts = append(recording.pendingParts, Part{History: history.Export{Entries: [][]history.Entry{chunk}}})
		}
		for _, chunk := range recording.Samples.TakeChunks() {
			recording.pendingParts = append(recording.pendingParts, Part{Samples: chunk})
		}
		export.Entries = nil
		recording.pendingParts = append(recording.pendingParts, Part{History: export, Summary: &recording.Summary})
	}
	const chunksPerPart = 512
	for index := 0; index < chunksPerPart && len(recording.pendingParts) > 0; index++ {
		next := recording.pendingParts[0]
		recording.pendingParts[0], recording.pendingParts = Part{}, recording.pendingParts[1:]
		next.History.Entries = append(next.History.Entries, part.History.Entries...)
		part = Part{History: next.History, Samples: append(part.Samples, next.Samples...), Summary: next.Summary}
	}
	return part
}
