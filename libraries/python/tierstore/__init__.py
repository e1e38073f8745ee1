"""Transactions, counters and watches on a tierstore mount, by direct calls. See docs/direct-libraries.md."""

from ._calls import Entry, Event, EventBatch
from ._directory import Directory, Watcher
from ._errors import ConflictError, CounterTooLowError, CursorExpiredError, UnknownOutcomeError, UnknownValueError
from ._transaction import Counter, Transaction

__all__ = [
    "ConflictError",
    "Counter",
    "CounterTooLowError",
    "CursorExpiredError",
    "Directory",
    "Entry",
    "Event",
    "EventBatch",
    "Transaction",
    "UnknownOutcomeError",
    "UnknownValueError",
    "Watcher",
]
