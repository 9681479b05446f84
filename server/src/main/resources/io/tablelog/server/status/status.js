"use strict";

const REFRESH_INTERVAL_MS = 2000;
const FETCH_TIMEOUT_MS = 5000;
const WRITER_REFRESH_INTERVAL_MS = 10000;
const MAX_WRITER_COUNT = 2000;
const MAX_SAMPLE_COUNT = 150;

// For each table, its recent versions, rates and latencies.
const samplesByTable = new Map();
const readyMembers = new Map();
const namesByDirectory = new Map();
const tableSelector = document.getElementById("selected-table");

const formatTime = (timestampMs) => new Date(timestampMs).toISOString().slice(0, 19).replace("T", " ");
const createTextColumn = (title, getText) => ({ title, getText, className: "" });
const createTimeColumn = (title, getTimestampMs) => ({ title, getText: (row) => formatTime(getTimestampMs(row)), className: "time" });
// Ids have no digit separators, so that they can be pasted into a command.
const createIdColumn = (title, getId) => ({ title, getText: (row) => String(getId(row) ?? "–"), className: "number" });
const describeMember = (address) => address + ({ false: " (not ready)", null: " (not checked)" }[readyMembers.get(address)] ?? "");
// Requests, metrics and refusals identify a table by its directory, which a rename does not change.
const describeTable = (directory) => {
  const name = namesByDirectory.get(directory);
  return name === directory ? name : name === undefined ? `${directory}/` : `${name} (${directory}/)`;
};
const createNumberColumn = (title, getNumber, maximumFractionDigits = 0) => ({
  title,
  getText: (row) => getNumber(row)?.toLocaleString("en-US", { maximumFractionDigits }) ?? "–",
  className: "number",
});

const TABLE_COLUMNS = [
  createTextColumn("Table", (table) => describeTable(table.name) + (table.confirmed ? "" : " (unconfirmed)")),
  createTextColumn("Last committer", (table) => describeMember(table.committer) || "direct writer"),
  createIdColumn("Version", (table) => table.version),
  createIdColumn("Oldest retained", (table) => table.oldest_retained_version),
  createNumberColumn("Files", (table) => table.file_count),
  createNumberColumn("Versions/s", (table) => samplesByTable.get(table.name).at(-1).versionRate, 1),
  createNumberColumn("p50 ms on this server", (table) => table.commits.commit_p50_ms || null, 1),
  createNumberColumn("p99 ms on this server", (table) => table.commits.commit_p99_ms || null, 1),
  createNumberColumn("Batch p50 ms", (table) => table.commits.batch_p50_ms || null, 1),
  createNumberColumn("Batch p99 ms", (table) => table.commits.batch_p99_ms || null, 1),
  createNumberColumn("Leases", (table) => table.lease_count),
  createNumberColumn("Checkpoint lag (objects)", (table) => table.checkpoint_lag),
  createNumberColumn("Cleanup lag (s)", (table) => table.cleanup_lag_seconds),
  createNumberColumn("Partitions to compact", (table) => table.due_partition_count),
];

const WRITER_COLUMNS = [
  createTextColumn("Writer", (writer) => writer.writer_id),
  createIdColumn("Highest batch", (writer) => writer.batch),
  createIdColumn("Version", (writer) => writer.version),
  createNumberColumn("Age (s)", (writer) => writer.age_ms / 1000),
];

const REFUSAL_COLUMNS = [
  createTimeColumn("Time (UTC)", (refusal) => refusal.timestamp_ms),
  createTextColumn("Table", (refusal) => describeTable(refusal.table)),
  createTextColumn("Writer", (refusal) => refusal.writer_id),
  createTextColumn("Principal", (refusal) => refusal.principal),
  createNumberColumn("Count", (refusal) => refusal.count),
  createTextColumn("Reason", (refusal) => refusal.reason),
  createTextColumn("Cause", (refusal) => refusal.message),
];

const LEASE_COLUMNS = [
  createTextColumn("Table", (lease) => describeTable(lease.table)),
  createIdColumn("Lease", (lease) => lease.id),
  createTextColumn("Owner", (lease) => lease.owner),
  createTextColumn("Writer", (lease) => lease.writer_id),
  createTextColumn("Host", (lease) => lease.host),
  createTimeColumn("Renewed (UTC)", (lease) => lease.renewed_timestamp_ms),
  createIdColumn("Pinned version", (lease) => lease.pinned_version),
  createTextColumn("State", (lease) => (lease.marked ? "expiring" : "open") + (lease.confirmed ? "" : " (unconfirmed)")),
];

// Owners, writer ids and messages come from clients, so cells are set as text and never as HTML.
function appendRow(section, tagName, columns, getText) {
  const row = section.insertRow();
  for (const column of columns) {
    row.append(Object.assign(document.createElement(tagName), { className: column.className, textContent: getText(column) }));
  }
}

// An element that holds selected text is not replaced, so that the text can be copied.
function replaceContent(elementId, ...content) {
  const element = document.getElementById(elementId);
  const holdsSelection = !getSelection().isCollapsed && getSelection().containsNode(element, true);
  element.classList.toggle("paused", holdsSelection);
  if (!holdsSelection) {
    element.replaceChildren(...content);
  }
}

function renderTable(containerId, columns, rows, totalCount = rows.length) {
  const table = document.createElement("table");
  appendRow(table.createTHead(), "th", columns, (column) => column.title);
  const body = table.createTBody();
  rows.forEach((row) => appendRow(body, "td", columns, (column) => column.getText(row)));
  const note = totalCount > rows.length ? `Showing ${rows.length} of ${totalCount}.` : "";
  replaceContent(containerId, note, rows.length > 0 ? table : "None.");
}

// The rate comes from the log's versions, so it includes the commits of other processes.
function recordSample(table) {
  const samples = samplesByTable.get(table.name) ?? [];
  const previous = samples.at(-1);
  const timeMs = performance.now();
  const versionRate = previous?.confirmed && table.confirmed ? ((table.version - previous.version) * 1000) / (timeMs - previous.timeMs) : null;
  const latencyMs = table.commits.commits_per_second > 0 ? table.commits.commit_p99_ms : null;
  samples.push({ timeMs, version: table.version, confirmed: table.confirmed, versionRate, latencyMs });
  samplesByTable.set(table.name, samples.slice(-MAX_SAMPLE_COUNT));
}

function renderPlot(plotId, title, getValue) {
  const values = (samplesByTable.get(tableSelector.value) ?? []).map(getValue);
  const maximum = Math.max(0, ...values);
  const formatPoint = (value, index) =>
    value === null ? "" : `${values[index - 1] == null ? "M" : "L"}${MAX_SAMPLE_COUNT - values.length + index},${29 - (28 * value) / (maximum || 1)}`;
  const plot = document.getElementById(plotId);
  plot.firstChild.setAttribute("d", values.map(formatPoint).join(""));
  plot.nextSibling.textContent = `${title} over the last ${MAX_SAMPLE_COUNT} refreshes, from 0 to ${maximum.toFixed(1)}`;
}

// A table that was dropped or unloaded leaves the selector, with its samples.
function updateSelector(tables) {
  namesByDirectory.clear();
  tables.forEach((table) => namesByDirectory.set(table.name, table.table_name));
  for (const option of [...tableSelector.options]) {
    if (!namesByDirectory.has(option.value)) {
      samplesByTable.delete(option.value);
      option.remove();
    } else if (option.text !== describeTable(option.value)) {
      option.text = describeTable(option.value);
    }
  }
  const newTables = tables.filter((table) => !samplesByTable.has(table.name));
  tableSelector.append(...newTables.map((table) => new Option(describeTable(table.name), table.name)));
}

function showSelectedWriters() {
  document.getElementById("writers").replaceChildren("Loading.");
  refreshWriters();
}

function renderStatus(status) {
  const leases = status.tables.flatMap((table) => table.leases.map((lease) => ({ ...lease, table: table.name, confirmed: table.confirmed })));
  leases.sort((left, right) => left.renewed_timestamp_ms - right.renewed_timestamp_ms);
  const formerSelection = tableSelector.value;
  updateSelector(status.tables);
  status.tables.forEach(recordSample);
  status.members.forEach((member) => readyMembers.set(member.address, member.ready));
  replaceContent("address", status.address);
  replaceContent("members", `Members: ${status.members.map((member) => describeMember(member.address)).join(", ")}`);
  renderTable("tables", TABLE_COLUMNS, status.tables);
  renderTable("refusals", REFUSAL_COLUMNS, status.refusals);
  renderTable("leases", LEASE_COLUMNS, leases, status.tables.reduce((count, table) => count + table.lease_count, 0));
  renderPlot("rate-plot", "Versions/s", (sample) => sample.versionRate);
  renderPlot("latency-plot", "This server's commit p99 in ms", (sample) => sample.latencyMs);
  if (tableSelector.value === "" || tableSelector.value !== formerSelection) {
    showSelectedWriters();
  }
}

async function fetchJson(path, timeoutMs) {
  // fetch rejects a URL that inherits credentials from the page's URL.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(timeoutMs) }).catch((failure) => {
    throw new Error(`the server does not respond (${failure.message})`);
  });
  if (!response.ok) {
    throw new Error(response.status === 401 ? "the server rejects the token; reload the page to enter another" : `HTTP status ${response.status}`);
  }
  return response.json();
}

async function refreshWriters() {
  const table = tableSelector.value;
  try {
    const writers = table ? await fetchJson(`writers.json?${new URLSearchParams({ table })}`, WRITER_REFRESH_INTERVAL_MS) : [];
    writers.sort((left, right) => right.age_ms - left.age_ms);
    if (table === tableSelector.value) {
      renderTable("writers", WRITER_COLUMNS, writers.slice(0, MAX_WRITER_COUNT), writers.length);
    }
  } catch (failure) {
    if (table === tableSelector.value) {
      replaceContent("writers", `The writers cannot be listed: ${failure.message}`);
    }
  }
}

async function refreshStatus() {
  const error = document.getElementById("error");
  try {
    const status = await fetchJson("status.json", FETCH_TIMEOUT_MS);
    renderStatus(status);
    error.textContent = status.storage_reachable
      ? "This server's writes to storage fail or time out, so it cannot commit."
      : "This server's storage requests fail or time out. The figures are the last that it has read.";
    error.hidden = status.storage_reachable && status.storage_writable;
  } catch (failure) {
    error.textContent = `The figures are out of date: ${failure.message}`;
    error.hidden = false;
  }
  setTimeout(refreshStatus, REFRESH_INTERVAL_MS);
}

tableSelector.addEventListener("change", showSelectedWriters);
setInterval(refreshWriters, WRITER_REFRESH_INTERVAL_MS);
refreshStatus();
