// The libc functions that the library replaces.
#include "preload.h"

#include <linux/io_uring.h>
#include <stdarg.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/sysmacros.h>
#include <unistd.h>

// WRAP defines name, with the arguments a to f, as expression, or as the original if that is USE_KERNEL.
#define WRAP(name, expression)                                                                   \
	EXPORT long wrap_##name(long a, long b, long c, long d, long e, long f) __asm__(#name);      \
	long wrap_##name(long a, long b, long c, long d, long e, long f) {                           \
		int saved_errno = errno;                                                                 \
		long result = (expression);                                                              \
		errno = saved_errno;                                                                     \
		return result == USE_KERNEL ? NEXT(name)(a, b, c, d, e, f) : publish_result(result);     \
	}
#define WRAP_64(name, expression) WRAP(name, expression) WRAP(name##64, expression)
#define PRECEDE(name, action) WRAP(name, (action, USE_KERNEL))

static long publish_result(long result) {
	if (result >= 0) return result;
	errno = -result;
	return -1;
}

static long open_file(int directory, long path, int flags) {
	long result = open_placeholder(directory, (const char *)path, flags);
	if (result == USE_KERNEL) prepare_open(directory, (const char *)path, flags);
	return result;
}

static long stat_file(int directory, long path, long status, int flags) {
	return stat_directly(directory, (const char *)path, (struct stat *)status, flags);
}

static struct statx_timestamp convert_timestamp(struct timespec time) {
	return (struct statx_timestamp){.tv_sec = time.tv_sec, .tv_nsec = time.tv_nsec};
}

static long statx_file(int directory, long path, int flags, unsigned mask, long output) {
	if (mask & ~STATX_ALL) {
		prepare_path((const char *)path);
		return materialize_descriptor(directory);
	}
	struct stat status;
	long result = stat_directly(directory, (const char *)path, &status, flags);
	if (result < 0) return result;
	*(struct statx *)output = (struct statx){
		.stx_mask = STATX_BASIC_STATS, .stx_blksize = status.st_blksize, .stx_nlink = status.st_nlink,
		.stx_uid = status.st_uid, .stx_gid = status.st_gid, .stx_mode = status.st_mode, .stx_ino = status.st_ino,
		.stx_size = status.st_size, .stx_blocks = status.st_blocks, .stx_atime = convert_timestamp(status.st_atim),
		.stx_mtime = convert_timestamp(status.st_mtim), .stx_ctime = convert_timestamp(status.st_ctim),
		.stx_dev_major = major(status.st_dev), .stx_dev_minor = minor(status.st_dev),
	};
	return 0;
}

static long materialize_both(int first, int second) {
	long result = materialize_descriptor(first);
	return result == USE_KERNEL ? materialize_descriptor(second) : result;
}

static long prepare_fcntl(int descriptor, int command) {
	// The close in a materialization would release the process's locks, and that of a placeholder would not.
	if (command == F_SETLK || command == F_SETLKW) disable_placeholders();
	return command == F_GETFD || command == F_SETFD ? USE_KERNEL : materialize_descriptor(descriptor);
}

static long prepare_dup2(int source, int target) {
	long result = materialize_descriptor(source);
	if (result == USE_KERNEL && source != target && CALL_KERNEL(fcntl, source, F_GETFD) >= 0) {
		release_descriptors(target, target);
	}
	return result;
}

static void prepare_close_range(unsigned first, unsigned last, int flags) {
	const int close_on_exec = 1 << 2;
	if (!(flags & close_on_exec)) release_descriptors(first, last);
}

static void prepare_message(const struct msghdr *message) {
	if (message && message->msg_controllen > 0) materialize_all();
}

static void prepare_stream_close(FILE *stream) { release_descriptors(fileno(stream), fileno(stream)); }

// A hit in the segment checks no credentials.
static void prepare_credentials(void) {
	materialize_all();
	disconnect_roots();
}

static void disable_library(void) {
	materialize_all();
	disable_roots();
}

// Calls that the library can answer.
WRAP_64(open, open_file(AT_FDCWD, a, b))
WRAP(__open_2, open_file(AT_FDCWD, a, b))
WRAP(__open64_2, open_file(AT_FDCWD, a, b))
WRAP_64(openat, open_file(a, b, c))
WRAP(__openat_2, open_file(a, b, c))
WRAP(__openat64_2, open_file(a, b, c))
WRAP_64(creat, open_file(AT_FDCWD, a, O_WRONLY | O_CREAT | O_TRUNC))
WRAP(read, read_placeholder(a, (void *)b, c, NULL))
WRAP(__read_chk, (size_t)c > (size_t)d ? USE_KERNEL : read_placeholder(a, (void *)b, c, NULL))
WRAP_64(pread, read_placeholder(a, (void *)b, c, &d))
WRAP(__pread_chk, (size_t)c > (size_t)e ? USE_KERNEL : read_placeholder(a, (void *)b, c, &d))
WRAP(__pread64_chk, (size_t)c > (size_t)e ? USE_KERNEL : read_placeholder(a, (void *)b, c, &d))
WRAP_64(lseek, seek_placeholder(a, b, c))
WRAP_64(sendfile, send_file(a, b, (off_t *)c, d))
WRAP_64(stat, stat_file(AT_FDCWD, a, b, 0))
WRAP_64(lstat, stat_file(AT_FDCWD, a, b, 0))
WRAP_64(fstat, stat_file(a, 0, b, AT_EMPTY_PATH))
WRAP_64(fstatat, stat_file(a, b, c, d))
WRAP_64(__xstat, stat_file(AT_FDCWD, b, c, 0))
WRAP_64(__lxstat, stat_file(AT_FDCWD, b, c, 0))
WRAP_64(__fxstat, stat_file(b, 0, c, AT_EMPTY_PATH))
WRAP_64(__fxstatat, stat_file(b, c, d, e))
WRAP(statx, statx_file(a, b, c, d, e))

// Calls that need real descriptors. A write fails with EBADF on a placeholder, as on the real one.
#define NEED_FIRST(name) WRAP(name, materialize_descriptor(a))
NEED_FIRST(dup) NEED_FIRST(flock) NEED_FIRST(ioctl) NEED_FIRST(readahead)
NEED_FIRST(readv) NEED_FIRST(preadv) NEED_FIRST(preadv64) NEED_FIRST(preadv2) NEED_FIRST(preadv64v2)
NEED_FIRST(fsync) NEED_FIRST(fdatasync) NEED_FIRST(syncfs) NEED_FIRST(sync_file_range)
NEED_FIRST(ftruncate) NEED_FIRST(ftruncate64) NEED_FIRST(fallocate) NEED_FIRST(fallocate64)
NEED_FIRST(fstatfs) NEED_FIRST(fstatfs64) NEED_FIRST(fstatvfs) NEED_FIRST(fstatvfs64) NEED_FIRST(fpathconf)
NEED_FIRST(fgetxattr) NEED_FIRST(fsetxattr) NEED_FIRST(flistxattr) NEED_FIRST(fremovexattr)
NEED_FIRST(futimens) NEED_FIRST(futimes)
PRECEDE(fdopen, materialize_descriptor(a))
PRECEDE(posix_fadvise, materialize_descriptor(a)) PRECEDE(posix_fadvise64, materialize_descriptor(a))
PRECEDE(posix_fallocate, materialize_descriptor(a)) PRECEDE(posix_fallocate64, materialize_descriptor(a))
WRAP_64(mmap, (d & MAP_ANONYMOUS) ? USE_KERNEL : materialize_descriptor(e))
WRAP(splice, materialize_both(a, c))
WRAP(copy_file_range, materialize_both(a, c))
WRAP_64(fcntl, prepare_fcntl(a, b))
WRAP_64(lockf, prepare_fcntl(a, F_SETLK))
WRAP(dup2, prepare_dup2(a, b))
WRAP(dup3, prepare_dup2(a, b))
PRECEDE(close, release_descriptors(a, a))
PRECEDE(close_range, prepare_close_range(a, b, c))
PRECEDE(closefrom, release_descriptors(a, UINT_MAX))
PRECEDE(fclose, prepare_stream_close((FILE *)a))
PRECEDE(sendmsg, prepare_message((const struct msghdr *)b))
PRECEDE(fopen, prepare_open(AT_FDCWD, (const char *)a, O_RDONLY))
PRECEDE(fopen64, prepare_open(AT_FDCWD, (const char *)a, O_RDONLY))
PRECEDE(readlink, prepare_path((const char *)a)) PRECEDE(readlinkat, prepare_path((const char *)b))

// Calls that pass descriptors on, or change a path's file.
#define NEED_ALL(name) PRECEDE(name, materialize_all())
NEED_ALL(execve) NEED_ALL(execv) NEED_ALL(execvp) NEED_ALL(execvpe) NEED_ALL(fexecve) NEED_ALL(execveat)
NEED_ALL(posix_spawn) NEED_ALL(posix_spawnp) NEED_ALL(system) NEED_ALL(popen) NEED_ALL(sendmmsg)
NEED_ALL(aio_read) NEED_ALL(aio_read64) NEED_ALL(aio_write) NEED_ALL(aio_write64)
NEED_ALL(lio_listio) NEED_ALL(lio_listio64)
NEED_ALL(unlink) NEED_ALL(unlinkat) NEED_ALL(remove) NEED_ALL(rename) NEED_ALL(renameat) NEED_ALL(renameat2)
NEED_ALL(chmod) NEED_ALL(fchmod) NEED_ALL(fchmodat) NEED_ALL(chown) NEED_ALL(lchown) NEED_ALL(fchown)
NEED_ALL(fchownat) NEED_ALL(truncate) NEED_ALL(truncate64) NEED_ALL(utime) NEED_ALL(utimes) NEED_ALL(utimensat)

// CHANGE_CREDENTIALS disconnects again after the call, since another thread may have connected during it.
#define CHANGE_CREDENTIALS(name)                                  \
	WRAP(name, ({                                                 \
		prepare_credentials();                                    \
		long change = convert_result((int)NEXT(name)(a, b, c));   \
		disconnect_roots();                                       \
		change;                                                   \
	}))
CHANGE_CREDENTIALS(setuid) CHANGE_CREDENTIALS(seteuid) CHANGE_CREDENTIALS(setreuid) CHANGE_CREDENTIALS(setresuid)
CHANGE_CREDENTIALS(setgid) CHANGE_CREDENTIALS(setegid) CHANGE_CREDENTIALS(setregid) CHANGE_CREDENTIALS(setresgid)
CHANGE_CREDENTIALS(setgroups) CHANGE_CREDENTIALS(initgroups)

// After these, threads differ in their credentials, or paths in their meaning.
#define DISABLE(name) PRECEDE(name, disable_library())
DISABLE(setfsuid) DISABLE(setfsgid) DISABLE(capset) DISABLE(chroot) DISABLE(unshare) DISABLE(setns)
DISABLE(mount) DISABLE(umount) DISABLE(umount2)

// The child of a real vfork would change its parent's table of placeholders.
EXPORT pid_t vfork(void) { return fork(); }

static long intercept_syscall(long number, long a, long b, long c, long d, long e) {
	switch (number) {
	case SYS_close: release_descriptors(a, a); break;
	case SYS_statx: return statx_file(a, b, c, d, e);
	case SYS_fstat: return stat_file(a, 0, b, AT_EMPTY_PATH);
	case SYS_newfstatat: return stat_file(a, b, c, d);
	case SYS_fcntl: return prepare_fcntl(a, b);
	case SYS_dup: return materialize_descriptor(a);
	case SYS_read: return read_placeholder(a, (void *)b, c, NULL);
	case SYS_copy_file_range: return materialize_both(a, c);
	case SYS_dup3: return prepare_dup2(a, b);
	case SYS_close_range: prepare_close_range(a, b, c); break;
	case SYS_io_uring_setup:
		// libuv makes file calls only on a ring with this flag.
		if (b && (((const struct io_uring_params *)b)->flags & IORING_SETUP_SQPOLL)) disable_library();
		break;
	case SYS_setuid: case SYS_setreuid: case SYS_setresuid: case SYS_setfsuid: case SYS_setgroups:
	case SYS_setgid: case SYS_setregid: case SYS_setresgid: case SYS_setfsgid: case SYS_capset:
	case SYS_chroot: case SYS_pivot_root: case SYS_unshare: case SYS_setns: case SYS_landlock_restrict_self:
	case SYS_io_setup:
		disable_library();
	}
	return USE_KERNEL;
}

EXPORT long wrap_syscall(long number, long a, long b, long c, long d, long e, long f) __asm__("syscall");
long wrap_syscall(long number, long a, long b, long c, long d, long e, long f) {
	long result = intercept_syscall(number, a, b, c, d, e);
	return result == USE_KERNEL ? NEXT(syscall)(number, a, b, c, d, e, f) : publish_result(result);
}

// DEFINE_EXEC defines a variadic function by its wrapped counterpart.
#define DEFINE_EXEC(name, call)                                                               \
	EXPORT int name(const char *path, const char *first, ...) {                               \
		va_list list;                                                                         \
		size_t count = 1;                                                                     \
		for (va_start(list, first); va_arg(list, char *);) count++;                           \
		va_end(list);                                                                         \
		char *arguments[count + 1];                                                           \
		arguments[0] = (char *)first;                                                         \
		va_start(list, first);                                                                \
		for (size_t index = 1; index <= count; index++) arguments[index] = va_arg(list, char *); \
		int result = call;                                                                    \
		va_end(list);                                                                         \
		return result;                                                                        \
	}
DEFINE_EXEC(execl, execv(path, arguments))
DEFINE_EXEC(execlp, execvp(path, arguments))
DEFINE_EXEC(execle, execve(path, arguments, va_arg(list, char **)))
