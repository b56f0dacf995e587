import { fetchResource, fetchStatus, setToken, sleep } from "./api.js";
import { enableControls, initializeControls, loadCommands } from "./controls.js";
import { createElement, getElement, setChildren, setText } from "./dom.js";
import { formatCount, formatDuration, formatPercent, formatQuantity } from "./format.js";
import { initializeHistory, refreshHistory } from "./history.js";
import { renderNodes } from "./nodes.js";
import { refreshPaths } from "./paths.js";
import { addSamples, continuesPlots, drawPlots } from "./plots.js";

const POLL_INTERVAL_MS = 500;
const STALE_AFTER_MS = 3000;
const SEVERITIES = ["ok", "notice", "warning", "critical"];

let lastUpdateTime = null;
let lastError = null;

function createFindingContent({ message, advice }) {
  const parts = ` ${advice}`.split("`")
    .map((part, index) => createElement(index % 2 ? "code" : "span", "", part));
  return [createElement("strong", "", `${message}.`), ...parts];
}

/** Each of `findings` is followed by its own advice. The first gives the colour and the title. */
function renderDiagnosis(...findings) {
  getElement("diagnosis").className = `finding ${findings[0].severity}`;
  setChildren("diagnosis", findings.flatMap((finding) => [...createFindingContent(finding), createElement("span", "", " ")]));
  document.title = `${findings[0].message} – Talvik`;
}

/** The top line has the colour of the most severe finding, and names it. */
function renderFindings({ diagnosis, alarms }) {
  const getRank = (finding) => SEVERITIES.indexOf(finding.severity);
  const otherAlarms = alarms.filter((alarm) => alarm.code !== diagnosis.code);
  const worst = otherAlarms.reduce(
    (previous, alarm) => (getRank(alarm) > getRank(previous) ? alarm : previous), diagnosis);
  renderDiagnosis(...new Set([worst, diagnosis]));
  setChildren("alarms", otherAlarms.map(
    (alarm) => createElement("li", `finding ${alarm.severity}`, ...createFindingContent(alarm))));
}

function describeRunState(status) {
  if (status.resyncing) return "resyncing";
  return status.trigger_held_for?.length && status.state === "running" ? "trigger held" : status.state;
}

function renderHeader(status) {
  setText("cluster-name", status.cluster);
  setText("run-state", status.run === 0
    ? "No run yet" : `Run ${status.run} · ${describeRunState(status)} · ` +
      `${formatDuration(status.run_time_s)}`);
  setChildren("managers", status.managers.map((origin, index) => {
    const isActive = index === status.active_manager;
    const label = `manager:${index}${isActive ? " (active)" : ""}`;
    return Object.assign(createElement("a", isActive ? "active live" : "", label), { href: origin });
  }));
}

function formatRecordedFraction(status) {
  if (status.recorded_fraction === null) return 'recorded fraction unknown';
  const causes = Object.entries(status.unrecorded_by_cause)
    .sort(([, left], [, right]) => right - left)
    .map(([cause, share]) => `${cause} ${formatPercent(share)}`);
  return `${(status.recorded_fraction * 100).toFixed(3)}% of the offered triggers recorded` +
    (causes.length > 0 ? ` · not recorded: ${causes.join(", ")}` : "");
}

function renderBalance(status) {
  for (const name of ["triggered", "accepted", "rejected", "incomplete", "in_flight"]) {
    setText(name, formatCount(status[name]));
  }
  getElement("incomplete").classList.toggle("nonzero", status.incomplete > 0);
  setText("recorded", status.run === 0 ? "" : formatRecordedFraction(status));
  setText("run-totals", [
    ...(status.count_is_lower_bound ? ["the trigger count is a lower bound"] : []),
    ...(status.menu.name ? [`selection ${status.menu.name} ${status.menu.version}`] : []),
    ...(status.reduced ? [`${formatCount(status.reduced)} rejected with a record of ` +
      `${formatCount(Math.round(status.reduced_bytes / status.reduced))} B`] : []),
    `${formatCount(status.vetoed)} vetoed`,
    `${formatPercent(status.dead_time_fraction)} dead time`,
    `${formatCount(status.reassigned)} reassigned`,
    `${formatQuantity(status.payload_bytes, "B")} built`,
    ...(status.recent ? [formatQuantity(status.recent.built_bytes_per_s, "B/s"),
      `${formatPercent(status.recent.slot_utilization)} of slots busy`] : []),
  ].join(" · "));
}

function renderStatus(status) {
  renderHeader(status);
  renderFindings(status);
  renderBalance(status);
  renderNodes(status);
  if (status.recent) addSamples([status.recent]);
  drawPlots(status.recent);
  enableControls(status);
}

/** Runs on its own timer, so that neither a hung request nor a failed render hides old data. */
function checkStaleness() {
  const ageMs = Math.abs(Date.now() - lastUpdateTime);
  const isStale = lastUpdateTime === null || ageMs > STALE_AFTER_MS;
  document.body.classList.toggle("stale", isStale);
  getElement("token-form").hidden = lastError?.status !== 401;
  if (!isStale) return;
  enableControls(null);
  if (lastUpdateTime === null && lastError === null) return;
  const age = lastUpdateTime === null ? "" : ` for ${Math.round(ageMs / 1000)} s`;
  renderDiagnosis({
    severity: "critical",
    message: `No current data${age}: ${lastError?.message ?? "no active manager answers"}`,
    advice: lastError?.status === 401
      ? "Enter the token below." : "The state of the detector is unknown. Check the managers and etcd.",
  });
}

async function pollStatus() {
  let hasHistory = false;
  while (true) {
    try {
      const status = await fetchStatus();
      if (status.recent && !continuesPlots(status.recent)) hasHistory = false;
      renderStatus(status);
      [lastUpdateTime, lastError] = [Date.now(), null];
      refreshHistory(status);
      refreshPaths();
      loadCommands();
      if (!hasHistory) {
        hasHistory = true;
        fetchResource("/v1/history")
          .then((history) => addSamples(history.samples), () => { hasHistory = false; });
      }
    } catch (error) {
      lastError = error;
      hasHistory = false;
    }
    checkStaleness();
    await sleep(POLL_INTERVAL_MS);
  }
}

getElement("token-form").onsubmit = (submission) => {
  submission.preventDefault();
  setToken(getElement("token").value);
  getElement("token").value = "";
};
initializeControls();
initializeHistory();
checkStaleness();
setInterval(checkStaleness, POLL_INTERVAL_MS);
document.addEventListener("visibilitychange", checkStaleness);
pollStatus();
