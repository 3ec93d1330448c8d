// Lists the devices of the mesh, and shows whether one is up to date.

import { createButton, showDialog } from '../actions.js';
import { buildUrl, getJson, getMeshJson } from '../api.js';
import { renderActions, renderBadge, renderHeading, renderHint, renderListItem, renderNotice, renderTable } from '../components.js';
import { html } from '../dom.js';
import { formatAge, formatCount, formatSize, formatTime } from '../format.js';
import { createRegion } from '../region.js';
import { formatRole, renderOpenInvites, showInviteDialog } from './invites.js';
import { showRemoveMemberDialog, showRevokeDialog } from './membership.js';

const maxListedDevices = 200;
const progressBadges = { current: ['success', 'Up to date'], behind: ['warning', 'Behind'], unknown: ['neutral', 'Unknown'] };

function renderProgress({ online, projects }) {
  const renderProject = ({ project, mode, state, reason }) => renderListItem(project, [mode === 'keep' ? 'Keeps' : 'Follows', reason].filter(Boolean).join(' · '), renderBadge(...progressBadges[state]));
  return [
    online ? renderNotice('success', 'Online now.') : renderNotice('warning', 'It does not answer, so it is off or out of reach.'),
    projects.length > 0 ? html.ul({ class: 'list scroller' }, projects.map(renderProject)) : renderHint('It has no project.'),
  ];
}

function showDeviceDialog(device, self) {
  const createStep = (label, showStep) =>
    createButton(label, async ({ target }) => {
      await showStep();
      target.closest('dialog').close();
    });
  showDialog({
    title: `${device.name} (${device.member})`,
    content: [
      createRegion({ intervalMs: 5000, loadingText: 'Asking the device…', load: (signal) => getMeshJson(buildUrl('devices', device.id), signal), render: renderProgress }),
      renderActions(
        (self.admin || self.member === device.member) && createStep('Revoke this device', () => showRevokeDialog(device)),
        self.admin && self.member !== device.member && createStep('Remove the member', () => showRemoveMemberDialog(device.member)),
      ),
    ],
  });
}

const renderCell = (text, detail) => [html.div(text), html.small({ class: 'muted' }, detail)];

function renderName(device) {
  const title = [html.strong(device.name), ' ', device.self && renderBadge('success', 'This device'), ' ', device.host && renderBadge('info', 'Host')];
  return renderCell(title, device.release ? `pmesh ${device.release}` : 'Release unknown');
}

const formatFreeSpace = (device) => (device.free_bytes === undefined ? '' : `${formatSize(device.free_bytes)} free`);

function renderTableOfDevices({ self, devices, matchCount }) {
  const createCheckButton = (device) => createButton('Check', () => showDeviceDialog(device, self), { 'aria-label': `Check ${device.name}`, 'data-key': device.id });
  const columns = [
    { label: 'Device', render: renderName },
    { label: 'Member', render: (device) => renderCell(device.member, device.revoked ? renderBadge('danger', 'Revoked') : formatRole(device)) },
    { label: 'Last report', className: 'nowrap optional', render: (device) => renderCell(device.last_seen, formatFreeSpace(device)) },
    { label: 'Joined', className: 'numeric optional', render: (device) => formatTime(device.admitted_at) || 'Founder' },
    { label: 'Actions', className: 'controls', render: (device) => !device.self && !device.revoked && createCheckButton(device) },
  ];
  return [
    html.div({ class: 'card flush' }, renderTable('Devices', columns, devices)),
    matchCount > devices.length && renderHint(`${formatCount(matchCount - devices.length, 'more device matches', 'more devices match')}. Type a name to find one.`),
  ];
}

export function renderDevices() {
  const filter = html.input({ type: 'search', placeholder: 'Find a device or member', 'aria-label': 'Find a device or member', oninput: () => table.reloadData() });
  const loadDevices = async (signal) => {
    const { devices } = await getJson('/v1/devices', signal);
    const text = filter.value.trim().toLocaleLowerCase();
    const matches = devices.filter((device) => `${device.name}\n${device.member}`.toLocaleLowerCase().includes(text));
    const { admin, member } = devices.find((device) => device.self);
    return { self: { admin, member }, matchCount: matches.length, devices: matches.slice(0, maxListedDevices).map((device) => ({ ...device, last_seen: formatAge(device.last_seen) })) };
  };
  const table = createRegion({ intervalMs: 3000, unknownText: 'The devices are unknown while pmesh is not answering.', load: loadDevices, render: renderTableOfDevices });
  return [
    renderHeading('Devices', 'Every computer that has joined this mesh.', createButton('Invite a device', showInviteDialog, { icon: 'plus', class: 'primary' })),
    renderOpenInvites(),
    filter,
    table,
  ];
}
