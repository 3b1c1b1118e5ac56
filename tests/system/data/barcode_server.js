// A web service around the toy barcode library. Usage: ADDON ACCOUNTS CERTIFICATE KEY MODE PORT
const crypto = require("crypto");
const fs = require("fs");
const [addonPath, accountsPath, certificatePath, keyPath, mode, port] = process.argv.slice(2);
const addon = {exports: {}};
process.dlopen(addon, addonPath);
const encodeBarcode = (text) => String(addon.exports.encodeBarcode(Buffer.from(text)));

const tokens = new Set();
let lastHandle = 0;
let stock = 5000;
// A route returns null to refuse the request.
const routes = {
  "/encode": (body) => encodeBarcode(body.text),
  "/login": (body) => {
    if (body.text) encodeBarcode(body.text);
    if (fs.readFileSync(accountsPath, "utf8") != body.password) return null;
    const token = crypto.randomBytes(16).toString("hex");
    tokens.add(token);
    return token;
  },
  "/private": (body) => tokens.has(body.token) ? encodeBarcode(body.text) : null,
  // Only a replica's token has a character that needs a percent escape.
  "/query-login": () => {
    const separator = fs.readFileSync(accountsPath, "utf8") == "toypassword" ? "x" : "+";
    const token = [8, 8].map((size) => crypto.randomBytes(size).toString("hex")).join(separator);
    tokens.add(token);
    return token;
  },
  "/query": (body) =>
    routes["/private"]({...body, token: new URLSearchParams(body.query).get("token")}),
  // It overflows for a valid token whose encoding is longer than the token.
  "/raw-query": (body) =>
    routes["/query"]({...body, text: "B".repeat(body.query.length > 39 ? 200 : 1)}),
  "/open": (body) => `{"handle": ${lastHandle += body.is_skip ? 200 : 1}}`,
  "/use": (body) => body.handle == lastHandle ? encodeBarcode(body.text) : null,
  "/open-wide": () => `{"handle": ${100000 + ++lastHandle}}`,
  "/use-wide": (body) =>
    body.handle > 100000 && body.handle <= 100000 + lastHandle ? encodeBarcode(body.text) : null,
  "/print-hundreds": (body) => body.length % 100 == 0 ? routes["/print"](body) : null,
  "/print-stock": (body) => body.length <= stock ? routes["/print"](body) : null,
  "/stock": (body) => `{"stock": ${stock -= body.used || 0}}`,
  "/print": (body) => encodeBarcode("B".repeat(body.length / 10)),
  "/handle-print": (body) => body.handle == lastHandle ? routes["/print"](body) : null,
};

function handleRequest(request, response) {
  const chunks = [];
  request.on("data", (chunk) => chunks.push(chunk));
  request.on("end", () => {
    let reply = null;
    try {
      reply = routes[request.url](JSON.parse(Buffer.concat(chunks)));
    } catch {}
    response.writeHead(reply === null ? 403 : 200).end(reply ?? "");
  });
}

const readIdentity = () => ({cert: fs.readFileSync(certificatePath), key: fs.readFileSync(keyPath)});
const selectSite = (name, done) =>
  done(null, name == "depot.test" ? require("tls").createSecureContext(readIdentity()) : null);
const createTlsServer = (options) => require("https").createServer(options, handleRequest);
const servers = {
  plain: () => require("http").createServer(handleRequest),
  tls: () => createTlsServer(readIdentity()),
  named: () => createTlsServer({SNICallback: selectSite}),
  rsa: () => createTlsServer(
    {...readIdentity(), maxVersion: "TLSv1.2", ciphers: "ECDHE-RSA-AES128-GCM-SHA256"}),
  http2: () => require("http2").createSecureServer({...readIdentity(), allowHTTP1: true},
                                                   handleRequest),
};
servers[mode]().listen(Number(port), "127.0.0.1");
