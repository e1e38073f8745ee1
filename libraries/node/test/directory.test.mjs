// Tests on two mounts of one empty volume, whose paths are in FIRST_MOUNT and SECOND_MOUNT, and a read-only one in READ_ONLY_MOUNT.

import assert from "node:assert/strict";
import { Buffer } from "node:buffer";
import { randomBytes } from "node:crypto";
import fs from "node:fs/promises";
import os from "node:os";
import { basename } from "node:path";
import process from "node:process";
import test from "node:test";

import { CounterTooLowError, Directory } from "tierstore";

/** @type {(name: string, run: (files: Directory, otherFiles: Directory, otherPath: string) => Promise<void>) => void} */
function testOnMounts(name, run) {
  test(name, async () => {
    const path = await fs.mkdtemp(`${process.env.FIRST_MOUNT}/node-`), otherPath = `${process.env.SECOND_MOUNT}/${basename(path)}`;
    const files = await Directory.open(path), otherFiles = await Directory.open(otherPath);
    await run(files, otherFiles, otherPath);
    await Promise.all([files.close(), otherFiles.close()]);
  });
}

/** @param {import("tierstore").Watcher} watcher */
async function readFirstEvents(watcher) {
  for await (const { events } of watcher) {
    if (events.length > 0) {
      return events;
    }
  }
  return [];
}

testOnMounts("single calls", async (files, otherFiles, otherPath) => {
  const name = "d/e/café", content = randomBytes(200_000);
  await files.makeDirectory("d/e", { recursive: true });
  await files.writeFile("f", content, { mode: 0o600 });
  await files.rename("f", name);
  const status = await fs.stat(`${otherPath}/${name}`, { bigint: true });
  assert.equal(status.mode, 0o100600n);
  assert.deepEqual(await otherFiles.readFile(name), content);
  assert.deepEqual(await files.readFile(name, { offset: 199_990, length: 20 }), content.subarray(199_990));
  assert.deepEqual(await files.listDirectory("d/e"), [{ name: "café", isDirectory: false, fileType: 0o100000, fileId: BigInt.asIntN(64, status.ino) }]);
  await fs.rename(otherPath, `${otherPath}-moved`);
  const offsets = Array.from({ length: 300 }, (_, index) => index);
  const bytes = await Promise.all(offsets.map((offset) => files.readFile(name, { offset, length: 1 })));
  assert.deepEqual(Buffer.concat(bytes), content.subarray(0, 300));
});

testOnMounts("errors name their cause", async (files) => {
  await files.writeFile("f", "text");
  await assert.rejects(files.readFile("absent"), { code: "ENOENT", path: "absent" });
  await assert.rejects(files.makeDirectory("f"), { code: "EEXIST", path: "f" });
  await assert.rejects(files.rename("absent", "f"), { code: "ENOENT", path: "absent", dest: "f" });
  await assert.rejects(files.listDirectory("f"), { code: "ENOTDIR", path: "f" });
  await assert.rejects(files.writeFile("f", Buffer.alloc(512 << 10)), { code: "E2BIG" });
  await assert.rejects(files.readFile("../f"), /"\.\.\/f"/);
  await assert.rejects(files.readFile("f", { offset: -1 }), /offset is -1/);
  await assert.rejects(files.writeFile("f", "", { ttlMs: 0 }), /ttlMs is 0/);
  await assert.rejects(files.addToCounter("n", 0.5), /delta is 0.5/);
  await assert.rejects(Directory.open(os.tmpdir()), /tierstore mount/);
  await assert.rejects(Directory.open(String(process.env.READ_ONLY_MOUNT)), { code: "EROFS" });
});

testOnMounts("a conflict names its path", async (files, otherFiles) => {
  await files.makeDirectory("d");
  await files.writeFile("seats", "....");
  for (const [changed, content, expected] of [["seats", "...X", ""], ["seats", "X..X", "seats"], ["d/new", "", "d"], ["absent", "", "absent"]]) {
    const transaction = files.beginTransaction();
    await transaction.readFile("seats", { length: 1 });
    await transaction.listDirectory("d");
    await assert.rejects(transaction.readFile("absent"), { code: "ENOENT" });
    transaction.writeFile("result", "");
    await otherFiles.writeFile(changed, content);
    await (expected ? assert.rejects(transaction.commit(), { name: "ConflictError", path: expected }) : transaction.commit());
  }
});

testOnMounts("reads see own changes", async (files, _, otherPath) => {
  await files.writeFile("a", "12");
  const content = await files.runTransaction(async (transaction) => {
    transaction.appendFile("a", "3");
    transaction.rename("a", "b");
    transaction.addToCounter("b", -23);
    transaction.writeAt("b", "x", 4);
    await assert.rejects(transaction.readFile("a"), { code: "ENOENT" });
    await assert.rejects(transaction.listDirectory(), TypeError);
    assert.equal(String(await transaction.readFile("b", { offset: 1, length: 2 })), "00");
    return transaction.readFile("b");
  });
  assert.equal(String(content), "100\0x");
  assert.deepEqual(await fs.readFile(`${otherPath}/b`), content);
});

testOnMounts("an error after inconsistent reads is retried", async (files, otherFiles) => {
  await files.writeFile("f", "old");
  await assert.rejects(files.runTransaction(async (transaction) => {
    const content = String(await transaction.readFile("f"));
    if (content === "old") {
      await otherFiles.writeFile("f", "new");
    }
    transaction.writeFile("result", await transaction.readFile("f"));
    throw new Error(content);
  }), { message: "new" });
  await assert.rejects(files.readFile("result"), { code: "ENOENT" });
});

testOnMounts("concurrent transactions take each item once", async (files, otherFiles) => {
  assert.equal(await files.addToCounter("stock", 6), 6n);
  const remainders = await Promise.all(Array.from({ length: 8 }, (_, index) => [files, otherFiles][index % 2].runTransaction((transaction) => {
    transaction.requireAtLeast("stock", 1);
    return transaction.addToCounter("stock", -1);
  }).then((counter) => String(counter.value), (error) => (error instanceof CounterTooLowError ? error.path : error))));
  assert.deepEqual(remainders.sort(), ["0", "1", "2", "3", "4", "5", "stock", "stock"]);
});

testOnMounts("a watch and a listing span several replies", async (files, otherFiles) => {
  const names = Array.from({ length: 400 }, (_, index) => String(index).padStart(200, "0"));
  const watcher = await files.watch(), start = watcher.cursor, events = readFirstEvents(watcher);
  await otherFiles.runTransaction((transaction) => names.forEach((name) => transaction.makeDirectory(name)));
  assert.deepEqual((await events).map((event) => event.path), names.map((name) => `${name}/`));
  assert.deepEqual(await readFirstEvents(await otherFiles.watch(start)), await events);
  assert.deepEqual((await files.listDirectory()).map((entry) => entry.name), names);
});

// TestDirectLibraries checks the TTLs of these files.
test("ttl", async () => {
  const files = await Directory.open(String(process.env.FIRST_MOUNT));
  await files.writeFile("Node-hold", "", { ttlMs: 900_000 });
  await files.writeFile("Node-kept", "", { ttlMs: 900_000 });
  await files.runTransaction((transaction) => transaction.clearTtl("Node-kept"));
  await assert.rejects(files.runTransaction((transaction) => transaction.setTtl("absent", 1)), { code: "ENOENT", path: "absent" });
  await files.close();
});
