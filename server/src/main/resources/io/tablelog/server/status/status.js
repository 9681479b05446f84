"use strict";

const REFRESH_INTERVAL_MS = 2000;
const FETCH_TIMEOUT_MS = 5000;
const MAX_REFUSAL_COUNT = 50;

const formatTime = (timestampMs) => new Date(timestampMs).toISOString().slice(0, 19).replace("T", " ");
const createTextColumn = (title, getText) => ({ title, getText, className: "" });
const createNumberColumn = (title, getNumber, maximumFractionDigits = 0) => ({
  title,
  getText: (row) => getNumber(row)?.toLocaleString("en-US", { maximumFractionDigits }) ?? "–",
  className: "number",
});

const TABLE_COLUMNS = [
  createTextColumn("Table", (table) => (table.confirmed ? table.name : `${table.name} (unconfirmed)`)),
  createTextColumn("Committer", (table) => table.committer || "direct writer"),
  createNumberColumn("Version", (table) => table.version),
  createNumberColumn("Oldest retained", (table) => table.oldest_retained_version),
  createNumberColumn("Files", (table) => table.file_count),
  createNumberColumn("Commits/s on this server", (table) => table.commits.commits_per_second, 1),
  createNumberColumn("p50 ms", (table) => table.commits.commit_p50_ms || null, 1),
  createNumberColumn("p99 ms", (table) => table.commits.commit_p99_ms || null, 1),
  createNumberColumn("Leases", (table) => table.lease_count),
  createNumberColumn("Checkpoint lag (objects)", (table) => table.checkpoint_lag),
  createNumberColumn("Cleanup lag (s)", (table) => table.cleanup_lag_seconds),
];

const REFUSAL_COLUMNS = [
  createTextColumn("Time (UTC)", (refusal) => formatTime(refusal.timestamp_ms)),
  createTextColumn("Table", (refusal) => refusal.table),
  createTextColumn("Writer", (refusal) => refusal.writer_id),
  createTextColumn("Reason", (refusal) => refusal.reason),
  createTextColumn("Cause", (refusal) => refusal.message),
];

const LEASE_COLUMNS = [
  createTextColumn("Table", (lease) => lease.table),
  createNumberColumn("Lease", (lease) => lease.id),
  createTextColumn("Owner", (lease) => lease.owner),
  createTextColumn("Renewed (UTC)", (lease) => formatTime(lease.renewed_timestamp_ms)),
  createNumberColumn("Pinned version", (lease) => lease.pinned_version),
  createTextColumn("State", (lease) => (lease.marked ? "expiring" : "open") + (lease.confirmed ? "" : " (unconfirmed)")),
];

// Owners, writer ids and messages come from clients, so cells are set as text and never as HTML.
function appendRow(section, tagName, columns, getText) {
  const row = section.insertRow();
  for (const column of columns) {
    row.append(Object.assign(document.createElement(tagName), { className: column.className, textContent: getText(column) }));
  }
}

function renderTable(containerId, columns, rows) {
  const table = document.createElement("table");
  appendRow(table.createTHead(), "th", columns, (column) => column.title);
  const body = table.createTBody();
  rows.forEach((row) => appendRow(body, "td", columns, (column) => column.getText(row)));
  document.getElementById(containerId).replaceChildren(rows.length > 0 ? table : "None.");
}

function renderStatus(status) {
  const collectRows = (getRows) => status.tables.flatMap((table) => getRows(table).map((row) => ({ ...row, table: table.name, confirmed: table.confirmed })));
  const refusals = collectRows((table) => table.commits.refusals).sort((left, right) => right.timestamp_ms - left.timestamp_ms);
  const leases = collectRows((table) => table.leases).sort((left, right) => left.renewed_timestamp_ms - right.renewed_timestamp_ms);
  document.getElementById("address").textContent = status.address;
  document.getElementById("members").textContent = `Members: ${status.members.join(", ")}`;
  renderTable("tables", TABLE_COLUMNS, status.tables);
  renderTable("refusals", REFUSAL_COLUMNS, refusals.slice(0, MAX_REFUSAL_COUNT));
  renderTable("leases", LEASE_COLUMNS, leases);
}

async function refreshStatus() {
  const error = document.getElementById("error");
  try {
    // fetch rejects a URL that inherits credentials from the page's URL.
    const url = new URL("status.json", location.origin + location.pathname);
    const response = await fetch(url, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
    if (!response.ok) {
      throw new Error(`HTTP status ${response.status}`);
    }
    const status = await response.json();
    renderStatus(status);
    error.textContent = "This server's storage requests fail or time out. The figures are the last that it has read.";
    error.hidden = status.storage_reachable;
  } catch (failure) {
    error.textContent = `The figures are out of date: ${failure.message}`;
    error.hidden = false;
  }
  setTimeout(refreshStatus, REFRESH_INTERVAL_MS);
}

refreshStatus();
