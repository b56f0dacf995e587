// What the ledger says about a run or an event.
import { fetchResource, sleep } from "./api.js";
import { getElement, setNote, setTable, setText } from "./dom.js";
import { formatCount, formatDuration, formatPercent, formatTime } from "./format.js";

const MAX_SHOWN_BLOCKS = 1000;
const REFRESH_INTERVAL_MS = 10000;
const RETRY_INTERVAL_MS = 2000;

let currentRun = 0;
let selectedRun = null;  // Null follows the current run.
let loaded = { version: null, time: 0 };
let isLoading = false;

function getMainCause(deadTimeByCause) {
  const [largest] = Object.entries(deadTimeByCause).sort((left, right) => right[1] - left[1]);
  return largest?.[0] ?? "";
}

function renderSummary(run, blocks, actions) {
  const counts = ["triggered", "accepted", "rejected", "incomplete", "vetoed"];
  setText("summary-title", run ? `of run ${run}` : "");
  setTable("luminosity-blocks", ["block", "start", ...counts, "dead time", "main cause"],
    blocks.slice(-MAX_SHOWN_BLOCKS).reverse().map((block) => [
      block.luminosity_block, formatDuration(block.start_s),
      ...counts.map((name) => formatCount(block[name])),
      formatPercent(block.dead_time_fraction), getMainCause(block.dead_time_by_cause)]));
  setNote("summary-note", blocks.length > MAX_SHOWN_BLOCKS
    ? `The latest ${MAX_SHOWN_BLOCKS} of ${blocks.length} blocks; talvik summary lists all.` : "");
  setTable("operator-actions", ["time", "command", "user", "comment"],
    [...actions].reverse().map((action) => [
      formatTime(action.unix_time_s), action.command, action.user, action.comment]));
}

async function loadSummary(run) {
  if (run === 0) return renderSummary(run, [], []);
  try {
    const summary = await fetchResource(`/v1/runs/${run}/summary`);
    renderSummary(run, summary.luminosity_blocks, summary.operator_actions);
  } catch (error) {
    renderSummary(run, [], []);
    setNote("summary-note", error.message, true);
    await sleep(RETRY_INTERVAL_MS);
    loaded.version = null;
  }
}

/** Reloads the summary if `status` shows a change that affects it, and periodically otherwise. */
export async function refreshSummary(status) {
  currentRun = status.run;
  const run = selectedRun ?? currentRun;
  const version = [run, status.state, status.luminosity_blocks, status.node_counts.readouts.masked,
    status.node_counts.filters.draining].join();
  const isCurrent = version === loaded.version && Date.now() - loaded.time < REFRESH_INTERVAL_MS;
  if (isLoading || isCurrent) return;
  isLoading = true;
  loaded = { version, time: Date.now() };
  await loadSummary(run);
  isLoading = false;
}

function describeEvent(event) {
  const details = {
    "stored on": event.storage_nodes?.map((node) => `storage:${node}`),
    "missing": event.missing_sources?.map(({ source, reason }) => `readout:${source} (${reason})`),
    "paths": event.paths,
    "flags": event.flags,
  };
  const parts = Object.entries(details).filter(([, values]) => values?.length)
    .map(([label, values]) => `${label} ${values.join(", ")}`);
  return [event.outcome.replace("_", " "), ...parts, ...(event.pruned ? ["pruned"] : [])].join("; ");
}

async function showEvent(run, number) {
  try {
    const event = await fetchResource(`/v1/runs/${run}/events/${number}`);
    setNote("event-result", `Run ${run}, event ${number}: ${describeEvent(event)}`);
  } catch (error) {
    setNote("event-result", error.message, true);
  }
}

export function initializeLookup() {
  getElement("lookup-form").onsubmit = (submission) => {
    submission.preventDefault();
    const [run, event] = ["lookup-run", "lookup-event"].map((id) => getElement(id).value.trim());
    selectedRun = run ? Number(run) : null;
    setNote("event-result", "");
    if (event) showEvent(selectedRun ?? currentRun, event);
  };
}
