// Draws a histogram of the API: steps for one axis, and a heat map for two.
import { formatQuantity } from "./format.js";
import { getColor, roundUpRange } from "./plots.js";

const MARGIN = { left: 52, right: 14, top: 8, bottom: 20 };

const formatEdge = (value) => String(Number(value.toPrecision(4)));
const formatValue = (value) => (Math.abs(value) < 1000 ? formatEdge(value)
  : (value < 0 ? "-" : "") + formatQuantity(Math.abs(value), ""));
const findMaximum = (values) => values.reduce((left, right) => Math.max(left, right), 0);

function listEdges(axis) {
  return axis.edges ?? Array.from({ length: axis.bins + 1 },
    (_, index) => axis.lower + (axis.upper - axis.lower) * index / axis.bins);
}

/** Returns the values without the underflow and the overflow. */
export function getInnerValues(histogram) {
  return histogram.storage.values.slice(1, -1)
    .map((row) => (Array.isArray(row) ? row.slice(1, -1) : row));
}

/** Maps `lower` to `start` and `upper` to `end`, and has three ticks. */
function createScale(lower, upper, start, end, format) {
  const getPosition = (value) => start + (end - start) * (value - lower) / (upper - lower);
  const ticks = [lower, (lower + upper) / 2, upper].map((value) => [getPosition(value), format(value)]);
  return { getPosition, ticks };
}

/** A logarithmic scale starts a decade below the least positive value, and omits the others. */
function createValueScale(values, isLogarithmic, start, end) {
  const maximum = findMaximum(values);
  if (!isLogarithmic || maximum === 0) {
    const depth = findMaximum(values.map((value) => -value));
    return createScale(depth && -roundUpRange(depth), roundUpRange(maximum || 1), start, end, formatValue);
  }
  const minimum = values.reduce((least, value) => (value > 0 ? Math.min(least, value) : least), maximum);
  const upper = Math.ceil(Math.log10(maximum));
  const lower = upper - 2 * Math.ceil((upper - Math.ceil(Math.log10(minimum)) + 1) / 2);
  const scale = createScale(lower, upper, start, end, (exponent) => formatValue(10 ** exponent));
  return { ...scale, getPosition: (value) => (value > 0 ? scale.getPosition(Math.log10(value)) : start) };
}

function drawFrame(context, xScale, yScale) {
  const [[left], , [right]] = xScale.ticks;
  const [[bottom]] = yScale.ticks;
  context.font = "11px system-ui, sans-serif";
  context.textAlign = "right";
  for (const [y, text] of yScale.ticks) {
    context.fillStyle = getColor("line");
    context.fillRect(left, y, right - left, 1);
    context.fillStyle = getColor("muted");
    context.fillText(text, left - 6, y + 4);
  }
  context.textAlign = "center";
  for (const [x, text] of xScale.ticks) context.fillText(text, x, bottom + 15);
}

function drawSteps(context, xs, values, yScale) {
  context.beginPath();
  context.moveTo(xs[0], yScale.getPosition(0));
  values.forEach((value, bin) => {
    context.lineTo(xs[bin], yScale.getPosition(value));
    context.lineTo(xs[bin + 1], yScale.getPosition(value));
  });
  context.lineTo(xs.at(-1), yScale.getPosition(0));
  context.strokeStyle = context.fillStyle = getColor("blue");
  context.stroke();
  context.globalAlpha = 0.3;
  context.fill();
}

function drawHeatMap(context, xs, ys, rows, opacityScale) {
  context.fillStyle = getColor("blue");
  rows.forEach((row, xBin) => row.forEach((value, yBin) => {
    context.globalAlpha = value === 0 ? 0 : opacityScale.getPosition(value);
    context.fillRect(xs[xBin], ys[yBin], xs[xBin + 1] - xs[xBin], ys[yBin + 1] - ys[yBin]);
  }));
}

export function drawHistogram(canvas, histogram, isLogarithmic) {
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = canvas.clientHeight * devicePixelRatio;
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  const bottom = canvas.clientHeight - MARGIN.bottom;
  const [xEdges, yEdges] = histogram.axes.map(listEdges);
  const values = getInnerValues(histogram);
  const xScale = createScale(xEdges[0], xEdges.at(-1), MARGIN.left, canvas.clientWidth - MARGIN.right, formatEdge);
  const yScale = yEdges ? createScale(yEdges[0], yEdges.at(-1), bottom, MARGIN.top, formatEdge)
    : createValueScale(values, isLogarithmic, bottom, MARGIN.top);
  drawFrame(context, xScale, yScale);
  const xs = xEdges.map(xScale.getPosition);
  if (!yEdges) return drawSteps(context, xs, values, yScale);
  drawHeatMap(context, xs, yEdges.map(yScale.getPosition), values,
    createValueScale(values.flat(), isLogarithmic, 0.1, 1));
}
