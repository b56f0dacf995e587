export const formatCount = (count) => count.toLocaleString("en-US");
export const formatPercent = (fraction) => `${Number((fraction * 100).toPrecision(3))}%`;
export const formatMilliseconds = (seconds) => `${formatCount(Math.round(seconds * 1000))} ms`;

/** Returns a text such as "2027-01-08 06:07:00", in UTC. */
export const formatTime = (unixSeconds) =>
  new Date(unixSeconds * 1000).toISOString().slice(0, 19).replace("T", " ");

/** Returns the digits of a count such as "6,000", as text, because it may exceed 2^53; or null. */
export function parseCount(text) {
  return /^(\d*|\d{1,3}([,\s'_]\d{3})+)$/.test(text.trim()) ? text.replace(/\D/g, "") : null;
}

/** Returns a text such as "5.02 kHz". */
export function formatQuantity(value, unit) {
  const prefixes = ["", "k", "M", "G", "T", "P"];
  let index = 0;
  for (; value >= 999.5 && index < prefixes.length - 1; ++index) value /= 1000;
  return `${Number(value.toPrecision(3))} ${prefixes[index]}${unit}`;
}

/** Returns a text such as "1:02:03". */
export function formatDuration(seconds) {
  const pad = (value) => String(Math.floor(value) % 60).padStart(2, "0");
  return `${Math.floor(seconds / 3600)}:${pad(seconds / 60)}:${pad(seconds)}`;
}
