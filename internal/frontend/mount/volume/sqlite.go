package volume

import (
	"bytes"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
)

// These describe the header of an SQLite database.
const (
	sqliteMagic                         = "SQLite format 3\x00"
	sqliteModeOffset, sqliteWALMode     = 18, 2
	sqliteCookieOffset, sqliteCookieEnd = 40, 44
)

// refuseSwitchToWAL fails the write by which SQLite puts a database into WAL mode. SQLite
// would find out only afterwards that shared mappings are refused, and then could not even
// switch back. A copy takes no lock and a backup changes the schema cookie, so those pass.
func (h *Handle) refuseSwitchToWAL(r *request, offset uint64, data []byte) error {
	isHeader := offset == 0 && len(data) >= sqliteCookieEnd && bytes.HasPrefix(data, []byte(sqliteMagic))
	if !isHeader || data[sqliteModeOffset] != sqliteWALMode || h.LockedFileID.Load() == 0 {
		return nil
	}
	var previous [sqliteCookieEnd]byte
	read := readpass.Read{Range: readpass.Range{End: sqliteCookieEnd}, Caller: Caller{r}, IsPageRead: true}
	_ = read.Begin(&h.Pass) // Only a direct read can fail.
	_, err := h.readChosen(r, &read, func(current *clientcore.Object) (*clientcore.Object, error) { return current, nil })
	copy(previous[:], r.Data)
	r.Data = nil
	isSameSchema := bytes.Equal(previous[sqliteCookieOffset:], data[sqliteCookieOffset:sqliteCookieEnd])
	if err != nil || previous[sqliteModeOffset] == sqliteWALMode || !isSameSchema {
		return err
	}
	f := h.File.Load()
	key, _ := f.GetLocation()
	f.volume.Store.Logger.Warn("refused SQLite's journal_mode=wal, which needs a shared mapping", "key", key)
	return unix.EOPNOTSUPP
}
