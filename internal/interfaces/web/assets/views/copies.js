// Lists the devices that hold a file or directory, and says what would add a copy.

import { buildUrl, getMeshJson } from '../api.js';
import { renderBadge, renderHint, renderListItem, renderNotice } from '../components.js';
import { html } from '../dom.js';
import { formatCopies, formatCount, formatFiles } from '../format.js';
import { formatSentence } from '../messages.js';
import { createRegion } from '../region.js';
import { state } from '../state.js';

// The default copy count of an upload.
export const recommendedCopyCount = 3;
const maxListedDevices = 8;
const maxAdvisedDevices = 3;
// A device without a cause has confirmed its copy.
const transientCauses = [undefined, 'missing', 'catching_up'];
// Waiting alone does not end these causes.
const adviceByCause = {
  disk_full: (name) => `The disk of ${name} is full: free some space there.`,
  evicted: (name) => `${name} has evicted files from here, and does not get them again until someone fetches them there.`,
  same_disk: (name) => `${name} shares a disk with another of these devices, so they are one copy.`,
  unreachable: (name) => `${name} is out of reach: turn it on or connect it.`,
};

export const hasUnreachableDevice = (report) => report?.devices.some((device) => device.cause === 'unreachable');

/** Says what would bring the copies in report up to requiredCount. */
export function adviseOnCopies(report, requiredCount) {
  if (state.status?.revoked) return 'This device is revoked, so no other device takes a copy from it.';
  if (report.copy_count === 0) return 'No device in reach has all of it. Turn on one that does, such as the one that saved it.';
  const blockedDevices = report.devices.filter((device) => adviceByCause[device.cause]);
  if (report.devices.filter((device) => transientCauses.includes(device.cause)).length >= requiredCount) return 'The other devices are still receiving the files. Leave this one online.';
  // max_copy_count includes this device, which is the first, even if it only follows the project.
  const missingKeeperCount = requiredCount - report.max_copy_count + (report.devices[0].cause === 'not_held' ? 1 : 0);
  return [
    ...blockedDevices.slice(0, maxAdvisedDevices).map((device) => adviceByCause[device.cause](device.name)),
    missingKeeperCount > 0 ? `${formatCount(missingKeeperCount, 'more device')} must keep this project.` : 'Or ask another member to keep this project.',
  ].join(' ');
}

function renderDevice(device, fileCount) {
  const isComplete = device.file_count === fileCount;
  const badge = isComplete ? renderBadge('success', 'Full copy') : renderBadge('warning', `${device.file_count.toLocaleString()} of ${formatCount(fileCount, 'file')}`);
  // A reason may end with a network error in parentheses, which only the tooltip shows.
  const reason = device.reason && html.span({ title: device.reason }, formatSentence(device.reason.split(' (')[0]));
  return renderListItem(device.name, reason, badge);
}

function renderReport(report) {
  if (report.file_count === 0) return renderHint('There are no files here, so there is nothing to count.');
  const holders = report.devices.filter((device) => device.file_count > 0 || device.cause !== 'not_held');
  const devices = holders.toSorted((left, right) => right.file_count - left.file_count || left.name.localeCompare(right.name));
  const contents = formatFiles(report.file_count, report.byte_count);
  return [
    report.copy_count >= recommendedCopyCount
      ? html.p(`${formatCopies(report.copy_count)} of ${contents}`)
      : renderNotice(
          report.copy_count > 1 ? 'warning' : 'danger',
          html.strong(`${report.copy_count} of ${formatCopies(recommendedCopyCount)}`),
          html.p(`${contents}. ${adviseOnCopies(report, recommendedCopyCount)}`),
        ),
    html.ul({ class: 'list' }, devices.slice(0, maxListedDevices).map((device) => renderDevice(device, report.file_count))),
    devices.length > maxListedDevices && renderHint(`And ${formatCount(devices.length - maxListedDevices, 'more device')}.`),
  ];
}

export function renderCopies(path) {
  return createRegion({
    intervalMs: 3000,
    unknownText: 'The copies cannot be counted while pmesh is not answering.',
    load: (signal) => getMeshJson(buildUrl('copies', path), signal),
    hasTimedOut: hasUnreachableDevice,
    render: renderReport,
  });
}
