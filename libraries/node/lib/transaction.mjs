import { Buffer } from "node:buffer";
import os from "node:os";
import { posix } from "node:path";

import { IS_COMMITTED, Kind, validatePath } from "./calls.mjs";
import { ConflictError, getErrorCode, newError } from "./errors.mjs";

/** @typedef {import("./calls.mjs").CommitRecord} CommitRecord */

const MAX_BYTES_CONDITION_LENGTH = 4096, MAX_COUNTER_SIZE = 32, MAX_TTL_MS = 100 * 365 * 86_400_000;
const MAY_EXIST = 1 << 16, NO_REPLACE = 1;
const REFUSALS = /** @type {const} */ (["EISDIR", "ENOTDIR", "EACCES", "EXDEV"]);
/** @type {number[]} Records of these kinds leave the content of a file as it is. */
const NEUTRAL_KINDS = [Kind.ifCounterAtLeast, Kind.setTtl];
/** @type {number[]} Records of these kinds depend on the previous content. */
const PARTIAL_KINDS = [Kind.patch, Kind.append, Kind.add];

/** @type {(name: string, value: number, highest?: number) => number} */
function validateRange(name, value, highest = Number.MAX_SAFE_INTEGER) {
  if (!Number.isInteger(value) || value < 0 || value > highest) {
    throw new RangeError(`${name} is ${value}, expected an integer from 0 to ${highest}`);
  }
  return value;
}

/** @type {(name: string, value: bigint | number) => bigint} */
function convertToInt64(name, value) {
  if (typeof value === "bigint" ? BigInt.asIntN(64, value) !== value : !Number.isSafeInteger(value)) {
    throw new RangeError(`${name} is ${value}, expected a safe integer or a bigint of 64 bits`);
  }
  return BigInt(value);
}

/** @param {number} ttlMs */
function encodeTtl(ttlMs) {
  if (!(ttlMs > 0 && ttlMs <= MAX_TTL_MS)) {
    throw new RangeError(`ttlMs is ${ttlMs}, expected milliseconds above 0 and up to ${MAX_TTL_MS}`);
  }
  return BigInt(Math.ceil(ttlMs * 1e6));
}

/** @param {string | Uint8Array} data */
function copyData(data) {
  if (typeof data !== "string" && !(data instanceof Uint8Array)) {
    throw new TypeError(`data is ${Object.prototype.toString.call(data)}, expected a string or a Uint8Array`);
  }
  return Buffer.from(data);
}

/**
 * Returns what a change other than a rename onto a file leaves of it. null stands for an absent file.
 * @type {(content: Buffer | null, change: CommitRecord) => Buffer | null}
 */
function applyChange(content, { kind, path, operand, data = Buffer.alloc(0) }) {
  if (kind === Kind.put || kind === Kind.append) {
    return Buffer.concat(content ? [content, data] : [data]);
  }
  if (kind === Kind.patch && content) {
    const patched = Buffer.concat([content, Buffer.alloc(Math.max(0, Number(operand) + data.length - content.length))]);
    data.copy(patched, Number(operand));
    return patched;
  }
  if (kind === Kind.add) {
    const match = /^\s*([+-]?\d+)?\s*$/.exec(content?.toString() ?? "");
    const total = BigInt(match?.[1] ?? 0) + data.readBigInt64LE();
    if (!match || match[0].length > MAX_COUNTER_SIZE || BigInt.asIntN(64, total) !== total) {
      throw newError("EINVAL", path);
    }
    return Buffer.from(String(total));
  }
  if (kind === Kind.makeDirectory) {
    throw newError("EISDIR", path);
  }
  return null;
}

/**
 * Throws EXDEV if one of changes may rename or replace a directory above path.
 * @type {(changes: CommitRecord[], path: string) => void}
 */
function checkAncestors(changes, path) {
  if (changes.some((change) => change.target && [change.path, change.target].some((name) => path.startsWith(`${name}/`)))) {
    throw newError("EXDEV", path);
  }
}

/** The result of Transaction.addToCounter. */
export class Counter {
  #readValue;

  /** @param {() => bigint | undefined} readValue */
  constructor(readValue) {
    this.#readValue = readValue;
  }

  /**
   * The value that the addition has produced. This throws unless the transaction has committed, and
   * if the mount was restarted before it returned the value.
   */
  get value() {
    const value = this.#readValue();
    if (value === undefined) {
      throw new Error("the commit has not returned the value of the counter");
    }
    return value;
  }
}

/** One attempt. Its reads become conditions and see its own changes, which are buffered until the commit. */
export class Transaction {
  #callFile;
  #umask;
  /** @type {CommitRecord[]} */
  #conditions = [];
  /** @type {CommitRecord[]} */
  #changes = [];
  /** @type {bigint[]} */
  #counterValues = [];
  #counterCount = 0;
  /** @type {unknown} The error of a read that has no condition, which the commit throws. */
  #failure;
  #isFinished = false;

  /**
   * @param {import("./calls.mjs").CallFile} callFile
   * @param {number} umask
   */
  constructor(callFile, umask) {
    this.#callFile = callFile;
    this.#umask = umask;
  }

  /**
   * Returns a file or a range of it. A range inside the file of up to 4 KiB conflicts only with a change of those bytes.
   * @param {string} path
   * @param {{offset?: number, length?: number}} [range]
   * @returns {Promise<Buffer>}
   */
  async readFile(path, { offset = 0, length = Number.MAX_SAFE_INTEGER } = {}) {
    validateRange("offset", offset);
    validateRange("length", length);
    checkAncestors(this.#changes, validatePath(path));
    /** @type {string | null} The committed file that the changes start from, or null if they replace it. */
    let origin = path;
    const changes = [];
    for (let index = this.#changes.length - 1; index >= 0 && origin !== null; index--) {
      const change = this.#changes[index];
      if ((change.path === origin) === (change.target === origin) || NEUTRAL_KINDS.includes(change.kind)) {
        continue;
      }
      if (change.target === origin) {
        origin = change.path;
      } else {
        changes.push(change);
        origin = PARTIAL_KINDS.includes(change.kind) ? origin : null;
      }
    }
    let content;
    if (origin !== null && changes.length === 0) {
      content = await this.#readCommitted(origin, offset, length);
    } else {
      const committed = origin === null ? null : await this.#readCommitted(origin, 0, Number.MAX_SAFE_INTEGER);
      content = changes.reduceRight(applyChange, committed)?.subarray(offset, offset + length);
    }
    if (!content) {
      throw newError("ENOENT", path);
    }
    return content;
  }

  /** @type {(path: string, offset: number, length: number) => Promise<Buffer | null>} */
  async #readCommitted(path, offset, length) {
    try {
      const { version, data } = await this.#callFile.getRange(path, offset, length);
      const isShortRange = length > 0 && length === data.length && length <= MAX_BYTES_CONDITION_LENGTH;
      this.#addCondition(isShortRange ? { kind: Kind.ifBytes, path, operand: offset, data: Buffer.from(data) } : { kind: Kind.ifVersion, path, operand: version });
      return data;
    } catch (error) {
      const code = getErrorCode(error), refusal = REFUSALS.find((name) => name === code);
      if (code === "ENOENT") {
        this.#addCondition({ kind: Kind.ifVersion, path });
        return null;
      }
      if (refusal) {
        this.#addCondition({ kind: Kind.ifRefused, path, operand: os.constants.errno[refusal] });
      } else if (error instanceof ConflictError) {
        this.#failure = error;
      }
      throw error;
    }
  }

  /**
   * Returns the entries by name. It must precede the transaction's changes of the directory and its entries.
   * @param {string} [path]
   */
  async listDirectory(path = ".") {
    for (const change of this.#changes.filter(({ kind }) => kind !== Kind.patch && !NEUTRAL_KINDS.includes(kind))) {
      const changed = [change.path, change.target].find((name) => name && [name, posix.dirname(name)].includes(path));
      if (changed) {
        throw new TypeError(`the transaction lists ${JSON.stringify(path)} after it has changed ${JSON.stringify(changed)}`);
      }
    }
    checkAncestors(this.#changes, path);
    try {
      const { token, entries } = await this.#callFile.listEntries(path, IS_COMMITTED);
      this.#addCondition({ kind: Kind.ifListed, path: path === "." ? "" : path, operand: token });
      return entries;
    } catch (error) {
      if (getErrorCode(error) === "ENOENT" && path !== ".") {
        this.#addCondition({ kind: Kind.ifVersion, path });
      } else {
        this.#failure ??= error;
      }
      throw error;
    }
  }

  /** @param {string} path */
  #checkUnfinished(path) {
    if (this.#isFinished) {
      throw new TypeError(`the transaction uses ${JSON.stringify(path)} after its commit`);
    }
  }

  /** @param {CommitRecord} condition */
  #addCondition(condition) {
    this.#checkUnfinished(condition.path);
    this.#conditions.push(condition);
  }

  /** @param {CommitRecord} change */
  #addChange(change) {
    this.#checkUnfinished(validatePath(change.path));
    this.#changes.push(change);
  }

  /** @type {(mode: number, highest?: number) => number} */
  #applyUmask(mode, highest = 0o777) {
    return validateRange("mode", mode, highest) & ~this.#umask;
  }

  /**
   * Replaces the content of a file, or creates it with mode less the umask. It expires after ttlMs, or else never.
   * @param {string} path
   * @param {string | Uint8Array} data
   * @param {{mode?: number, ttlMs?: number}} [options]
   */
  writeFile(path, data, { mode = 0o666, ttlMs } = {}) {
    const ttl = ttlMs === undefined ? 0n : encodeTtl(ttlMs);
    this.#addChange({ kind: Kind.put, path, operand: this.#applyUmask(mode), data: copyData(data) });
    if (ttl) {
      this.#addChange({ kind: Kind.setTtl, path, operand: ttl });
    }
  }

  /**
   * Writes data at offset in an existing file.
   * @param {string} path
   * @param {string | Uint8Array} data
   * @param {number} offset
   */
  writeAt(path, data, offset) {
    if (data.length !== 0) {
      this.#addChange({ kind: Kind.patch, path, operand: validateRange("offset", offset), data: copyData(data) });
    }
  }

  /**
   * Writes data at the end of a file, or creates it. Appends do not conflict.
   * @param {string} path
   * @param {string | Uint8Array} data
   * @param {{mode?: number}} [options]
   */
  appendFile(path, data, { mode = 0o666 } = {}) {
    this.#addChange({ kind: Kind.append, path, operand: this.#applyUmask(mode), data: copyData(data) });
  }

  /**
   * Unlinks a file if it exists.
   * @param {string} path
   */
  removeFile(path) {
    this.#addChange({ kind: Kind.remove, path });
  }

  /**
   * Moves a file. A directory can be renamed only by a transaction that does nothing else.
   * @param {string} source
   * @param {string} target
   * @param {{replace?: boolean}} [options]
   */
  rename(source, target, { replace = true } = {}) {
    this.#addChange({ kind: Kind.rename, path: source, operand: replace ? 0 : NO_REPLACE, target: validatePath(target) });
  }

  /**
   * Creates a directory. With recursive, it creates those directories of path that do not exist.
   * @param {string} path
   * @param {{mode?: number, recursive?: boolean}} [options]
   */
  makeDirectory(path, { mode = 0o777, recursive = false } = {}) {
    const operand = this.#applyUmask(mode, 0o1777) | (recursive ? MAY_EXIST : 0), names = validatePath(path).split("/");
    for (let depth = recursive ? 1 : names.length; depth <= names.length; depth++) {
      this.#addChange({ kind: Kind.makeDirectory, path: names.slice(0, depth).join("/"), operand });
    }
  }

  /**
   * Removes a directory if it exists. The earlier changes must leave it empty.
   * @param {string} path
   */
  removeDirectory(path) {
    this.#addChange({ kind: Kind.removeDirectory, path });
  }

  /**
   * Adds delta to a file with a decimal integer. An absent one counts as zero. Additions do not conflict.
   * @param {string} path
   * @param {bigint | number} delta
   * @param {{mode?: number}} [options]
   */
  addToCounter(path, delta, { mode = 0o666 } = {}) {
    const data = Buffer.alloc(8);
    data.writeBigInt64LE(convertToInt64("delta", delta));
    this.#addChange({ kind: Kind.add, path, operand: this.#applyUmask(mode), data });
    const index = this.#counterCount++;
    return new Counter(() => this.#counterValues[index]);
  }

  /**
   * Makes the commit throw CounterTooLowError unless a counter is at least minimum before the transaction's changes.
   * @param {string} path
   * @param {bigint | number} minimum
   */
  requireAtLeast(path, minimum) {
    this.#addChange({ kind: Kind.ifCounterAtLeast, path, operand: convertToInt64("minimum", minimum) });
  }

  /**
   * Makes an existing file expire ttlMs after the commit.
   * @param {string} path
   * @param {number} ttlMs
   */
  setTtl(path, ttlMs) {
    this.#addChange({ kind: Kind.setTtl, path, operand: encodeTtl(ttlMs) });
  }

  /**
   * Keeps an existing file from expiring.
   * @param {string} path
   */
  clearTtl(path) {
    this.#addChange({ kind: Kind.setTtl, path });
  }

  /** Applies all changes durably if nothing that was read has changed, and otherwise throws ConflictError. */
  async commit() {
    this.#checkUnfinished(".");
    this.#isFinished = true;
    if (this.#failure) {
      throw this.#failure;
    }
    // One read of a file is consistent by itself.
    if (this.#changes.length > 0 || this.#conditions.length > 1 || this.#conditions[0]?.kind === Kind.ifListed) {
      this.#counterValues = await this.#callFile.commitRecords([...this.#conditions, ...this.#changes]);
    }
  }

  /** Ends the attempt without its changes. It throws ConflictError if something that was read has changed. */
  async validateReads() {
    if (!(this.#failure instanceof ConflictError)) {
      this.#failure = undefined;
    }
    this.#changes = [];
    await this.commit();
  }
}
