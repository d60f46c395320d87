// Formats numbers and times as text.
export const sumColumn = (rows, column) => rows.reduce((sum, row) => sum + row[column], 0);
export const formatCount = count => count.toLocaleString('en');
export const formatCompactCount = count => count < 1e8 ? formatCount(count) : count.toLocaleString('en', {notation: 'compact', maximumSignificantDigits: 5});
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? '' : 's'}`;

export function formatMillis(millis) {
  if (millis < 1000) return `${Math.round(millis)} ms`;
  if (millis < 120_000) return `${(millis / 1000).toFixed(1)} s`;
  return millis < 7_200_000 ? `${(millis / 60_000).toFixed(1)} min` : `${(millis / 3_600_000).toFixed(1)} h`;
}

export function formatBytes(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${Number((bytes / 1024 ** exponent).toFixed(1))} ${['B', 'KB', 'MB', 'GB', 'TB'][exponent]}`;
}

/** Returns the browser's local time, with the date unless it is today. */
export function formatTime(time) {
  const date = new Date(time);
  const dateOptions = date.toDateString() === new Date().toDateString() ? {} : {month: 'short', day: 'numeric'};
  return date.toLocaleTimeString('en', {...dateOptions, hourCycle: 'h23'});
}
