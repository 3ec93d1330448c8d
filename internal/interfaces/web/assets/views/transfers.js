// Shows what this device is waiting for: the progress of each project's whole transfer, and its first files.

import { getJson } from '../api.js';
import { renderBadge, renderHint, renderListItem, renderNotice, renderStateBadge } from '../components.js';
import { html } from '../dom.js';
import { formatCount, formatDuration, formatSize, getBaseName } from '../format.js';
import { formatSentence } from '../messages.js';
import { createRegion } from '../region.js';
import { state } from '../state.js';

const totalsKey = 'pmesh-transfer-totals';
// After this long without a sample, a project's missing files may belong to another transfer.
const maxTotalAgeMs = 3_600_000;
// After this long, the same is true unless a listed file of the last sample is still missing.
const maxSampleGapMs = 10_000;
const rateSampleCount = 15;

const formatDevices = (devices) => devices.map((device) => device.name + (device.connected ? '' : ' (not connected)')).join(', ');

/**
 * Adds totalBytes to each project. The peer reports only what is still missing, so the browser stores how much has
 * been missing since the transfer began. That survives a reload and a restart of the peer.
 */
function addTotals(projects) {
  const stored = new Map(JSON.parse(localStorage.getItem(totalsKey)));
  const time = Date.now();
  const samples = projects.map(({ project, files = [], missing_bytes: missingBytes = 0 }) => {
    const [paths, last] = [files.map((file) => file.path), stored.get(project)];
    const maxAgeMs = last?.paths?.some((path) => paths.includes(path)) ? maxTotalAgeMs : maxSampleGapMs;
    const previous = time - last?.time < maxAgeMs ? last : { totalBytes: 0, missingBytes: 0 };
    return [project, { time, paths, missingBytes, totalBytes: previous.totalBytes + Math.max(0, missingBytes - previous.missingBytes) }];
  });
  localStorage.setItem(totalsKey, JSON.stringify(samples));
  return projects.map((project, index) => ({ ...project, totalBytes: samples[index][1].totalBytes }));
}

function renderFile(file) {
  const name = `${getBaseName(file.path)}${file.current ? '' : ' (earlier version)'}`;
  const amount = `${formatSize(file.received_bytes)} of ${formatSize(file.size)}`;
  if (file.availability === 'unavailable') return renderListItem(name, `${amount}. No device in reach has it.`, renderBadge('warning', 'Unavailable'));
  return renderListItem(
    name,
    file.devices.length > 0 ? `${amount} from ${formatDevices(file.devices)}` : amount,
    html.progress({ value: file.received_bytes, max: file.size, 'aria-label': `Transfer of ${file.path}` }),
  );
}

function renderTotal({ project, files, missing_count: missingCount, missing_bytes: missingBytes, totalBytes }) {
  const remainingBytes = missingBytes - files.reduce((sum, file) => sum + file.received_bytes, 0);
  const samples = state.samples.slice(-rateSampleCount);
  const rate = samples.reduce((sum, sample) => sum + sample.receiveRate, 0) / samples.length;
  const isArriving = rate > 0 && files.some((file) => file.active);
  return [
    html.progress({ value: totalBytes - remainingBytes, max: totalBytes, 'aria-label': `Transfer of ${project}` }),
    renderHint(`${formatSize(totalBytes - remainingBytes)} of ${formatSize(totalBytes)} · ${formatCount(missingCount, 'file')} to go`, isArriving && ` · ${formatDuration(remainingBytes / rate)} left`),
  ];
}

function renderProject(pending) {
  const { project, reason, devices, files } = pending;
  // The list of files says the same as the usual reason.
  const isReasonShown = !reason.startsWith('waiting for the content');
  return html.div(
    { class: 'stack transfer' },
    html.div({ class: 'row' }, html.strong({ class: 'grow' }, project), renderStateBadge(pending.state === 'synced' ? 'syncing' : pending.state)),
    devices ? renderHint(`Waiting for ${formatDevices(devices)}.`) : isReasonShown && renderHint(formatSentence(reason)),
    files && [renderTotal(pending), html.ul({ class: 'list' }, files.map(renderFile))],
  );
}

export function renderTransfers() {
  return createRegion({
    unknownText: 'The transfers are unknown while pmesh is not answering.',
    async load(signal) {
      const { pending, fetching = [] } = await getJson('/v1/pending', signal);
      return addTotals([...pending, ...fetching]);
    },
    render: (projects) => (projects.length === 0 ? renderNotice('success', 'This device is up to date. Nothing is waiting to arrive.') : projects.map(renderProject)),
  });
}
