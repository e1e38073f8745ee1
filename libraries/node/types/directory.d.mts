/**
 * Yields the changes below a directory, or an empty batch after a second or two without any. After an
 * error other than CursorExpiredError a new loop continues without a gap or a repeat.
 */
export class Watcher {
    /**
     * @param {CallFile} callFile
     * @param {bigint} cursor
     */
    constructor(callFile: CallFile, cursor: bigint);
    /** The position through which every event has been returned. It is valid in every mount. */
    cursor: bigint;
    /** @returns {AsyncGenerator<import("./calls.mjs").EventBatch, never>} */
    [Symbol.asyncIterator](): AsyncGenerator<import("./calls.mjs").EventBatch, never>;
    #private;
}
/**
 * Any directory of a writable mount. It follows a rename of that directory, and no path leads outside it. Each call
 * occupies a thread of libuv's pool, so set UV_THREADPOOL_SIZE above the number of concurrent commits and watches.
 */
export class Directory {
    /**
     * New files get the umask that the process has at this call.
     * @param {string} path
     */
    static open(path: string): Promise<Directory>;
    /**
     * @private
     * @param {CallFile} callFile
     * @param {number} umask
     */
    private constructor();
    close(): Promise<void>;
    /** Starts one attempt, which holds no resource. Most callers need runTransaction instead. */
    beginTransaction(): Transaction;
    /**
     * Runs attempt and commits, and starts again after each conflict within timeoutMs. An error of
     * attempt is thrown only if the reads that led to it were consistent.
     * @template Result
     * @param {(transaction: Transaction) => Result | Promise<Result>} attempt
     * @param {{timeoutMs?: number}} [options]
     * @returns {Promise<Result>}
     */
    runTransaction<Result>(attempt: (transaction: Transaction) => Result | Promise<Result>, { timeoutMs }?: {
        timeoutMs?: number;
    }): Promise<Result>;
    /**
     * Follows the committed changes in any site, after cursor, or from now if that is 0.
     * @param {bigint} [cursor]
     */
    watch(cursor?: bigint): Promise<Watcher>;
    /**
     * Returns the entries by name. As with readdir, one that is added or removed during the call may be missing.
     * @param {string} [path]
     */
    listDirectory(path?: string): Promise<import("./calls.mjs").Entry[]>;
    /** @param {Parameters<Transaction["readFile"]>} parameters */
    readFile(path: string, parameters_1?: {
        offset?: number;
        length?: number;
    } | undefined): Promise<Buffer<ArrayBufferLike>>;
    /** @param {Parameters<Transaction["writeFile"]>} parameters */
    writeFile(path: string, data: string | Uint8Array<ArrayBufferLike>, parameters_2?: {
        mode?: number;
        ttlMs?: number;
    } | undefined): Promise<void>;
    /** @param {string} path */
    removeFile(path: string): Promise<void>;
    /** @param {Parameters<Transaction["rename"]>} parameters */
    rename(source: string, target: string, parameters_2?: {
        replace?: boolean;
    } | undefined): Promise<void>;
    /** @param {Parameters<Transaction["makeDirectory"]>} parameters */
    makeDirectory(path: string, parameters_1?: {
        mode?: number;
        recursive?: boolean;
    } | undefined): Promise<void>;
    /**
     * Returns the new value.
     * @param {Parameters<Transaction["addToCounter"]>} parameters
     */
    addToCounter(path: string, delta: number | bigint, parameters_2?: {
        mode?: number;
    } | undefined): Promise<bigint>;
    #private;
}
import { CallFile } from "./calls.mjs";
import { Transaction } from "./transaction.mjs";
