package differential

import (
	"fmt"
	"slices"
	"strings"
)

// effect is what a call does with the file that an argument names.
type effect int

const (
	// usesName depends on the existence of the file only.
	usesName effect = iota
	// usesStatus depends on the size, the times or the entries too.
	usesStatus
	changesStatus
	opensFile
	readsData
	writesData
)

// callType describes a call of testdata/interpreter.c.
type callType struct {
	name string
	// weight is the relative frequency in random programs.
	weight int
	// effect applies to the first file among the arguments.
	effect effect
	// parameters has one word per argument: a kind that drawArgument knows, a key of
	// valueSets, or alternatives that are separated by commas.
	parameters string
}

var callTypes = []callType{
	{"fork", 3, usesName, "newProcess"},
	{"exec", 2, usesName, ""},
	{"spawn", 2, usesName, ""},
	{"exit", 1, usesName, ""},
	{"setuser", 3, usesName, "user group"},
	{"umask", 1, usesName, "0,0,022,077"},

	{"open", 24, opensFile, "base filePath openFlags fileMode newHandle"},
	{"opendirectory", 5, usesName, "base directoryPath directoryFlags 0 newHandle"},
	{"readfile", 5, readsData, "cwd filePath"},
	{"writefile", 8, writesData, "cwd filePath length letter"},
	{"appendfile", 3, writesData, "cwd filePath length letter"},
	{"truncate", 2, writesData, "cwd filePath size"},
	{"stat", 8, usesStatus, "base anyPath"},
	{"lstat", 2, usesStatus, "base anyPath"},
	{"access", 2, usesName, "base anyPath F_OK,R_OK,W_OK,X_OK"},
	{"mkdir", 7, usesName, "base newPath directoryMode"},
	{"rmdir", 3, usesStatus, "base directoryPath"},
	{"unlink", 4, usesName, "base filePath"},
	{"rename", 12, usesName, "base anyPath base targetPath 0,0,0,RENAME_NOREPLACE"},
	{"symlink", 1, usesName, "base newPath a,b,c,a/b"},
	{"readlink", 1, usesName, "base anyPath"},
	{"chmod", 3, changesStatus, "base anyPath anyMode"},
	{"chown", 2, changesStatus, "base anyPath user group"},
	{"utimens", 1, changesStatus, "base anyPath seconds"},
	{"setxattr", 1, changesStatus, "cwd anyPath 1,20 letter"},
	{"getxattr", 1, usesStatus, "cwd anyPath"},
	{"chdir", 3, usesName, "cwd directoryPath"},
	{"list", 3, usesStatus, "cwd directoryPath"},
	{"telldir", 2, usesStatus, "cwd directoryPath 0,1,2,3,4 newHandle"},
	{"seekdir", 3, usesStatus, "stream"},
	{"rewinddir", 2, usesStatus, "directory"},
	{"fchdir", 2, usesName, "directory"},

	{"close", 8, usesName, "descriptor"},
	{"dup", 2, usesName, "descriptor newHandle"},
	{"dup2", 1, usesName, "descriptor descriptor"},
	{"setflags", 1, usesName, "file 0,O_APPEND"},
	{"fsync", 2, usesName, "descriptor"},
	{"fstat", 6, usesStatus, "descriptor"},
	{"fchmod", 1, changesStatus, "descriptor anyMode"},
	{"fchown", 1, changesStatus, "descriptor user group"},
	{"futimens", 1, changesStatus, "descriptor seconds"},
	{"ftruncate", 3, writesData, "writable size"},
	{"fallocate", 1, writesData, "writable length"},
	{"lseek", 3, usesStatus, "file 0,0,3,100 SEEK_SET,SEEK_CUR,SEEK_END"},
	{"read", 12, readsData, "readable offset length"},
	{"readv", 3, readsData, "readable offset length"},
	{"write", 12, writesData, "writable offset length letter"},
	{"writev", 5, writesData, "writable offset length letter 0,0,RWF_APPEND,RWF_DSYNC"},
	{"sendfile", 4, readsData, "readable offset length target"},
	{"splice", 2, readsData, "readable offset length target"},
	{"copy_file_range", 2, readsData, "readable offset length writable"},
	{"mmap", 3, readsData, "readable newHandle"},
	{"load", 4, readsData, "mapping"},
	{"store", 1, readsData, "mapping"},
	{"munmap", 1, usesName, "mapping"},
	{"flock", 4, usesName, "file LOCK_SH,LOCK_EX,LOCK_EX,LOCK_UN"},
	{"setlock", 5, usesName, "file F_SETLK,F_OFD_SETLK F_RDLCK,F_WRLCK,F_WRLCK,F_UNLCK 0,5,10 0,5,10"},
	{"getlock", 3, usesName, "file F_GETLK,F_OFD_GETLK F_RDLCK,F_WRLCK 0,5,10 0,5,10"},
}

var valueSets = map[string]string{
	"user":           "0,0,1001,1002",
	"group":          "0,1001,1002,2000",
	"directoryFlags": "O_DIRECTORY,O_DIRECTORY|O_CLOEXEC,O_DIRECTORY|O_PATH",
	"fileMode":       "0666,0666,0666,0644,0660,0600,0444",
	"directoryMode":  "0777,0777,0777,0755,0770,0700,01777",
	"anyMode":        "0777,0777,0755,0711,0700,0770,0666,0640,0600,0444,0,01777,02777,06777",
	"length":         "1,7,7,20,20,100,100,1000,4096,5000,70000,300000",
	"size":           "0,0,0,5,50,4096,6000,200000",
	"offset":         "current,current,current,current,0,0,0,3,7,50,4090,66000",
	"seconds":        "1000,2000,3000,4000",
	"letter":         "a,b,c,d,e,f,g,h,i,j,k,l,m,n,o,p,q,r,s,t,u,v,w,x,y",
}

// step is one call of one process. The first letter of the process's name is its
// site, a or b. A handle is a descriptor, a directory stream or a mapping.
type step struct {
	process   string
	call      string
	arguments []string
}

func newStep(process, call string, arguments ...string) step { return step{process, call, arguments} }

func (s step) String() string { return s.process + " " + s.getMessage() }

func (s step) getMessage() string { return strings.Join(append([]string{s.call}, s.arguments...), " ") }

func (s step) isCall(names ...string) bool { return slices.Contains(names, s.call) }

func (s step) hasFlag(name string) bool {
	return slices.ContainsFunc(s.arguments, func(argument string) bool {
		return slices.Contains(strings.Split(argument, "|"), name)
	})
}

// getType returns the zero value for an unknown call.
func (s step) getType() callType {
	for _, candidate := range callTypes {
		if candidate.name == s.call {
			return candidate
		}
	}
	return callType{}
}

func getSite(process string) int { return int(process[0] - 'a') }

// parseProgram reads one step per line, and ignores everything after a "#".
func parseProgram(text string) (program []step, err error) {
	for line := range strings.Lines(text) {
		code, _, _ := strings.Cut(line, "#")
		words := strings.Fields(code)
		if len(words) == 0 {
			continue
		}
		if len(words) == 1 {
			return nil, fmt.Errorf("line %q has no call", line)
		}
		s := newStep(words[0], words[1], words[2:]...)
		if s.getType().name == "" || len(s.arguments) != len(strings.Fields(s.getType().parameters)) {
			return nil, fmt.Errorf("line %q does not match a call in callTypes", line)
		}
		program = append(program, s)
	}
	return program, nil
}
