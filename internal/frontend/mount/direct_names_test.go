package mount

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/mountfs"
)

func getErrno(err error) unix.Errno {
	errno, _ := errors.AsType[unix.Errno](err)
	return errno
}

// describeTree returns the path, mode, owner and content of everything under directory.
func describeTree(directory string) (lines []string) {
	must(0, filepath.WalkDir(directory, func(path string, child fs.DirEntry, err error) error {
		info, content := must(child.Info()), []byte(nil)
		if info.Mode().IsRegular() {
			content = must(os.ReadFile(path))
		}
		status := info.Sys().(*syscall.Stat_t)
		lines = append(lines, fmt.Sprintf("%s %v %d:%d %q", path[len(directory):], info.Mode(), status.Uid, status.Gid, content))
		return err
	}))
	return lines
}

// nameChange is one change as a record and as system calls under a directory.
type nameChange struct {
	description string
	direct      func(*mountfs.Tx)
	ordinary    func(directory string) error
}

func newRenameChange(source, target string, flags uint) nameChange {
	return nameChange{fmt.Sprint("rename ", source, " ", target, " ", flags), func(tx *mountfs.Tx) {
		if flags == 0 {
			tx.Rename(source, target)
		} else {
			tx.RenameNoReplace(source, target)
		}
	}, func(directory string) error {
		return unix.Renameat2(unix.AT_FDCWD, directory+"/"+source, unix.AT_FDCWD, directory+"/"+target, flags)
	}}
}

func newMkdirChange(name string) nameChange {
	return nameChange{"mkdir " + name, func(tx *mountfs.Tx) { tx.Mkdir(name, 0o777) },
		func(directory string) error { return unix.Mkdir(directory+"/"+name, 0o777) }}
}

// ignoreAbsence is for a removal, because a direct one succeeds if there is nothing to remove.
func ignoreAbsence(err error) error {
	if errors.Is(err, unix.ENOENT) {
		return nil
	}
	return err
}

func newRmdirChange(name string) nameChange {
	return nameChange{"rmdir " + name, func(tx *mountfs.Tx) { tx.RemoveDirectory(name) },
		func(directory string) error { return ignoreAbsence(unix.Rmdir(directory + "/" + name)) }}
}

func newRandomChange(random *rand.Rand) nameChange {
	files, directories := strings.Fields("a b c d/a d/b d/e/a"), strings.Fields("d d/e")
	name, digit := files[random.IntN(len(files))], strconv.Itoa(random.IntN(10))
	writeFile := func(directory string, flags int, content string) error {
		opened, err := os.OpenFile(directory+"/"+name, os.O_WRONLY|os.O_CREATE|flags, 0o644)
		if err != nil {
			return err
		}
		return errors.Join(getError(opened.WriteString(content)), opened.Close())
	}
	switch random.IntN(10) {
	case 0:
		return newMkdirChange(directories[random.IntN(len(directories))])
	case 1:
		return newRmdirChange(directories[random.IntN(len(directories))])
	case 2:
		return nameChange{"remove " + name, func(tx *mountfs.Tx) { tx.Remove(name) },
			func(directory string) error { return ignoreAbsence(unix.Unlink(directory + "/" + name)) }}
	case 3, 4:
		return nameChange{"put " + name, func(tx *mountfs.Tx) { tx.WriteFile(name, []byte(digit), 0o644) },
			func(directory string) error { return writeFile(directory, os.O_TRUNC, digit) }}
	case 5:
		return nameChange{"append " + name, func(tx *mountfs.Tx) { tx.Append(name, []byte(digit), 0o644) },
			func(directory string) error { return writeFile(directory, os.O_APPEND, digit) }}
	case 6:
		return nameChange{"add " + name, func(tx *mountfs.Tx) { tx.Add(name, 3, 0o644) }, func(directory string) error {
			content, _ := os.ReadFile(directory + "/" + name)
			return writeFile(directory, os.O_TRUNC, strconv.Itoa(must(strconv.Atoi(cmp.Or(string(content), "0")))+3))
		}}
	}
	return newRenameChange(name, files[random.IntN(len(files))], uint(random.IntN(4)/3*unix.RENAME_NOREPLACE))
}

func TestDirectNameChangesMatchLocalDisk(t *testing.T) {
	m, local, random := startSiteMounts(t, 1)[0], t.TempDir(), rand.New(rand.NewPCG(3, 4))
	files := m.openDirect("")
	for range 40 {
		var applied []nameChange
		var descriptions []string
		commitChanges := func(changes []nameChange) error {
			return commitDirect(files, func(tx *mountfs.Tx) {
				for _, change := range changes {
					change.direct(tx)
				}
			})
		}
		for len(applied) < 8 {
			change := newRandomChange(random)
			if err := change.ordinary(local); err == nil {
				applied, descriptions = append(applied, change), append(descriptions, change.description)
			} else if random.IntN(4) == 0 {
				require.Equal(t, getErrno(err), getErrno(commitChanges(append(slices.Clip(applied), change))), "%q and %s", descriptions, change.description)
			}
		}
		require.NoError(t, commitDirect(files, func(tx *mountfs.Tx) {
			for _, change := range applied {
				change.direct(tx)
			}
			name := strings.Fields("a b d/a d/e/a")[random.IntN(4)]
			expected, expectedErr := os.ReadFile(local + "/" + name)
			actual, err := tx.ReadFile(name)
			require.Equal(t, fmt.Sprint(string(expected), getErrno(expectedErr)), fmt.Sprint(string(actual), getErrno(err)), "read of %s after %q", name, descriptions)
		}), "%q", descriptions)
		require.Equal(t, describeTree(local)[1:], describeTree(m.directory)[1:], "after %q", descriptions)
	}
}

func TestDirectNameChangesHaveThePermissionsOfLocalDisk(t *testing.T) {
	skipWithoutRoot(t)
	m, local := startSiteMounts(t, 1)[0], &testMount{t: t, directory: must(os.MkdirTemp("", "tierstore-local-"))}
	t.Cleanup(func() { check(t, os.RemoveAll(local.directory)) })
	for _, root := range []*testMount{m, local} {
		root.runShell(`chmod 755 .; mkdir -m 700 private; mkdir -m 1777 sticky; mkdir -m 711 searchable; mkdir -m 744 readable
			mkdir -m 2777 setgid; chgrp 77 setgid; mkdir -m 777 open open/{own,full} private/open; mkdir {open,sticky,searchable}/d
			touch {private/open,sticky,searchable,readable,open,open/full}/f open/{g,h} sticky/own; chown 1000 sticky/own open/own`)
	}
	files := m.openDirect("")
	var changes []nameChange
	for _, name := range strings.Fields("private/open/n sticky/n searchable/n setgid/n open/f open/f/n open/d absent/n") {
		changes = append(changes, newMkdirChange(name))
	}
	for pair := range strings.FieldsSeq(`private/open/f>open/n searchable/f>open/n sticky/f>open/n open/f>searchable/n open/f>searchable/f
		open/f>sticky/f open/f>sticky/own open/g>open/d open/d>open/g open/d>setgid/d open/d>open/e open/e>open/full open/own>open/own/n
		open/full/f>open/full open/own>setgid/n open/absent>open/n open/g>absent/n searchable/f>searchable/f open/h>setgid/h`) {
		source, target, _ := strings.Cut(pair, ">")
		changes = append(changes, newRenameChange(source, target, 0))
	}
	for _, name := range strings.Fields("sticky/d sticky/n searchable/d open/full open/g open/e private/open") {
		changes = append(changes, newRmdirChange(name))
	}
	runAsUser(1000, func() {
		for _, name := range strings.Fields(". private private/open searchable searchable/d readable open/f open/absent") {
			require.Equal(t, getErrno(getError(os.ReadDir(local.getPath(name)))), getErrno(getError(files.List(name))), "list %s", name)
		}
		for _, change := range changes {
			require.Equal(t, getErrno(change.ordinary(local.directory)), getErrno(commitDirect(files, change.direct)), change.description)
		}
	})
	require.Equal(t, describeTree(local.directory), describeTree(m.directory))

	m.runShell("echo 5 | tee open/writable open/readable; chmod 622 open/writable")
	runAsUser(1000, func() {
		expectErrno(t, "addition without read permission", getError(files.Add("open/writable", 0, 0o644)), unix.EACCES)
		expectErrno(t, "addition without write permission", getError(files.Add("open/readable", 1, 0o644)), unix.EACCES)
		expectErrno(t, "condition without read permission", commitDirect(files, func(tx *mountfs.Tx) { tx.RequireAtLeast("open/writable", 9) }), unix.EACCES)
	})
}

func TestDescriptorsFollowDirectRenames(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("mkdir d; printf 1 > d/x; printf 2 > d/y; printf 3 > replaced; printf 4 > new")
	files := a.openDirect("")
	x, y, replaced := a.open("d/x", unix.O_RDWR), b.open("d/y", unix.O_RDWR), b.open("replaced", unix.O_RDONLY)
	writeAt(t, x, 1, "a")
	check(t, commitDirect(files, func(tx *mountfs.Tx) {
		tx.MkdirAll("d/e", 0o755)
		tx.Rename("d/x", "temporary")
		tx.Rename("d/y", "d/x")
		tx.Rename("temporary", "d/e/y")
		tx.Rename("new", "replaced")
	}))
	expectErrno(t, "rename of a directory beside another change", commitDirect(files, func(tx *mountfs.Tx) {
		tx.Rename("d", "moved")
		expectErrno(t, "read below a renamed directory", getError(tx.ReadFile("moved/x")), unix.EXDEV)
		tx.Remove("replaced")
	}), unix.EXDEV)
	check(t, files.Rename("d", "moved"))
	writeAt(t, x, 2, "b")
	writeAt(t, y, 1, "c")
	check(t, errors.Join(x.Sync(), y.Sync()))
	b.expectContent("moved/e/y", "1ab")
	a.expectContent("moved/x", "2c")
	expectRead(t, replaced, 0, 10, "3")
	b.expectContent("replaced", "4")
	a.expectNames("", "moved replaced")
}

func TestConcurrentDirectReplacementsAndAdditionsDoNotConflict(t *testing.T) {
	const writerCount, stock = 16, 10
	a, b, _ := startMounts(t)
	a.runShell(fmt.Sprint("touch current; echo ", stock, " > stock; echo text > text"))
	mounts := []*mountfs.FS{a.openDirect(""), b.openDirect("")}
	remainders := make(chan int64, writerCount)
	var writers sync.WaitGroup
	before := a.getStatistics().Commits + b.getStatistics().Commits
	for index := range writerCount {
		writers.Go(func() {
			name := fmt.Sprint("temporary", index)
			must(0, mounts[index%2].WriteFile(name, []byte("new"), 0o644))
			must(0, mounts[index%2].Rename(name, "current"))
		})
	}
	writers.Wait()
	require.Equal(t, 2*writerCount, a.getStatistics().Commits+b.getStatistics().Commits-before)
	for index := range writerCount {
		writers.Go(func() {
			tx := mounts[index%2].Begin()
			tx.RequireAtLeast("stock", 1)
			tx.Add("sold", 1, 0o644)
			remainder := tx.Add("stock", -1, 0o644)
			if err := tx.Commit(); !errors.Is(err, mountfs.ErrCounterTooLow) {
				remainders <- must(must(remainder, err).GetValue())
			}
		})
	}
	writers.Wait()
	var actual []int64
	for len(remainders) > 0 {
		actual = append(actual, <-remainders)
	}
	require.ElementsMatch(t, []int64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, actual)
	b.expectContent("sold", "10")
	b.expectNames("", "current sold stock text")
	for name, delta := range map[string]int64{"text": 1, "sold": math.MaxInt64} {
		require.Equal(t, &fs.PathError{Op: "commit", Path: name, Err: unix.EINVAL}, commitDirect(mounts[0], func(tx *mountfs.Tx) {
			tx.Add("stock", -1, 0o644)
			tx.Add(name, delta, 0o644)
		}))
	}
}

func TestDirectListingMatchesReadDirectory(t *testing.T) {
	a, b, store := startMounts(t)
	b.runShell("mkdir -p d/sub; ln -s sub d/link; mkfifo d/fifo")
	var mutations []clientcore.Mutation
	for _, name := range []string{"/empty", "..", "a", "a/hidden", "m", "m/hidden"} {
		mutations = append(mutations, clientcore.Put(a.prefix+"d/"+name, clientcore.Value{}))
	}
	for index := range 300 {
		// These lie between the file "m" and the directory that it hides.
		mutations = append(mutations, clientcore.Put(fmt.Sprintf("%sd/m.%0200d", a.prefix, index), clientcore.Value{}))
	}
	must(store.Commit(t.Context(), clientcore.Transaction{Mutations: mutations}))
	a.open("d/uncommitted", unix.O_WRONLY|unix.O_CREAT)
	files := a.openDirect("")
	var expected []mountfs.Entry
	for _, child := range must(os.ReadDir(a.getPath("d"))) {
		expected = append(expected, mountfs.Entry{Name: child.Name(), Type: child.Type(), FileID: must(child.Info()).Sys().(*syscall.Stat_t).Ino})
	}
	require.Equal(t, expected, must(files.List("d")))
	require.Equal(t, expected[:len(expected)-1], must(a.openDirect("d").Begin().List(".")))
	expectErrno(t, "listing through a link", getError(files.List("d/link")), unix.EXDEV)
}

func TestConflictsNameTheirPath(t *testing.T) {
	a, b, _ := startMounts(t)
	b.runShell("mkdir -p d/sub; touch d/f other")
	files := a.openDirect("")
	for _, testCase := range []struct{ change, expected string }{
		{"echo x > d/sub/new; echo x > d/f", ""},
		{"touch d/new", "d"},
		{"mv d/new d/renamed", "d"},
		{"echo x > other", "other"},
		{"mkdir absent", "absent"},
		{"rmdir absent; mv d moved", "d"},
	} {
		err := commitDirect(files, func(tx *mountfs.Tx) {
			must(tx.ReadFile("other"))
			must(tx.List("d"))
			_, _ = tx.List("absent")
			tx.WriteFile("result", nil, 0o644)
			b.runShell(testCase.change)
		})
		if testCase.expected == "" {
			require.NoError(t, err, testCase.change)
		} else {
			require.Equal(t, &fs.PathError{Op: "commit", Path: testCase.expected, Err: mountfs.ErrConflict}, err, testCase.change)
		}
	}
	require.ErrorIs(t, commitDirect(files, func(tx *mountfs.Tx) {
		tx.Remove("other")
		_, _ = tx.List(".")
	}), errors.ErrUnsupported)

	for index, script := range []string{`cat "$view/moved/f"; echo y > "$other/moved/f"`, `stat "$view/moved/f"; rm "$other/moved/f"; cat "$view/moved/f" || true`} {
		state := a.runShell(fmt.Sprintf(`view=.txn/%d; other=%q; mkdir $view; { %s; echo commit > $view/.ctl || true; } &> /dev/null; cat $view/.ctl`, index, b.directory, script))
		require.Equal(t, `failed: conflict: "moved/f"`, state, script)
	}
}

func TestDirectListingConflictsWithRemovalBeforeRenameOfItsBase(t *testing.T) {
	a, b, _ := startMounts(t)
	for index, listed := range []string{".", "sub"} {
		base := fmt.Sprint(index)
		b.runShell(fmt.Sprintf("mkdir -p %s/%s; touch %[1]s/%[2]s/f", base, listed))
		require.ErrorIs(t, commitDirect(a.openDirect(base), func(tx *mountfs.Tx) {
			require.Len(t, must(tx.List(listed)), 1)
			tx.WriteFile("result", nil, 0o644)
			b.runShell(fmt.Sprintf("rm %s/%s/f; mv %[1]s %[1]s-moved", base, listed))
		}), mountfs.ErrConflict, listed)
	}
}

func TestDirectTTLFollowsItsFile(t *testing.T) {
	skipWithoutRoot(t)
	a, _, store := startMounts(t)
	a.runShell("chmod 755 .; touch shared; chmod 666 shared")
	files := a.openDirect("")
	hasExpiry := func(name string) bool {
		info := must(store.Stat(t.Context(), a.prefix+name))
		_, isFound := info.GetExpiry()
		return isFound
	}
	check(t, commitDirect(files, func(tx *mountfs.Tx) {
		tx.WriteFile("temporary", []byte("x"), 0o644)
		tx.SetTTL("temporary", time.Hour)
		tx.Rename("temporary", "hold")
		tx.SetTTL("shared", time.Hour)
		require.Equal(t, "x", string(must(tx.ReadFile("hold"))))
	}))
	check(t, files.Rename("hold", "renamed"))
	require.True(t, hasExpiry("renamed") && hasExpiry("shared"))
	runAsUser(1000, func() {
		expectErrno(t, "TTL without the permission to remove", commitDirect(files, func(tx *mountfs.Tx) { tx.SetTTL("shared", 1) }), unix.EACCES)
		expectErrno(t, "no TTL without the permission to write", commitDirect(files, func(tx *mountfs.Tx) { tx.ClearTTL("renamed") }), unix.EACCES)
		check(t, commitDirect(files, func(tx *mountfs.Tx) { tx.ClearTTL("shared") }))
	})
	check(t, files.WriteFile("renamed", nil, 0o644))
	require.False(t, hasExpiry("renamed") || hasExpiry("shared"))
}
