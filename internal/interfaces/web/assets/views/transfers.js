// Shows what this device is waiting for: the progress of each project's whole transfer, and its first files.

import { getJson } from '../api.js';
import { renderBadge, renderHint, renderListItem, renderNotice, renderStateBadge } from '../components.js';
import { html } from '../dom.js';
import { formatCount, formatDuration, formatSize, getBaseName } from '../format.js';
import { formatSentence } from '../messages.js';
import { createRegion } from '../region.js';
import { state } from '../state.js';

const rateSampleCount = 15;
// After this many samples without content, a transfer has no estimate.
const stallSampleCount = 5;

const formatDevices = (devices) => devices.map((device) => device.name + (device.connected ? '' : ' (not connected)')).join(', ');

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

function renderTotal({ project, files, missing_count: missingCount, missing_bytes: missingBytes, arrived_bytes: arrivedBytes = 0 }) {
  const totalBytes = arrivedBytes + missingBytes;
  const remainingBytes = missingBytes - files.reduce((sum, file) => sum + file.received_bytes, 0);
  const samples = state.samples.slice(-rateSampleCount);
  const rate = samples.reduce((sum, sample) => sum + sample.receiveRate, 0) / samples.length;
  const hasNewContent = samples.at(-1)?.status.received_content_bytes > (samples.at(-stallSampleCount) ?? samples[0])?.status.received_content_bytes;
  const isArriving = rate > 0 && hasNewContent && files.some((file) => file.active);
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
      return [...pending, ...fetching];
    },
    render: (projects) => (projects.length === 0 ? renderNotice('success', 'This device is up to date. Nothing is waiting to arrive.') : projects.map(renderProject)),
  });
}
