// Lists, adds and removes the further disks of this device.

import { commitChange, createButton, showDialog } from '../actions.js';
import { getJson, sendJson } from '../api.js';
import { renderActions, renderBadge, renderCard, renderHint, renderListItem } from '../components.js';
import { html } from '../dom.js';
import { formatSize } from '../format.js';
import { formatSentence } from '../messages.js';
import { createRegion } from '../region.js';
import { createLocalPicker } from './directory-picker.js';

const diskStates = { online: ['success', 'In use'], failing: ['warning', 'Failing'], offline: ['danger', 'Offline'], removing: ['info', 'Being emptied'] };

function showAddDialog() {
  const picker = createLocalPicker('Folder on the disk');
  showDialog({
    title: 'Add a disk',
    content: [picker.element, renderHint('New footage is stored there. Leave the disk connected.')],
    submitLabel: 'Add',
    submit: () => commitChange(sendJson('POST', '/v1/disks', { path: picker.getPath() }), (disk) => `Added “${disk.path}”.`),
  });
}

function showRemoveDialog({ id, path, state }) {
  const lost = state === 'offline';
  const describeRemoval = (disk) => (disk.state === 'removed' ? `Removed “${path}”.` : ['Its files are moving. Leave it connected until it is no longer listed.', 'info']);
  showDialog({
    title: lost ? `Give up “${path}”?` : `Empty and remove “${path}”?`,
    content: html.p(lost ? 'Its files are fetched again from the other devices. Any that only this disk has stay unavailable.' : 'Its files move to the other disks of this device.'),
    submitLabel: lost ? 'Give it up' : 'Empty the disk',
    isDestructive: true,
    submit: () => commitChange(sendJson('POST', '/v1/disks/remove', { path: id, lost }), describeRemoval),
  });
}

function renderDisk(disk) {
  const detail = disk.problem ? formatSentence(disk.problem) : `${disk.storedSize} stored · ${disk.freeSize} free`;
  const button = disk.state !== 'removing' && createButton('Remove', () => showRemoveDialog(disk), { 'aria-label': `Remove ${disk.path}` });
  return renderListItem(disk.path, detail, renderBadge(...diskStates[disk.state]), button);
}

export function renderDisks() {
  const describeDisk = ({ id, path, state, problem, ...disk }) => ({ id, path, state, problem, storedSize: formatSize(disk.stored_bytes), freeSize: formatSize(disk.free_bytes) });
  return createRegion({
    isQuiet: true,
    intervalMs: 2000,
    load: async (signal) => (await getJson('/v1/disks', signal)).disks.map(describeDisk),
    render: (disks) => renderCard('Further disks', html.ul({ class: 'list' }, disks.map(renderDisk)), renderActions(createButton('Add a disk', showAddDialog, { icon: 'plus' }))),
  });
}
