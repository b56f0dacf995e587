// The maps of readouts and filters, and the table of storage nodes.
import { createElement, getElement, setTable, setText } from "./dom.js";
import { formatCount, formatDuration, formatQuantity } from "./format.js";

const SLOW_LAG_MS = 40;
const LATE_LAG_MS = 250;

function formatStateCounts({ total, ok, ...others }) {
  const parts = Object.entries(others).map(([state, count]) => `${formatCount(count)} ${state}`);
  return [`${formatCount(ok)} of ${formatCount(total)} ok`, ...parts].join(", ");
}

const STATE_DESCRIPTIONS = {
  masked: "masked, and responding",
  masked_down: "masked, and not delivering",
  draining: "draining, and still working",
  drained: "drained, and safe to stop",
  drained_unreachable: "drained, and not responding",
};
const describeState = (state) => STATE_DESCRIPTIONS[state] ?? state.replaceAll("_", " ");

function renderSelectedCell(role) {
  setText(`${role}-detail`, getElement(`${role}-map`).querySelector(".selected")?.title ??
    "Select a cell to read its values.");
}

/** Only the selected cell of a map is a tab stop; the arrow keys reach the others. */
function selectCell(map, role, index) {
  [...map.children].forEach((cell, otherIndex) => {
    cell.tabIndex = otherIndex === index ? 0 : -1;
    cell.classList.toggle("selected", otherIndex === index);
  });
  renderSelectedCell(role);
}

function moveFocus(map, index, keyEvent) {
  const columnCount = getComputedStyle(map).gridTemplateColumns.split(" ").length;
  const step = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columnCount, ArrowDown: columnCount };
  if (!(keyEvent.key in step)) return;
  keyEvent.preventDefault();
  map.children[index + step[keyEvent.key]]?.focus();
}

/** Creates `count` cells that fill about `height` pixels. A click names the node for a command. */
function createCells(map, role, count, height) {
  const size = Math.floor(Math.sqrt(map.clientWidth * height / count)) - 2;
  const minimumSize = matchMedia("(pointer: coarse)").matches ? 16 : 6;
  map.style.setProperty("--cell-size", `${Math.min(36, Math.max(minimumSize, size))}px`);
  map.replaceChildren(...Array.from({ length: count }, (_, index) =>
    Object.assign(createElement("button"), {
      tabIndex: index === 0 ? 0 : -1,
      onfocus: () => selectCell(map, role, index),
      onkeydown: (keyEvent) => moveFocus(map, index, keyEvent),
      onclick: () => {
        selectCell(map, role, index);
        getElement("target").value = `${role}:${index}`;
      },
    })));
}

/** `describeNode(index)` returns {state, detail, occupancy}. Only changed cells are written. */
function renderMap(role, count, height, cause, describeNode) {
  const map = getElement(`${role}-map`);
  if (map.childElementCount !== count) createCells(map, role, count, height);
  [...map.children].forEach((cell, index) => {
    const { state, detail, occupancy } = describeNode(index);
    const name = `${role}:${index}`;
    const className = [state, name === cause && "cause", cell.matches(".selected") && "selected"]
      .filter(Boolean).join(" ");
    const title = `${name}: ${detail}`;
    if (cell.className === className && cell.title === title) return;
    Object.assign(cell, { className, title });
    cell.style.setProperty("--occupancy", `${occupancy ?? 0}%`);
  });
  renderSelectedCell(role);
}

function describeReadout(map, index) {
  const state = map.readout_detailed_state[index];
  if (state !== "ok") return { state, detail: describeState(state) };
  const lag = map.readout_lag_ms[index];
  const occupancy = map.readout_occupancy_percent[index];
  const lagState = lag > LATE_LAG_MS ? "late" : "slow";
  return {
    state: lag > SLOW_LAG_MS ? lagState : state,
    detail: `lag ${lag} ms, buffer ${occupancy}% full`,
    occupancy,
  };
}

let previousDecidedCounts = [];

function describePool(map, index) {
  if (map.filter_pool[index] === null) return "";
  return `, pool of filter:${map.filter_pool[index]}` +
    (map.building_filters.includes(index) ? ", builds" : "") +
    (map.dispatching_filters.includes(index) ? ", dispatches" : "");
}

/** A fast filter holds no event at most moments, so its decisions count as work too. */
function describeFilter(map, index) {
  const state = map.filter_detailed_state[index];
  const eventCount = map.filter_assigned_events[index];
  const decidedCount = map.filter_decided_events[index];
  const isIdle = eventCount === 0 && decidedCount <= (previousDecidedCounts[index] ?? decidedCount);
  return {
    state: state === "ok" && isIdle ? "idle" : state,
    detail: `${describeState(state)}, ${eventCount} events assigned, ` +
      `${formatCount(decidedCount)} decided${describePool(map, index)}`,
  };
}

function renderBusiestNodes(nodes) {
  setTable("busiest-nodes", ["node", "thread", "link"], nodes.map((node) =>
    [node.node, `${node.thread_busy_percent}%`, node.link_percent ? `${node.link_percent}%` : "–"]));
}

function describeMaximum(map, values, unit) {
  const reported = values.map((value, index) => (map.readout_state[index] === "ok" ? value : -1));
  const maximum = Math.max(...reported);
  if (maximum < 0) return "unknown";
  return `${maximum}${unit}` + (maximum > 0 ? ` on readout:${reported.indexOf(maximum)}` : "");
}

function renderStorage(status) {
  const rows = status.storage_nodes.map((node, index) => {
    const state = status.map.storage_state[index];
    const values = [formatQuantity(node.stored_bytes, "B"), formatQuantity(node.free_bytes, "B"),
      formatCount(node.single_copy_batches + node.missing_batches)];
    const isReporting = state === "ok" || state === "unwritable";
    return [`storage:${index}`, state, ...values.map((value) => (isReporting ? value : "–"))];
  });
  setTable("storage", ["node", "state", "stored", "free", "one copy"], rows);
  const { backlog_bytes: bytes, backlog_s: seconds, followed } = status.transfer;
  setText("transfer-backlog", `Transfer backlog: ${formatQuantity(bytes, "B")}, ` +
    formatDuration(seconds) + (followed ? "" : " (no transfer follows this run)"));
}

export function renderNodes(status) {
  const { map, node_counts: counts, diagnosis: { node: cause } } = status;
  setText("readout-counts", formatStateCounts(counts.readouts));
  setText("filter-counts", formatStateCounts(counts.filters));
  setText("storage-counts", formatStateCounts(counts.storage_nodes));
  renderMap("readout", counts.readouts.total, 210, cause, (index) => describeReadout(map, index));
  renderMap("filter", counts.filters.total, 70, cause, (index) => describeFilter(map, index));
  setText("readout-extremes",
    `Largest lag: ${describeMaximum(map, map.readout_lag_ms, " ms")}. ` +
    `Fullest buffer: ${describeMaximum(map, map.readout_occupancy_percent, "%")}.`);
  previousDecidedCounts = map.filter_decided_events;
  renderBusiestNodes(status.busiest_nodes);
  renderStorage(status);
}
