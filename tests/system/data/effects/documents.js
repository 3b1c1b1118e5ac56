// documentsd (toys/services/documents/main.c) in Node, whose thread pool makes the calls.
// Arguments: PORT [patched]
const fs = require("fs/promises");
const net = require("net");
const path = require("path");
const readline = require("readline");

const root = path.resolve("toy-files");
const isPatched = process.argv[3] === "patched";
const startTime = Date.now();
let incidentCount = 0;

// Planted bug: without isChecked, nothing keeps `name` inside its directory.
function resolveName(directoryName, name, isChecked) {
  const file = path.resolve(root, directoryName, decodeURIComponent(name));
  const isOutside = !file.startsWith(`${root}/${directoryName}/`);
  if (isChecked && isOutside) throw new Error(file);
  return { file, isOutside };
}

async function runCommand(verb, name = "", data = "") {
  const content = Buffer.from(data, "hex");
  if (["STORE", "DIRECT", "MOVE"].includes(verb)) {
    const { file, isOutside } = resolveName("uploads", name, isPatched);
    const firstFile = verb === "MOVE" ? `${root}/uploads/part-${Math.random()}` : file;
    await fs.writeFile(firstFile, content);
    if (verb === "MOVE") await fs.rename(firstFile, file);
    incidentCount += isOutside;
  } else if (verb === "LOAD") {
    const { file, isOutside } = resolveName("plugins", `${name}.so`, isPatched);
    try {
      process.dlopen({ exports: {} }, file);
    } catch (error) {
      if (!error.message.includes("self-register")) throw error;
    }
    incidentCount += isOutside;
  } else if (verb === "EXPORT") {
    await fs.writeFile(resolveName("exports", name, true).file, content);
  } else if (verb === "REPORT") {
    await fs.mkdir(`${root}/reports/${Number(name)}`, { recursive: true });
    await fs.writeFile(`${root}/reports/${Number(name)}/report.txt`, "\n");
  } else if (verb === "READ") {
    await fs.readFile(resolveName("uploads", name, true).file);
  }
}

net.createServer({ allowHalfOpen: true }, async (socket) => {
  socket.on("error", () => {});
  try {
    for await (const line of readline.createInterface({ input: socket })) {
      const [verb, ...rest] = line.split(" ");
      const reply = verb === "STATUS" ? `STATUS start=${startTime} incidents=${incidentCount};`
        : await runCommand(verb.toUpperCase(), ...rest).then(() => "OK", () => "ERROR");
      socket.write(`${reply}\n`);
    }
  } catch {
    // The client has reset the connection.
  }
  socket.end();
}).listen(Number(process.argv[2]), "127.0.0.1");
