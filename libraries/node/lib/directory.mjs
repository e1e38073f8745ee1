import fs from "node:fs/promises";
import { performance } from "node:perf_hooks";
import { setTimeout } from "node:timers/promises";

import { CallFile } from "./calls.mjs";
import { ConflictError } from "./errors.mjs";
import { Transaction } from "./transaction.mjs";

const FIRST_BACKOFF_MS = 10, MAX_BACKOFF_MS = 320;
const WATCH_WAIT_NANOSECONDS = 1e9;

/** Avoids process.umask, which changes the value for concurrent threads. */
async function readUmask() {
  return Number.parseInt((await fs.readFile("/proc/self/status", "latin1")).split("\nUmask:\t")[1], 8);
}

/**
 * Yields the changes below a directory, or an empty batch after a second or two without any. After an
 * error other than CursorExpiredError a new loop continues without a gap or a repeat.
 */
export class Watcher {
  #callFile;

  /**
   * @param {CallFile} callFile
   * @param {bigint} cursor
   */
  constructor(callFile, cursor) {
    this.#callFile = callFile;
    /** The position through which every event has been returned. It is valid in every mount. */
    this.cursor = cursor;
  }

  /** @returns {AsyncGenerator<import("./calls.mjs").EventBatch, never>} */
  async *[Symbol.asyncIterator]() {
    for (;;) {
      const batch = await this.#callFile.readEvents(this.cursor, WATCH_WAIT_NANOSECONDS);
      this.cursor = batch.cursor;
      yield batch;
    }
  }
}

/**
 * Any directory of a writable mount. It follows a rename of that directory, and no path leads outside it. Each call
 * occupies a thread of libuv's pool, so set UV_THREADPOOL_SIZE above the number of concurrent commits and watches.
 */
export class Directory {
  #callFile;
  #umask;

  /**
   * @private
   * @param {CallFile} callFile
   * @param {number} umask
   */
  constructor(callFile, umask) {
    this.#callFile = callFile;
    this.#umask = umask;
  }

  /**
   * New files get the umask that the process has at this call.
   * @param {string} path
   */
  static async open(path) {
    const umask = await readUmask();
    return new Directory(await CallFile.open(path), umask);
  }

  close() {
    return this.#callFile.close();
  }

  /** Starts one attempt, which holds no resource. Most callers need runTransaction instead. */
  beginTransaction() {
    return new Transaction(this.#callFile, this.#umask);
  }

  /**
   * Runs attempt and commits, and starts again after each conflict within timeoutMs. An error of
   * attempt is thrown only if the reads that led to it were consistent.
   * @template Result
   * @param {(transaction: Transaction) => Result | Promise<Result>} attempt
   * @param {{timeoutMs?: number}} [options]
   * @returns {Promise<Result>}
   */
  async runTransaction(attempt, { timeoutMs = 30_000 } = {}) {
    const deadline = performance.now() + timeoutMs;
    for (let backoffMs = 0; ; backoffMs = Math.min(Math.max(2 * backoffMs, FIRST_BACKOFF_MS), MAX_BACKOFF_MS)) {
      const transaction = this.beginTransaction();
      try {
        let result;
        try {
          result = await attempt(transaction);
        } catch (error) {
          await transaction.validateReads();
          throw error;
        }
        await transaction.commit();
        return result;
      } catch (error) {
        if (!(error instanceof ConflictError && performance.now() < deadline)) {
          throw error;
        }
      }
      await setTimeout(Math.random() * backoffMs);
    }
  }

  /**
   * Follows the committed changes in any site, after cursor, or from now if that is 0.
   * @param {bigint} [cursor]
   */
  async watch(cursor = 0n) {
    return new Watcher(this.#callFile, cursor || (await this.#callFile.readEvents(0n, 0)).cursor);
  }

  /**
   * Returns the entries by name. As with readdir, one that is added or removed during the call may be missing.
   * @param {string} [path]
   */
  async listDirectory(path = ".") {
    return (await this.#callFile.listEntries(path, 0)).entries;
  }

  // Each of the other methods is a transaction of the method with its name.

  /** @param {Parameters<Transaction["readFile"]>} parameters */
  readFile(...parameters) {
    return this.runTransaction((transaction) => transaction.readFile(...parameters));
  }

  /** @param {Parameters<Transaction["writeFile"]>} parameters */
  writeFile(...parameters) {
    return this.runTransaction((transaction) => transaction.writeFile(...parameters));
  }

  /** @param {string} path */
  removeFile(path) {
    return this.runTransaction((transaction) => transaction.removeFile(path));
  }

  /** @param {Parameters<Transaction["rename"]>} parameters */
  rename(...parameters) {
    return this.runTransaction((transaction) => transaction.rename(...parameters));
  }

  /** @param {Parameters<Transaction["makeDirectory"]>} parameters */
  makeDirectory(...parameters) {
    return this.runTransaction((transaction) => transaction.makeDirectory(...parameters));
  }

  /**
   * Returns the new value.
   * @param {Parameters<Transaction["addToCounter"]>} parameters
   */
  async addToCounter(...parameters) {
    return (await this.runTransaction((transaction) => transaction.addToCounter(...parameters))).value;
  }
}
