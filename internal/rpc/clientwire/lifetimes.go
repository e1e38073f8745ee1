package clientwire

import "time"

// The further areas whose objects the nodes delete once they have not changed for a lifetime of log time.
const (
	// ChainArea holds the chain record of each mount with write-behind. Its lifetime is HoldLifetime.
	ChainArea = "chains"
	// ReceiptPrefix starts the receipts of S3 writes.
	ReceiptPrefix = ReservedPrefix + "admin/s3/receipts/"
	// ReceiptLifetime covers ten attempts with the SDKs' timeout of a minute and their longest backoff.
	ReceiptLifetime = 15 * time.Minute
)
