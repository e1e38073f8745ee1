export type Entry = import("./calls.mjs").Entry;
export type Event = import("./calls.mjs").Event;
export type EventBatch = import("./calls.mjs").EventBatch;
export { Directory, Watcher } from "./directory.mjs";
export { CallError, ConflictError, CounterTooLowError, CursorExpiredError, UnknownOutcomeError } from "./errors.mjs";
export { Counter, Transaction } from "./transaction.mjs";
