// Hosts can lie, so their text enters the page only as text nodes.
"use strict";

const POLL_INTERVAL_MS = 1000;
const CATEGORIES = {
  reached: "An exploit reached the service",
  exposed: "Lacks a filter that it needs",
  suspended: "Observing, or a filter is disabled",
  uncertain: "No proof, or not saved",
  silent: "Did not answer",
  protected: "Enforces a saved filter",
  unaffected: "Needs no filter",
};
const CONDITIONS = {
  cut_off_count: "closed and cut off",
  catching_up_count: "closed and catching up",
  warning_count: "with a warning in their status",
  truncated_count: "with an incomplete report",
};

/** @type {Summary | undefined} */
let summary;
/** @type {Chart | undefined} */
let chart;
/** @type {Record<string, string>} */
let hostSelection = {};
let hostOffset = 0;
let hostRequestCount = 0;
let selectedService = "";

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @type {(tag: string, className: string, ...children: (Node | string)[]) => HTMLElement} */
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @type {(className: string, selection: Record<string, string>, ...children: (Node | string)[]) => HTMLElement} */
function createHostLink(className, selection, ...children) {
  const button = createElement("button", className, ...children);
  button.onclick = async () => {
    await selectHosts(selection, 0);
    getElement("host-section").scrollIntoView();
  };
  return button;
}

/** @param {number} count */
function formatCount(count) {
  return count.toLocaleString("en");
}

/** @param {number} unixMs */
function formatTime(unixMs) {
  const date = new Date(unixMs);
  return isNaN(date.getTime()) ? "an invalid time" : date.toISOString().replace("T", " ").replace("Z", " UTC");
}

/** @param {number} durationMs */
function formatDuration(durationMs) {
  /** @type {[string, number][]} */
  const units = [["d", 864e5], ["h", 36e5], ["min", 6e4], ["s", 1e3]];
  const [unit, unitMs] = units.find((entry) => durationMs >= entry[1]) || ["ms", 1];
  return `${Number((durationMs / unitMs).toPrecision(3))} ${unit}`;
}

/** @param {string} text */
function capitalize(text) {
  return text[0].toUpperCase() + text.slice(1);
}

/** @type {<Row>(id: string, table: RankedRows<Row>, emptyText: string, columns: Column<Row>[]) => void} */
function renderTable(id, table, emptyText, columns) {
  /** @type {(tag: string, contents: (Node | string)[]) => HTMLElement} */
  const createRow = (tag, contents) =>
    createElement("tr", "", ...contents.map((content, index) => createElement(tag, columns[index][2] ? "number" : "", content)));
  const rows = table.rows.map((row) => createRow("td", columns.map((column) => column[1](row))));
  const header = createRow("th", columns.map((column) => column[0]));
  getElement(id).replaceChildren(
    rows.length > 0 ? createElement("table", "", header, ...rows) : createElement("p", "note", emptyText),
    table.omitted_count > 0 ? createElement("p", "note", `${formatCount(table.omitted_count)} more are not listed.`) : "");
}

/** @param {Summary} fleet */
function renderCategories(fleet) {
  getElement("categories").replaceChildren(...Object.entries(CATEGORIES).map(([category, description]) =>
    createHostLink(fleet.counts[category] > 0 ? category : `${category} zero`, { category },
      createElement("strong", "", formatCount(fleet.counts[category])), capitalize(category),
      createElement("span", "note", description))));
  const conditions = Object.entries(CONDITIONS).filter(([key]) => fleet.state_counts[key] > 0)
    .map(([key, description]) => `${formatCount(fleet.state_counts[key])} ${description}`);
  getElement("conditions").textContent = conditions.length > 0 ? `Among these hosts: ${conditions.join("; ")}.` : "";
}

/** @param {Summary} fleet */
function renderSites(fleet) {
  /** @param {Counts} counts */
  const listCategories = (counts) => Object.keys(CATEGORIES).filter((category) => counts[category] > 0);
  getElement("site-map").replaceChildren(...fleet.sites.map(({ site, counts }) => {
    const square = createHostLink(listCategories(counts)[0], { site });
    square.title = site;
    return square;
  }));
  /** @param {Site} row */
  const createBar = ({ counts }) => createElement("div", "bar", ...listCategories(counts).map((category) => {
    const segment = createElement("span", category);
    segment.style.flexGrow = String(counts[category]);
    return segment;
  }));
  /** @type {(category: string) => Column<Site>} */
  const createCountColumn = (category) => [capitalize(category), ({ site, counts }) =>
    counts[category] > 0 ? createHostLink("link", { site, category }, formatCount(counts[category])) : "0", true];
  renderTable("sites", { rows: fleet.sites, omitted_count: 0 }, "", [
    ["Site", ({ site }) => createHostLink("link", { site }, site)],
    ["", createBar],
    ...listCategories({ ...fleet.counts, reached: 1, exposed: 1, silent: 1, protected: 1 }).map(createCountColumn),
  ]);
}

function createChart() {
  // Far fewer hosts are reached than protected, so each series has its own axis.
  const series = [["Filter saved", "#0f7b8a", "left"], ["Reached", "#d1342f", "right"]];
  const datasets = series.map(([label, color, position]) =>
    ({ label, yAxisID: position, data: [], borderColor: color, backgroundColor: color, stepped: true, pointRadius: 1 }));
  const axes = series.map(([text, color, position]) => [position, {
    axis: "y", type: "linear", position, beginAtZero: true, grace: "5%", grid: { display: position === "left" },
    ticks: { precision: 0, color }, title: { display: true, text: `${text}, hosts`, color },
  }]);
  /** @type {(value: number, index: number, ticks: object[]) => string | null} */
  const formatTick = (value, index, ticks) =>
    ticks.length <= 7 || Number.isInteger(Math.log10(value)) ? formatDuration(value) : null;
  return new Chart(getElement("timeline"), {
    type: "line",
    data: { datasets },
    options: {
      animation: false,
      maintainAspectRatio: false,
      plugins: { legend: { display: false } },
      scales: {
        x: { type: "logarithmic", min: 1, ticks: { callback: formatTick }, title: { display: true, text: "Time since the first event" } },
        ...Object.fromEntries(axes),
      },
    },
  });
}

/** @param {Attacker} attacker */
function describeAttacker(attacker) {
  return attacker.host ? `${attacker.address} (${attacker.host}, ${attacker.site})` : attacker.address;
}

/** @param {Summary} fleet */
function renderOutbreak(fleet) {
  const outbreaks = fleet.outbreaks.rows;
  const outbreak = outbreaks.find((row) => row.service === selectedService) || outbreaks[0];
  getElement("outbreak-details").hidden = getElement("outbreak-service").hidden = !outbreak;
  if (!outbreak) {
    getElement("outbreak-summary").textContent = "No host that answered has proved an alert.";
    return;
  }
  getElement("outbreak-service").replaceChildren(
    ...outbreaks.map((row) => new Option(row.service, row.service, false, row === outbreak)));
  const [firstAttacker] = outbreak.attackers.rows;
  getElement("outbreak-summary").replaceChildren(
    `It began at ${formatTime(outbreak.start_unix_ms)}: ${outbreak.type} at ${outbreak.code_location}. First attacker: `,
    createElement("strong", "", firstAttacker ? describeAttacker(firstAttacker) : "unknown"),
    outbreak.is_confirmed ? "." : ". Fewer than three hosts report this bug.");
  chart = chart || createChart();
  for (const [index, key] of /** @type {const} */ (["protected_count", "infected_count"]).entries()) {
    const points = outbreak.timeline.map((point) => ({ x: Math.max(point.time_ms, 1), y: point[key] }));
    chart.data.datasets[index].data = [{ x: 1, y: 0 }, ...points];
  }
  chart.update();
  renderTable("attackers", outbreak.attackers, "No host has named an attacker.", [
    ["Attacker", describeAttacker],
    ["First seen after", (row) => formatDuration(row.first_unix_ms - outbreak.start_unix_ms), true],
    ["Seen first by", (row) => createHostLink("link", { search: row.first_target }, row.first_target)],
    ["Hosts attacked", (row) => formatCount(row.target_count), true],
  ]);
}

/** @param {Package} row */
function selectAction(row) {
  if (row.proved_count > 0) return createElement("strong", "badge reached", "Patch");
  if (row.patched_count === row.host_count) return "Declared patched";
  return row.not_reproduced_count > 0 ? "Not reproduced: check the advisory" : "No verdict";
}

/** @param {Summary} fleet */
function renderFleet(fleet) {
  summary = fleet;
  getElement("fleet").hidden = false;
  renderCategories(fleet);
  renderOutbreak(fleet);
  renderSites(fleet);
  renderTable("packages", fleet.packages, "No host that answered has a proven bug.", [
    ["Service", (row) => row.service],
    ["Package and version", (row) => createHostLink("link", { package: row.key }, row.version)],
    ["Action", selectAction],
    ["Proved on", (row) => formatCount(row.proved_count), true],
    ["Hosts", (row) => formatCount(row.host_count), true],
  ]);
  renderTable("listeners", fleet.listeners, "No host has reported one.", [
    ["Port", ({ listener }) => createHostLink("link", { listener }, listener)],
    ["Hosts", (row) => formatCount(row.host_count), true],
  ]);
}

/** @param {string} path */
async function fetchJson(path) {
  const response = await fetch(path);
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

/** @type {(selection: Record<string, string>, offset: number) => Promise<void>} */
async function selectHosts(selection, offset) {
  [hostSelection, hostOffset] = [selection, offset];
  const requestNumber = ++hostRequestCount;
  /** @type {HostPage} */
  const page = await fetchJson(`api/hosts?${new URLSearchParams({ ...selection, offset: String(offset) })}`);
  if (requestNumber !== hostRequestCount) return;
  if (offset > 0 && page.rows.length === 0) return selectHosts(selection, 0);
  const { search = "", ...filters } = selection;
  /** @type {HTMLInputElement} */ (getElement("search")).value = search;
  getElement("selection").replaceChildren(...Object.entries(filters).map(([key, value]) =>
    createHostLink("", Object.fromEntries(Object.entries(selection).filter((entry) => entry[0] !== key)), `${key}: ${value} ×`)));
  renderTable("hosts", { rows: page.rows, omitted_count: 0 }, "No host matches.", [
    ["Host", (row) => row.host],
    ["Site", (row) => row.site],
    ["Address", (row) => row.address],
    ["States", (row) => createElement("span", `badge ${row.category}`, row.states.join(", ").replace(/_/g, " "))],
    ["Reached at", (row) => (row.reach_unix_ms > 0 ? formatTime(row.reach_unix_ms) : "")],
    ["Services", (row) => row.packages.join("; ")],
    ["Unprotected listeners", (row) => row.listeners.join(", ")],
  ]);
  const endOffset = offset + page.rows.length;
  getElement("page").textContent = `${formatCount(Math.min(offset + 1, endOffset))} to ${formatCount(endOffset)} of ${formatCount(page.host_count)}`;
  getElement("previous").toggleAttribute("disabled", offset === 0);
  getElement("previous").onclick = () => selectHosts(selection, offset - page.page_size);
  getElement("next").toggleAttribute("disabled", endOffset >= page.host_count);
  getElement("next").onclick = () => selectHosts(selection, endOffset);
}

/** Returns why the page is out of date, or an empty string. */
async function updateSummary() {
  try {
    /** @type {{error: string, summary?: Summary}} */
    const reply = await fetchJson(`api/summary?known=${summary ? summary.query_unix_ms : 0}`);
    if (reply.summary) {
      renderFleet(reply.summary);
      await selectHosts(hostSelection, hostOffset);
    }
    return reply.error && `The latest query failed: ${reply.error}`;
  } catch (error) {
    return `The console does not answer: ${error}`;
  }
}

async function pollSummary() {
  const error = await updateSummary();
  getElement("error").textContent = error;
  getElement("error").hidden = !error;
  getElement("fleet").classList.toggle("stale", Boolean(error));
  if (summary) {
    const siteCount = formatCount(summary.sites.length);
    getElement("age").textContent =
      `${formatCount(summary.state_counts.host_count)} hosts in ${siteCount} ${siteCount === "1" ? "site" : "sites"}, asked at ${formatTime(summary.query_unix_ms).replace(/\.\d+/, "")}`;
  }
  setTimeout(pollSummary, POLL_INTERVAL_MS);
}

getElement("search").oninput = (event) =>
  selectHosts({ ...hostSelection, search: /** @type {HTMLInputElement} */ (event.target).value }, 0);
getElement("outbreak-service").onchange = (event) => {
  selectedService = /** @type {HTMLSelectElement} */ (event.target).value;
  if (summary) renderOutbreak(summary);
};
pollSummary();
