/** The result of Transaction.addToCounter. */
export class Counter {
    /** @param {() => bigint | undefined} readValue */
    constructor(readValue: () => bigint | undefined);
    /**
     * The value that the addition has produced. This throws unless the transaction has committed, and
     * if the mount was restarted before it returned the value.
     */
    get value(): bigint;
    #private;
}
/** One attempt. Its reads become conditions and see its own changes, which are buffered until the commit. */
export class Transaction {
    /**
     * @param {import("./calls.mjs").CallFile} callFile
     * @param {number} umask
     */
    constructor(callFile: import("./calls.mjs").CallFile, umask: number);
    /**
     * Returns a file or a range of it. A range inside the file of up to 4 KiB conflicts only with a change of those bytes.
     * @param {string} path
     * @param {{offset?: number, length?: number}} [range]
     * @returns {Promise<Buffer>}
     */
    readFile(path: string, { offset, length }?: {
        offset?: number;
        length?: number;
    }): Promise<Buffer>;
    /**
     * Returns the entries by name. It must precede the transaction's changes of the directory and its entries.
     * @param {string} [path]
     */
    listDirectory(path?: string): Promise<import("./calls.mjs").Entry[]>;
    /**
     * Replaces the content of a file, or creates it with mode less the umask. It expires after ttlMs, or else never.
     * @param {string} path
     * @param {string | Uint8Array} data
     * @param {{mode?: number, ttlMs?: number}} [options]
     */
    writeFile(path: string, data: string | Uint8Array, { mode, ttlMs }?: {
        mode?: number;
        ttlMs?: number;
    }): void;
    /**
     * Writes data at offset in an existing file.
     * @param {string} path
     * @param {string | Uint8Array} data
     * @param {number} offset
     */
    writeAt(path: string, data: string | Uint8Array, offset: number): void;
    /**
     * Writes data at the end of a file, or creates it. Appends do not conflict.
     * @param {string} path
     * @param {string | Uint8Array} data
     * @param {{mode?: number}} [options]
     */
    appendFile(path: string, data: string | Uint8Array, { mode }?: {
        mode?: number;
    }): void;
    /**
     * Unlinks a file if it exists.
     * @param {string} path
     */
    removeFile(path: string): void;
    /**
     * Moves a file. A directory can be renamed only by a transaction that does nothing else.
     * @param {string} source
     * @param {string} target
     * @param {{replace?: boolean}} [options]
     */
    rename(source: string, target: string, { replace }?: {
        replace?: boolean;
    }): void;
    /**
     * Creates a directory. With recursive, it creates those directories of path that do not exist.
     * @param {string} path
     * @param {{mode?: number, recursive?: boolean}} [options]
     */
    makeDirectory(path: string, { mode, recursive }?: {
        mode?: number;
        recursive?: boolean;
    }): void;
    /**
     * Removes a directory if it exists. The earlier changes must leave it empty.
     * @param {string} path
     */
    removeDirectory(path: string): void;
    /**
     * Adds delta to a file with a decimal integer. An absent one counts as zero. Additions do not conflict.
     * @param {string} path
     * @param {bigint | number} delta
     * @param {{mode?: number}} [options]
     */
    addToCounter(path: string, delta: bigint | number, { mode }?: {
        mode?: number;
    }): Counter;
    /**
     * Makes the commit throw CounterTooLowError unless a counter is at least minimum before the transaction's changes.
     * @param {string} path
     * @param {bigint | number} minimum
     */
    requireAtLeast(path: string, minimum: bigint | number): void;
    /**
     * Makes an existing file expire ttlMs after the commit.
     * @param {string} path
     * @param {number} ttlMs
     */
    setTtl(path: string, ttlMs: number): void;
    /**
     * Keeps an existing file from expiring.
     * @param {string} path
     */
    clearTtl(path: string): void;
    /** Applies all changes durably if nothing that was read has changed, and otherwise throws ConflictError. */
    commit(): Promise<void>;
    /** Ends the attempt without its changes. It throws ConflictError if something that was read has changed. */
    validateReads(): Promise<void>;
    #private;
}
export type CommitRecord = import("./calls.mjs").CommitRecord;
import { Buffer } from "node:buffer";
