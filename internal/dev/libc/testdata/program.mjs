// Answers the commands of program.py.
import fs from "node:fs";
import readline from "node:readline";

for await (const line of readline.createInterface({ input: process.stdin })) {
  const [command, path, text] = line.split(" ");
  if (command === "read") {
    console.log(`${fs.statSync(path).size} ${await fs.promises.readFile(path)}`);
  } else {
    fs.writeFileSync(path, text);
    console.log("ok");
  }
}
