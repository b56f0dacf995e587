// The live rates of the trigger paths.
import { fetchResource } from "./api.js";
import { getElement, setTable, setText } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";
import { createRefresher } from "./refresher.js";

const REFRESH_INTERVAL_MS = 1500;
const MAX_SHOWN_PATHS = 200;

let paths = [];

function renderPaths() {
  const search = getElement("path-search").value.trim().toLowerCase();
  const shown = paths.filter((path) => path.name.toLowerCase().includes(search))
    .slice(0, MAX_SHOWN_PATHS);
  const formatRate = (rate) => (rate === null ? "–" : formatQuantity(rate, "Hz"));
  setText("path-count", shown.length < paths.length
    ? `${shown.length} of ${formatCount(paths.length)} shown` : "");
  setTable("paths", ["path", "fired", "prescale", "kept"], shown.map((path) =>
    [path.name, formatRate(path.fired_rate_hz), path.prescale, formatRate(path.kept_rate_hz)]));
}

function setPaths(newPaths) {
  paths = newPaths;
  renderPaths();
}

export const refreshPaths = createRefresher(REFRESH_INTERVAL_MS,
  async () => setPaths((await fetchResource("/v1/paths")).paths), () => setPaths([]));

getElement("path-search").oninput = renderPaths;
