// Direct calls on a tierstore mount, as specified in docs/direct-format.md.
//
// Usage: node direct.mjs DIRECTORY PASSENGER...
//
// Books a seat for each passenger: decrements DIRECTORY/free-seats and creates
// DIRECTORY/bookings/PASSENGER in one transaction. A commit occupies a thread of
// libuv's pool, so set UV_THREADPOOL_SIZE above the number of concurrent commits.

import { Buffer } from "node:buffer";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import process from "node:process";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const FORMAT = 1, GET = 1, COMMIT = 2;
const IF_VERSION = 1, PUT = 3;
const REPLY_OFFSET = 4096, REPLY_HEADER_SIZE = 104;

const write = promisify(fs.write);

/** @type {(error: unknown, code: string) => boolean} */
const hasCode = (error, code) => error instanceof Error && "code" in error && error.code === code;

/** A directory of a mount. */
export class Directory {
  /** @param {string} path */
  constructor(path) {
    this.descriptor = fs.openSync(`${path}/.tierstore-direct`, "r+");
    this.reply = Buffer.alloc(64 << 10);
    this.epoch = Buffer.alloc(8);
    fs.readSync(this.descriptor, this.epoch, 0, 8, 0);
  }

  close() {
    fs.closeSync(this.descriptor);
  }

  /**
   * Returns the committed version and content of path. Node has no ioctl, so a get is
   * a write and a read. They are synchronous, because a descriptor holds one request.
   * @param {string} path
   * @returns {{version: bigint, content: Buffer}}
   */
  getFile(path) {
    const request = Buffer.concat([Buffer.alloc(24), Buffer.from(path)]);
    request.writeUInt16LE(FORMAT, 0);
    request.writeUInt16LE(GET, 2);
    request.writeUInt16LE(1, 4);
    request.writeUInt16LE(request.length - 24, 6);
    request.writeBigUInt64LE(BigInt(this.reply.length), 16);
    let version = 0n;
    let content = Buffer.alloc(0);
    for (;;) {
      request.writeBigUInt64LE(BigInt(content.length), 8);
      fs.writeSync(this.descriptor, request, 0, request.length, 0);
      const length = fs.readSync(this.descriptor, this.reply, 0, this.reply.length, REPLY_OFFSET);
      if (content.length > 0 && this.reply.readBigUInt64LE(16) !== version) {
        content = Buffer.alloc(0);
        continue;
      }
      version = this.reply.readBigUInt64LE(16);
      content = Buffer.concat([content, this.reply.subarray(REPLY_HEADER_SIZE, length)]);
      if (BigInt(content.length) === this.reply.readBigInt64LE(40)) {
        return { version, content };
      }
    }
  }

  /**
   * Applies records at most once. After EIO, ECONNABORTED or ENOTCONN the outcome is unknown.
   * @param {Buffer[]} records
   * @returns {Promise<void>}
   */
  async commitRecords(records) {
    const request = Buffer.concat([Buffer.alloc(8), this.epoch, randomBytes(16), ...records]);
    request.writeUInt16LE(FORMAT, 0);
    request.writeUInt16LE(COMMIT, 2);
    request.writeUInt32LE(request.length, 4);
    try {
      await write(this.descriptor, request, 0, request.length, 0);
    } catch (error) {
      if (!hasCode(error, "ESTALE")) {
        throw error;
      }
      fs.readSync(this.descriptor, this.epoch, 0, 8, 0);
      this.epoch.copy(request, 8);
      await write(this.descriptor, request, 0, request.length, 0);
    }
  }

  /**
   * Runs attempt and commits, and starts again after each conflict within timeoutMs.
   * @template Result
   * @param {(transaction: Transaction) => Result | Promise<Result>} attempt
   * @param {number} timeoutMs
   * @returns {Promise<Result>}
   */
  async runTransaction(attempt, timeoutMs = 30_000) {
    const deadline = Date.now() + timeoutMs;
    for (let backoffMs = 10; ; backoffMs = Math.min(2 * backoffMs, 320)) {
      const transaction = new Transaction(this);
      const result = await attempt(transaction);
      try {
        await this.commitRecords(transaction.records);
        return result;
      } catch (error) {
        if (!hasCode(error, "ECANCELED") || Date.now() > deadline) {
          throw error;
        }
      }
      await setTimeout(Math.random() * backoffMs);
    }
  }
}

/** One attempt. Its reads become conditions, and do not see its writes. */
export class Transaction {
  /** @param {Directory} directory */
  constructor(directory) {
    this.directory = directory;
    /** @type {Buffer[]} */
    this.records = [];
  }

  /**
   * @param {number} kind
   * @param {string} path
   * @param {bigint} operand
   * @param {Buffer} data
   */
  addRecord(kind, path, operand, data = Buffer.alloc(0)) {
    const header = Buffer.alloc(16);
    const name = Buffer.from(path);
    header.writeUInt16LE(kind, 0);
    header.writeUInt16LE(name.length, 2);
    header.writeUInt32LE(data.length, 4);
    header.writeBigUInt64LE(operand, 8);
    this.records.push(header, name, data);
  }

  /**
   * Returns the content of path, or null if it is absent.
   * @param {string} path
   * @returns {Buffer | null}
   */
  readFile(path) {
    try {
      const { version, content } = this.directory.getFile(path);
      this.addRecord(IF_VERSION, path, version);
      return content;
    } catch (error) {
      if (!hasCode(error, "ENOENT")) {
        throw error;
      }
      this.addRecord(IF_VERSION, path, 0n);
      return null;
    }
  }

  /**
   * @param {string} path
   * @param {Buffer} data
   * @param {number} mode
   */
  writeFile(path, data, mode = 0o644) {
    this.addRecord(PUT, path, BigInt(mode), data);
  }
}

/**
 * Returns the passenger's seat number, or null if no seat is free.
 * @param {string} passenger
 * @param {Transaction} transaction
 * @returns {number | null}
 */
function bookSeat(passenger, transaction) {
  const seat = BigInt(transaction.readFile("free-seats")?.toString() ?? 0);
  if (seat === 0n) {
    return null;
  }
  transaction.writeFile("free-seats", Buffer.from(`${seat - 1n}\n`));
  transaction.writeFile(`bookings/${passenger}`, Buffer.from(`${seat}\n`));
  return Number(seat);
}

if (process.argv[1] === fileURLToPath(import.meta.url)) {
  const [path, ...passengers] = process.argv.slice(2);
  if (passengers.length === 0) {
    process.stderr.write("Usage: node direct.mjs DIRECTORY PASSENGER...\n");
    process.exit(1);
  }
  const directory = new Directory(path);
  for (const passenger of passengers) {
    const seat = await directory.runTransaction((transaction) => bookSeat(passenger, transaction));
    process.stdout.write(`${passenger} ${seat ?? "sold out"}\n`);
  }
  directory.close();
}
