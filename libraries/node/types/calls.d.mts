/** @typedef {{kind: number, path: string, operand?: bigint | number, data?: Buffer, target?: string}} CommitRecord */
/** @typedef {{name: string, isDirectory: boolean, fileType: number, fileId: bigint}} Entry fileType has the S_IFMT bits of the mode. */
/** @typedef {{path: string, version: bigint, size: number, isDelete: boolean}} Event The path of a directory ends in a slash. */
/** @typedef {{events: Event[], cursor: bigint}} EventBatch The events of whole transactions, through the position cursor. */
/**
 * Returns path if it is relative and has no empty, "." or ".." component.
 * @param {string} path
 */
export function validatePath(path: string): string;
export const IS_COMMITTED: 1;
/** The kinds of record. */
export const Kind: Readonly<{
    ifVersion: 1;
    ifBytes: 2;
    put: 3;
    patch: 4;
    append: 5;
    remove: 6;
    ifRefused: 7;
    ifCounterAtLeast: 8;
    add: 9;
    makeDirectory: 10;
    removeDirectory: 11;
    rename: 12;
    ifListed: 13;
    setTtl: 14;
}>;
/** The call file of a directory. */
export class CallFile {
    /** @param {string} path */
    static open(path: string): Promise<CallFile>;
    /** @param {fs.FileHandle} directory */
    static "__#private@#openChannel"(directory: fs.FileHandle): Promise<fs.FileHandle>;
    /**
     * @param {fs.FileHandle} directory
     * @param {fs.FileHandle} shared The descriptor for commits.
     */
    constructor(directory: fs.FileHandle, shared: fs.FileHandle);
    close(): Promise<void>;
    /**
     * Returns the committed version and a range of it. It throws ConflictError if that changes between two calls.
     * @param {string} path
     * @param {number} offset
     * @param {number} length
     */
    getRange(path: string, offset: number, length: number): Promise<{
        version: bigint;
        data: Buffer<ArrayBuffer>;
    }>;
    /**
     * Returns the token of the first page and the entries by name.
     * @param {string} path "." stands for the directory itself.
     * @param {number} flags
     */
    listEntries(path: string, flags: number): Promise<{
        token: bigint;
        entries: Entry[];
    }>;
    /**
     * @param {bigint} cursor
     * @param {number} waitNanoseconds
     * @returns {Promise<EventBatch>}
     */
    readEvents(cursor: bigint, waitNanoseconds: number): Promise<EventBatch>;
    /**
     * Applies records at most once, and returns the value after each addition, or none if they are lost.
     * @param {CommitRecord[]} records
     * @returns {Promise<bigint[]>}
     */
    commitRecords(records: CommitRecord[]): Promise<bigint[]>;
    #private;
}
export type CommitRecord = {
    kind: number;
    path: string;
    operand?: bigint | number;
    data?: Buffer;
    target?: string;
};
/**
 * fileType has the S_IFMT bits of the mode.
 */
export type Entry = {
    name: string;
    isDirectory: boolean;
    fileType: number;
    fileId: bigint;
};
/**
 * The path of a directory ends in a slash.
 */
export type Event = {
    path: string;
    version: bigint;
    size: number;
    isDelete: boolean;
};
/**
 * The events of whole transactions, through the position cursor.
 */
export type EventBatch = {
    events: Event[];
    cursor: bigint;
};
import { Buffer } from "node:buffer";
import fs from "node:fs/promises";
