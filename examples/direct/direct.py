"""Books a seat for each passenger: decrements DIRECTORY/free-seats and creates DIRECTORY/bookings/PASSENGER in one transaction.

Usage: python3 direct.py DIRECTORY PASSENGER...
"""

import sys
from functools import partial

import tierstore


def book_seat(passenger: str, transaction: tierstore.Transaction) -> int | None:
    """Return the passenger's seat number, or None if no seat is free."""
    seat = int(transaction.read_file("free-seats"))
    if seat == 0:
        return None
    transaction.write_file("free-seats", b"%d\n" % (seat - 1))
    transaction.write_file(f"bookings/{passenger}", b"%d\n" % seat)
    return seat


def main() -> None:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    with tierstore.Directory(sys.argv[1]) as directory:
        for passenger in sys.argv[2:]:
            print(passenger, directory.run_transaction(partial(book_seat, passenger)) or "sold out")


if __name__ == "__main__":
    main()
