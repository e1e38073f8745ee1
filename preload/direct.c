// The client of docs/direct-format.md.
#include "preload.h"

#include <dirent.h>
#include <mntent.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/sysmacros.h>
#include <time.h>

enum { FORMAT = 1, KIND_GET = 1, KIND_ATTACH = 3, KIND_REOPEN = 4, IS_COMMITTED = 1, WILL_REPEAT = 2 };
enum { SEGMENT_SIZE = 64 << 20, DEADLINES_OFFSET = 4096, DEADLINE_COUNT = 4096 };
enum { SLOTS_OFFSET = 65536, SLOT_COUNT = 262144, ENTRY_HEADER_SIZE = sizeof(struct file) + 4 };
enum { REPLY_HEADER_SIZE = offsetof(struct reply, content.data), NAME_REPLY_SIZE = 2048 };
// A short-lived process never pays for a segment, which is attached at a root's ATTACH_GET_COUNT-th get.
enum { MAX_ROOT_COUNT = 64, MAX_WORKING_DIRECTORY_COUNT = 8, ATTACH_GET_COUNT = 8 };
enum { MIN_PRIVATE_DESCRIPTOR = 512, DEFAULT_READ_SIZE = 4096, SIZE_HINT_COUNT = 65536 };
static const char call_file_name[] = ".tierstore-direct";
static const int64_t unknown_clock_offset = INT64_MAX / 2;

// Programs can look this symbol up to learn that the library is loaded.
EXPORT const int tierstore_preload_format = FORMAT;

// A root is a mount point or a working directory. It keeps its descriptor numbers and its
// segment's address when it reconnects, so other threads use them without a lock.
struct root {
	// A working directory has no mount_path, and is identified by mount_id and inode.
	const char *mount_path;
	size_t mount_path_length;
	uint64_t mount_id, inode;
	dev_t device;
	// mount_table reports each change of the process's mounts once.
	atomic_int directory, call_file, mount_table;
	atomic_bool is_changing, is_connected, has_own_mount_table;
	atomic_uint get_count;
	_Atomic int64_t clock_offset, next_connect_time;
	_Atomic uint64_t segment_id;
	char *_Atomic segment;
};

static struct root roots[MAX_ROOT_COUNT];
static atomic_int root_count;
static int mount_count;
static atomic_bool is_disabled, is_adding_root;
// size_hints has, by the hash of a path, its file's latest size plus one, up to UINT16_MAX.
static _Atomic uint16_t size_hints[SIZE_HINT_COUNT];

int64_t read_clock(void) {
	struct timespec now;
	clock_gettime(CLOCK_BOOTTIME, &now);
	return now.tv_sec * SECOND + now.tv_nsec;
}

// identify_file asks the mount for no attributes.
struct statx identify_file(int directory, const char *path) {
	struct statx status = {0};
	const unsigned mask = STATX_INO | STATX_MNT_ID | STATX_SIZE;
	CALL_KERNEL(statx, directory, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, mask, &status);
	return status;
}

static dev_t get_device(struct statx status) { return makedev(status.stx_dev_major, status.stx_dev_minor); }

bool is_on_root(const struct root *root, struct statx status) { return root->device == get_device(status); }

static struct root *add_root(const char *mount_path, struct statx status) {
	roots[root_count] = (struct root){
		.mount_path = mount_path, .mount_path_length = mount_path ? strlen(mount_path) : 0,
		.mount_id = status.stx_mnt_id, .inode = status.stx_ino, .device = get_device(status),
		.directory = -1, .call_file = -1, .mount_table = -1,
	};
	return &roots[root_count++];
}

static void reset_roots_in_child(void) {
	for (int index = 0; index < root_count; index++) {
		roots[index].clock_offset = unknown_clock_offset;
		roots[index].has_own_mount_table = false;
		roots[index].is_changing = false;
	}
}

// In another user namespace, the owners in replies would need translation.
static bool has_all_user_ids(void) {
	char text[64] = "";
	long map = CALL_KERNEL(openat, AT_FDCWD, "/proc/self/uid_map", O_RDONLY | O_CLOEXEC);
	if (map < 0) return map == -ENOENT;
	CALL_KERNEL(read, map, text, sizeof text - 1);
	CALL_KERNEL(close, map);
	return strstr(text, " 4294967295\n") != NULL;
}

// An fcntl lock outlives an exec only if a descriptor of its file does.
static void exclude_inherited_files(void) {
	DIR *descriptors = opendir("/proc/self/fd");
	if (!descriptors) return;
	for (const struct dirent *entry = readdir(descriptors); entry; entry = readdir(descriptors)) {
		struct statx status = identify_file(atoi(entry->d_name), "");
		for (int index = 0; index < root_count; index++) {
			if (is_on_root(&roots[index], status)) exclude_file(status.stx_ino);
		}
	}
	closedir(descriptors);
}

__attribute__((constructor)) static void find_mounts(void) {
	FILE *table = has_all_user_ids() ? setmntent("/proc/self/mounts", "re") : NULL;
	if (!table) return;
	for (const struct mntent *mount = getmntent(table); mount; mount = getmntent(table)) {
		if (strcmp(mount->mnt_type, "fuse.tierstore") != 0) continue;
		if (root_count == MAX_ROOT_COUNT - MAX_WORKING_DIRECTORY_COUNT) break;
		const char *path = strdup(mount->mnt_dir);
		if (path) add_root(path, identify_file(AT_FDCWD, path));
	}
	endmntent(table);
	if (root_count > 0) exclude_inherited_files();
	mount_count = root_count;
	pthread_atfork(NULL, NULL, reset_roots_in_child);
}

// store_descriptor moves opened to a number that programs are unlikely to choose.
static bool store_descriptor(atomic_int *target, long opened) {
	if (opened < 0) return false;
	long moved = *target >= 0 ? CALL_KERNEL(dup3, opened, *target, O_CLOEXEC)
	                          : CALL_KERNEL(fcntl, opened, F_DUPFD_CLOEXEC, (long)MIN_PRIVATE_DESCRIPTOR);
	CALL_KERNEL(close, opened);
	if (moved >= 0) *target = moved;
	return moved >= 0;
}

static bool open_mount_table(struct root *root) {
	long opened = CALL_KERNEL(openat, AT_FDCWD, "/proc/thread-self/mounts", O_RDONLY | O_CLOEXEC);
	root->has_own_mount_table = store_descriptor(&root->mount_table, opened);
	return root->has_own_mount_table;
}

static long open_directory(const struct root *root) {
	return CALL_KERNEL(openat, AT_FDCWD, root->mount_path ? root->mount_path : ".", O_PATH | O_CLOEXEC);
}

static bool open_call_file(struct root *root) {
	if (!open_mount_table(root) || !store_descriptor(&root->directory, open_directory(root))) return false;
	struct statx status = identify_file(root->directory, "");
	// Another thread may have changed the working directory.
	if (!root->mount_path && (status.stx_ino != root->inode || status.stx_mnt_id != root->mount_id)) return false;
	long opened = CALL_KERNEL(openat, root->directory, call_file_name, O_RDONLY | O_CLOEXEC);
	root->device = get_device(status);
	root->segment_id = root->get_count = 0;
	root->clock_offset = unknown_clock_offset;
	return store_descriptor(&root->call_file, opened);
}

// is_covered reports whether another file system has been mounted above, on or below root. In the
// last case the mount refuses to open the call file.
static bool is_covered(struct root *root) {
	struct pollfd change = {.fd = root->mount_table, .events = POLLPRI};
	struct timespec timeout = {0};
	if (root->has_own_mount_table && CALL_KERNEL(ppoll, &change, 1L, &timeout, NULL, 0L) == 0) return false;
	if (!open_mount_table(root)) return true;
	long directory = open_directory(root);
	long call_file = CALL_KERNEL(openat, directory, call_file_name, O_RDONLY | O_CLOEXEC);
	struct statx current = identify_file(directory, ""), connected = identify_file(root->directory, "");
	CALL_KERNEL(close, directory);
	CALL_KERNEL(close, call_file);
	return call_file < 0 || current.stx_mnt_id != connected.stx_mnt_id;
}

static bool connect_root(struct root *root) {
	if (root->is_connected && is_covered(root)) {
		materialize_all();
		root->is_connected = false;
	}
	if (root->is_connected) return true;
	if (read_clock() < root->next_connect_time || atomic_exchange(&root->is_changing, true)) return false;
	root->is_connected = root->is_connected || open_call_file(root);
	if (!root->is_connected) root->next_connect_time = read_clock() + SECOND;
	root->is_changing = false;
	return root->is_connected;
}

void disconnect_roots(void) {
	for (int index = 0; index < root_count; index++) {
		struct root *root = &roots[index];
		root->is_connected = false;
		root->segment_id = 0;
		if (!root->segment) continue;
		CALL_KERNEL(mmap, root->segment, (long)SEGMENT_SIZE, PROT_READ, MAP_PRIVATE | MAP_ANON | MAP_FIXED, -1, 0L);
	}
}

void disable_roots(void) {
	is_disabled = true;
	disconnect_roots();
}

// forget_root_descriptors precedes a call by which the program closes or replaces the descriptors.
void forget_root_descriptors(unsigned first, unsigned last) {
	for (int index = 0; last >= MIN_PRIVATE_DESCRIPTOR && index < 3 * root_count; index++) {
		struct root *root = &roots[index / 3];
		atomic_int *descriptors[] = {&root->directory, &root->call_file, &root->mount_table};
		atomic_int *descriptor = descriptors[index % 3];
		if (*descriptor < 0 || (unsigned)*descriptor < first || (unsigned)*descriptor > last) continue;
		materialize_all();
		root->is_connected = false;
		*descriptor = -1;
	}
}

// find_working_directory asks the kernel every time, because libc changes the directory internally too.
static struct root *find_working_directory(void) {
	struct statx status = identify_file(AT_FDCWD, "");
	bool is_on_mount = false;
	for (int index = 0; index < root_count; index++) {
		struct root *root = &roots[index];
		if (!is_on_root(root, status)) continue;
		if (!root->mount_path && root->mount_id == status.stx_mnt_id && root->inode == status.stx_ino) return root;
		is_on_mount = true;
	}
	if (!is_on_mount || !(status.stx_mask & STATX_MNT_ID) || atomic_exchange(&is_adding_root, true)) return NULL;
	struct root *added = root_count < mount_count + MAX_WORKING_DIRECTORY_COUNT ? add_root(NULL, status) : NULL;
	is_adding_root = false;
	return added;
}

// is_direct_path excludes empty, "." and ".." components, and transactions.
static bool is_direct_path(const char *path) {
	if (strlen(path) > MAX_PATH_LENGTH || strncmp(path, ".txn/", 5) == 0) return false;
	for (const char *name = path;; name++) {
		size_t length = strchrnul(name, '/') - name;
		if (length <= 2 && strncmp(name, "..", length) == 0) return false;
		name += length;
		if (!*name) return true;
	}
}

bool locate_path(int directory, const char *path, struct location *location) {
	if (is_disabled || mount_count == 0 || !path) return false;
	*location = (struct location){path[0] != '/' && directory == AT_FDCWD ? find_working_directory() : NULL, path};
	for (int index = 0; path[0] == '/' && index < mount_count; index++) {
		size_t length = roots[index].mount_path_length;
		if (strncmp(path, roots[index].mount_path, length) != 0 || path[length] != '/') continue;
		*location = (struct location){&roots[index], path + length + 1};
	}
	return location->root && is_direct_path(location->path) && connect_root(location->root);
}

// call_mount sends the request that message starts with, and leaves the reply there.
static long call_mount(struct root *root, void *message, size_t size) {
	long result = CALL_KERNEL(ioctl, root->call_file, 0xC000D401 | size << 16, message);
	if (result == -ENOTCONN) root->is_connected = false;
	return result;
}

static void attach_segment(struct root *root) {
	if (atomic_exchange(&root->is_changing, true)) return;
	struct attach_reply message = {.segment_id = FORMAT | KIND_ATTACH << 16};
	long result = call_mount(root, &message, sizeof message - 1);
	if (result >= 0) result = CALL_KERNEL(openat, root->directory, message.path, O_RDONLY | O_CLOEXEC);
	if (result >= 0) {
		long flags = MAP_SHARED | (root->segment ? MAP_FIXED : 0);
		long address = CALL_KERNEL(mmap, root->segment, (long)SEGMENT_SIZE, (long)PROT_READ, flags, result, 0L);
		CALL_KERNEL(close, result);
		if (address >= 0) {
			root->segment = (char *)address;
			const uint64_t header[] = {FORMAT, message.segment_id};
			if (memcmp(root->segment, header, sizeof header) == 0) root->segment_id = message.segment_id;
		}
	}
	root->is_changing = false;
}

uint64_t hash_path(const char *path) {
	uint64_t hash = 14695981039346656037U;
	for (; *path; path++) hash = (hash ^ (unsigned char)*path) * 1099511628211U;
	return hash ^ hash >> 32;
}

static bool read_segment(struct location location, uint64_t hash, bool needs_data, struct content *content) {
	struct root *root = location.root;
	uint64_t segment_id = root->segment_id;
	if (!segment_id) return false;
	char *segment = root->segment;
	_Atomic uint64_t *slot = (_Atomic uint64_t *)(segment + SLOTS_OFFSET) + hash % SLOT_COUNT;
	uint64_t slot_value = *slot;
	size_t offset = (uint32_t)slot_value;
	if (!slot_value || offset > SEGMENT_SIZE - ENTRY_HEADER_SIZE) return false;
	struct {
		uint16_t path_length, deadline_count;
	} entry;
	memcpy(&content->file, segment + offset, sizeof content->file);
	memcpy(&entry, segment + offset + sizeof content->file, sizeof entry);
	// The compiler must not load the lengths again after they have been checked.
	atomic_signal_fence(memory_order_seq_cst);
	size_t path_offset = offset + ENTRY_HEADER_SIZE + 2 * entry.deadline_count;
	size_t data_offset = path_offset + entry.path_length;
	size_t size = content->file.data_length;
	if (size > MAX_READ_SIZE || data_offset + size > SEGMENT_SIZE) return false;
	if (entry.path_length != strlen(location.path)) return false;
	if (memcmp(segment + path_offset, location.path, entry.path_length) != 0) return false;
	if (needs_data) memcpy(content->data, segment + data_offset, size);
	int64_t earliest = INT64_MAX;
	for (offset += ENTRY_HEADER_SIZE; offset < path_offset; offset += 2) {
		uint16_t index;
		memcpy(&index, segment + offset, sizeof index);
		int64_t deadline = ((_Atomic int64_t *)(segment + DEADLINES_OFFSET))[index % DEADLINE_COUNT];
		if (deadline < earliest) earliest = deadline;
	}
	if (read_clock() + root->clock_offset >= earliest) return false;
	atomic_thread_fence(memory_order_acquire);
	return *slot == slot_value && root->segment_id == segment_id;
}

static size_t encode_request(void *message, struct request request, const char *path) {
	request.format = FORMAT;
	request.path_length = strlen(path);
	memcpy(mempcpy(message, &request, sizeof request), path, request.path_length);
	return sizeof request + request.path_length;
}

static long send_get(struct location location, bool is_committed, size_t length, struct reply *reply) {
	struct root *root = location.root;
	struct request request = {.kind = KIND_GET, .flags = is_committed ? IS_COMMITTED : WILL_REPEAT, .range = {0, length}};
	size_t request_size = encode_request(reply, request, location.path);
	size_t size = REPLY_HEADER_SIZE + length > request_size ? REPLY_HEADER_SIZE + length : request_size;
	// The kernel sends the whole buffer to the mount.
	memset((char *)reply + request_size, 0, size - request_size);
	int64_t start_time = read_clock();
	long result = call_mount(root, reply, size);
	if (result < 0) return result;
	if (reply->clock - start_time < root->clock_offset) root->clock_offset = reply->clock - start_time;
	if (root->segment_id && root->segment_id != reply->segment_id) root->segment_id = root->get_count = 0;
	if (!root->segment_id && ++root->get_count == ATTACH_GET_COUNT) attach_segment(root);
	return 0;
}

// get_file returns the whole content in GET_CONTENT mode, unless it exceeds MAX_READ_SIZE.
long get_file(struct location location, enum get_mode mode, struct reply *reply) {
	uint64_t hash = hash_path(location.path);
	if (read_segment(location, hash, mode == GET_CONTENT, &reply->content)) return 0;
	_Atomic uint16_t *hint = &size_hints[hash % SIZE_HINT_COUNT];
	// A repeated stat reads a small file too, because the segment holds only whole files.
	size_t length = mode == GET_COMMITTED_STATUS ? 0 : *hint;
	if (mode == GET_CONTENT && length < DEFAULT_READ_SIZE) length = DEFAULT_READ_SIZE;
	if (length > MAX_READ_SIZE) length = 0;
	long result = send_get(location, mode == GET_COMMITTED_STATUS, length, reply);
	const struct file *file = &reply->content.file;
	// A get without a length checks no read permission.
	bool lacks_content = result == 0 && mode == GET_CONTENT && (length == 0 || file->data_length < file->size);
	if (lacks_content && file->size <= MAX_READ_SIZE) {
		result = send_get(location, false, MAX_READ_SIZE, reply);
	}
	if (result == 0) *hint = file->size < UINT16_MAX ? file->size + 1 : UINT16_MAX;
	bool is_final = result == 0 || result == -ENOENT || result == -EHOSTUNREACH || result == -EBUSY || result == -EINTR;
	return is_final ? result : USE_KERNEL;
}

// open_if_same checks the identity first, because an open may truncate or block.
static long open_if_same(struct location location, uint64_t id, int flags) {
	long found = CALL_KERNEL(openat, location.root->directory, location.path, O_PATH | O_CLOEXEC);
	if (found < 0) return found;
	char link[48];
	snprintf(link, sizeof link, "/proc/thread-self/fd/%ld", found);
	long result = identify_file(found, "").stx_ino == id ? CALL_KERNEL(openat, AT_FDCWD, link, flags) : -ESTALE;
	CALL_KERNEL(close, found);
	return result;
}

// reopen_file returns a kernel descriptor of file, whatever its name has become.
long reopen_file(struct location location, const struct file *file, int flags) {
	flags = (flags & ~(O_CREAT | O_NOFOLLOW)) | O_CLOEXEC;
	long result = open_if_same(location, file->id, flags);
	if (result >= 0 || result == -EHOSTUNREACH || result == -EBUSY) return result;
	char message[NAME_REPLY_SIZE + 1] = "";
	struct request request = {.kind = KIND_REOPEN};
	memcpy(request.range, file->handle, sizeof file->handle);
	memcpy(message + encode_request(message, request, location.path), &file->id, sizeof file->id);
	result = call_mount(location.root, message, NAME_REPLY_SIZE);
	if (result < 0) return result;
	message[result] = 0;
	return CALL_KERNEL(openat, location.root->directory, message, flags);
}

static struct timespec convert_time(int64_t time) {
	int64_t nanoseconds = (time % SECOND + SECOND) % SECOND;
	return (struct timespec){(time - nanoseconds) / SECOND, nanoseconds};
}

void fill_status(const struct root *root, const struct file *file, struct stat *status) {
	*status = (struct stat){
		.st_dev = root->device, .st_ino = file->id, .st_nlink = 1, .st_mode = file->mode,
		.st_uid = file->uid, .st_gid = file->gid,
		.st_size = file->size, .st_blksize = 128 << 10, .st_blocks = (file->size + 511) / 512,
		.st_atim = convert_time(file->access_time), .st_mtim = convert_time(file->modify_time),
		.st_ctim = convert_time(file->change_time),
	};
}
