// What the ledger says: the list of runs, and the blocks, log and events of one run.
import { fetchResource } from "./api.js";
import { createElement, getElement, setNote, setTable, setText } from "./dom.js";
import {
  formatCount, formatDuration, formatMilliseconds, formatPercent, formatTime, parseCount,
} from "./format.js";
import { createRefresher } from "./refresher.js";

const MAX_SHOWN_BLOCKS = 1000;
const MAX_LOG_ENTRIES = 200;
const RUNS_PER_PAGE = 20;
const REFRESH_INTERVAL_MS = 5000;
const LATENCY_POLL_INTERVAL_MS = 1000;
const STAGES = ["assignment", "build", "slot_wait", "selection", "storage", "report", "commit"];
const COUNT_NAMES = ["triggered", "accepted", "rejected", "incomplete", "vetoed"];

let currentRun = 0;
let selectedRun = null;  // Null follows the current run.
let latencyRun = null;  // The stopped run that the details show.
let runPageIndex = 0;
let commandCount = 0;

function getMainCause(deadTimeByCause) {
  const [largest] = Object.entries(deadTimeByCause).sort((left, right) => right[1] - left[1]);
  return largest?.[0] ?? "";
}

const formatAttribution = (user, comment) => [user || "(no name)", comment].filter(Boolean).join(": ");

function createRunRow(run) {
  const button = createElement("button", "", run.run);
  button.onclick = () => selectRun(run.run);
  const stop = run.stop_comment
    ? `; stopped by ${formatAttribution(run.stop_user, run.stop_comment)}` : "";
  return [button, formatTime(run.start_unix_time_s), formatDuration(run.duration_s),
    ["retired", "pruned"].find((state) => run[state]) ?? run.state,
    ...[run.triggered, run.accepted, run.incomplete].map(formatCount),
    formatPercent(run.dead_time_fraction),
    (run.count_is_lower_bound ? "(count is a lower bound) " : "") +
    (run.playback ? "(playback) " : "") + formatAttribution(run.user, run.comment) + stop];
}

const refreshRuns = createRefresher(REFRESH_INTERVAL_MS, async () => {
  const lastRun = Math.max(0, currentRun - runPageIndex * RUNS_PER_PAGE);
  const runs = [];
  const errors = [];
  for (let next = lastRun; next !== null && runs.length < RUNS_PER_PAGE;) {
    const page = await fetchResource(`/v1/runs?last_run=${next}&limit=${RUNS_PER_PAGE - runs.length}`);
    runs.push(...page.runs);
    errors.push(...(page.errors ?? []));
    next = page.next_last_run;
  }
  setTable("runs", ["run", "start (UTC)", "duration", "state", "triggered", "accepted", "incomplete",
    "dead time", "user and comment"], runs.map(createRunRow));
  getElement("newer-runs").disabled = runPageIndex === 0;
  getElement("older-runs").disabled = lastRun <= RUNS_PER_PAGE;
  setNote("runs-note", errors.join("; "), errors.length > 0);
}, (error) => setNote("runs-note", `This list is out of date: ${error.message}`, true));

function describeSummary(summary) {
  return [`Started ${formatTime(summary.unix_time_s)} UTC`, summary.state,
    formatDuration(summary.duration_s),
    ...COUNT_NAMES.slice(1).map((name) => `${formatCount(summary[name])} ${name}`),
    ...(summary.reduced ? [`${formatCount(summary.reduced)} rejected with a record`] : []),
    `${formatPercent(summary.dead_time_fraction)} dead time`].join(" · ");
}

function describeLatency(latency) {
  const { latency_ms: quantiles, late, unknown_latency: unknownCount } = latency;
  if (quantiles.max === null) return "The latency is unknown.";
  const labels = { p50: "Latency: median", p99: "99%", p999: "99.9%", max: "maximum" };
  return [
    ...Object.entries(labels).map(([name, label]) => `${label} ${formatMilliseconds(quantiles[name] / 1000)}`),
    `${formatCount(late - unknownCount)} events over ${formatCount(latency.latency_limit_ms)} ms`,
    ...(unknownCount ? [`${formatCount(unknownCount)} unknown`] : [])].join(" · ");
}

function setLatencyRun(run) {
  if (run === latencyRun) return;
  latencyRun = run;
  getElement("compute-latency").hidden = run === null;
  setNote("latency-note", "");
}

async function showLatency(run) {
  if (run !== latencyRun) return;
  getElement("compute-latency").hidden = true;
  try {
    const answer = await fetchResource(`/v1/runs/${run}/latency`);
    if (run !== latencyRun) return;
    setNote("latency-note", answer.complete ? describeLatency(answer)
      : `Computing the latency: ${formatCount(answer.scanned_events)} events so far`);
    if (!answer.complete) setTimeout(showLatency, LATENCY_POLL_INTERVAL_MS, run);
  } catch (error) {
    if (run !== latencyRun) return;
    setNote("latency-note", error.message, true);
    getElement("compute-latency").hidden = false;
  }
}

function createLogRow(entry) {
  const kind = ["command", "cleared"].includes(entry.kind) ? entry.kind : entry.severity;
  return [formatTime(entry.unix_time_s), entry.run, createElement("span", kind, kind),
    entry.kind === "command"
      ? `${entry.message}, by ${formatAttribution(entry.user, entry.comment)}` : entry.message];
}

function renderDetails(blocks, entries) {
  const isEarlier = selectedRun !== null && selectedRun !== currentRun;
  getElement("run-details").classList.toggle("earlier", isEarlier);
  getElement("follow-current").hidden = selectedRun === null;
  setText("summary-title", isEarlier ? `of run ${selectedRun}, not of the current run ${currentRun}`
    : (currentRun ? `of run ${currentRun}` : ""));
  setText("blocks-title", blocks.length > MAX_SHOWN_BLOCKS
    ? `the latest ${MAX_SHOWN_BLOCKS} of ${blocks.length}; talvik summary lists all` : "");
  setTable("luminosity-blocks", ["block", "start", ...COUNT_NAMES, "dead time", "main cause"],
    blocks.slice(-MAX_SHOWN_BLOCKS).reverse().map((block) => [
      block.luminosity_block, formatDuration(block.start_s),
      ...COUNT_NAMES.map((name) => formatCount(block[name])),
      formatPercent(block.dead_time_fraction), getMainCause(block.dead_time_by_cause)]));
  setText("log-title", (selectedRun === null ? "of the latest runs" : `of run ${selectedRun}`) +
    (entries.length === MAX_LOG_ENTRIES ? "; talvik log lists more" : ""));
  setTable("log", ["time (UTC)", "run", "kind", "message"], entries.map(createLogRow));
}

const refreshDetails = createRefresher(REFRESH_INTERVAL_MS, async () => {
  const requestedRun = selectedRun;
  const run = selectedRun ?? currentRun;
  const range = selectedRun === null ? "" : `&first_run=${run}&last_run=${run}`;
  const hasRun = selectedRun !== null || currentRun > 0;
  const summary = hasRun ? await fetchResource(`/v1/runs/${run}/summary?max_paths=0`) : null;
  const log = await fetchResource(`/v1/log?limit=${MAX_LOG_ENTRIES}${range}`);
  if (requestedRun !== selectedRun) return;
  renderDetails(summary?.luminosity_blocks ?? [], log.entries);
  setNote("summary-note", summary ? describeSummary(summary) : "");
  setLatencyRun(summary?.state === "stopped" ? run : null);
}, (error) => {
  renderDetails([], []);
  setNote("summary-note", error.message, true);
});

function selectRun(run) {
  selectedRun = run;
  setLatencyRun(null);
  getElement("lookup-run").value = run ?? "";
  renderDetails([], []);
  for (const id of ["summary-note", "event-result"]) setNote(id, "");
  invalidateHistory();
}

export function invalidateHistory() { ++commandCount; }

/** Reloads the tables if `status` shows a change that affects them, and periodically otherwise. */
export function refreshHistory(status) {
  currentRun = status.run;
  const version = [currentRun, status.state, commandCount].join();
  refreshRuns(`${version},${runPageIndex}`);
  refreshDetails(`${version},${status.luminosity_blocks}`);
}

function describeEvent(event) {
  const details = {
    "luminosity block": event.luminosity_block === undefined ? [] : [event.luminosity_block],
    "latency": event.latency_s === undefined ? [] : [formatMilliseconds(event.latency_s)],
    "stages": event.stages_s && STAGES.map((stage) =>
      `${stage.replace("_", " ")} ${formatMilliseconds(event.stages_s[stage])}`),
    "last source": event.stages_s && [`readout:${event.last_source}`],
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

export function initializeHistory() {
  getElement("compute-latency").onclick = () => showLatency(latencyRun);
  getElement("follow-current").onclick = () => selectRun(null);
  getElement("newer-runs").onclick = () => { runPageIndex = Math.max(0, runPageIndex - 1); };
  getElement("older-runs").onclick = () => { ++runPageIndex; };
  getElement("lookup-form").onsubmit = (submission) => {
    submission.preventDefault();
    const [run, event] = ["lookup-run", "lookup-event"].map((id) => parseCount(getElement(id).value));
    if (run === null || event === null) {
      return setNote("event-result", "The run and the event must be whole numbers.", true);
    }
    selectRun(run ? Number(run) : null);
    if (event) showEvent(selectedRun ?? currentRun, event);
  };
}
