package clientcore

import "time"

// SetStagingInterval must precede the first write.
func (u *Uploader) SetStagingInterval(interval time.Duration) { u.stagingInterval = interval }

// HoldTransferSlots takes every upload and fetch slot, as transfers that never end would.
func (c *Client) HoldTransferSlots() {
	c.uploadSlots.Release(-maxUploadCount)
	c.fetchSlots.Release(-maxFetchCount)
}
