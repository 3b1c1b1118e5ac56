// The RUN request of jobd.py, beside a periodic job on an event loop.
const { exec } = require("child_process");
const net = require("net");

function runScript(script, sendReply) {
  try {
    exec(script, (error, output) => sendReply(`${output.trim()}\n`));
  } catch (error) {
    sendReply("FAILED\n");
  }
}

setInterval(() => runScript(`expr ${Date.now()} '*' 0`, () => {}), 5000);
net
  .createServer((socket) => {
    socket.on("error", () => socket.destroy());
    socket.on("data", (line) => {
      if (line.includes("RUN ")) runScript(`${line}`.slice(4).trim(), (text) => socket.write(text));
    });
  })
  .listen(Number(process.argv[2]), "127.0.0.1");
