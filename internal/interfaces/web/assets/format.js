// Formats numbers, times and remote paths.

const secondsPerDay = 86_400;
const sizeUnits = ['B', 'kB', 'MB', 'GB', 'TB', 'PB'];
const sizeFormat = new Intl.NumberFormat(undefined, { maximumSignificantDigits: 3 });
const timeFormat = new Intl.DateTimeFormat(undefined, { dateStyle: 'medium', timeStyle: 'short' });

export function formatSize(byteCount) {
  let value = Math.round(byteCount);
  let unitIndex = 0;
  for (; value >= 999.5 && unitIndex < sizeUnits.length - 1; unitIndex++) value /= 1000;
  return `${sizeFormat.format(value)} ${sizeUnits[unitIndex]}`;
}

export const formatRate = (bytesPerSecond) => `${formatSize(bytesPerSecond)}/s`;
export const formatTime = (timestamp) => (timestamp ? timeFormat.format(new Date(timestamp)) : '');

/** Returns local RFC 3339 with the whole fraction of the second, so that a command selects exactly this time. */
export function formatExactTime(timestamp) {
  if (!timestamp) return '';
  const date = new Date(timestamp);
  const offsetMs = Math.round(-date.getTimezoneOffset()) * 60000;
  const [fraction] = /\.\d+/.exec(timestamp) ?? [''];
  const offset = `${offsetMs < 0 ? '-' : '+'}${new Date(Math.abs(offsetMs)).toISOString().slice(11, 16)}`;
  return `${new Date(date.getTime() + offsetMs).toISOString().slice(0, 19)}${fraction}${offset}`;
}

/** Returns the start of a date in the browser's time zone, which may differ from the peer's. Other text is unchanged. */
export function formatStartOfDay(text) {
  const start = new Date(`${text}T00:00`);
  return Number.isNaN(start.getTime()) ? text : start.toISOString();
}

export const formatCount = (count, singular, plural = `${singular}s`) => `${count.toLocaleString()} ${count === 1 ? singular : plural}`;

export function formatDuration(seconds) {
  const minuteCount = Math.round(seconds / 60);
  if (minuteCount < 1) return 'less than a minute';
  return minuteCount < 120 ? formatCount(minuteCount, 'minute') : formatCount(Math.round(minuteCount / 60), 'hour');
}

/** Returns the time since timestamp, or "Unknown" without one. */
export function formatAge(timestamp) {
  if (!timestamp) return 'Unknown';
  const seconds = (Date.now() - new Date(timestamp)) / 1000;
  if (seconds < 60) return 'Just now';
  return `${seconds < 2 * secondsPerDay ? formatDuration(seconds) : formatCount(Math.round(seconds / secondsPerDay), 'day')} ago`;
}

export const formatFiles = (fileCount, byteCount) => `${formatCount(fileCount, 'file')} (${formatSize(byteCount)})`;
export const formatCopies = (count) => formatCount(count, 'copy', 'copies');
/** Names one entry, or counts several. */
export const formatEntries = (entries) => (entries.length === 1 ? `“${entries[0].name}”` : formatCount(entries.length, 'item'));

/** Returns the length of name without its extension. */
export const getStemLength = (name) => (name.lastIndexOf('.') > 0 ? name.lastIndexOf('.') : name.length);
export const containsPath = (ancestor, path) => `${path}/`.startsWith(`${ancestor}/`);
export const getBaseName = (path) => path.slice(path.lastIndexOf('/') + 1);
export const getParentPath = (path) => path.split('/').slice(0, -1).join('/');
export const getProjectName = (path) => path.split('/')[0];
