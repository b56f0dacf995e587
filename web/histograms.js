// The selection's histograms, for the latest luminosity blocks that have ended.
import { fetchResource } from "./api.js";
import { createElement, getElement, setNote, setText } from "./dom.js";
import { formatCount } from "./format.js";
import { drawHistogram, getInnerValues } from "./histogram_plots.js";
import { createRefresher } from "./refresher.js";

const REFRESH_INTERVAL_MS = 2000;
const MAX_SHOWN_HISTOGRAMS = 12;
// The storage nodes read a file for each block, so a longer range is loaded only on request.
const MAX_LIVE_BLOCKS = 60;

let run = 0;
let endedBlockCount = 0;
let answer = null;
let loadedVersion = null;

const sumValues = (values) => values.flat().reduce((sum, value) => sum + value, 0);
const getBlockCount = () => Math.min(Number(getElement("histogram-range").value), endedBlockCount);
const getPattern = () => `*${getElement("histogram-search").value.trim()}*`;

function describeCoverage({ blocks, events, filled_events: filled, unselected_events: unselected }) {
  const [first, last] = [blocks[0].luminosity_block, blocks.at(-1).luminosity_block];
  const missingCount = events - filled - unselected;
  return [
    `Run ${answer.run}, ${first === last ? `block ${first}` : `blocks ${first} to ${last}`}: ` +
      `filled by ${formatCount(filled)} of ${formatCount(events)} events`,
    ...(unselected > 0 ? [`${formatCount(unselected)} have no verdict`] : []),
    ...(missingCount > 0 ? [`the fills of ${formatCount(missingCount)} are lost or have not arrived yet`] : []),
  ].join(" · ");
}

function createFigure(histogram) {
  const { name, label } = histogram.metadata;
  const total = sumValues(histogram.storage.values);
  const outside = total - sumValues(getInnerValues(histogram));
  const [xLabel, yLabel] = histogram.axes.map((axis) => axis.metadata.label);
  const details = [xLabel && `x: ${xLabel}`, yLabel && `y: ${yLabel}`, `sum ${formatCount(total)}`,
    Math.abs(outside) > 1e-9 * Math.abs(total) && `${formatCount(outside)} out of range`];
  return createElement("figure", "",
    createElement("figcaption", "", createElement("strong", "", name), ` ${label}`),
    createElement("canvas"), createElement("p", "note", details.filter(Boolean).join(" · ")));
}

function renderHistograms() {
  const histograms = (answer?.names ?? []).map((name) => answer.histograms[name]).filter(Boolean);
  const figures = histograms.map(createFigure);
  getElement("histogram-plots").replaceChildren(...figures);
  figures.forEach((figure, index) => drawHistogram(
    figure.querySelector("canvas"), histograms[index], getElement("histogram-log").checked));
  setText("histogram-count", answer ? `${histograms.length} of ${formatCount(answer.names.length)} shown` : "");
}

function renderError(error) {
  [answer, loadedVersion] = [null, null];
  setNote("histogram-note", error.message, true);
  renderHistograms();
}

function getVersion() {
  const isLive = getBlockCount() <= MAX_LIVE_BLOCKS;
  return JSON.stringify([run, isLive && endedBlockCount, getElement("histogram-range").value, getPattern()]);
}

async function loadHistograms() {
  const version = getVersion();
  if (version === loadedVersion && (answer?.is_complete || getBlockCount() > MAX_LIVE_BLOCKS)) return;
  const parameters = new URLSearchParams({ first_block: endedBlockCount - getBlockCount(),
    end_block: endedBlockCount, name: getPattern(), limit: MAX_SHOWN_HISTOGRAMS });
  answer = endedBlockCount === 0 ? null : await fetchResource(`/v1/runs/${run}/histograms?${parameters}`);
  loadedVersion = version;
  setNote("histogram-note", answer ? describeCoverage(answer) : "No luminosity block has ended yet.");
  renderHistograms();
}

const refresh = createRefresher(REFRESH_INTERVAL_MS, loadHistograms, renderError);

/** `paths` is the answer of /v1/paths. */
export function refreshHistograms(paths) {
  const hasHistograms = paths.histogram_events !== null;
  getElement("histograms").hidden = !hasHistograms;
  [run, endedBlockCount] = [paths.run, paths.luminosity_blocks];
  if (hasHistograms) refresh(getVersion());
}

getElement("histogram-search").oninput = getElement("histogram-range").onchange = () => refresh(getVersion());
getElement("histogram-log").onchange = renderHistograms;
addEventListener("resize", renderHistograms);
