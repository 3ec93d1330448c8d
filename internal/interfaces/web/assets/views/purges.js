// Shows the purges that are pending on any device, and cancels them.

import { commitChange, createButton, showDialog } from '../actions.js';
import { getMeshJson, sendJson } from '../api.js';
import { renderCard, renderListItem, renderNotice } from '../components.js';
import { html } from '../dom.js';
import { containsPath, formatCount, formatDuration, formatSize, formatTime } from '../format.js';
import { createRegion } from '../region.js';
import { formatRoute } from '../router.js';
import { state } from '../state.js';

const secondsPerDay = 86_400;
// GET /v1/purges asks every subscriber, so it is repeated only after a change of the catalog, or at this age.
const maxReportAgeMs = 300_000;
// This age applies while a purge is finished here, and a device that answers has not finished it.
const maxOfferAgeMs = 10_000;

/** The last response of GET /v1/purges. */
let report = { purges: [] };

/** A device that did not answer may only have been restarting, so it is asked again at intervals that double. */
function getMaxReportAgeMs() {
  const endedHere = report.purges.filter((purge) => purge.state !== 'canceled' && !isPendingHere(purge));
  if (endedHere.some((purge) => countPendingDevices(purge) > 0)) return maxOfferAgeMs;
  if (!endedHere.some((purge) => countUnfinishedDevices(purge) > 0)) return maxReportAgeMs;
  return Math.min(Math.max(maxOfferAgeMs, report.time - report.changeTime), maxReportAgeMs);
}

async function updateReport(signal, maxAgeMs = getMaxReportAgeMs()) {
  const key = JSON.stringify([state.status?.catalog.claim_fingerprint, state.status?.purges?.length]);
  if (key === report.key && performance.now() - report.time < maxAgeMs) return;
  const { purges } = await getMeshJson('/v1/purges', signal);
  const time = performance.now();
  const deviceStates = JSON.stringify(purges.map(({ devices = [] }) => devices.map((device) => device.state)));
  report = { key, purges, time, deviceStates, changeTime: deviceStates === report.deviceStates ? report.changeTime : time };
}

const countDevices = ({ devices = [] }, states) => devices.filter((device) => device.device_id !== state.status.device_id && states.includes(device.state)).length;
const countPendingDevices = (purge) => countDevices(purge, ['pending', 'waiting']);
const countUnfinishedDevices = (purge) => countDevices(purge, ['pending', 'waiting', 'unconfirmed']);
const isPendingHere = (purge) => ['pending', 'waiting'].includes(purge.state);
const formatTitle = (purge) => `${purge.member} has ${purge.kind}d ${formatCount(purge.version_count, 'version')} (${formatSize(purge.byte_count)}) of “${purge.path}”.`;

/** Returns the purges that are in force. The status is more recent than the report for those that are pending here. */
const listPurges = () => [
  ...(state.status?.purges ?? []),
  ...report.purges.filter((purge) => purge.state !== 'canceled' && !isPendingHere(purge) && !state.status.purges?.some(({ id }) => id === purge.id)),
];

function describeProgress(purge) {
  const { remaining_seconds: seconds, reason } = purge;
  if (!isPendingHere(purge)) return `${formatCount(countUnfinishedDevices(purge), 'other device has', 'other devices have')} not confirmed erasing them yet.`;
  if (!seconds) return `This device has not erased them yet: ${reason}.`;
  const duration = seconds < 2 * secondsPerDay ? formatDuration(seconds) : formatCount(Math.round(seconds / secondsPerDay), 'day');
  return `This device erases them once it has run for ${duration} more.`;
}

/** Describes the purges that are pending here, or for which countOthers is positive. The texts change rarely, so that a poll does not replace the buttons. */
function describePurges(countOthers) {
  return listPurges()
    .filter((purge) => isPendingHere(purge) || countOthers(purge) > 0)
    .map((purge) => ({ id: purge.id, path: purge.path, title: formatTitle(purge), origin: `Ordered on ${purge.device}, ${formatTime(purge.time)}.`, progress: describeProgress(purge) }));
}

/** Is shown above every view, and keeps the report current. It omits a purge that only silent devices have not finished. */
export function renderPurgeNotice() {
  const link = () => html.a({ class: 'link', href: formatRoute('space') }, 'Review');
  const summarizePurges = (purges) => (purges.length === 1 ? `${purges[0].title} ${purges[0].progress}` : `${purges.length} pending purges will erase versions.`);
  return [
    createRegion({ isQuiet: true, load: () => describePurges(countPendingDevices), render: (purges) => purges.length > 0 && renderNotice('warning', summarizePurges(purges), ' ', link()) }),
    // After a failure the next load tries again.
    createRegion({ isQuiet: true, intervalMs: 5000, load: (signal) => updateReport(signal).catch(() => {}), render: () => null }),
  ];
}

function describeCancel({ devices = [], version_count: versionCount }) {
  const holderCount = devices.filter((device) => device.state === 'canceled' && device.held_count === versionCount).length;
  if (holderCount > 0) return `Canceled. ${formatCount(holderCount, 'device holds', 'devices hold')} all of the versions.`;
  return ['Canceled. No device that answered holds all of the versions; they return from the devices that still have them.', 'warning'];
}

function confirmCancel({ id, path, title }) {
  const overlapping = listPurges().find((other) => other.id !== id && (containsPath(other.path, path) || containsPath(path, other.path)));
  const warning = overlapping && `The ${overlapping.kind} of “${overlapping.path}” is still in force, and erases the versions that it covers too.`;
  showDialog({
    title: 'Keep these versions?',
    content: [html.p(`${title} Keeping them cancels that on every device. Those that no other purge covers are listed again for all members.`), warning && renderNotice('warning', warning)],
    submitLabel: 'Keep on all devices',
    async submit() {
      // Asking the other devices takes time, so a purge that is pending here is canceled at once.
      if (!state.status.purges?.some((purge) => purge.id === id)) await updateReport(undefined, 0);
      if (!describePurges(countUnfinishedDevices).some((purge) => purge.id === id)) throw new Error('this purge has ended meanwhile, and no bytes are left to keep');
      await commitChange(sendJson('POST', '/v1/purges/cancel', { id }), (purge) => (warning ? [`Canceled. ${warning}`, 'warning'] : describeCancel(purge)));
    },
  });
}

export function renderPurgeList() {
  const renderPurge = (purge) => renderListItem(purge.title, `${purge.origin} ${purge.progress}`, createButton('Keep the versions', () => confirmCancel(purge), { 'data-key': purge.id }));
  return createRegion({
    isQuiet: true,
    load: () => describePurges(countUnfinishedDevices),
    render: (purges) => purges.length > 0 && renderCard('Pending purges', html.ul({ class: 'list' }, purges.map(renderPurge))),
  });
}
