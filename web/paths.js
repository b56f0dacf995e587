// The live rates and the costs of the trigger paths.
import { fetchResource } from "./api.js";
import { getElement, setTable, setText } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";
import { refreshHistograms } from "./histograms.js";
import { createRefresher } from "./refresher.js";

const REFRESH_INTERVAL_MS = 1500;
const MAX_SHOWN_PATHS = 200;

let paths = [];
let timedEventCount = 0;

function renderPaths() {
  const search = getElement("path-search").value.trim().toLowerCase();
  const shown = paths.filter((path) => path.name.toLowerCase().includes(search))
    .slice(0, MAX_SHOWN_PATHS);
  const formatRate = (rate) => (rate === null ? "–" : formatQuantity(rate, "Hz"));
  setText("path-count", shown.length < paths.length
    ? `${shown.length} of ${formatCount(paths.length)} shown` : "");
  const hasCosts = timedEventCount > 0 && paths.some((path) => path.cpu_seconds !== null);
  const formatCost = (path) => `${Number((1000 * path.cpu_seconds / timedEventCount).toPrecision(3))} ms`;
  setTable("paths", ["path", "fired", "prescale", "kept", ...(hasCosts ? ["CPU per event"] : [])],
    shown.map((path) => [path.name, formatRate(path.fired_rate_hz), path.prescale,
      formatRate(path.kept_rate_hz), ...(hasCosts ? [formatCost(path)] : [])]));
}

function setPaths(newPaths) {
  paths = newPaths;
  renderPaths();
}

async function loadPaths() {
  const answer = await fetchResource("/v1/paths");
  timedEventCount = answer.histogram_events;
  setPaths(answer.paths);
  refreshHistograms(answer);
}

export const refreshPaths = createRefresher(REFRESH_INTERVAL_MS, loadPaths, () => setPaths([]));

getElement("path-search").oninput = renderPaths;
