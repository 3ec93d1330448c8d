// Shows who has access to a project, and lets an administrator change that and the number of copies.

import { commitChange, createButton, showDialog } from '../actions.js';
import { buildUrl, getJson, sendJson } from '../api.js';
import { renderActions, renderCard, renderField, renderHeading, renderHint, renderSelect, renderTable } from '../components.js';
import { html } from '../dom.js';
import { formatCopies, formatCount, formatStartOfDay, formatTime } from '../format.js';
import { createRegion } from '../region.js';
import { findProject } from '../state.js';
import { showDropDialog } from './freeing.js';
import { renderFilesAtRisk } from './membership.js';

const roleLabels = { write: 'Can edit', read: 'Can only read', none: 'No access' };

/** Asks before a change that can end the access of devices. */
async function confirmExclusion(project, request, title, submitLabel) {
  const url = buildUrl('access', project);
  const { excluded, at_risk: atRisk = [] } = await sendJson('POST', url, { ...request, dry_run: true });
  const names = excluded.map((device) => `${device.name} (${device.member})`).join(', ');
  showDialog({
    title,
    content: [html.p(excluded.length > 0 ? `These devices keep what they have, but get nothing new and no longer count as copies: ${names}.` : 'No device that has the project loses it.'), renderFilesAtRisk(atRisk)],
    submitLabel,
    isDestructive: true,
    submit: () => commitChange(sendJson('POST', url, { ...request, force: atRisk.length > 0 }), () => `Changed the access to “${project}”.`),
  });
}

function showOpenDialog(project) {
  showDialog({
    title: `Open “${project}” to all members?`,
    content: html.p('Every member can then read and change all of its files and their history. Devices that keep all projects fetch it at once.'),
    submitLabel: 'Open to all',
    isDestructive: true,
    submit: () => commitChange(sendJson('POST', buildUrl('access', project), { private: false }), () => `“${project}” is open.`),
  });
}

function showGrantDialog(project, memberNames) {
  const grantAccess = ({ member, role, until }) =>
    commitChange(sendJson('POST', buildUrl('access', project), { member, role, until: formatStartOfDay(until) }), () => `Changed the access of ${member}.`);
  showDialog({
    title: `Give access to “${project}”`,
    content: [
      renderField('Member', renderSelect('member', Object.fromEntries(memberNames.map((name) => [name, name])))),
      renderField('Role', renderSelect('role', { write: roleLabels.write, read: roleLabels.read })),
      renderField('Ends at the start of (optional)', html.input({ type: 'date', name: 'until' })),
    ],
    submitLabel: 'Save',
    submit: grantAccess,
  });
}

function showCopiesDialog(project) {
  showDialog({
    title: `Copies of “${project}” in the pool`,
    content: [
      renderField('Copies on hosts', html.input({ type: 'number', name: 'copies', min: 0, max: 16, required: true, value: findProject(project).copies ?? 0 })),
      renderHint('With 0, the hosts give up their copies once enough other devices keep the project.'),
    ],
    submitLabel: 'Save',
    submit: ({ copies }) => commitChange(sendJson('PATCH', buildUrl('projects', project), { copies: Number(copies) }), () => `The pool now keeps ${formatCopies(Number(copies))}.`),
  });
}

function renderMembers({ access, isAdministrator, memberNames }) {
  const { project } = access;
  const createEndButton = ({ member }) =>
    createButton('End access', () => confirmExclusion(project, { member, role: 'none' }, `End the access of ${member}?`, 'End their access'), { 'aria-label': `End the access of ${member}` });
  const columns = [
    { label: 'Member', render: (member) => [html.div(member.member, member.guest && ' (guest)'), html.small({ class: 'muted' }, member.devices.map((device) => device.name).join(', '))] },
    { label: 'Access', render: (member) => [html.div(roleLabels[member.role]), member.until && html.small({ class: 'muted' }, `Until ${formatTime(member.until)}`)] },
    { label: 'Actions', className: 'controls', render: (member) => isAdministrator && member.role !== 'none' && (access.private || member.guest) && createEndButton(member) },
  ];
  const privacyButton = access.private
    ? createButton('Open to all members', () => showOpenDialog(project))
    : createButton('Make private', () => confirmExclusion(project, { private: true }, `Make “${project}” private?`, 'Make it private'));
  return [
    renderCard(
      access.private ? 'Private project' : 'Open project',
      renderHint(access.private ? 'Only the members below have access.' : 'All members have access. Guests have it only if they are listed.'),
      isAdministrator ? renderActions(createButton('Give access', () => showGrantDialog(project, memberNames), { icon: 'plus' }), privacyButton) : renderHint('An administrator can change this.'),
    ),
    html.div({ class: 'card flush' }, renderTable('Members', columns, access.members)),
  ];
}

function renderStorage({ access: { project }, isAdministrator, mode, copyCount, hostCount }) {
  return renderCard(
    'Storage',
    renderHint(hostCount > 0 ? `The pool aims at ${formatCopies(copyCount)} on ${formatCount(hostCount, 'host')}.` : 'No host takes this project.'),
    renderActions(
      isAdministrator && createButton('Change copies', () => showCopiesDialog(project)),
      mode !== 'none' && createButton('Remove from this device', () => showDropDialog(project), { 'aria-label': `Remove ${project} from this device` }),
    ),
  );
}

export function renderProjectSettings({ project = '' }) {
  const loadSettings = async (signal) => {
    const [access, { devices }] = await Promise.all([getJson(buildUrl('access', project), signal), getJson('/v1/devices', signal)]);
    const { mode, copies: copyCount = 0, host_count: hostCount = 0 } = findProject(project) ?? {};
    const memberNames = [...new Set(devices.filter((device) => !device.revoked).map((device) => device.member))];
    return { access, memberNames, mode, copyCount, hostCount, isAdministrator: devices.some((device) => device.self && device.admin && !device.revoked) };
  };
  return [renderHeading(`Settings of ${project}`), createRegion({ intervalMs: 3000, load: loadSettings, render: (settings) => html.div({ class: 'stack' }, renderMembers(settings), renderStorage(settings)) })];
}
