// Makes one libc call for each message from the test, and replies with "ok", the
// call's results, or the name of its errno. calls_test.go lists the arguments.
//
// Usage: interpreter SOCKET_NAME ROOT_DIRECTORY [HANDLE=DESCRIPTOR...]
#define _GNU_SOURCE
#include <dirent.h>
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <grp.h>
#include <limits.h>
#include <setjmp.h>
#include <signal.h>
#include <spawn.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <unistd.h>

enum { MAX_HANDLES = 4096, MAX_WORDS = 10, MAX_LENGTH = 16 << 20, UNKNOWN_CALL = -2, TAG_MASK = 31 };
enum { HASHED_PAGE_SIZE = 4096 };

static struct handle {
	bool is_open;
	int descriptor;
	// A directory stream, its telldir position, and the entries before that position.
	DIR *stream;
	long position;
	char *entries;
	unsigned char *mapping;
	size_t mapping_length;
} handles[MAX_HANDLES];

static char *executable, *socket_name, *root_directory, *words[MAX_WORDS];
static int connection;
static char output[32768];
static unsigned char buffer[MAX_LENGTH];
static sigjmp_buf bus_error_target;

#define CONSTANT(name) {#name, name}
static const struct {
	const char *name;
	long value;
} constants[] = {
	CONSTANT(O_RDONLY), CONSTANT(O_WRONLY), CONSTANT(O_RDWR), CONSTANT(O_CREAT), CONSTANT(O_EXCL),
	CONSTANT(O_TRUNC), CONSTANT(O_APPEND), CONSTANT(O_CLOEXEC), CONSTANT(O_SYNC), CONSTANT(O_NOFOLLOW),
	CONSTANT(O_DIRECTORY), CONSTANT(O_PATH), CONSTANT(SEEK_SET), CONSTANT(SEEK_CUR), CONSTANT(SEEK_END),
	CONSTANT(RWF_APPEND), CONSTANT(RWF_DSYNC), CONSTANT(RENAME_NOREPLACE), CONSTANT(LOCK_SH), CONSTANT(LOCK_EX),
	CONSTANT(LOCK_UN), CONSTANT(F_SETLK), CONSTANT(F_GETLK), CONSTANT(F_OFD_SETLK), CONSTANT(F_OFD_GETLK),
	CONSTANT(F_RDLCK), CONSTANT(F_WRLCK), CONSTANT(F_UNLCK), CONSTANT(R_OK), CONSTANT(W_OK), CONSTANT(X_OK),
	CONSTANT(F_OK), {"current", -1},
};

static bool is_call(const char *name) { return strcmp(words[0], name) == 0; }

static long parse_term(const char *term) {
	for (size_t index = 0; index < sizeof constants / sizeof *constants; index++) {
		if (strcmp(term, constants[index].name) == 0) return constants[index].value;
	}
	char *end;
	long value = strtol(term, &end, 0);
	if (*end) errx(2, "%s: %s is neither a number nor a constant", words[0], term);
	return value;
}

// get_number evaluates an argument such as 0644 or O_RDWR|O_CREAT.
static long get_number(int index) {
	char text[256];
	snprintf(text, sizeof text, "%s", words[index]);
	long value = 0;
	for (char *rest = text; rest;) value |= parse_term(strsep(&rest, "|"));
	return value;
}

static struct handle *get_handle(int index) {
	long number = parse_term(words[index] + 1);
	if (number < 0 || number >= MAX_HANDLES) errx(2, "handle %s is not below %d", words[index], MAX_HANDLES);
	return &handles[number];
}

static bool is_cwd(int index) { return strcmp(words[index], "cwd") == 0; }

static int get_descriptor(int index) { return is_cwd(index) ? AT_FDCWD : get_handle(index)->descriptor; }

static int set_descriptor(int index, int descriptor) {
	get_handle(index)->is_open = descriptor >= 0;
	get_handle(index)->descriptor = descriptor;
	return descriptor;
}

// get_path puts an absolute path under root_directory.
static const char *get_path(int index) {
	static char paths[MAX_WORDS][PATH_MAX];
	snprintf(paths[index], PATH_MAX, "%s%s", words[index][0] == '/' ? root_directory : "", words[index]);
	return paths[index];
}

__attribute__((format(printf, 1, 2))) static void append_output(const char *format, ...) {
	size_t length = strlen(output);
	va_list arguments;
	va_start(arguments, format);
	vsnprintf(output + length, sizeof output - length, format, arguments);
	va_end(arguments);
}

// fill_buffer takes a length and a letter. Each byte has the letter in its low bits
// and a hash of its index in the others, so that shifted data differs.
static size_t fill_buffer(int index) {
	size_t length = get_number(index);
	for (uint32_t offset = 0; offset < length; offset++) {
		buffer[offset] = (words[index + 1][0] & TAG_MASK) | ((offset * 2654435761U) >> 29 << 5);
	}
	return length;
}

static long report_count(long count) {
	if (count >= 0) append_output(" %ld", count);
	return count;
}

// report_data prints length, the first runs of letters in buffer, and a hash.
static long report_data(long length) {
	if (report_count(length) <= 0) return length;
	uint32_t hash = 2166136261U;
	long run_start = 0;
	int run_count = 0;
	for (long offset = 0; offset < length; offset++) {
		hash = (hash ^ buffer[offset]) * 16777619U;
		int tag = buffer[offset] & TAG_MASK;
		if (offset + 1 < length && (buffer[offset + 1] & TAG_MASK) == tag) continue;
		if (run_count < 8) append_output(" %c*%ld", tag ? 'a' + tag - 1 : '0', offset + 1 - run_start);
		run_count++;
		run_start = offset + 1;
	}
	append_output(" #%08x", hash);
	return length;
}

// report_pages prints the FNV-1a hash of each page of buffer, without the byte that store changes.
static void report_pages(long length) {
	append_output(" @");
	uint32_t hash = 2166136261U;
	for (long offset = 0; offset < length; offset++) {
		if (offset > 0) hash = (hash ^ buffer[offset]) * 16777619U;
		if (offset + 1 < length && (offset + 1) % HASHED_PAGE_SIZE != 0) continue;
		append_output(" %08x", hash);
		hash = 2166136261U;
	}
}

static int report_status(int result, const struct stat *status) {
	if (result < 0) return result;
	append_output(" mode=%o owner=%d:%d", status->st_mode, status->st_uid, status->st_gid);
	// A directory's size and link count differ among local file systems too.
	if (!S_ISDIR(status->st_mode)) append_output(" size=%ld links=%ld", status->st_size, (long)status->st_nlink);
	append_output(" | inode=%lu mtime=%ld ctime=%ld", status->st_ino,
		status->st_mtim.tv_sec * 1000000000 + status->st_mtim.tv_nsec,
		status->st_ctim.tv_sec * 1000000000 + status->st_ctim.tv_nsec);
	return 0;
}

static int report_entries(DIR *stream, long max_count) {
	for (long count = 0; count < max_count; count++) {
		errno = 0;
		const struct dirent *entry = readdir(stream);
		if (!entry) return errno ? -1 : 0;
		append_output(" %s:%d", entry->d_name, entry->d_type);
	}
	return 0;
}

static void send_reply(const char *status) {
	char reply[sizeof output + 32];
	int length = snprintf(reply, sizeof reply, "%s%s", status, output);
	if (send(connection, reply, length, 0) < 0) err(2, "send");
}

// connect_to_test leaves the process ID in output, for the first reply.
static void connect_to_test(void) {
	struct sockaddr_un address = {.sun_family = AF_UNIX};
	int length = snprintf(address.sun_path, sizeof address.sun_path, "%s", socket_name);
	address.sun_path[0] = 0;
	connection = socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0);
	int result = connect(connection, (struct sockaddr *)&address, offsetof(struct sockaddr_un, sun_path) + length);
	if (result < 0) err(2, "connect to %s", socket_name);
	report_count(getpid());
}

static void execute_self(void) {
	static char *arguments[MAX_HANDLES + 4];
	char **next = arguments;
	*next++ = executable;
	*next++ = socket_name;
	*next++ = root_directory;
	for (int index = 0; index < MAX_HANDLES; index++) {
		if (!handles[index].is_open || fcntl(handles[index].descriptor, F_GETFD) & FD_CLOEXEC) continue;
		if (asprintf(next, "%d=%d", index, handles[index].descriptor) < 0) err(2, "asprintf");
		next++;
	}
	execv(executable, arguments);
	err(2, "execv %s", executable);
}

static long run_process_call(void) {
	if (is_call("exit")) exit(0);
	if (is_call("exec")) execute_self();
	if (is_call("umask")) return umask(get_number(1));
	if (is_call("fork")) {
		pid_t child = fork();
		if (child == 0) {
			close(connection);
			connect_to_test();
		}
		return child;
	}
	if (is_call("spawn")) {
		pid_t child;
		errno = posix_spawnp(&child, "true", NULL, NULL, (char *[]){"true", NULL}, environ);
		return errno ? -1 : waitpid(child, NULL, 0);
	}
	if (is_call("setuser")) {
		// The saved user ID stays 0 until exec, so that the process can change again.
		uid_t user = get_number(1);
		gid_t group = get_number(2);
		if (setresuid(0, 0, 0) < 0 || setgroups(1, &group) < 0 || setgid(user) < 0) return -1;
		return setresuid(user, user, 0);
	}
	return UNKNOWN_CALL;
}

static long run_stdio_call(void) {
	bool is_read = is_call("readfile");
	if (!is_read && !is_call("writefile") && !is_call("appendfile")) return UNKNOWN_CALL;
	FILE *file = fopen(get_path(2), is_read ? "r" : is_call("writefile") ? "w" : "a");
	if (!file) return -1;
	if (is_read) {
		report_data(fread(buffer, 1, MAX_LENGTH, file));
	} else {
		report_count(fwrite(buffer, 1, fill_buffer(3), file));
	}
	bool has_failed = ferror(file);
	return fclose(file) != 0 || has_failed ? -1 : 0;
}

// CALL_AT calls function for a path in the working directory, and otherwise function_at.
#define CALL_AT(function, function_at) (is_cwd(1) ? (function) : (function_at))

static long run_path_call(void) {
	if (!words[2]) return UNKNOWN_CALL;
	int base = get_descriptor(1);
	const char *path = get_path(2);
	struct stat status;
	if (is_call("open") || is_call("opendirectory")) {
		int flags = get_number(3);
		mode_t mode = get_number(4);
		return set_descriptor(5, CALL_AT(open(path, flags, mode), openat(base, path, flags, mode)));
	}
	if (is_call("stat")) return report_status(CALL_AT(stat(path, &status), fstatat(base, path, &status, 0)), &status);
	if (is_call("lstat")) {
		return report_status(CALL_AT(lstat(path, &status), fstatat(base, path, &status, AT_SYMLINK_NOFOLLOW)), &status);
	}
	if (is_call("access")) return CALL_AT(access(path, get_number(3)), faccessat(base, path, get_number(3), 0));
	if (is_call("mkdir")) return CALL_AT(mkdir(path, get_number(3)), mkdirat(base, path, get_number(3)));
	if (is_call("rmdir")) return CALL_AT(rmdir(path), unlinkat(base, path, AT_REMOVEDIR));
	if (is_call("unlink")) return CALL_AT(unlink(path), unlinkat(base, path, 0));
	if (is_call("symlink")) return CALL_AT(symlink(words[3], path), symlinkat(words[3], base, path));
	if (is_call("readlink")) {
		char *target = (char *)buffer;
		return report_data(CALL_AT(readlink(path, target, PATH_MAX), readlinkat(base, path, target, PATH_MAX)));
	}
	if (is_call("rename")) {
		if (get_number(5)) return renameat2(base, path, get_descriptor(3), get_path(4), get_number(5));
		if (is_cwd(1) && is_cwd(3)) return rename(path, get_path(4));
		return renameat(base, path, get_descriptor(3), get_path(4));
	}
	if (is_call("chmod")) return CALL_AT(chmod(path, get_number(3)), fchmodat(base, path, get_number(3), 0));
	if (is_call("chown")) {
		uid_t user = get_number(3);
		return CALL_AT(chown(path, user, get_number(4)), fchownat(base, path, user, get_number(4), 0));
	}
	if (is_call("utimens")) return utimensat(base, path, (struct timespec[]){{0, UTIME_OMIT}, {get_number(3), 0}}, 0);
	if (is_call("truncate")) return truncate(path, get_number(3));
	if (is_call("chdir")) return chdir(path);
	if (is_call("setxattr")) return setxattr(path, "user.test", buffer, fill_buffer(3), 0);
	if (is_call("getxattr")) return report_data(getxattr(path, "user.test", buffer, 4096));
	if (is_call("list") || is_call("telldir")) {
		DIR *stream = opendir(path);
		if (!stream) return -1;
		int result = report_entries(stream, is_call("list") ? LONG_MAX : get_number(3));
		if (is_call("list") || result < 0) return closedir(stream) | result;
		*get_handle(4) = (struct handle){.stream = stream, .position = telldir(stream), .entries = strdup(output)};
		return report_entries(stream, LONG_MAX);
	}
	return UNKNOWN_CALL;
}

static long run_descriptor_call(void) {
	int descriptor = get_descriptor(1);
	struct stat status;
	if (is_call("close")) {
		set_descriptor(1, -1);
		return close(descriptor);
	}
	if (is_call("dup")) return set_descriptor(2, dup(descriptor));
	if (is_call("dup2")) return dup2(descriptor, get_descriptor(2));
	if (is_call("setflags")) return fcntl(descriptor, F_SETFL, get_number(2));
	if (is_call("fsync")) return fsync(descriptor);
	if (is_call("fstat")) return report_status(fstat(descriptor, &status), &status);
	if (is_call("fchmod")) return fchmod(descriptor, get_number(2));
	if (is_call("fchown")) return fchown(descriptor, get_number(2), get_number(3));
	if (is_call("futimens")) return futimens(descriptor, (struct timespec[]){{0, UTIME_OMIT}, {get_number(2), 0}});
	if (is_call("fchdir")) return fchdir(descriptor);
	if (is_call("ftruncate")) return ftruncate(descriptor, get_number(2));
	if (is_call("fallocate")) return fallocate(descriptor, 0, 0, get_number(2));
	if (is_call("lseek")) return report_count(lseek(descriptor, get_number(2), get_number(3)));
	if (is_call("flock")) return flock(descriptor, get_number(2) | LOCK_NB);
	if (is_call("setlock") || is_call("getlock")) {
		struct flock lock = {.l_type = get_number(3), .l_start = get_number(4), .l_len = get_number(5)};
		int result = fcntl(descriptor, get_number(2), &lock);
		// Which of several conflicting locks F_GETLK returns is unspecified.
		if (is_call("getlock")) append_output(" %s", lock.l_type == F_UNLCK ? "unlocked" : "locked");
		return result;
	}
	if (is_call("rewinddir")) {
		DIR *stream = fdopendir(fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
		if (!stream) return -1;
		rewinddir(stream);
		int result = report_entries(stream, LONG_MAX);
		return closedir(stream) | result;
	}
	if (is_call("seekdir")) {
		const struct handle *handle = get_handle(1);
		seekdir(handle->stream, handle->position);
		append_output("%s", handle->entries);
		return report_entries(handle->stream, LONG_MAX);
	}
	return UNKNOWN_CALL;
}

static long run_data_call(void) {
	bool is_write = is_call("write") || is_call("writev");
	if (!is_write && !is_call("read") && !is_call("readv")) return UNKNOWN_CALL;
	int file = get_descriptor(1);
	off_t offset = get_number(2);
	size_t length = is_write ? fill_buffer(3) : (size_t)get_number(3);
	size_t third = length / 3;
	const struct iovec vectors[] = {{buffer, third}, {buffer + third, third}, {buffer + 2 * third, length - 2 * third}};
	if (is_call("read")) {
		return report_data(offset < 0 ? read(file, buffer, length) : pread(file, buffer, length, offset));
	}
	if (is_call("write")) {
		return report_count(offset < 0 ? write(file, buffer, length) : pwrite(file, buffer, length, offset));
	}
	if (is_call("readv")) return report_data(offset < 0 ? readv(file, vectors, 3) : preadv(file, vectors, 3, offset));
	if (get_number(5)) return report_count(pwritev2(file, vectors, 3, offset, get_number(5)));
	return report_count(offset < 0 ? writev(file, vectors, 3) : pwritev(file, vectors, 3, offset));
}

static long splice_through_pipe(int source, off_t *offset, int target, size_t length) {
	int ends[2];
	if (pipe(ends) < 0) err(2, "pipe");
	// An empty pipe shows whether target refuses splices, before a read moves the offset of source.
	bool is_refused = fcntl(target, F_GETFL) & O_APPEND &&
	                  splice(ends[0], NULL, target, NULL, 1, SPLICE_F_NONBLOCK) < 0 && errno != EAGAIN;
	long count = is_refused ? -1 : splice(source, offset, ends[1], NULL, length, 0);
	for (long total = 0; total < count;) {
		long written = splice(ends[0], NULL, target, NULL, count - total, 0);
		if (written <= 0) count = -1;
		total += written;
	}
	close(ends[0]);
	close(ends[1]);
	return count;
}

// run_transfer_call repeats short transfers. If the target is "memory", it prints the data.
static long run_transfer_call(void) {
	if (!is_call("sendfile") && !is_call("splice") && !is_call("copy_file_range")) return UNKNOWN_CALL;
	bool is_to_memory = strcmp(words[4], "memory") == 0;
	int source = get_descriptor(1);
	int target = is_to_memory ? memfd_create("target", 0) : get_descriptor(4);
	off_t position = get_number(2);
	off_t *offset = position < 0 ? NULL : &position;
	long total = 0;
	long count;
	do {
		size_t length = get_number(3) - total;
		if (is_call("sendfile")) {
			count = sendfile(target, source, offset, length);
		} else if (is_call("splice")) {
			count = splice_through_pipe(source, offset, target, length);
		} else {
			count = copy_file_range(source, offset, target, NULL, length, 0);
		}
		total = count < 0 ? -1 : total + count;
	} while (count > 0 && total < get_number(3));
	if (!is_to_memory) return report_count(total);
	if (total >= 0) report_data(pread(target, buffer, total, 0));
	close(target);
	return total;
}

static void handle_bus_error(int signal_number) { siglongjmp(bus_error_target, signal_number); }

static long run_mapping_call(void) {
	if (is_call("mmap")) {
		// lseek would move the offset, and programs get the length from fstat.
		struct stat status;
		if (fstat(get_descriptor(1), &status) < 0) return -1;
		void *mapping = mmap(NULL, status.st_size, PROT_READ | PROT_WRITE, MAP_PRIVATE, get_descriptor(1), 0);
		if (mapping == MAP_FAILED) return -1;
		*get_handle(2) = (struct handle){.mapping = mapping, .mapping_length = status.st_size};
		return report_count(status.st_size);
	}
	if (!is_call("load") && !is_call("store") && !is_call("munmap")) return UNKNOWN_CALL;
	if (sigsetjmp(bus_error_target, 1)) {
		append_output(" SIGBUS");
		return 0;
	}
	const struct handle *handle = get_handle(1);
	if (is_call("munmap")) return munmap(handle->mapping, handle->mapping_length);
	if (is_call("store")) handle->mapping[0] = 'z';
	memcpy(buffer, handle->mapping, handle->mapping_length);
	report_data(handle->mapping_length);
	report_pages(handle->mapping_length);
	return 0;
}

static long run_call(void) {
	long (*const groups[])(void) = {run_process_call, run_stdio_call, run_data_call, run_transfer_call,
		run_mapping_call, run_descriptor_call, run_path_call};
	for (size_t index = 0; index < sizeof groups / sizeof *groups; index++) {
		long result = groups[index]();
		if (result != UNKNOWN_CALL) return result;
	}
	errx(2, "unknown call %s", words[0]);
}

int main(int argument_count, char **arguments) {
	if (argument_count < 3) errx(2, "usage: interpreter SOCKET_NAME ROOT_DIRECTORY [HANDLE=DESCRIPTOR...]");
	executable = arguments[0];
	socket_name = arguments[1];
	root_directory = arguments[2];
	for (int index = 3; index < argument_count; index++) {
		long number = parse_term(strsep(&arguments[index], "="));
		handles[number] = (struct handle){.is_open = true, .descriptor = parse_term(arguments[index])};
	}
	signal(SIGBUS, handle_bus_error);
	connect_to_test();
	send_reply("ok");
	for (;;) {
		char message[1024] = "";
		if (recv(connection, message, sizeof message - 1, 0) <= 0) return 0;
		char *rest = message;
		for (int index = 0; index < MAX_WORDS; index++) words[index] = strsep(&rest, " ");
		output[0] = 0;
		bool has_failed = run_call() < 0;
		if (has_failed) output[0] = 0;
		send_reply(has_failed ? strerrorname_np(errno) : "ok");
	}
}
