package libc

/*
#cgo LDFLAGS: -ldl
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

static int is_preloaded(void) { return dlsym(RTLD_DEFAULT, "tierstore_preload_format") != NULL; }
static int open_path(const void *path, int flags, mode_t mode) { return open(path, flags, mode); }
*/
import "C"

import (
	"errors"
	"unsafe"

	"golang.org/x/sys/unix"
)

// GetPreloadedCalls returns the calls of the C library, if the preload library is loaded.
func GetPreloadedCalls() (*Calls, error) {
	if C.is_preloaded() == 0 {
		return nil, errors.New("the preload library is not loaded; set LD_PRELOAD to libtierstore-preload.so")
	}
	return &Calls{openPath, readAt, writeAt, statDescriptor, syncDescriptor, closeDescriptor}, nil
}

// convertResult ignores the errno of a call that has succeeded.
func convertResult[Result C.int | C.ssize_t](result Result, errno error) (int, error) {
	if result < 0 {
		return -1, errno
	}
	return int(result), nil
}

func openPath(path string, flags int, mode uint32) (int, error) {
	text, err := unix.BytePtrFromString(path)
	if err != nil {
		return -1, err
	}
	result, err := C.open_path(unsafe.Pointer(text), C.int(flags), C.mode_t(mode))
	return convertResult(result, err)
}

func readAt(descriptor int, buffer []byte, offset int64) (int, error) {
	address := unsafe.Pointer(unsafe.SliceData(buffer))
	result, err := C.pread(C.int(descriptor), address, C.size_t(len(buffer)), C.off_t(offset))
	return convertResult(result, err)
}

func writeAt(descriptor int, data []byte, offset int64) (int, error) {
	address := unsafe.Pointer(unsafe.SliceData(data))
	result, err := C.pwrite(C.int(descriptor), address, C.size_t(len(data)), C.off_t(offset))
	return convertResult(result, err)
}

func statDescriptor(descriptor int, status *unix.Stat_t) error {
	result, err := C.fstat(C.int(descriptor), (*C.struct_stat)(unsafe.Pointer(status)))
	_, err = convertResult(result, err)
	return err
}

func syncDescriptor(descriptor int) error {
	result, err := C.fsync(C.int(descriptor))
	_, err = convertResult(result, err)
	return err
}

func closeDescriptor(descriptor int) error {
	result, err := C.close(C.int(descriptor))
	_, err = convertResult(result, err)
	return err
}
