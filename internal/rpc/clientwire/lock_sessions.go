package clientwire

// The key of a mount's lock session is LockSessionPrefix, the prefix of its credential and a random
// hexadecimal ID. Two more objects have that key and a suffix.
const (
	LockSessionArea   = "sessions"
	LockSessionPrefix = ReservedPrefix + LockSessionArea + "/"
	LockInquirySuffix = "-inquiry"
	LockAnswerSuffix  = "-answer"
)

// The key of the lock table that all credentials share for one file is FileLockPrefix and the hexadecimal FileID.
const (
	FileLockArea   = "file-locks"
	FileLockPrefix = ReservedPrefix + FileLockArea + "/"
)
