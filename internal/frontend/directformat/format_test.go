package directformat

import (
	"cmp"
	"encoding/hex"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestEncodingsMatchTheSpecification(t *testing.T) {
	get := Get{Path: "a/b", Offset: 2, Length: 3, IsCommitted: true}
	require.Equal(t, "0100010001000300"+"0200000000000000"+"0300000000000000"+"612f62", hex.EncodeToString(get.Append(nil)))
	commit := Commit{Epoch: 5, ID: [16]byte{6}, Records: []Record{{Put, "f", 0o644, []byte("xy")}}}
	request, err := commit.Encode()
	require.NoError(t, err)
	header := "0100020033000000" + "0500000000000000" + "06" + strings.Repeat("00", 15)
	require.Equal(t, header+"0300010002000000"+"a401000000000000"+"667879", hex.EncodeToString(request))
	require.Equal(t, 104, ReplyHeaderSize)
}

func TestTruncatedCommitIsRefused(t *testing.T) {
	commit := Commit{Records: []Record{{Kind: Remove, Path: "f"}, {Kind: IfVersion, Path: "g"}}}
	request, err := commit.Encode()
	require.NoError(t, err)
	for length := range len(request) {
		_, err = DecodeCommit(request[:length])
		require.ErrorIs(t, err, unix.EINVAL, "length %d", length)
	}
}

func FuzzRequest(f *testing.F) {
	commit := Commit{Records: []Record{{IfBytes, "a/b", 7, []byte("x")}, {Append, "c", 0o600, []byte("y")}, {Rename, "c", 0, []byte("d/e")}}}
	request, err := commit.Encode()
	require.NoError(f, err)
	f.Add(request)
	for _, path := range []string{"a/b", "../a", "/a", "a//b", "a/\x00"} {
		f.Add((&Get{Path: path, Offset: -1, Length: 9}).Append(nil))
		f.Add((&List{Path: path, Cursor: "c"}).Append(nil))
		f.Add((&Reopen{Path: path, FileID: 3}).Append(nil))
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		kind, err := DecodeKind(request)
		if err != nil {
			return
		}
		var paths []string
		get, err := DecodeGet(request)
		if err == nil {
			require.True(t, get.Offset >= 0 && get.Offset+get.Length >= get.Offset, "range of %+v", get)
			paths = append(paths, get.Path)
		}
		reopen, err := DecodeReopen(request)
		if err == nil && kind == KindReopen {
			encoded := reopen.Append(nil)
			require.Equal(t, request[:len(encoded)], encoded)
			paths = append(paths, reopen.Path)
		}
		list, err := DecodeList(request)
		if err == nil && kind == KindList {
			encoded := list.Append(nil)
			require.Equal(t, request[:len(encoded)], encoded)
			paths = append(paths, cmp.Or(list.Path, "."))
		}
		commit, err := DecodeCommit(request)
		if err == nil && kind == KindCommit {
			encoded, err := commit.Encode()
			require.NoError(t, err)
			require.Equal(t, request, encoded)
		}
		for _, record := range commit.Records {
			if record.Kind != IfListed || record.Path != "" {
				paths = append(paths, record.Path)
			}
			if record.Kind == Rename {
				paths = append(paths, string(record.Data))
			}
		}
		for _, path := range paths {
			require.True(t, filepath.IsLocal(path) && filepath.Clean(path) == path, "accepted the path %q", path)
		}
	})
}
