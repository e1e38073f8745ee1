package differential

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
)

const maxProcessCount = 5

// generator draws each step from the state of the local execution, so that most calls succeed.
type generator struct {
	*reference
	random *rand.Rand
	// excludedWords are calls, flags and values that no step has.
	excludedWords []string
	nameCount     int
}

// generateProgram returns stepCount steps. Each seed omits a random part of the calls
// and favors another, which makes long interactions among the rest likelier.
func generateProgram(r *reference, seed uint64, stepCount int, excludedWords []string) (program []step) {
	g := &generator{reference: r, random: rand.New(rand.NewPCG(seed, 0)), excludedWords: excludedWords}
	var calls []callType
	for _, call := range callTypes {
		factor := drawElement(g, []int{0, 1, 1, 4})
		if call.name == "open" {
			factor = 1
		}
		if !slices.Contains(excludedWords, call.name) {
			calls = append(calls, slices.Repeat([]callType{call}, factor*call.weight)...)
		}
	}
	for len(program) < stepCount {
		call := drawElement(g, calls)
		s := newStep(drawElement(g, slices.Sorted(maps.Keys(r.processes))), call.name)
		for kind := range strings.FieldsSeq(call.parameters) {
			s.arguments = append(s.arguments, g.drawArgument(s, kind))
		}
		if !slices.Contains(s.arguments, "") {
			program = append(program, s)
			r.addStep(s)
		}
	}
	return program
}

// drawElement returns the zero value if there are no elements.
func drawElement[T any](g *generator, elements []T) (element T) {
	if len(elements) == 0 {
		return element
	}
	return elements[g.random.IntN(len(elements))]
}

func (g *generator) drawAlternative(alternatives string) string {
	return drawElement(g, slices.DeleteFunc(strings.Split(alternatives, ","), func(word string) bool {
		return word != "" && slices.Contains(g.excludedWords, word)
	}))
}

func (g *generator) drawHandle(process, kind string) string {
	handles := g.processes[process].handles
	return drawElement(g, slices.DeleteFunc(slices.Sorted(maps.Keys(handles)), func(name string) bool {
		return !slices.Contains(handles[name].kinds, kind)
	}))
}

// drawArgument returns the next argument of s, or "" if the process has none of that kind.
func (g *generator) drawArgument(s step, kind string) string {
	switch kind {
	case "newProcess":
		if len(g.processes) == maxProcessCount {
			return ""
		}
		g.nameCount++
		return fmt.Sprint(s.process[:1], g.nameCount)
	case "newHandle":
		g.nameCount++
		return fmt.Sprint("h", g.nameCount)
	case "base":
		return g.drawHandleOr("cwd", s.process, "directory")
	case "target":
		return g.drawHandleOr("memory", s.process, "writable")
	case "descriptor", "directory", "file", "readable", "writable", "stream", "mapping":
		return g.drawHandle(s.process, kind)
	case "filePath", "directoryPath", "anyPath", "newPath", "targetPath":
		return g.drawPath(s, kind)
	case "openFlags":
		flags := []string{
			g.drawAlternative("O_RDONLY,O_WRONLY,O_RDWR,O_RDWR"),
			g.drawAlternative(",,O_CREAT,O_CREAT,O_CREAT,O_CREAT,O_CREAT|O_EXCL"),
			g.drawAlternative(",,,,,,O_CLOEXEC,O_CLOEXEC,O_SYNC,O_NOFOLLOW"),
		}
		if flags[0] != "O_RDONLY" {
			flags = append(flags, g.drawAlternative(",,,O_TRUNC"), g.drawAlternative(",,O_APPEND"))
		}
		return strings.Join(slices.DeleteFunc(flags, func(flag string) bool { return flag == "" }), "|")
	}
	if valueSets[kind] != "" {
		return g.drawAlternative(valueSets[kind])
	}
	return g.drawAlternative(kind)
}

func (g *generator) drawHandleOr(alternative, process, kind string) string {
	name := g.drawHandle(process, kind)
	if name == "" || g.random.IntN(2) == 0 {
		return alternative
	}
	return name
}

// drawPath returns a path that starts at the last argument of s.
func (g *generator) drawPath(s step, kind string) string {
	p := g.processes[s.process]
	base, prefix := p.workingDirectory, g.drawAlternative(".,.,.,.,.,.,/,/,..")
	if baseName := s.arguments[len(s.arguments)-1]; baseName != "cwd" {
		base = p.handles[baseName].inode
	}
	switch {
	case prefix == "/":
		base = g.root
	case prefix == ".." && base != g.root:
		base = base.parent
	default:
		prefix = "."
	}
	var files []string
	directories := []string{prefix}
	base.visitPaths(prefix, func(path string, n *inode) {
		if n.isDirectory() {
			directories = append(directories, path)
		} else {
			files = append(files, path)
		}
	})
	newPath := path.Join(drawElement(g, directories), g.drawAlternative("a,a,b,b,c,c,d,d,a/b"))
	if s.isCall("rename", "rmdir") {
		// The root of the program must stay in place.
		directories = directories[1:]
	}
	candidates := slices.Concat(files, directories)
	switch percentile := g.random.IntN(100); {
	case percentile < 5:
	case percentile < 15, kind == "newPath", kind == "targetPath" && percentile < 60:
		candidates = nil
	case kind == "filePath":
		candidates = files
	case kind == "directoryPath":
		candidates = directories
	}
	if len(candidates) == 0 {
		return newPath
	}
	return drawElement(g, candidates)
}
