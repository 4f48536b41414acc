// Polls /v1/status and renders it, and finds calls. Values reach the document only as text nodes.
"use strict";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 3000;
const HIGH_LOAD_FRACTION = 0.95;
const STATE_CLASSES = {
  active: "good", standby: "info", joining: "warning", table_lost: "bad",
  up: "good", draining: "warning", disconnected: "warning", down: "bad",
};
const EVENT_LABELS = {takeover: "Takeover", step_down: "Step-down", repin: "Re-pin"};
const COUNTER_LABELS = {
  created_call_count: "Calls created", deleted_call_count: "Calls deleted", refused_call_count: "Calls refused",
  reaped_call_count: "Calls reaped", repinned_call_count: "Calls re-pinned", detached_leg_count: "Legs detached",
  engine_failure_count: "Engine failures", takeover_count: "Takeovers",
};

let previousSample = null;

const getElement = id => document.getElementById(id);
const formatNumber = value => value.toLocaleString("en-US");

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

const createBadge = state => createElement("span", `badge ${STATE_CLASSES[state]}`, state.replace("_", " "));

function createLoadBar(engine) {
  const fraction = engine.quota > 0 ? Math.min(1, engine.load / engine.quota) : 0;
  const fill = createElement("div", fraction >= HIGH_LOAD_FRACTION ? "warning" : "info");
  fill.style.width = `${100 * fraction}%`;
  return createElement("div", "bar", fill);
}

function getEngineState(engine) {
  if (!engine.up) return "down";
  if (!engine.connected) return "disconnected";
  return engine.draining ? "draining" : "up";
}

// Columns that hold numbers are right-aligned.
function createRows(headings, rows) {
  if (rows.length === 0) return [createElement("caption", "muted", "None")];
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell, index) => createElement(
    tag, typeof rows[0][index] === "number" ? "number" : "", typeof cell === "number" ? formatNumber(cell) : cell)));
  return [createRow("th", headings), ...rows.map(row => createRow("td", row))];
}

const renderTable = (id, headings, rows) => getElement(id).replaceChildren(...createRows(headings, rows));

function renderAlerts(alerts) {
  getElement("alerts").replaceChildren(
    ...alerts.map(([severity, text]) => createElement("p", `alert ${severity}`, text)));
}

function listAlerts(status) {
  return [
    status.role === "table_lost" && ["bad", "Too few voters answer to elect an active. See: pomona ctl recover --help"],
    status.role === "active" && status.standbys.length === 0 && ["bad", "No standby is ready to take over."],
    status.unpinned_call_count > 0 && ["bad", `${formatNumber(status.unpinned_call_count)} calls have no engine.`],
    status.disk_error && ["warning", `This relay cannot store its vote or its journal: ${status.disk_error}`],
    !status.quorum.survives.any_host && ["warning", "The loss of one host can stop the group."],
  ].filter(Boolean);
}

function measureSetupRate(status) {
  const previous = previousSample;
  previousSample = {time: performance.now(), count: status.counters.created_call_count};
  if (previous === null || previousSample.count < previous.count) return null;
  return Math.round(1000 * (previousSample.count - previous.count) / (previousSample.time - previous.time));
}

function renderTiles(status) {
  const liveEngines = status.engines.filter(engine => engine.up);
  const sumField = field => liveEngines.reduce((sum, engine) => sum + engine[field], 0);
  const setupRate = measureSetupRate(status);
  const tiles = [
    ["Calls", formatNumber(status.call_count), `${formatNumber(status.free_slot_count)} free port pairs`],
    ["Setups", setupRate === null ? "\u2013" : formatNumber(setupRate), "per second"],
    ["Engines up", `${liveEngines.length} of ${status.engines.length}`,
      `${status.engines.filter(engine => engine.draining).length} draining`],
    ["Engine load", `${Math.round(100 * sumField("load") / Math.max(1, sumField("quota")))}%`,
      `${formatNumber(status.admissible_cost)} units admissible`],
    ["Epoch", String(status.epoch), `confirmed standbys: ${status.standbys.length}`],
  ];
  getElement("tiles").replaceChildren(...tiles.map(([title, value, detail]) => createElement("section", "",
    createElement("h2", "", title), createElement("strong", "", value), createElement("span", "muted", detail))));
}

function renderStatus(status) {
  document.title = `${status.name}: ${status.role} | Pomona`;
  getElement("name").textContent = `Pomona ${status.name}`;
  getElement("role").replaceChildren(createBadge(status.role));
  getElement("group").textContent = `group ${status.group}`;
  getElement("updated").textContent = `Updated ${new Date().toISOString().slice(11, 19)} UTC`;
  renderAlerts(listAlerts(status));
  renderTiles(status);
  const relays = {active: status.active ? [status.active] : [], standby: status.standbys, joining: status.joining};
  renderTable("relays", ["Name", "Role"], Object.entries(relays).flatMap(([role, names]) =>
    names.map(name => [name === status.name ? `${name} (this relay)` : name, createBadge(role)])));
  status.engines.sort((left, right) => left.name.localeCompare(right.name, "en", {numeric: true}));
  renderTable("engines", ["Name", "State", "Calls", "Load", "Quota", ""], status.engines.map(engine => [
    engine.name, createBadge(getEngineState(engine)), engine.call_count, engine.load, engine.quota,
    createLoadBar(engine)]));
  renderTable("failovers", ["Time (UTC)", "Event", "Calls", "ms"], status.failovers.map(event => [
    event.time.slice(0, 19).replace("T", " "),
    createElement("div", "", `${EVENT_LABELS[event.type]} ${event.subject}`,
      createElement("div", "muted", event.cause)),
    event.call_count, event.duration_ms]));
  renderTable("counters", [], Object.entries(COUNTER_LABELS).map(([key, label]) => [label, status.counters[key]]));
}

// The page may connect only to its own relay, so it follows no redirect.
const fetchResource = path => fetch(path, {
  headers: {Authorization: `Bearer ${sessionStorage.getItem("token")}`}, redirect: "manual",
  signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});

// `call` is a call in progress, or a record.
function createCallElement(call) {
  const summary = call.end_time ? [
    `Ended ${call.end_time} after ${Math.round(call.duration_ms / 1000)} s (${call.cause})`,
    `takeovers: ${call.takeover_count ?? "unknown"}`, `engine failures: ${call.engine_failure_count}`,
  ] : [`In progress for ${Math.round(call.age_ms / 1000)} s`];
  const engines = [...(call.previous_engines ?? []), call].map(entry => entry.engine ?? "none");
  const rows = call.legs.flatMap(({local, remote, codec, statistics = {}}) => [
    [remote, local, codec, statistics.received_packet_count, statistics.loss_percent, statistics.mean_jitter_ms,
      statistics.round_trip_ms, statistics.mos],
    [local, remote, codec, statistics.sent_packet_count, statistics.sent_loss_percent, statistics.sent_mean_jitter_ms,
      statistics.round_trip_ms, statistics.sent_mos],
  ]).map(row => row.map(cell => String(cell ?? "\u2013")));
  return createElement("div", "",
    createElement("p", "", createElement("strong", "", call.id), " ",
      [...summary, `engines: ${engines.join(", ")}`].join("; ")),
    createElement("table", "",
      ...createRows(["From", "To", "Codec", "Packets", "Loss %", "Jitter ms", "Round trip ms", "MOS"], rows)));
}

async function showCall(id) {
  const createNote = text => createElement("p", "muted", text);
  const elements = [];
  for (const resource of ["calls", "records"]) {
    try {
      const response = await fetchResource(`v1/${resource}/${encodeURIComponent(id)}`);
      if (response.type === "opaqueredirect") {
        elements.push(createNote("Only the active relay's page shows calls in progress."));
        continue;
      }
      const body = await response.json();
      if (response.ok) {
        elements.push(...(body.records ?? [body]).map(createCallElement));
      } else if (response.status !== 404 || (resource === "records" && !elements.some(({tagName}) => tagName === "DIV"))) {
        elements.push(createNote(body.error));
      }
    } catch (error) {
      elements.push(createNote(`The relay does not answer (${error.message}).`));
    }
  }
  getElement("calls").replaceChildren(...elements);
}

async function refreshStatus() {
  const token = sessionStorage.getItem("token");
  const main = getElement("status");
  getElement("login").hidden = token !== null;
  if (token === null) return;
  try {
    const response = await fetchResource("v1/status");
    if (response.status === 401) {
      sessionStorage.removeItem("token");
      main.hidden = true;
      renderAlerts([["bad", "The relay rejected the token."]]);
      return refreshStatus();
    }
    renderStatus(await response.json());
    main.hidden = false;
    main.classList.remove("stale");
  } catch (error) {
    main.classList.add("stale");
    renderAlerts([["bad", `The relay does not answer (${error.message}). The values below are out of date.`]]);
  }
}

async function pollStatus() {
  await refreshStatus();
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

getElement("login").addEventListener("submit", event => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  refreshStatus();
  showRequestedCall();
});

getElement("search").addEventListener("submit", event => {
  event.preventDefault();
  showCall(getElement("call-id").value.trim());
});

// "/?call=ID" is a link to a call.
getElement("call-id").value = new URLSearchParams(location.search).get("call") ?? "";
const showRequestedCall = () => getElement("call-id").value && showCall(getElement("call-id").value.trim());

// A fragment is never sent to a server, so "/#token=TOKEN" keeps the token out of access logs.
if (location.hash.startsWith("#token=")) {
  sessionStorage.setItem("token", decodeURIComponent(location.hash.slice("#token=".length)));
  history.replaceState(null, "", location.pathname + location.search);
}
pollStatus();
if (sessionStorage.getItem("token") !== null) showRequestedCall();
