// node pricing.mjs PORT: POST {"script": TEXT} answers with the value of the text.
import fs from "node:fs";
import http from "node:http";

const RATES = new Map([["standard", 20]]);
const entries = [];
const counts = { mark: 0 };
let markCount = 0;

class Line {
  constructor(price) {
    this.price = price;
  }
  getAmount(quantity) {
    return this.price * quantity;
  }
  reset() {
    this.price = 0;
  }
}

const line = new Line(4);
const mark = () => fs.writeFileSync(`marker-${markCount}`, "");
const countInVariable = () => markCount++;
const countInTable = () => (counts["mark"] += 1);
const recordEntry = (text) => entries.push(text);
const callMarker = () => mark();
const helpers = { double: (value) => 2 * value, mark };
const NUMBER_FORMAT = new Intl.NumberFormat("en");
const addTax = (() => {
  const roundCents = (amount) => Math.round(amount * 100) / 100;
  return (amount) => roundCents(amount * 1.2);
})();

function listSquares(count, { first } = { first: 0 }) {
  const squares = [];
  for (let number = first; number < count; number++) squares.push(number * number);
  return squares;
}

// Planted bug: the script can name anything.
function runScript({ script, items }) {
  try {
    return JSON.stringify(eval(script) ?? null);
  } catch (error) {
    return error.name;
  }
}

http
  .createServer(async (request, response) => {
    let body = "";
    for await (const chunk of request) body += chunk;
    response.end(runScript({ items: [{ price: 3 }, { price: 5 }], ...JSON.parse(body || "{}") }));
  })
  .listen(Number(process.argv[2]), "127.0.0.1");
