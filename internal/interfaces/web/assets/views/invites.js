// Creates, lists and cancels the invites of this device.

import { commitChange, createButton, showDialog } from '../actions.js';
import { buildUrl, getJson, sendJson } from '../api.js';
import { renderCard, renderField, renderHint, renderListItem, renderNotice, renderSelect } from '../components.js';
import { html } from '../dom.js';
import { formatTime } from '../format.js';
import { createRegion } from '../region.js';
import { announceMutation } from '../state.js';

const lifetimes = { '1h': '1 hour', '24h': '1 day', '7d': '1 week' };
const roles = { member: 'Member: has all open projects', guest: 'Guest: has only the projects that you grant', admin: 'Administrator: also invites, revokes and grants' };

export function formatRole({ admin, guest }) {
  if (admin) return 'Administrator';
  return guest ? 'Guest' : 'Member';
}

function showInvite(invite, expires) {
  const text = html.textarea({ readonly: true, rows: 6, onfocus: () => text.select() }, invite);
  const outcome = html.span({ class: 'muted', role: 'status' });
  const copyInvite = async () => {
    try {
      await navigator.clipboard.writeText(invite);
      outcome.textContent = 'Copied.';
    } catch {
      outcome.textContent = 'The browser refused. Select the text and copy it.';
    }
  };
  showDialog({
    title: 'The invite is ready',
    content: [
      renderField('On the new device, start pmesh or run “pmesh setup”, and paste this', text),
      html.div({ class: 'row' }, createButton('Copy', copyInvite, { class: 'primary' }), outcome),
      renderNotice('warning', `Send it privately: whoever uses it joins the mesh. It works once, within ${lifetimes[expires]}, while this device is online.`),
    ],
  });
}

export async function showInviteDialog() {
  const self = (await getJson('/v1/devices')).devices.find((device) => device.self);
  if (self.guest) throw new Error('a guest cannot invite devices: ask an administrator');
  showDialog({
    title: 'Invite a device',
    content: [
      renderField('Member', html.input({ name: 'member', value: self.member, required: true, readonly: !self.admin, autocomplete: 'off' })),
      renderHint(self.admin ? 'Keep your own name for another device of yours, or enter a new member’s name.' : 'You can invite your own devices. An administrator invites new members.'),
      self.admin && renderField('Role', renderSelect('role', roles)),
      renderField('Valid for', renderSelect('expires', lifetimes, '24h')),
    ],
    submitLabel: 'Create invite',
    async submit({ member, expires, role }) {
      const request = { member: member.trim(), expires, admin: role === 'admin', guest: role === 'guest' };
      showInvite((await sendJson('POST', '/v1/invites', request).finally(announceMutation)).invite, expires);
    },
  });
}

function renderInvite(invite) {
  const cancelInvite = () => commitChange(sendJson('DELETE', buildUrl('invites', invite.id)), () => `Canceled the invite for ${invite.member}.`);
  const detail = `${formatRole(invite)} · ${invite.used} of ${invite.uses} used · expires ${formatTime(invite.expires_at)}`;
  return renderListItem(invite.member, detail, createButton('Cancel invite', cancelInvite, { 'aria-label': `Cancel the invite for ${invite.member}`, 'data-key': invite.id }));
}

export function renderOpenInvites() {
  return createRegion({
    isQuiet: true,
    intervalMs: 3000,
    load: async (signal) => (await getJson('/v1/invites', signal)).invites,
    render: (invites) => invites.length > 0 && renderCard('Open invites of this device', html.ul({ class: 'list' }, invites.map(renderInvite))),
  });
}
