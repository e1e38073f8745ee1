// Books a seat for each passenger: decrements DIRECTORY/free-seats and creates DIRECTORY/bookings/PASSENGER in one transaction.

import process from "node:process";

import { Directory } from "tierstore";

/**
 * Returns the passenger's seat number, or null if no seat is free.
 * @param {string} passenger
 * @param {import("tierstore").Transaction} transaction
 */
async function bookSeat(passenger, transaction) {
  const seat = BigInt(String(await transaction.readFile("free-seats")));
  if (seat === 0n) {
    return null;
  }
  transaction.writeFile("free-seats", `${seat - 1n}\n`);
  transaction.writeFile(`bookings/${passenger}`, `${seat}\n`);
  return seat;
}

const [path, ...passengers] = process.argv.slice(2);
if (passengers.length === 0) {
  process.stderr.write("Usage: node direct.mjs DIRECTORY PASSENGER...\n");
  process.exit(1);
}
const directory = await Directory.open(path);
for (const passenger of passengers) {
  const seat = await directory.runTransaction((transaction) => bookSeat(passenger, transaction));
  process.stdout.write(`${passenger} ${seat ?? "sold out"}\n`);
}
await directory.close();
