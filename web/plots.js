import { createElement, getElement } from "./dom.js";
import { formatMilliseconds, formatPercent, formatQuantity } from "./format.js";

const WINDOWS_S = [60, 180, 600];
// Samples are 1 s apart. A longer interval is drawn as a gap, not as a line.
const MAX_SAMPLE_GAP_S = 2.5;
const MARGIN = { left: 64, right: 6, top: 8, bottom: 18 };

const PLOTS = [
  {
    id: "rate-plot",
    series: { trigger_rate_hz: "triggered", decision_rate_hz: "decided", accept_rate_hz: "accepted" },
    minimumRange: 10,
    formatValue: (value) => formatQuantity(value, "Hz"),
  },
  {
    id: "latency-plot",
    series: { mean_latency_s: "mean", max_latency_s: "max", overhead_p999_s: "overhead p99.9" },
    minimumRange: 0.25,
    limit: 0.25,
    formatValue: formatMilliseconds,
  },
  {
    id: "dead-time-plot",
    series: { dead_time_fraction: "dead time" },
    minimumRange: 0.002,
    limit: 0.001,
    formatValue: formatPercent,
  },
];

export const getColor = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`);
const getSeriesColor = (index) => getColor(["blue", "amber", "green"][index]);

let samples = [];

/** True unless a gap, or a step of the manager's clock, separates `sample` from the plots. */
export function continuesPlots(sample) {
  const lastTime = samples.at(-1)?.unix_time_s ?? sample.unix_time_s;
  return sample.unix_time_s >= lastTime && sample.unix_time_s <= lastTime + MAX_SAMPLE_GAP_S;
}

/** Replaces the plots from the first of `newSamples` on. Earlier samples stay through a failover. */
export function addSamples(newSamples) {
  const end = newSamples.at(-1)?.unix_time_s;
  if (end === undefined) return;
  samples = [...samples.filter((sample) => sample.unix_time_s < newSamples[0].unix_time_s), ...newSamples]
    .filter((sample) => sample.unix_time_s > end - WINDOWS_S.at(-1));
}

export function roundUpRange(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 3, 4, 6, 8, 10].find((factor) => factor * power >= value * 0.9999);
}

function strokeRule(context, axes, value, color, dashes) {
  context.strokeStyle = color;
  context.setLineDash(dashes);
  context.beginPath();
  context.moveTo(axes.getX(-axes.windowS), axes.getY(value));
  context.lineTo(axes.getX(0), axes.getY(value));
  context.stroke();
  context.setLineDash([]);
}

function drawAxes(context, axes, plot) {
  context.font = "11px system-ui, sans-serif";
  context.fillStyle = getColor("muted");
  context.textAlign = "right";
  for (const value of [0, axes.range / 2, axes.range]) {
    strokeRule(context, axes, value, getColor("line"), []);
    context.fillText(plot.formatValue(value), MARGIN.left - 6, axes.getY(value) + 4);
  }
  if (plot.limit) strokeRule(context, axes, plot.limit, getColor("red"), [3, 5]);
  context.fillText("latest", axes.getX(0), axes.getY(0) + 15);
  context.textAlign = "left";
  context.fillText(`−${axes.windowS / 60} min`, MARGIN.left, axes.getY(0) + 15);
}

function drawSeries(context, axes, key, color) {
  context.strokeStyle = color;
  context.lineWidth = 1.5;
  context.lineCap = "round";
  context.beginPath();
  let previousTime = -Infinity;
  for (const sample of samples) {
    const point = [axes.getX(sample.unix_time_s - samples.at(-1).unix_time_s), axes.getY(sample[key])];
    if (sample.unix_time_s - previousTime > MAX_SAMPLE_GAP_S) context.moveTo(...point);
    context.lineTo(...point);
    previousTime = sample.unix_time_s;
  }
  context.stroke();
}

function createAxes(plot, width, height) {
  const values = samples.flatMap((sample) => Object.keys(plot.series).map((key) => sample[key]));
  const range = roundUpRange(Math.max(plot.minimumRange, ...values));
  const spanS = samples.length ? samples.at(-1).unix_time_s - samples[0].unix_time_s : 0;
  const windowS = WINDOWS_S.find((seconds) => seconds >= spanS) ?? WINDOWS_S.at(-1);
  const plotWidth = width - MARGIN.left - MARGIN.right;
  const plotHeight = height - MARGIN.top - MARGIN.bottom;
  return {
    range,
    windowS,
    getX: (offsetS) => MARGIN.left + plotWidth * (1 + offsetS / windowS),
    getY: (value) => MARGIN.top + plotHeight * (1 - value / range),
  };
}

function createLegend(plot, latest) {
  return Object.entries(plot.series).map(([key, label], index) => {
    const swatch = createElement("i");
    swatch.style.background = getSeriesColor(index);
    return createElement("span", "", swatch, `${label} ${latest ? plot.formatValue(latest[key]) : "–"}`);
  });
}

/** `latest` is the current sample, or null if the manager has none. */
export function drawPlots(latest) {
  for (const plot of PLOTS) {
    const container = getElement(plot.id);
    if (!container.firstChild) container.append(createElement("canvas"), createElement("p", "legend"));
    const [canvas, legend] = container.children;
    canvas.width = canvas.clientWidth * devicePixelRatio;
    canvas.height = canvas.clientHeight * devicePixelRatio;
    const context = canvas.getContext("2d");
    context.scale(devicePixelRatio, devicePixelRatio);
    const axes = createAxes(plot, canvas.clientWidth, canvas.clientHeight);
    drawAxes(context, axes, plot);
    Object.keys(plot.series).forEach((key, index) => {
      drawSeries(context, axes, key, getSeriesColor(index));
    });
    legend.replaceChildren(...createLegend(plot, latest));
  }
}
