// The messages of docs/direct-format.md. Node has no ioctl, so a query is a write and a read.

import { Buffer } from "node:buffer";
import { randomBytes } from "node:crypto";
import fs from "node:fs/promises";

import { CallError, CursorExpiredError, getErrorCode, newError, UnknownOutcomeError } from "./errors.mjs";

const FORMAT = 1, GET = 1, COMMIT = 2, WATCH = 5, LIST = 6;
const MAX_COMMIT_SIZE = 512 << 10, MAX_RECORD_COUNT = 4096, MAX_PATH_LENGTH = 4095;
const REPLY_OFFSET = 4096, REPLY_SIZE = 64 << 10, GET_REPLY_HEADER_SIZE = 104;
const FIRST_REPORT_OFFSET = 2 ** 52, REPORT_HEADER_SIZE = 24;
const O_PATH = 0o10000000;
// MAX_CHANNEL_COUNT bounds the descriptors for gets and listings.
const MAX_CHANNEL_COUNT = 64;

export const IS_COMMITTED = 1;

/** The kinds of record. */
export const Kind = Object.freeze({
  ifVersion: 1, ifBytes: 2, put: 3, patch: 4, append: 5, remove: 6, ifRefused: 7,
  ifCounterAtLeast: 8, add: 9, makeDirectory: 10, removeDirectory: 11, rename: 12, ifListed: 13, setTtl: 14,
});

/** @typedef {{kind: number, path: string, operand?: bigint | number, data?: Buffer, target?: string}} CommitRecord */
/** @typedef {{name: string, isDirectory: boolean, fileType: number, fileId: bigint}} Entry fileType has the S_IFMT bits of the mode. */
/** @typedef {{path: string, version: bigint, size: number, isDelete: boolean}} Event The path of a directory ends in a slash. */
/** @typedef {{events: Event[], cursor: bigint}} EventBatch The events of whole transactions, through the position cursor. */

/**
 * Returns path if it is relative and has no empty, "." or ".." component.
 * @param {string} path
 */
export function validatePath(path) {
  if (path.includes("\0") || path.split("/").some((name) => ["", ".", ".."].includes(name))) {
    throw new TypeError(`path ${JSON.stringify(path)} is absolute, or has a NUL or an empty, "." or ".." component`);
  }
  if (Buffer.byteLength(path) > MAX_PATH_LENGTH) {
    throw newError("ENAMETOOLONG", path);
  }
  return path;
}

/** @type {(kind: number, flags: number, name: Buffer, firstOperand: bigint | number, secondOperand: bigint | number) => Buffer} */
function encodeQuery(kind, flags, name, firstOperand, secondOperand) {
  const request = Buffer.concat([Buffer.alloc(24), name]);
  [FORMAT, kind, flags, name.length].forEach((value, index) => request.writeUInt16LE(value, 2 * index));
  request.writeBigUInt64LE(BigInt(firstOperand), 8);
  request.writeBigUInt64LE(BigInt(secondOperand), 16);
  return request;
}

/** @param {CommitRecord} record */
function encodeRecord({ kind, path, operand = 0, target = "", data = Buffer.from(target) }) {
  const header = Buffer.alloc(16), name = Buffer.from(path);
  header.writeUInt16LE(kind, 0);
  header.writeUInt16LE(name.length, 2);
  header.writeUInt32LE(data.length, 4);
  header.writeBigUInt64LE(BigInt.asUintN(64, BigInt(operand)), 8);
  return [header, name, data];
}

/**
 * Writes request to a descriptor that no other query uses, and returns a reply of up to size bytes.
 * @type {(channel: fs.FileHandle, request: Buffer, size: number, path?: string) => Promise<Buffer>}
 */
async function sendQuery(channel, request, size, path) {
  const reply = Buffer.allocUnsafe(size);
  for (let isRepeated = false; ; ) {
    try {
      await channel.write(request, 0, request.length, 0);
      return reply.subarray(0, (await channel.read(reply, 0, size, REPLY_OFFSET)).bytesRead);
    } catch (error) {
      const code = getErrorCode(error);
      // A restart of the serving process loses the written request.
      if (code !== "EINTR" && (isRepeated || !["ESTALE", "ECONNABORTED"].includes(code))) {
        throw newError(code, path);
      }
      isRepeated ||= code !== "EINTR";
    }
  }
}

/** The call file of a directory. */
export class CallFile {
  #directory;
  #shared;
  #epoch = Buffer.alloc(8);
  /** @type {fs.FileHandle[]} */
  #idleChannels = [];
  /** @type {(() => void)[]} */
  #waiters = [];
  #busyChannelCount = 0;
  #isClosed = false;

  /**
   * @param {fs.FileHandle} directory
   * @param {fs.FileHandle} shared The descriptor for commits.
   */
  constructor(directory, shared) {
    this.#directory = directory;
    this.#shared = shared;
  }

  /** @param {string} path */
  static async open(path) {
    const directory = await fs.open(path, O_PATH | fs.constants.O_DIRECTORY);
    try {
      return new CallFile(directory, await CallFile.#openChannel(directory));
    } catch (error) {
      await directory.close();
      const code = getErrorCode(error);
      throw new CallError(code, path, { detail: code === "ENOENT" ? "not a directory of a tierstore mount" : "open the call file" });
    }
  }

  /** @param {fs.FileHandle} directory */
  static #openChannel(directory) {
    // Unlike the directory's path, this one follows a rename.
    return fs.open(`/proc/self/fd/${directory.fd}/.tierstore-direct`, "r+");
  }

  async close() {
    this.#isClosed = true;
    await Promise.all([this.#shared, this.#directory, ...this.#idleChannels.splice(0)].map((handle) => handle.close()));
  }

  /** @type {(request: Buffer, size: number, path?: string) => Promise<Buffer>} */
  async #query(request, size, path) {
    if (this.#busyChannelCount < MAX_CHANNEL_COUNT) {
      this.#busyChannelCount++;
    } else {
      await new Promise((resolve) => this.#waiters.push(() => resolve(undefined)));
    }
    let channel;
    try {
      if (this.#isClosed) {
        throw new CallError("EBADF", path, { detail: "the directory is closed" });
      }
      channel = this.#idleChannels.pop() ?? (await CallFile.#openChannel(this.#directory));
      return await sendQuery(channel, request, size, path);
    } catch (error) {
      await this.#checkRelease(getErrorCode(error));
      throw error;
    } finally {
      if (channel && this.#isClosed) {
        await channel.close();
      } else if (channel) {
        this.#idleChannels.push(channel);
      }
      const resumeWaiter = this.#waiters.shift();
      if (resumeWaiter) {
        resumeWaiter();
      } else {
        this.#busyChannelCount--;
      }
    }
  }

  /**
   * Returns the committed version and a range of it. It throws ConflictError if that changes between two calls.
   * @param {string} path
   * @param {number} offset
   * @param {number} length
   */
  async getRange(path, offset, length) {
    const parts = [];
    for (let version = 0n, byteCount = 0; ; ) {
      const request = encodeQuery(GET, IS_COMMITTED, Buffer.from(path), offset + byteCount, length - byteCount);
      const reply = await this.#query(request, GET_REPLY_HEADER_SIZE + Math.min(length - byteCount, REPLY_SIZE), path);
      version ||= reply.readBigUInt64LE(16);
      if (version !== reply.readBigUInt64LE(16)) {
        throw newError("ECANCELED", path);
      }
      parts.push(reply.subarray(GET_REPLY_HEADER_SIZE));
      byteCount += reply.length - GET_REPLY_HEADER_SIZE;
      if (byteCount >= Math.min(length, Number(reply.readBigInt64LE(40)) - offset)) {
        return { version, data: Buffer.concat(parts) };
      }
    }
  }

  /**
   * Returns the token of the first page and the entries by name.
   * @param {string} path "." stands for the directory itself.
   * @param {number} flags
   */
  async listEntries(path, flags) {
    /** @type {Map<string, Entry>} */
    const entries = new Map();
    const name = Buffer.from(path === "." ? "" : validatePath(path));
    /** @type {Buffer} */
    let cursor = Buffer.alloc(0);
    for (let token = 0n, directoryId = 0n; ; ) {
      const reply = await this.#query(Buffer.concat([encodeQuery(LIST, flags, name, cursor.length, 0), cursor]), REPLY_SIZE, path);
      if (cursor.length === 0) {
        [token, directoryId] = [reply.readBigUInt64LE(0), reply.readBigUInt64LE(8)];
        entries.clear();
      } else if (directoryId !== reply.readBigUInt64LE(8)) {
        cursor = Buffer.alloc(0);
        continue;
      }
      cursor = reply.subarray(24, 24 + reply.readUInt32LE(16));
      for (let offset = 24 + cursor.length, end; offset < reply.length; offset = end) {
        end = offset + 12 + reply.readUInt16LE(offset + 10);
        const fileType = reply.readUInt16LE(offset + 8);
        // The key has the bytes of the name, because invalid UTF-8 can decode to equal strings.
        entries.set(reply.toString("latin1", offset + 12, end), {
          name: reply.toString("utf8", offset + 12, end),
          isDirectory: fileType === fs.constants.S_IFDIR,
          fileType,
          // node:fs also gives inode numbers a sign.
          fileId: reply.readBigInt64LE(offset),
        });
      }
      if (cursor.length === 0) {
        return { token, entries: [...entries].sort(([first], [second]) => (first < second ? -1 : 1)).map(([, entry]) => entry) };
      }
    }
  }

  /**
   * @param {bigint} cursor
   * @param {number} waitNanoseconds
   * @returns {Promise<EventBatch>}
   */
  async readEvents(cursor, waitNanoseconds) {
    const events = [];
    /** @type {Buffer} */
    let resumePath = Buffer.alloc(0);
    for (;;) {
      const reply = await this.#query(encodeQuery(WATCH, 0, resumePath, cursor, waitNanoseconds), REPLY_SIZE).catch((error) => {
        const detail = `the changes after cursor ${cursor} are no longer known`;
        throw getErrorCode(error) === "ESTALE" ? new CursorExpiredError("ESTALE", undefined, { detail }) : error;
      });
      cursor = reply.readBigUInt64LE(0);
      for (let offset = 16; offset < reply.length; offset += 20 + resumePath.length) {
        resumePath = reply.subarray(offset + 20, offset + 20 + reply.readUInt16LE(offset + 18));
        events.push({
          path: resumePath.toString(),
          version: reply.readBigUInt64LE(offset),
          size: Number(reply.readBigInt64LE(offset + 8)),
          isDelete: (reply.readUInt16LE(offset + 16) & 1) !== 0,
        });
      }
      if (reply.readUInt32LE(8) === 0) {
        return { events, cursor };
      }
    }
  }

  /**
   * Applies records at most once, and returns the value after each addition, or none if they are lost.
   * @param {CommitRecord[]} records
   * @returns {Promise<bigint[]>}
   */
  async commitRecords(records) {
    const id = randomBytes(16), request = Buffer.concat([Buffer.alloc(16), id, ...records.flatMap(encodeRecord)]);
    if (records.length > MAX_RECORD_COUNT || request.length > MAX_COMMIT_SIZE) {
      const detail = `${records.length} reads and writes of ${request.length} bytes exceed ${MAX_RECORD_COUNT} records or ${MAX_COMMIT_SIZE} bytes`;
      throw new CallError("E2BIG", undefined, { detail });
    }
    request.writeUInt16LE(FORMAT, 0);
    request.writeUInt16LE(COMMIT, 2);
    request.writeUInt32LE(request.length, 4);
    try {
      await this.#sendCommit(request);
    } catch (error) {
      const code = getErrorCode(error);
      if (["EIO", "ECONNABORTED", "ENOTCONN"].includes(code)) {
        throw new UnknownOutcomeError(code, undefined, { detail: "the outcome of the commit is unknown" });
      }
      await this.#checkRelease(code);
      const failed = records[(await this.#readReport(id, 0)).failedIndex];
      throw newError(code, failed && (failed.path || "."), failed?.target);
    }
    const counterCount = records.filter((record) => record.kind === Kind.add).length;
    return counterCount === 0 ? [] : (await this.#readReport(id, counterCount)).values;
  }

  /**
   * Throws ENOTSUP if code comes from a mount of the previous release, which gives EINVAL for later calls and for the read of a report.
   * @param {string} code
   */
  async #checkRelease(code) {
    const report = Buffer.alloc(REPORT_HEADER_SIZE);
    if (code === "EINVAL" && (await this.#shared.read(report, 0, report.length, FIRST_REPORT_OFFSET).catch(getErrorCode)) === "EINVAL") {
      throw new CallError("ENOTSUP", undefined, { detail: "the mount runs a release without this call, and needs tierstore upgrade-mount" });
    }
  }

  /** @param {Buffer} request */
  async #sendCommit(request) {
    for (let epoch = this.#epoch; ; ) {
      epoch.copy(request, 8);
      try {
        await this.#shared.write(request, 0, request.length, 0);
        return;
      } catch (error) {
        if (getErrorCode(error) !== "ESTALE") {
          throw error;
        }
        // No call with this ID has applied.
        const { buffer } = await this.#shared.read(Buffer.alloc(8), 0, 8, 0);
        if (buffer.equals(epoch)) {
          throw error;
        }
        this.#epoch = epoch = buffer;
      }
    }
  }

  /**
   * @param {Buffer} id
   * @param {number} counterCount
   */
  async #readReport(id, counterCount) {
    const report = Buffer.alloc(REPORT_HEADER_SIZE + 8 * counterCount);
    // After an error the report has another ID.
    await this.#shared.read(report, 0, report.length, FIRST_REPORT_OFFSET + id.readUIntLE(0, 6)).catch(() => {});
    if (!report.subarray(0, 16).equals(id)) {
      return { failedIndex: -1, values: [] };
    }
    const values = Array.from({ length: report.readUInt32LE(20) }, (_, index) => report.readBigInt64LE(REPORT_HEADER_SIZE + 8 * index));
    return { failedIndex: report.readInt32LE(16), values };
  }
}
