import os from "node:os";

/** The error of a direct call, with the properties of an error of node:fs. */
export class CallError extends Error {
  /**
   * @param {string} code The name of the errno.
   * @param {string} [path] The path that has caused the error, if it is known.
   * @param {{dest?: string, detail?: string}} [options] dest is the target of a rename.
   */
  constructor(code, path, { dest, detail } = {}) {
    const paths = [path, dest].filter(Boolean).map((name) => JSON.stringify(name)).join(" -> ");
    super([code, detail, paths].filter(Boolean).join(": "));
    this.name = new.target.name;
    this.code = code;
    this.path = path;
    this.dest = dest;
  }
}

/** Something that a transaction read has changed, and nothing was applied. */
export class ConflictError extends CallError {}

/** A counter was below the minimum of requireAtLeast, and nothing was applied. */
export class CounterTooLowError extends CallError {}

/** A commit has applied once or not at all. After any other error it has not applied. */
export class UnknownOutcomeError extends CallError {}

/** The changes after the cursor of a watch are no longer known. List the directory again. */
export class CursorExpiredError extends CallError {}

/**
 * Returns the name of the errno of a system error, and throws any other error. libuv has no name for ESTALE and others.
 * @param {unknown} error
 * @returns {string}
 */
export function getErrorCode(error) {
  if (error instanceof CallError) {
    return error.code;
  }
  const errno = error instanceof Error && "errno" in error ? -Number(error.errno) : 0;
  const found = Object.entries(os.constants.errno).find(([, value]) => value === errno);
  if (!found) {
    throw error;
  }
  return found[0];
}

/**
 * @param {string} code
 * @param {string} [path]
 * @param {string} [dest]
 * @returns {CallError}
 */
export function newError(code, path, dest) {
  if (code === "ECANCELED") {
    return new ConflictError(code, path, { dest, detail: "something that the transaction read has changed" });
  }
  if (code === "ERANGE") {
    return new CounterTooLowError(code, path, { dest, detail: "the counter is below the minimum" });
  }
  return new CallError(code, path, { dest });
}
