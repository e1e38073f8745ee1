// Transactions, counters and watches on a tierstore mount, by direct calls. See docs/direct-libraries.md.

export { Directory, Watcher } from "./directory.mjs";
export { CallError, ConflictError, CounterTooLowError, CursorExpiredError, UnknownOutcomeError } from "./errors.mjs";
export { Counter, Transaction } from "./transaction.mjs";

/** @typedef {import("./calls.mjs").Entry} Entry */
/** @typedef {import("./calls.mjs").Event} Event */
/** @typedef {import("./calls.mjs").EventBatch} EventBatch */
