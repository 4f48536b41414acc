// Renders the report that is embedded in the page. Text enters the document only as text nodes.
"use strict";

const { title, description, report } = JSON.parse(document.getElementById("data").textContent);
const { series, faults } = report;
const runDuration = series.packets_per_s.length * series.interval_s;

function createElement(tag, attributes, ...children) {
  const element = ["svg", "path", "line", "rect", "text"].includes(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(2));
  return element;
}

const formatNumber = (value, digits = 0) => value.toLocaleString("en", { maximumFractionDigits: digits });
const formatCompact = (value) => value.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });
const formatMilliseconds = (value) => `${formatNumber(value, value < 10 ? 2 : 1)} ms`;
const createNote = (text) => createElement("p", { class: "muted" }, text);
const createSection = (heading, ...children) =>
  createElement("section", {}, createElement("h2", {}, heading), ...children);

// Columns from `firstNumericColumn` on are aligned right.
function createTable(headings, rows, firstNumericColumn = Infinity) {
  const createRow = (tag, cells) => createElement("tr", {},
    cells.map((cell, index) => createElement(tag, { class: index >= firstNumericColumn ? "number" : "" }, cell)));
  return createElement("table", {}, createRow("th", headings), rows.map((cells) => createRow("td", cells)));
}

// Returns 1, 2 or 5 times a power of ten that divides `span` into at most `maxCount` steps.
function computeTickStep(span, maxCount) {
  const magnitude = 10 ** Math.floor(Math.log10(span / maxCount));
  return magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude * maxCount >= span);
}

function listTicks(from, to, step) {
  const first = Math.ceil(from / step - 1e-9);
  return Array.from({ length: Math.floor(to / step + 1e-9) - first + 1 }, (_, index) => (first + index) * step);
}

// Plots `lines`, each {values, color}, for the samples from `view.firstIndex` to before `view.endIndex`.
function createPlot(caption, lines, view) {
  const [left, right, top, bottom] = [44, view.width - 16, 18, 166];
  const [startTime, endTime] = [view.firstIndex * series.interval_s, view.endIndex * series.interval_s];
  const samples = lines.map((line) => line.values.slice(view.firstIndex, view.endIndex));
  const peak = samples.flat().reduce((maximum, value) => Math.max(maximum, value), 1);
  const valueStep = computeTickStep(peak, 5);
  const maxValue = Math.ceil(peak / valueStep) * valueStep;
  const toX = (time) => left + (right - left) * (Math.min(time, endTime) - startTime) / (endTime - startTime);
  const toY = (value) => bottom - (bottom - top) * value / maxValue;
  const createLabel = (x, y, anchor, text) => createElement("text", { x, y, "text-anchor": anchor }, text);

  const svg = createElement("svg", { viewBox: `0 0 ${view.width} 188`, role: "img", "aria-label": caption },
    listTicks(0, maxValue, valueStep).map((value) => [
      createElement("line", { class: "grid", x1: left, x2: right, y1: toY(value), y2: toY(value) }),
      createLabel(left - 6, toY(value) + 4, "end", formatCompact(value))]),
    listTicks(startTime, endTime, computeTickStep(endTime - startTime, 7)).map((time) =>
      createLabel(toX(time), bottom + 16, "middle", `${formatNumber(time, 2)} s`)));
  if (view.fault) {
    const x = toX(view.fault.at_s);
    const width = toX(view.fault.at_s + view.fault.max_recovery_ms / 1000) - x;
    svg.append(createElement("rect", { class: "recovery", x, width, y: top, height: bottom - top }));
  }
  const faultLabels = [];
  faults.forEach((fault, index) => {
    if (fault.at_s < startTime || fault.at_s > endTime) return;
    const x = toX(fault.at_s);
    svg.append(createElement("line", { class: "fault", x1: x, x2: x, y1: top, y2: bottom }));
    const nearbyLabel = faultLabels.find((label) => Math.abs(label.getAttribute("x") - x) < 22);
    if (nearbyLabel) nearbyLabel.append(`, ${index + 1}`);
    else faultLabels.push(svg.appendChild(createLabel(x, top - 5, "middle", `${index + 1}`)));
  });
  samples.forEach((values, lineIndex) => {
    const steps = values.map((value, index) =>
      `V${toY(value).toFixed(1)}H${toX(startTime + (index + 1) * series.interval_s).toFixed(1)}`);
    svg.append(createElement("path",
      { class: `series ${lines[lineIndex].color}`, d: `M${left} ${toY(values[0] ?? 0)}${steps.join("")}` }));
  });

  const readout = createElement("span", { class: "muted" });
  svg.onpointerleave = () => readout.replaceChildren();
  svg.onpointermove = (event) => {
    const x = (event.clientX - svg.getBoundingClientRect().left) * view.width / svg.clientWidth;
    const index = Math.floor((x - left) / (right - left) * (view.endIndex - view.firstIndex));
    const values = samples.map((line) => line[index]);
    if (values[0] === undefined) return readout.replaceChildren();
    const range = new Set([Math.min(...values), Math.max(...values)].map((value) => formatNumber(value, 1)));
    readout.replaceChildren(`${formatNumber(startTime + index * series.interval_s, 1)} s: ${[...range].join(" to ")}`);
  };
  return createElement("figure", {}, createElement("figcaption", {}, caption, readout), svg);
}

function createPlots(view) {
  const engines = series.engine_load.map((values, index) =>
    ({ values, color: view.fault?.nodes.includes(`engine-${index}`) ? "bad" : "muted" }));
  return [
    createPlot("Delivered packets/s", [{ values: series.packets_per_s, color: "info" }], view),
    createPlot("Worst gap, ms", [{ values: series.worst_gap_ms, color: "bad" }], view),
    createPlot("Load of each engine", engines, view),
  ];
}

function createTiles() {
  const { media, setups, relay } = report;
  const worstGap = Math.max(media.worst_unaffected_gap_ms, ...faults.map((fault) => fault.worst_gap_ms));
  const lossPercent = (100 * media.loss_fraction).toLocaleString("en", { maximumSignificantDigits: 2 });
  const tiles = [
    ["Peak calls", formatNumber(report.peak_calls), `${formatNumber(setups.refused)} setups refused`],
    ["Setups/s", formatNumber(setups.acknowledged_per_s),
      `p50 ${formatMilliseconds(setups.latency_ms.p50)}`, `p99 ${formatMilliseconds(setups.latency_ms.p99)}`],
    ["Packets/s", formatCompact(media.forwarded_packets_per_s),
      `p99.9 ${formatMilliseconds(media.latency_ms.p999)}`, `${lossPercent}% lost outside faults`],
    ["Worst gap, ms", formatNumber(worstGap, 1), `${formatNumber(media.worst_unaffected_gap_ms, 1)} outside faults`],
    ["Relay cores", formatNumber(relay.cpu_cores, 2), `${formatNumber(relay.rss_mib)} MiB`,
      `${formatNumber(report.time_without_standby_ms)} ms without a standby`],
    ["False failovers", formatNumber(report.unplanned_takeovers + report.unplanned_repins),
      `${report.unplanned_takeovers} takeovers`, `${report.unplanned_repins} re-pins`],
  ];
  return createElement("div", { class: "tiles" }, tiles.map(([heading, value, ...details]) => createSection(heading,
    createElement("strong", {}, value), details.map((detail) => createElement("div", { class: "muted" }, detail)))));
}

function createPromiseSection() {
  const rows = report.promises.map(({ name, statement, violations }) => {
    const counts = Object.entries(violations).map(([counter, count]) => `${counter} = ${formatNumber(count)}`);
    const [color, verdict] = counts.length ? ["bad", "violated"] : ["good", "held"];
    return [name, statement, [createElement("span", { class: `badge ${color}` }, verdict), " ", counts.join(", ")]];
  });
  return createSection("Promises", createTable(["", "Promise", "Verdict"], rows));
}

function createExampleSection() {
  const rows = report.examples.map((example) => [`${example.at_s.toFixed(2)} s`, example.counter, example.description]);
  return createSection("Examples of violations", createTable(["Time", "Counter", "Details"], rows));
}

const describeFault = (fault, index) => `${index + 1}. ${fault.action} ${fault.target}`;

function createFaultTable() {
  const rows = faults.map((fault, index) => [
    createElement("a", { href: `#fault-${index + 1}` }, describeFault(fault, index)), fault.nodes.join(", "),
    `${fault.at_s.toFixed(2)} s`, formatMilliseconds(fault.worst_gap_ms), formatMilliseconds(fault.max_recovery_ms),
    formatNumber(fault.affected_streams), formatNumber(fault.shared_streams), formatNumber(fault.lost_packets)]);
  return createSection("Faults",
    createTable(["Fault", "Nodes", "Time", "Worst gap", "Limit", "Streams", "Shared", "Lost packets"], rows, 2),
    faults.some((fault) => fault.shared_streams > 0)
      ? createNote("Shared streams are affected by overlapping faults. The latest deadline applies to them, " +
                   "and a gap is listed under the faults whose limit allows it.")
      : []);
}

function createFaultSection(fault, index) {
  const toIndex = (time) => Math.round(Math.min(Math.max(time, 0), runDuration) / series.interval_s);
  const endTime = fault.at_s + Math.max(fault.max_recovery_ms, fault.worst_gap_ms) / 1000 + 1.5;
  const view = { width: 376, firstIndex: toIndex(fault.at_s - 1), endIndex: toIndex(endTime), fault };
  return createElement("section", { id: `fault-${index + 1}` },
    createElement("h3", {}, `${describeFault(fault, index)} at ${formatNumber(fault.at_s, 2)} s`),
    createNote(`${fault.nodes.join(", ")}: worst gap ${formatMilliseconds(fault.worst_gap_ms)}, ` +
               `limit ${formatMilliseconds(fault.max_recovery_ms)} (shaded).` +
               (fault.shared_streams > 0 ? " The plots include the effects of an overlapping fault." : "")),
    createElement("div", { class: "plots" }, createPlots(view)));
}

function createOverview() {
  const view = { width: 570, firstIndex: 0, endIndex: series.packets_per_s.length };
  return createSection("Whole run",
    createNote(`One sample per ${formatMilliseconds(1000 * series.interval_s)}. ` +
               "A gap is plotted at its start. Dashed lines mark the faults."),
    createElement("div", { class: "columns" },
      createPlots(view), createPlot("Calls", [{ values: series.calls, color: "good" }], view)));
}

function createLoadWarning({ skipped_packet_fraction, late_setup_fraction, longest_sender_stall_ms }) {
  return createElement("p", { class: "alert warning" },
    `This machine could not generate the load: ${formatNumber(100 * skipped_packet_fraction, 2)}% of the packets ` +
    `were skipped, ${formatNumber(100 * late_setup_fraction, 2)}% of the setups were late, ` +
    `and the longest stall was ${formatMilliseconds(longest_sender_stall_ms)}.`);
}

const outcomeColor = { PASSED: "good", INCONCLUSIVE: "warning", FAILED: "bad" }[report.outcome];
document.title = `${title}: ${report.outcome}`;
document.body.append(
  createElement("header", {},
    createElement("h1", {}, title),
    createElement("span", { id: "outcome", class: `badge ${outcomeColor}` }, report.outcome),
    createElement("span", { class: "muted" }, description)),
  createElement("main", {},
    report.load.generated ? [] : createLoadWarning(report.load),
    createTiles(),
    createPromiseSection(),
    report.examples.length ? createExampleSection() : [],
    faults.length ? createFaultTable() : [],
    createOverview(),
    faults.map(createFaultSection)));
