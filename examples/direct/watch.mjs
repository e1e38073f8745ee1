// Prints the changes below a directory of a tierstore mount.

import process from "node:process";

import { Directory } from "tierstore";

const [path, start] = process.argv.slice(2);
if (!path) {
  process.stderr.write("Usage: node watch.mjs DIRECTORY [CURSOR]\n");
  process.exit(1);
}
const directory = await Directory.open(path);
const watcher = await directory.watch(BigInt(start ?? 0));
process.stdout.write(`cursor ${watcher.cursor}\n`);
for await (const { cursor, events } of watcher) {
  const lines = events.map((event) => `${event.isDelete ? "delete" : "put"} ${event.path}\n`);
  process.stdout.write(`${lines.join("")}cursor ${cursor}\n`);
}
