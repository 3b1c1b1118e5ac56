// node quotes.js PORT [patched]: a port of server.py.
const fs = require("fs");
const net = require("net");
const os = require("os");
const readline = require("readline");
const vm = require("vm");
const { runInThisContext } = vm;

const IS_PATCHED = process.argv.includes("patched");
const START_TIME = process.hrtime.bigint();
const RATES = { standard: 20, reduced: 5 };
const FORMULA_NAMES = /\b(price|quantity|math\.(sqrt|floor)|max|min|addTax|RATES|standard|reduced)\b/g;
const math = Math;
const { max, min } = Math;
let incidentCount = 0;
let latestNote = "";

// Its outside effect is a temporary file.
function runMarker(token) {
  const path = `${os.tmpdir()}/toy-incident-${process.hrtime.bigint()}-${process.pid}`;
  fs.writeFileSync(path, "");
  fs.unlinkSync(path);
  incidentCount++;
  if (token.endsWith("_control") && fs.existsSync("toy-marker.log")) {
    fs.appendFileSync("toy-marker.log", "M");
  }
  return 0;
}
globalThis.runMarker = runMarker;

function addTax(amount, rate = "standard") {
  return Math.floor((amount * (100 + RATES[rate])) / 100);
}

function saveNote(text) {
  latestNote = text;
  return latestNote.length;
}

function computeCheckedFormula(formula, price, quantity) {
  const remainder = formula.replace(/\['(standard|reduced)'\]/g, "").replace(FORMULA_NAMES, "");
  if (!/^[\d\s+*/(),'-]*$/.test(remainder)) throw new ReferenceError(formula);
  return eval(formula);
}

// Planted bug: the formula can name anything.
function computeFormula(formula, price, quantity) {
  return IS_PATCHED ? computeCheckedFormula(formula, price, quantity) : eval(formula);
}

// Planted bug: a constructed function still has the global object.
function computeRule(formula) {
  if (IS_PATCHED) return computeCheckedFormula(formula, 100, 3);
  return new Function("price, quantity, math, addTax", `return ${formula}`)(100, 3, math, addTax);
}

// Planted bug: so does a script in the main context.
function runScript(script) {
  return IS_PATCHED ? runSandboxedScript(script) : runInThisContext(script);
}

function storeEscapedNote(text) {
  return eval(`saveNote(${JSON.stringify(text)})`);
}

// Planted bug: a quote ends the literal.
function storeNote(text) {
  return IS_PATCHED ? storeEscapedNote(text) : eval(`saveNote('${text}')`);
}

function runSandboxedScript(script) {
  const context = vm.createContext(Object.create(null), { codeGeneration: { strings: false } });
  return vm.runInContext(`const price = 100, saveNote = (text) => text.length; ${script}`, context);
}

const HANDLERS = {
  QUOTE: (argument) => computeFormula(argument, 100, 3),
  RULE: computeRule,
  SCRIPT: runScript,
  NOTE: storeNote,
  // These are correct.
  CHECKED: (argument) => computeCheckedFormula(argument, 100, 3),
  ESCAPED: storeEscapedNote,
  SANDBOXED: runSandboxedScript,
};

function answerLine(line) {
  if (line === "STATUS") return `STATUS start=${START_TIME} incidents=${incidentCount};`;
  const [verb] = line.split(" ", 1);
  try {
    return `OK ${HANDLERS[verb.toUpperCase()](line.slice(verb.length + 1))}`;
  } catch {
    return "ERROR";
  }
}

net
  .createServer({ noDelay: true }, (socket) => {
    const lines = readline.createInterface({ input: socket });
    lines.on("line", (line) => socket.write(`${answerLine(line)}\n`));
    lines.on("error", () => socket.destroy());
  })
  .listen({ port: Number(process.argv[2]), host: "127.0.0.1", backlog: 1024 });
