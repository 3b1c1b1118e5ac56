// The toy of labeld.c for Node.
const { execFile } = require("child_process");
const net = require("net");
const readline = require("readline");

let jobCount = 0;

function handleRequest(line, sendReply) {
  const isLabel = line.startsWith("LABEL ");
  const script = isLabel ? `echo ${line.slice(6)}` : `echo job${++jobCount} | cut -c -3`;
  const [program, ...args] = line === "SYSTEM" ? ["uname"] : ["/bin/sh", "-c", script];
  try {
    execFile(program, args, (error, output) => sendReply(`OK ${output.replace(/\n/g, " ")}\n`));
  } catch (error) {
    sendReply("FAILED\n");
  }
}

net
  .createServer((socket) => {
    const lines = readline.createInterface({ input: socket });
    lines.on("error", () => socket.destroy());
    lines.on("line", (line) => handleRequest(line, (reply) => socket.write(reply)));
    socket.on("error", () => socket.destroy());
  })
  .listen(Number(process.argv[2]), "127.0.0.1");
