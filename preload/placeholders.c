// A placeholder is an O_PATH descriptor that stands for a file which the kernel has not opened.
// To materialize it is to replace it with a real one. A call that no wrapper sees fails with EBADF.
#include "preload.h"

#include <pthread.h>
#include <sys/param.h>
#include <time.h>
#include <unistd.h>

enum { MAX_DESCRIPTOR_COUNT = 16384, FILE_BUCKET_COUNT = 1024, NAME_BUCKET_COUNT = 65536 };
enum { NEVER_OPENED = 0, NEEDS_KERNEL_STAT = 2 };
static const off_t SEEN_SIZE_OFFSET = 3L << 61;

struct placeholder {
	struct location location;
	int flags;
	off_t position;
	// These follow the rules of a pass in docs/filesystem.md.
	off_t pass_end, reported_size;
	uint64_t reported_generation;
	int64_t open_time, read_time;
	bool is_in_pass, has_read, has_transferred;
	// unsent_generation is that of the first sendfile that its output did not take whole, or zero.
	uint64_t unsent_generation;
	char path[MAX_PATH_LENGTH + 1];
	// content is the version last read.
	struct content content;
};

static struct {
	pthread_mutex_t mutex;
	struct placeholder *_Atomic placeholder;
	// root and name_hash describe placeholder to threads that do not hold mutex.
	const struct root *_Atomic root;
	_Atomic uint64_t name_hash;
	// file_id outlasts a materialization. outdated_size, unless zero, is a size that the program saw
	// before a rewrite, which preceded the real open. The mount does not know of that rewrite.
	_Atomic uint64_t file_id, outdated_size;
} table[MAX_DESCRIPTOR_COUNT];
static atomic_int table_end;
// has_outdated_sizes says that an outdated_size has ever been set.
static atomic_bool has_outdated_sizes;
// is_inherited says, by a hash of the file ID, that the process has inherited a descriptor.
static bool is_inherited[FILE_BUCKET_COUNT];
// name_states has, by a hash of the base name, NEVER_OPENED unless a real descriptor may exist. An odd
// value identifies the version and the thread of the latest stat that the mount has seen.
static _Atomic uint64_t name_states[NAME_BUCKET_COUNT];
static atomic_bool is_disabled;
// holds_mutex keeps a signal handler from waiting for the call that it has interrupted.
static __thread bool holds_mutex __attribute__((tls_model("initial-exec")));

static bool *get_inherited_flag(uint64_t id) { return &is_inherited[(id >> 1) % FILE_BUCKET_COUNT]; }

void exclude_file(uint64_t id) { *get_inherited_flag(id) = true; }

static uint64_t hash_name(const char *path) { return hash_path(basename(path)); }

static _Atomic uint64_t *get_name_state(const char *path) { return &name_states[hash_name(path) % NAME_BUCKET_COUNT]; }

static void note_real_open(const char *path, int flags) {
	if (path && !(flags & O_WRONLY)) *get_name_state(path) = NEEDS_KERNEL_STAT;
}

bool is_placeholder(int descriptor) {
	return descriptor >= 0 && descriptor < table_end && table[descriptor].placeholder;
}

static long unlock_placeholder(int descriptor, long result) {
	pthread_mutex_unlock(&table[descriptor].mutex);
	holds_mutex = false;
	return result;
}

static void extend_table(int descriptor) {
	int end = table_end;
	while (end <= descriptor && !atomic_compare_exchange_weak(&table_end, &end, descriptor + 1)) {}
}

static void remove_placeholder(int descriptor) { free(atomic_exchange(&table[descriptor].placeholder, NULL)); }

static long open_real_file(const struct placeholder *p) {
	note_real_open(p->path, p->flags);
	long real = reopen_file(p->location, &p->content.file, p->flags);
	if (real < 0) return real;
	char last_byte;
	// This read lets the mount continue the pass.
	if (p->is_in_pass) CALL_KERNEL(pread64, real, &last_byte, 1L, p->pass_end - 1);
	CALL_KERNEL(lseek, real, p->position, SEEK_SET);
	// The mount does this at a first transfer, so that later ones do not end at the kernel's cached size.
	if (p->has_transferred) CALL_KERNEL(fcntl, real, F_SETFL, p->flags | O_DIRECT);
	return real;
}

__attribute__((noinline)) static bool has_reported_generation(const struct placeholder *p) {
	struct reply reply;
	const struct file *file = &reply.content.file;
	long result = get_file(p->location, GET_COMMITTED_STATUS, &reply);
	return result == 0 && file->id == p->content.file.id && file->generation == p->reported_generation;
}

// install_real_file takes the result of open_real_file, and returns USE_KERNEL or an error.
static long install_real_file(int descriptor, long real) {
	if (real < 0) return real;
	const struct placeholder *p = table[descriptor].placeholder;
	bool is_resized = (off_t)identify_file(real, "").stx_size != p->reported_size;
	if (is_resized && !has_reported_generation(p)) {
		has_outdated_sizes = true;
		table[descriptor].outdated_size = p->reported_size;
	}
	char unused_byte;
	// The mount would assume that the program has seen the size at the real open.
	if (is_resized) CALL_KERNEL(pread64, real, &unused_byte, 1L, SEEN_SIZE_OFFSET + p->reported_size);
	int flags = CALL_KERNEL(fcntl, descriptor, F_GETFD) == FD_CLOEXEC ? O_CLOEXEC : 0;
	CALL_KERNEL(dup3, real, descriptor, flags);
	CALL_KERNEL(close, real);
	remove_placeholder(descriptor);
	return USE_KERNEL;
}

static struct placeholder *lock_placeholder(int descriptor) {
	if (!is_placeholder(descriptor) || holds_mutex) return NULL;
	holds_mutex = true;
	pthread_mutex_lock(&table[descriptor].mutex);
	long flags = CALL_KERNEL(fcntl, descriptor, F_GETFL);
	// The program may have closed the descriptor without any wrapper.
	if (table[descriptor].placeholder && (flags < 0 || !(flags & O_PATH))) remove_placeholder(descriptor);
	struct placeholder *p = table[descriptor].placeholder;
	if (!p) unlock_placeholder(descriptor, 0);
	return p;
}

long materialize_descriptor(int descriptor) {
	const struct placeholder *p = lock_placeholder(descriptor);
	return p ? unlock_placeholder(descriptor, install_real_file(descriptor, open_real_file(p))) : USE_KERNEL;
}

void materialize_all(void) {
	for (int descriptor = 0; descriptor < table_end; descriptor++) materialize_descriptor(descriptor);
}

void disable_placeholders(void) {
	is_disabled = true;
	materialize_all();
}

static void discard_placeholder(int descriptor) {
	if (!lock_placeholder(descriptor)) return;
	remove_placeholder(descriptor);
	unlock_placeholder(descriptor, 0);
}

// release_descriptors precedes a call that closes or replaces the descriptors.
void release_descriptors(unsigned first, unsigned last) {
	for (unsigned descriptor = first; descriptor <= last && descriptor < (unsigned)table_end; descriptor++) {
		discard_placeholder(descriptor);
		table[descriptor].outdated_size = 0;
	}
	forget_root_descriptors(first, last);
}

// reset_table_in_child drops the placeholders that other threads have opened during the fork.
static void reset_table_in_child(void) {
	for (int descriptor = 0; descriptor < table_end; descriptor++) {
		table[descriptor].mutex = (pthread_mutex_t)PTHREAD_MUTEX_INITIALIZER;
		if (table[descriptor].placeholder) remove_placeholder(descriptor);
	}
}

__attribute__((constructor)) static void register_fork_handlers(void) {
	pthread_atfork(materialize_all, NULL, reset_table_in_child);
}

// get_current leaves to the kernel a file that this process may have locked.
static long get_current(struct location location, enum get_mode mode, struct reply *reply) {
	long result = get_file(location, mode, reply);
	return result == 0 && *get_inherited_flag(reply->content.file.id) ? USE_KERNEL : result;
}

static bool is_complete(const struct file *file) { return file->data_length == file->size; }

static void copy_content(struct content *target, const struct content *source) {
	memcpy(target, source, sizeof source->file + source->file.data_length);
}

// The other functions with a reply on the stack are not inlined either, so calls on other files need little stack.
__attribute__((noinline)) static long open_location(struct location location, int flags) {
	struct reply reply;
	const struct file *file = &reply.content.file;
	long result = get_current(location, GET_CONTENT, &reply);
	if (result < 0) return result;
	if (!is_complete(file)) return USE_KERNEL;
	// A symbolic link cannot be reopened through /proc either.
	long descriptor = CALL_KERNEL(openat, AT_FDCWD, "/proc/self", O_PATH | O_NOFOLLOW | (flags & O_CLOEXEC));
	// stdio uses the standard descriptors without any wrapper.
	struct placeholder *p = descriptor > STDERR_FILENO && descriptor < MAX_DESCRIPTOR_COUNT ? malloc(sizeof *p) : NULL;
	if (!p) {
		CALL_KERNEL(close, descriptor);
		return USE_KERNEL;
	}
	memset(p, 0, offsetof(struct placeholder, path));
	p->location = (struct location){location.root, strcpy(p->path, location.path)};
	p->flags = flags;
	p->reported_size = file->size;
	p->reported_generation = file->generation;
	p->open_time = read_clock();
	copy_content(&p->content, &reply.content);
	discard_placeholder(descriptor);
	extend_table(descriptor);
	table[descriptor].root = location.root;
	table[descriptor].name_hash = hash_name(p->path);
	table[descriptor].file_id = file->id;
	table[descriptor].outdated_size = 0;
	table[descriptor].placeholder = p;
	if (is_disabled) materialize_descriptor(descriptor);
	return descriptor;
}

long open_placeholder(int directory, const char *path, int flags) {
	bool is_plain_read = (flags & ~(O_CLOEXEC | O_NONBLOCK | O_NOFOLLOW | O_NOCTTY)) == O_RDONLY;
	struct location location;
	if (holds_mutex || is_disabled || !is_plain_read || !locate_path(directory, path, &location)) return USE_KERNEL;
	return open_location(location, flags);
}

// prepare_open precedes an open by the kernel.
void prepare_open(int directory, const char *path, int flags) {
	note_real_open(path, flags);
	prepare_path(path);
	if (!path || !(flags & O_TRUNC)) return;
	// The mount would make a later materialization wait for the close of this rewrite.
	uint64_t name_hash = hash_name(path);
	for (int descriptor = 0; descriptor < table_end; descriptor++) {
		if (table[descriptor].name_hash != name_hash || !table[descriptor].placeholder) continue;
		struct statx status = identify_file(directory, path);
		bool is_same_file = status.stx_ino == table[descriptor].file_id && is_on_root(table[descriptor].root, status);
		if (is_same_file) materialize_descriptor(descriptor);
	}
}

enum { USE_COPY = 0, USE_CURRENT = 1 };

// choose_content decides for a read of a file that has been rewritten since p->content.
static long choose_content(const struct placeholder *p, const struct file *current, off_t offset) {
	if (offset == 0 || offset != p->pass_end) return USE_CURRENT;
	if (p->is_in_pass && read_clock() - p->read_time < SECOND) return USE_COPY;
	return p->is_in_pass || offset < current->size ? -ESTALE : USE_CURRENT;
}

// choose_for_reported_size decides for a first read of exactly the size that open or fstat saw.
static long choose_for_reported_size(const struct placeholder *p, const struct file *current, bool is_transfer) {
	if (current->generation == p->reported_generation || current->size == p->reported_size) return USE_CURRENT;
	bool has_reported = p->content.file.generation == p->reported_generation && p->content.file.size == p->reported_size;
	if (is_transfer && has_reported && !p->has_read && read_clock() - p->open_time < SECOND) return USE_COPY;
	return current->size > p->reported_size && (is_transfer || !p->has_read) ? -ESTALE : USE_CURRENT;
}

// refresh_content returns USE_COPY once p->content is what a read must return.
__attribute__((noinline)) static long refresh_content(int descriptor, off_t offset, size_t length, bool is_transfer) {
	struct placeholder *p = table[descriptor].placeholder;
	struct reply reply;
	const struct file *current = &reply.content.file;
	long result = get_current(p->location, GET_CONTENT, &reply);
	if (result < 0 && result != USE_KERNEL && result != -ENOENT) return result;
	long real = -1;
	if (result < 0 || current->id != p->content.file.id || !is_complete(current)) {
		real = open_real_file(p);
		if (real < 0) return real;
		// The mount notices a rewrite after that open, and this get an earlier one.
		result = get_file(p->location, GET_COMMITTED_STATUS, &reply);
		if (result < 0 || current->id != p->content.file.id) return install_real_file(descriptor, real);
	}
	result = current->generation == p->content.file.generation ? USE_CURRENT : choose_content(p, current, offset);
	if (offset == 0 && length == (size_t)p->reported_size) result = choose_for_reported_size(p, current, is_transfer);
	p->has_read = true;
	if (result != USE_CURRENT) {
		if (real >= 0) CALL_KERNEL(close, real);
		return result;
	}
	if (real >= 0) return install_real_file(descriptor, real);
	if (current->version != p->content.file.version) copy_content(&p->content, &reply.content);
	return USE_COPY;
}

static size_t clamp_length(const struct placeholder *p, off_t offset, size_t length) {
	return offset < p->content.file.size ? MIN(length, (size_t)(p->content.file.size - offset)) : 0;
}

static void advance_pass(struct placeholder *p, off_t start, size_t count, bool moves_position) {
	p->pass_end = start + count;
	p->is_in_pass = count > 0;
	p->read_time = read_clock();
	if (moves_position) p->position = p->pass_end;
}

long read_placeholder(int descriptor, void *buffer, size_t length, const off_t *offset) {
	if (!is_placeholder(descriptor)) return USE_KERNEL;
	if (length == 0 || (offset && *offset < 0)) return materialize_descriptor(descriptor);
	struct placeholder *p = lock_placeholder(descriptor);
	if (!p) return USE_KERNEL;
	off_t start = offset ? *offset : p->position;
	long result = refresh_content(descriptor, start, length, false);
	if (result == USE_COPY) {
		result = clamp_length(p, start, length);
		if (result > 0) memcpy(buffer, p->content.data + start, result);
		advance_pass(p, start, result, !offset);
	}
	return unlock_placeholder(descriptor, result);
}

// send_content takes a locked placeholder, and unlocks it before the write, which may block.
__attribute__((noinline)) static long send_content(int output, int descriptor, off_t *offset, size_t length) {
	struct placeholder *p = table[descriptor].placeholder;
	long result = refresh_content(descriptor, *offset, length, true);
	if (result != USE_COPY) return unlock_placeholder(descriptor, result);
	uint64_t generation = p->content.file.generation;
	// A server sends one descriptor to many sockets, so the pass cannot tell whose transfer this resumes.
	if (*offset > 0 && p->unsent_generation && p->unsent_generation != generation) {
		return unlock_placeholder(descriptor, -ESTALE);
	}
	char data[MAX_READ_SIZE];
	long count = clamp_length(p, *offset, length);
	if (count > 0) memcpy(data, p->content.data + *offset, count);
	advance_pass(p, *offset, count, false);
	p->has_transferred = true;
	unlock_placeholder(descriptor, 0);
	result = count > 0 ? CALL_KERNEL(write, output, data, count) : 0;
	if (result > 0) *offset += result;
	p = result > 0 && result < count ? lock_placeholder(descriptor) : NULL;
	if (!p) return result;
	if (!p->unsent_generation) p->unsent_generation = generation;
	return unlock_placeholder(descriptor, result);
}

static long send_placeholder(int output, int descriptor, off_t *offset, size_t length) {
	long result = materialize_descriptor(output);
	if (result != USE_KERNEL || !is_placeholder(descriptor)) return result;
	bool is_plain = offset && *offset >= 0 && length > 0 && !(CALL_KERNEL(fcntl, output, F_GETFL) & O_APPEND);
	if (!is_plain) return materialize_descriptor(descriptor);
	return lock_placeholder(descriptor) ? send_content(output, descriptor, offset, length) : USE_KERNEL;
}

long send_file(int output, int descriptor, off_t *offset, size_t length) {
	long result = send_placeholder(output, descriptor, offset, length);
	if (result != USE_KERNEL || descriptor < 0 || descriptor >= table_end) return result;
	if (length == 0 || length != table[descriptor].outdated_size) return USE_KERNEL;
	off_t start = offset ? *offset : CALL_KERNEL(lseek, descriptor, 0L, SEEK_CUR);
	struct statx status = identify_file(descriptor, "");
	return start == 0 && status.stx_ino == table[descriptor].file_id ? -ESTALE : USE_KERNEL;
}

static void note_size(struct placeholder *p, const struct file *file) {
	p->reported_size = file->size;
	p->reported_generation = file->generation;
	p->has_read = false;
}

// stat_placeholder returns USE_KERNEL only after it has materialized the descriptor.
__attribute__((noinline)) static long stat_placeholder(int descriptor, struct stat *status) {
	struct placeholder *p = lock_placeholder(descriptor);
	if (!p) return USE_KERNEL;
	struct reply reply;
	const struct file *file = &reply.content.file;
	// A descriptor that has not read yet moves to the content whose size it reports.
	long result = get_current(p->location, p->pass_end ? GET_STATUS : GET_CONTENT, &reply);
	if (result == 0 && file->id == p->content.file.id && (p->pass_end || is_complete(file))) {
		fill_status(p->location.root, file, status);
		note_size(p, file);
		if (!p->pass_end && file->version != p->content.file.version) copy_content(&p->content, &reply.content);
	} else if (result == 0 || result == USE_KERNEL || result == -ENOENT) {
		result = install_real_file(descriptor, open_real_file(p));
	}
	return unlock_placeholder(descriptor, result);
}

static long stat_descriptor(int descriptor, struct stat *status) {
	long result = stat_placeholder(descriptor, status);
	// The program may transfer from a duplicate of descriptor.
	for (int other = 0; has_outdated_sizes && result == USE_KERNEL && other < table_end; other++) {
		if (table[other].outdated_size && identify_file(descriptor, "").stx_ino == table[other].file_id) {
			table[other].outdated_size = 0;
		}
	}
	return result;
}

static void note_size_in_descriptors(const struct file *file) {
	for (int descriptor = 0; descriptor < table_end; descriptor++) {
		if (table[descriptor].file_id != file->id) continue;
		table[descriptor].outdated_size = 0;
		struct placeholder *p = lock_placeholder(descriptor);
		if (!p) continue;
		note_size(p, file);
		unlock_placeholder(descriptor, 0);
	}
}

// A server that caches descriptors sends the size that a stat of the path has shown. So the
// file's placeholders must learn that size, and so must the mount if it has a real descriptor.
__attribute__((noinline)) static long stat_location(struct location location, const char *path, struct stat *status) {
	struct reply reply;
	struct file *file = &reply.content.file;
	long result = get_current(location, GET_STATUS, &reply);
	if (result < 0) return result;
	fill_status(location.root, file, status);
	_Atomic uint64_t *state = get_name_state(path);
	uint64_t previous = *state, current = (file->version ^ file->id ^ pthread_self() << 16) << 1 | 1;
	if (previous != NEVER_OPENED && previous != current) {
		result = CALL_KERNEL(newfstatat, AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW);
		if (result < 0 || status->st_ino != file->id) return USE_KERNEL;
		atomic_compare_exchange_strong(state, &previous, current);
		if (status->st_size != file->size) *file = (struct file){.id = file->id, .size = status->st_size};
	}
	note_size_in_descriptors(file);
	return 0;
}

long stat_directly(int directory, const char *path, struct stat *status, int flags) {
	if (flags & AT_EMPTY_PATH && (!path || !*path)) return stat_descriptor(directory, status);
	struct location location;
	bool is_plain = !(flags & ~(AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT));
	bool is_direct = is_plain && locate_path(directory, path, &location);
	long result = is_direct ? stat_location(location, path, status) : USE_KERNEL;
	if (result == USE_KERNEL) prepare_path(path);
	return result;
}

// prepare_path precedes a call in which the kernel resolves path.
void prepare_path(const char *path) {
	if (table_end > 0 && path && strstr(path, "/fd/")) materialize_all();
}

long seek_placeholder(int descriptor, off_t offset, int whence) {
	if (!is_placeholder(descriptor)) return USE_KERNEL;
	struct stat status = {0};
	long result = whence == SEEK_END ? stat_descriptor(descriptor, &status) : 0;
	if (result < 0) return result;
	struct placeholder *p = lock_placeholder(descriptor);
	if (!p) return USE_KERNEL;
	bool overflows = __builtin_add_overflow(whence == SEEK_CUR ? p->position : status.st_size, offset, &result);
	if (overflows || result < 0 || (unsigned)whence > SEEK_END) {
		return unlock_placeholder(descriptor, install_real_file(descriptor, open_real_file(p)));
	}
	p->position = result;
	return unlock_placeholder(descriptor, result);
}
