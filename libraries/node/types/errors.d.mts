/**
 * Returns the name of the errno of a system error, and throws any other error. libuv has no name for ESTALE and others.
 * @param {unknown} error
 * @returns {string}
 */
export function getErrorCode(error: unknown): string;
/**
 * @param {string} code
 * @param {string} [path]
 * @param {string} [dest]
 * @returns {CallError}
 */
export function newError(code: string, path?: string, dest?: string): CallError;
/** The error of a direct call, with the properties of an error of node:fs. */
export class CallError extends Error {
    /**
     * @param {string} code The name of the errno.
     * @param {string} [path] The path that has caused the error, if it is known.
     * @param {{dest?: string, detail?: string}} [options] dest is the target of a rename.
     */
    constructor(code: string, path?: string, { dest, detail }?: {
        dest?: string;
        detail?: string;
    });
    code: string;
    path: string | undefined;
    dest: string | undefined;
}
/** Something that a transaction read has changed, and nothing was applied. */
export class ConflictError extends CallError {
}
/** A counter was below the minimum of requireAtLeast, and nothing was applied. */
export class CounterTooLowError extends CallError {
}
/** A commit has applied once or not at all. After any other error it has not applied. */
export class UnknownOutcomeError extends CallError {
}
/** The changes after the cursor of a watch are no longer known. List the directory again. */
export class CursorExpiredError extends CallError {
}
