// Lists the devices of the mesh, and invites new ones.

import { createButton, showDialog } from '../actions.js';
import { getJson, sendJson } from '../api.js';
import { renderBadge, renderField, renderHeading, renderHint, renderNotice, renderSelect, renderTable } from '../components.js';
import { html } from '../dom.js';
import { formatAge, formatExactTime, formatSize } from '../format.js';
import { createRegion } from '../region.js';

const lifetimes = { '1h': '1 hour', '24h': '1 day', '7d': '1 week' };

function showInvite(invite, expires) {
  const command = html.textarea({ readonly: true, rows: 6, onfocus: () => command.select() }, `pmesh join ${invite} --name DEVICE-NAME`);
  const outcome = html.span({ class: 'muted', role: 'status' });
  const copyCommand = async () => {
    try {
      await navigator.clipboard.writeText(command.value);
      outcome.textContent = 'Copied.';
    } catch {
      outcome.textContent = 'The browser refused. Select the text and copy it.';
    }
  };
  showDialog({
    title: 'The invite is ready',
    content: [
      renderField('Run this on the new device, with a name of your choice', command),
      html.div({ class: 'row' }, createButton('Copy', copyCommand, { class: 'primary' }), outcome),
      renderNotice('warning', `Send it privately: whoever uses it can read and change every project. It works once, within ${lifetimes[expires]}, while this device is online.`),
    ],
  });
}

async function showInviteDialog() {
  const self = (await getJson('/v1/devices')).devices.find((device) => device.self);
  showDialog({
    title: 'Invite a device',
    content: [
      renderField('Member', html.input({ name: 'member', value: self.member, required: true, readonly: !self.admin, autocomplete: 'off' })),
      renderHint(self.admin ? 'Keep your own name for another device of yours, or enter a new member’s name.' : 'You can invite your own devices. An administrator invites new members.'),
      renderField('Valid for', renderSelect('expires', lifetimes, '24h')),
      self.admin && html.label({ class: 'row' }, html.input({ type: 'checkbox', name: 'admin' }), 'Administrator: can invite members and revoke devices'),
    ],
    submitLabel: 'Create invite',
    async submit({ member, expires, admin }) {
      const { invite } = await sendJson('POST', '/v1/invites', { member: member.trim(), expires, admin: Boolean(admin) });
      showInvite(invite, expires);
    },
  });
}

function renderRole(device) {
  if (device.revoked) return renderBadge('danger', 'Revoked');
  return device.admin ? 'Administrator' : 'Member';
}

const renderCell = (text, detail) => [html.div(text), html.small({ class: 'muted' }, detail)];

function renderName(device) {
  const title = [html.strong(device.name), ' ', device.self && renderBadge('success', 'This device'), ' ', device.host && renderBadge('info', 'Host')];
  return renderCell(title, device.release ? `pmesh ${device.release}` : 'Release unknown');
}

const formatFreeSpace = (device) => (device.free_bytes === undefined ? '' : `${formatSize(device.free_bytes)} free`);

const columns = [
  { label: 'Device', render: renderName },
  { label: 'Member', render: (device) => renderCell(device.member, renderRole(device)) },
  { label: 'Last seen', className: 'nowrap', render: (device) => renderCell(device.last_seen, formatFreeSpace(device)) },
  { label: 'Joined', className: 'numeric optional', render: (device) => formatExactTime(device.admitted_at) || 'Founder' },
];

export function renderDevices() {
  return [
    renderHeading('Devices', 'Every computer that has joined this mesh.', createButton('Invite a device', showInviteDialog, { icon: 'plus', class: 'primary' })),
    createRegion({
      intervalMs: 3000,
      unknownText: 'The devices are unknown while pmesh is not answering.',
      load: async (signal) => (await getJson('/v1/devices', signal)).devices.map((device) => ({ ...device, last_seen: formatAge(device.last_seen) })),
      render: (devices) => html.div({ class: 'card flush' }, renderTable('Devices', columns, devices)),
    }),
  ];
}
