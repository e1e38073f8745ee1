// The preload library serves small files by direct calls. See docs/preload.md.
//
// Internal functions return a negative errno, or USE_KERNEL if the caller must make the original call.
#pragma once
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/types.h>

#define EXPORT __attribute__((visibility("default")))

// The ABIs of x86-64 and arm64 pass up to eight integers and pointers alike, whatever their declared types.
typedef long (*generic_function)(long, ...);

// NEXT is the definition of name that this library hides.
#define NEXT(name)                                                           \
	({                                                                       \
		static _Atomic generic_function function;                            \
		if (!function) function = (generic_function)dlsym(RTLD_NEXT, #name); \
		function;                                                            \
	})

// CALL_KERNEL bypasses the wrappers, and is no cancellation point.
#define CALL_KERNEL(name, ...) convert_result(NEXT(syscall)(SYS_##name, ##__VA_ARGS__))

static inline long convert_result(long result) { return result < 0 ? -errno : result; }

enum { USE_KERNEL = -4096, SECOND = 1000000000, MAX_PATH_LENGTH = 1024, MAX_READ_SIZE = 16272 };

// The structures up to reply follow docs/direct-format.md.
struct request {
	uint16_t format, kind, flags, path_length;
	uint64_t range[2];
};

struct attach_reply {
	uint64_t segment_id;
	int64_t clock;
	char path[256];
};

struct file {
	uint64_t version, generation, id;
	int64_t size, access_time, modify_time, change_time;
	uint32_t mode, uid, gid, data_length;
	char handle[16];
};

struct content {
	struct file file;
	char data[MAX_READ_SIZE];
};

struct reply {
	uint64_t segment_id;
	int64_t clock;
	struct content content;
};

// A location is a path relative to the directory of a call file.
struct location {
	struct root *root;
	const char *path;
};

enum get_mode { GET_CONTENT, GET_STATUS, GET_COMMITTED_STATUS };

// direct.c
int64_t read_clock(void);
uint64_t hash_path(const char *path);
struct statx identify_file(int directory, const char *path);
bool locate_path(int directory, const char *path, struct location *location);
long get_file(struct location location, enum get_mode mode, struct reply *reply);
long reopen_file(struct location location, const struct file *file, int flags);
bool is_on_root(const struct root *root, struct statx status);
void fill_status(const struct root *root, const struct file *file, struct stat *status);
void forget_root_descriptors(unsigned first, unsigned last);
void disconnect_roots(void);
void disable_roots(void);

// placeholders.c
bool is_placeholder(int descriptor);
void exclude_file(uint64_t id);
long open_placeholder(int directory, const char *path, int flags);
long read_placeholder(int descriptor, void *buffer, size_t length, const off_t *offset);
long send_file(int output, int descriptor, off_t *offset, size_t length);
long seek_placeholder(int descriptor, off_t offset, int whence);
long stat_directly(int directory, const char *path, struct stat *status, int flags);
long materialize_descriptor(int descriptor);
void materialize_all(void);
void prepare_path(const char *path);
void prepare_open(int directory, const char *path, int flags);
void release_descriptors(unsigned first, unsigned last);
void disable_placeholders(void);
