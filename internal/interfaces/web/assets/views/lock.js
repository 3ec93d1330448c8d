// Shows the lock of a file, and takes and ends it.

import { commitChange, createButton, showDialog } from '../actions.js';
import { buildUrl, findEntry, sendJson } from '../api.js';
import { renderBadge, renderNotice } from '../components.js';
import { html } from '../dom.js';
import { formatTime } from '../format.js';
import { createRegion } from '../region.js';
import { state } from '../state.js';

const formatHolder = (lock) => `${lock.member} (${lock.device})`;

export const renderLockBadge = (lock) => (lock.own ? renderBadge('info', 'Locked by you') : renderBadge('warning', `Locked by ${lock.member}`));

function lockEntry(entry) {
  const unconfirmed = [`Locked “${entry.name}” here, but no other device has confirmed it. Somebody else may be editing it too.`, 'warning'];
  return commitChange(sendJson('PUT', buildUrl('locks', entry.path)), (lock) => (lock.confirmed ? `Locked “${entry.name}”.` : unconfirmed));
}

const unlockEntry = (entry, force) => commitChange(sendJson('DELETE', buildUrl('locks', entry.path, { force })), () => `Unlocked “${entry.name}”.`);

function showForceDialog(entry, lock) {
  showDialog({
    title: `End the lock of ${formatHolder(lock)}?`,
    content: html.p('They may still be editing this file. If both of you save it, one version becomes a conflict copy. The log shows that you ended the lock.'),
    submitLabel: 'End lock',
    isDestructive: true,
    submit: () => unlockEntry(entry, true),
  });
}

function renderControls(entry, lock) {
  const renderRow = (explanation, ...buttons) => html.div({ class: 'row' }, html.p({ class: 'muted grow' }, explanation), buttons);
  if (!lock) return renderRow('Lock it while you edit, so that other devices cannot replace it.', createButton('Lock', () => lockEntry(entry)));
  const since = `since ${formatTime(lock.time)}${lock.confirmed ? '' : ', unconfirmed'}`;
  if (lock.own) {
    const confirmButton = !lock.confirmed && createButton('Confirm lock', () => lockEntry(entry));
    return renderRow(`Locked by this device ${since}.`, confirmButton, createButton('Unlock', () => unlockEntry(entry, false)));
  }
  const hasLost = lock.losers?.some((loser) => loser.device_id === state.status.device_id);
  return [
    hasLost && renderNotice('warning', 'This device locked it at the same time and lost, so its saves become conflict copies.'),
    renderRow(`Locked by ${formatHolder(lock)} ${since}.`, createButton('End their lock', () => showForceDialog(entry, lock))),
  ];
}

export function renderLock(entry) {
  return createRegion({ isQuiet: true, load: (signal) => findEntry(entry.path, signal), render: (latest) => latest && renderControls(entry, latest.lock) });
}
