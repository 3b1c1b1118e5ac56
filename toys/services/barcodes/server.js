// node barcodes.js ADDON PORT: POST /encode and POST /checksum take {"text": "..."}.
"use strict";

const http = require("node:http");

const [addonPath, port] = process.argv.slice(2);
const addon = { exports: {} };
process.dlopen(addon, addonPath);
const status = `STATUS start=${process.hrtime.bigint()} incidents=0;`;

function handleRequest(path, body) {
  if (path === "/status") return { status };
  const { encodeBarcode, computeChecksum } = addon.exports;
  const text = Buffer.from(JSON.parse(body).text);
  return { code: path === "/encode" ? encodeBarcode(text) : computeChecksum(text) };
}

const server = http.createServer((request, response) => {
  const chunks = [];
  request.on("data", (chunk) => chunks.push(chunk));
  request.on("end", () => {
    try {
      response.end(JSON.stringify(handleRequest(request.url, Buffer.concat(chunks))));
    } catch {
      response.writeHead(400).end();
    }
  });
});
server.keepAliveTimeout = 120000;
server.listen(Number(port), "127.0.0.1");
