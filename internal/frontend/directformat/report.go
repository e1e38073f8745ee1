package directformat

const (
	// FirstReportOffset is the lowest result of GetReportOffset. Every offset is exact as a JavaScript number.
	FirstReportOffset = 1 << 52
	// ReportHeaderSize is the offset of the counters in a report.
	ReportHeaderSize = 24
	// NoRecord is the Report.FailedIndex of a commit that has applied.
	NoRecord = -1
)

// GetReportOffset returns the offset of the pread that returns the report of the commit with id.
func GetReportOffset(id [16]byte) int64 {
	return FirstReportOffset + int64(byteOrder.Uint64(id[:])&(1<<48-1))
}

// Report is the part of a commit's result that does not fit into the result of pwrite.
type Report struct {
	ID [16]byte
	// FailedIndex is that of the record that has failed the commit.
	FailedIndex int
	// Counters has the value after each Add, in the order of the records.
	Counters []int64
}

// Append appends the encoding of r.
func (r *Report) Append(buffer []byte) []byte {
	buffer = byteOrder.AppendUint32(append(buffer, r.ID[:]...), uint32(r.FailedIndex))
	buffer = byteOrder.AppendUint32(buffer, uint32(len(r.Counters)))
	for _, value := range r.Counters {
		buffer = byteOrder.AppendUint64(buffer, uint64(value))
	}
	return buffer
}

// DecodeReport trusts the mount.
func DecodeReport(data []byte) Report {
	report := Report{ID: [16]byte(data), FailedIndex: int(int32(byteOrder.Uint32(data[16:])))}
	for data = data[ReportHeaderSize:]; len(data) >= 8; data = data[8:] {
		report.Counters = append(report.Counters, int64(byteOrder.Uint64(data)))
	}
	return report
}
