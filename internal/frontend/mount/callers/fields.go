package callers

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

// Fields is a file of /proc whose lines are "name:\tvalue". It is empty if the file is unreadable.
type Fields string

func readFields(threadID uint32, name string) (Fields, error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", threadID, name))
	return Fields(text), err
}

// ReadStatus returns the status file of a thread.
func ReadStatus(threadID uint32) Fields {
	status, _ := readFields(threadID, "status")
	return status
}

func readDescriptorInfo(threadID uint32, descriptor int32) (Fields, error) {
	return readFields(threadID, fmt.Sprintf("fdinfo/%d", descriptor))
}

// GetText returns "" for an absent field.
func (f Fields) GetText(name string) string {
	_, rest, _ := strings.Cut("\n"+string(f), "\n"+name+":\t")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}

// GetNumber returns zero for an absent field.
func (f Fields) GetNumber(name string, base int) uint64 {
	number, _ := strconv.ParseUint(f.GetText(name), base, 64)
	return number
}
