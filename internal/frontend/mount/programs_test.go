package mount

import (
	"bufio"
	"fmt"
	"os/exec"
	"sync"
	"testing"
)

// makeTree creates $SOURCE with 3 directories, 10 files and 1 symbolic link.
const makeTree = `mkdir -p "$SOURCE"/{a,b}; cd "$SOURCE"; for i in 1 2 3 4 5; do seq $((i*1000)) > a/$i; seq $i > b/$i; done
	ln -s a/1 link; chmod 750 b; chmod 600 a/2; touch -d 2020-02-02 a/3`

const compareTree = `list() { (cd "$1"; find . -mindepth 1 -printf '%p %m %y %l\n' -type f -printf '%p %Ts\n' | sort); }
	diff -r "$SOURCE" tree; diff <(list "$SOURCE") <(list tree)`

func skipWithoutProgram(t *testing.T, name string) {
	if _, err := exec.LookPath(name); err != nil {
		t.Skipf("%s is not installed", name)
	}
}

// TestProgramsAcrossSites runs unmodified programs in one site of a cluster of
// real processes, and verifies their output in another.
func TestProgramsAcrossSites(t *testing.T) {
	t.Setenv("SOURCE", t.TempDir()+"/tree")
	t.Setenv("GIT_CONFIG_GLOBAL", "/dev/null")
	check(t, exec.Command("bash", "-c", makeTree).Run())
	const git = `git -c user.name=test -c user.email=test@example.com`
	for _, testCase := range []struct {
		program, write, verify string
		maxCommits             int
	}{
		{"cp", `cp -a "$SOURCE" tree`, compareTree, 40},
		{"tar", `tar -C "$SOURCE/.." -c tree | tar -xp`, compareTree, 40},
		{"rsync", `rsync -a "$SOURCE" .`, compareTree, 66},
		{"sed", `seq 3 > f; sed -i s/2/two/ f`, `test "$(echo $(cat f))" = '1 two 3'`, 6},
		{"vi", `seq 3 > f; vi -e -s -u NONE -c 's/3/three/' -c wq f`, `test "$(echo $(cat f; ls -A))" = '1 2 three f'`, 16},
		{
			"git", `cp -r "$SOURCE" "$SOURCE.git"; (cd "$SOURCE.git"; git init -q; git add .; ` + git + ` commit -qm first)
			git clone -q --template= --no-local "$SOURCE.git" r; cd r; echo more >> a/1; ` + git + ` commit -qam second`,
			`cd r; git fsck --strict; test "$(git status --porcelain; git rev-list --count HEAD)" = 2`, 160,
		},
		{
			"fio", `fio --name=f --size=8m --bsrange=1k-64k --rw=randwrite --verify=crc32c --verify_state_save=0 --fsync=64`,
			`fio --name=f --size=8m --bsrange=1k-64k --rw=randwrite --verify=crc32c --verify_state_save=0 --verify_only`, 40,
		},
	} {
		t.Run(testCase.program, func(t *testing.T) {
			skipWithoutProgram(t, testCase.program)
			mounts := startSiteMounts(t, 3)
			mounts[0].runShell(testCase.write)
			mounts[1].runShell(testCase.verify)
			commitCount := mounts[0].getStatistics().Commits
			t.Logf("%d commits", commitCount)
			if commitCount > testCase.maxCommits {
				t.Errorf("expected at most %d commits", testCase.maxCommits)
			}
		})
	}
	t.Run("sqlite3", func(t *testing.T) { testConcurrentSQLiteWriters(t, startSiteMounts(t, 3)) })
	t.Run("tail", func(t *testing.T) { testTailFollowsAppends(t, startSiteMounts(t, 3)) })
}

func testConcurrentSQLiteWriters(t *testing.T, mounts []*testMount) {
	skipWithoutProgram(t, "sqlite3")
	mounts[0].runShell(`sqlite3 db 'create table counter(n); create table log(n unique); insert into counter values (0)'`)
	const script = `for i in $(seq 10); do
		echo 'begin immediate; update counter set n = n + 1; insert into log select n from counter; commit;'
	done | sqlite3 -bail -cmd '.timeout 60000' db`
	var group sync.WaitGroup
	for _, m := range append(mounts, mounts[0]) {
		group.Go(func() {
			if output, err := m.newShell(script).CombinedOutput(); err != nil {
				t.Errorf("%v: %s", err, output)
			}
		})
	}
	group.Wait()
	if actual := mounts[2].runShell(`sqlite3 -cmd '.timeout 60000' db 'pragma integrity_check; select count(*), max(n) from log'`); actual != "ok\n40|40" {
		t.Errorf("the database reports %q, expected 40 consistent rows", actual)
	}
}

func testTailFollowsAppends(t *testing.T, mounts []*testMount) {
	mounts[0].write("log", "")
	command := mounts[1].newShell("exec tail -n +1 -s 0.05 -f log")
	output := bufio.NewReader(must(command.StdoutPipe()))
	check(t, command.Start())
	defer command.Wait()         //nolint:errcheck
	defer command.Process.Kill() //nolint:errcheck
	for index, name := range []string{"log", "log", "rotated", "rotated"} {
		if index == 2 {
			mounts[2].runShell("mv log rotated")
		}
		mounts[2*(index%2)].runShell(fmt.Sprintf("echo line %d >> %s", index, name))
		if line, err := output.ReadString('\n'); line != fmt.Sprintf("line %d\n", index) {
			t.Fatalf("tail printed %q (error %v), expected line %d", line, err, index)
		}
	}
}
