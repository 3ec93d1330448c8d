// Shows the pending purges, and what uses the space of this device.

import { commitChange, createButton, showDialog } from '../actions.js';
import { buildUrl, getJson, sendJson } from '../api.js';
import { renderCard, renderEmptyState, renderHeading, renderHint, renderListItem, renderNotice, renderTable } from '../components.js';
import { html } from '../dom.js';
import { formatCount, formatDuration, formatSize, formatTime, getBaseName, getParentPath } from '../format.js';
import { createRegion } from '../region.js';
import { formatRoute } from '../router.js';
import { state } from '../state.js';

const secondsPerDay = 86_400;
// Each load reads every version below the path.
const usageIntervalMs = 60_000;

function describeProgress({ remaining_seconds: seconds, reason }) {
  if (!seconds) return `This device has not erased them yet: ${reason}.`;
  const duration = seconds < 2 * secondsPerDay ? formatDuration(seconds) : formatCount(Math.round(seconds / secondsPerDay), 'day');
  return `This device erases them once it has run for ${duration} more.`;
}

/** Returns texts that change rarely, so that a poll does not replace the buttons. */
function loadPurges() {
  return (state.status?.purges ?? []).map((purge) => ({
    id: purge.id,
    title: `${purge.member} has ${purge.kind}d ${formatCount(purge.version_count, 'version')} (${formatSize(purge.byte_count)}) of “${purge.path}”.`,
    origin: `Ordered on ${purge.device}, ${formatTime(purge.time)}.`,
    progress: describeProgress(purge),
  }));
}

/** Is shown above every view. */
export function renderPurgeNotice() {
  const link = () => html.a({ class: 'link', href: formatRoute('space') }, 'Review');
  const describePurges = (purges) => (purges.length === 1 ? `${purges[0].title} ${purges[0].progress}` : `${purges.length} purges will erase versions from this device.`);
  return createRegion({ isQuiet: true, load: loadPurges, render: (purges) => purges.length > 0 && renderNotice('warning', describePurges(purges), ' ', link()) });
}

function describeCancel({ devices = [], version_count: versionCount }) {
  const holderCount = devices.filter((device) => device.state === 'canceled' && device.held_count === versionCount).length;
  if (holderCount > 0) return `Canceled. ${formatCount(holderCount, 'device holds', 'devices hold')} all of the versions.`;
  return ['Canceled. No device that answered holds all of the versions; they return from the devices that still have them.', 'warning'];
}

function confirmCancel({ id, title }) {
  showDialog({
    title: 'Keep these versions?',
    content: html.p(`${title} Keeping them cancels that on every device, and lists them again for all members.`),
    submitLabel: 'Keep on all devices',
    submit: () => commitChange(sendJson('POST', '/v1/purges/cancel', { id }), describeCancel),
  });
}

function renderPurges(purges) {
  const renderPurge = (purge) => renderListItem(purge.title, `${purge.origin} ${purge.progress}`, createButton('Keep the versions', () => confirmCancel(purge)));
  return purges.length > 0 && renderCard('Pending purges', html.ul({ class: 'list' }, purges.map(renderPurge)));
}

const renderPathLink = (path, label) => html.a({ class: 'link', href: formatRoute('space', { path: path || undefined }) }, label);

function renderUsage(usage) {
  const columns = [
    { label: 'Name', render: ({ path }) => (path === usage.path ? getBaseName(path) : renderPathLink(path, getBaseName(path))) },
    { label: 'Current', className: 'numeric optional', render: (entry) => formatSize(entry.current_bytes) },
    { label: 'Old versions', className: 'numeric', render: (entry) => formatSize(entry.old_bytes) },
    { label: 'Stored here', className: 'numeric', render: (entry) => formatSize(entry.stored_bytes) },
  ];
  const current = `${formatCount(usage.file_count, 'current file')} (${formatSize(usage.current_bytes)})`;
  const old = `${formatCount(usage.old_version_count, 'old version')} (${formatSize(usage.old_bytes)})`;
  return [
    usage.skipped_projects && renderNotice('warning', `These projects are not counted, because they are catching up or need an upgrade: ${usage.skipped_projects.join(', ')}.`),
    html.p(`This device stores ${formatSize(usage.stored_bytes)} for ${current} and ${old}.`, usage.purged_bytes > 0 && ` Purged versions of ${formatSize(usage.purged_bytes)} are not erased yet.`),
    usage.entries.length > 0 ? html.div({ class: 'card flush' }, renderTable('Space', columns, usage.entries)) : renderEmptyState('space', 'No files', 'Nothing here uses space.'),
    usage.entry_count > usage.entries.length && renderHint(`${formatCount(usage.entry_count - usage.entries.length, 'smaller item is', 'smaller items are')} not shown.`),
    usage.old_version_count > 0 && renderHint('An administrator can erase old versions with “pmesh prune”.'),
  ];
}

export function renderSpace({ path = '' }) {
  return [
    renderHeading('Space', path ? `What uses the space in “${path}”.` : 'What uses the space of this device.', path && renderPathLink(getParentPath(path), 'Up one level')),
    createRegion({ isQuiet: true, load: loadPurges, render: renderPurges }),
    createRegion({ intervalMs: usageIntervalMs, load: (signal) => getJson(buildUrl('du', path), signal), render: renderUsage }),
  ];
}
