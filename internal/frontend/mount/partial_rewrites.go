package mount

import "tierstore.example/tierstore/internal/clientcore"

// maxFlattenedSize bounds the memory of flattenRanges.
const maxFlattenedSize = 16 << 20

// canFlattenRanges reports whether flattenRanges would avoid a commit in the middle of a rewrite.
func (d *writeBuffer) canFlattenRanges() bool {
	return d.isReplacement() && len(d.ranges) >= maxWriteBufferRanges && d.size <= maxFlattenedSize && !d.isMemoryLow()
}

// flattenRanges stores the content of a replacement as one write. After an error the write buffer must be discarded.
func (d *writeBuffer) flattenRanges(w waiter) error {
	err := d.finishUpload(w)
	if err != nil {
		return err
	}
	content, err := d.volume.client.ReadValue(w.GetContext(), d.getValue(clientcore.Value{}))
	if err != nil {
		return err
	}
	rewrite := d.rewrite
	defer func() { d.rewrite = rewrite }()
	d.discard()
	d.ranges, d.lower, d.lowerOffset, d.uploader, d.uploadedSize = nil, clientcore.Value{}, 0, nil, 0
	d.isUploading, d.hasUploadBuffer = false, false
	return d.write(w, 0, content)
}
