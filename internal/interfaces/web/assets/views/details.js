// The panel with one entry's preview, commands, tags, copies and history.

import { commitChange, createButton, createIconButton, runAction } from '../actions.js';
import { findEntry, getJson, sendJson } from '../api.js';
import { renderActions, renderHint, renderNotice } from '../components.js';
import { html } from '../dom.js';
import { containsPath, formatSize, formatTime, getBaseName, getParentPath, getProjectName } from '../format.js';
import { renderIcon } from '../icons.js';
import { createRegion } from '../region.js';
import { formatRoute } from '../router.js';
import { findProject } from '../state.js';
import { renderCopies } from './copies.js';
import { downloadEntries, pinEntries, showDeleteDialog, showMoveDialog, showRenameDialog, updateTag } from './edit.js';
import { renderMissingFiles, renderRouteLink, renderTagLink } from './entries.js';
import { showEvictDialog } from './freeing.js';
import { renderHistory } from './history.js';
import { renderLock } from './lock.js';
import { renderPreview } from './preview.js';
import { renderPathVerdict } from './verdict.js';

const renderSection = (title, content) => html.section({ class: 'stack' }, html.h3(title), content);
const renderConflictsLink = (label) => html.a({ class: 'link', href: formatRoute('conflicts') }, label);

function renderMetadata(entry) {
  const renderTag = (tag) => html.li(renderTagLink(tag), createIconButton('close', `Remove tag ${tag}`, () => updateTag([entry], tag, false)));
  const renderAttributes = ({ attributes, attribute_conflicts: conflicts }) =>
    Object.entries(attributes).map(([name, value]) => [html.dt({ class: 'muted' }, name), html.dd(value, conflicts?.[name] && [' · ', renderConflictsLink('In conflict')])]);
  const input = html.input({ name: 'tag', class: 'grow', required: true, placeholder: 'New tag', 'aria-label': 'New tag', autocomplete: 'off' });
  const button = html.button('Add tag');
  const addTag = (event) => {
    event.preventDefault();
    runAction(button, async () => {
      await updateTag([entry], input.value.trim(), true);
      input.value = '';
    });
  };
  return [
    createRegion({
      isQuiet: true,
      load: (signal) => findEntry(entry.path, signal),
      render: (latest) => latest && [html.ul({ class: 'tags' }, latest.tags.map(renderTag)), html.dl(renderAttributes(latest))],
    }),
    html.form({ class: 'row', onsubmit: addTag }, input, button),
  ];
}

/** pins are those at or above entry. A pin of an ancestor, or of a synced folder, cannot be removed here. */
function renderPinControl(entry, pins) {
  const unpinEntry = () =>
    commitChange(sendJson('POST', '/v1/unpin', { path: entry.path }), ({ pins: remaining }) =>
      remaining.some((pin) => containsPath(pin.path, entry.path)) ? [`“${entry.name}” stays pinned through a folder.`, 'info'] : `Unpinned “${entry.name}”.`,
    );
  const renderControl = (explanation, button) => html.div({ class: 'row' }, html.p({ class: 'muted grow' }, explanation), button);
  if (pins.some((pin) => pin.path === entry.path && !pin.folder)) return renderControl('Pinned: this device fetches and holds it, with later changes.', createButton('Unpin', unpinEntry, { icon: 'pin' }));
  if (pins.length > 0) return renderHint(`Pinned through the ${pins[0].folder ? 'synced ' : ''}folder “${getBaseName(pins[0].path)}”.`);
  return renderControl('Pin it to hold it on this device, with later changes.', createButton('Pin', () => pinEntries([entry]), { icon: 'pin' }));
}

function renderPinning(entry) {
  return createRegion({
    isQuiet: true,
    intervalMs: 3000,
    load: async (signal) => findProject(entry.path)?.mode === 'follow' && (await getJson('/v1/pins', signal)).pins.filter((pin) => containsPath(pin.path, entry.path)),
    render: (pins) => pins && renderSection('Offline use', [renderPinControl(entry, pins), pins.length > 0 && html.div(renderMissingFiles(entry))]),
  });
}

function renderEntry(entry) {
  const { path } = entry;
  return [
    entry.type !== 'directory' && renderPreview(entry),
    entry.claim && renderHint(entry.bundle && 'A bundle, which syncs as one version · ', `${formatSize(entry.size)} · modified ${formatTime(entry.mtime)}`),
    entry.conflict && renderNotice('warning', 'This version was saved at the same time as another. ', renderConflictsLink('Choose which to keep')),
    renderActions(
      createButton('Download', () => downloadEntries([entry]), { icon: 'download' }),
      getParentPath(path) && [
        createButton('Rename', () => showRenameDialog(entry), { icon: 'edit' }),
        createButton('Move', () => showMoveDialog([entry]), { icon: 'move' }),
        createIconButton('trash', 'Delete', () => showDeleteDialog([entry]), { class: 'icon-button outlined' }),
      ],
    ),
    entry.bundle_path
      ? renderHint('Its copies, tags and history are those of the bundle ', renderRouteLink({ item: `${getProjectName(path)}/${entry.bundle_path}` }, { class: 'link' }, getBaseName(entry.bundle_path)), '.')
      : [
          entry.claim && !entry.conflict && renderSection('Lock', renderLock(entry)),
          renderPinning(entry),
          renderSection('Copies', [renderPathVerdict(path), renderCopies(path), entry.complete && renderActions(createButton('Free space here', () => showEvictDialog(entry)))]),
          renderSection('Tags', renderMetadata(entry)),
          entry.claim && renderSection('History', renderHistory(path, entry)),
        ],
  ];
}

export function renderDetails(path) {
  // Without these fields, a new tag, pin or lock does not restart a video that is playing.
  const loadEntry = async (signal) => {
    const entry = await findEntry(path, signal);
    return entry && { ...entry, tags: undefined, attributes: undefined, attribute_conflicts: undefined, pinned: undefined, lock: undefined };
  };
  const renderAbsentEntry = () => [renderNotice('neutral', 'This item has been deleted or moved.'), renderSection('History', renderHistory(path))];
  return [
    html.div(
      { class: 'row' },
      html.h2({ class: 'grow' }, getBaseName(path)),
      renderRouteLink({ item: undefined }, { class: 'button icon-button', 'aria-label': 'Close details' }, renderIcon('close')),
    ),
    createRegion({ load: loadEntry, render: (entry) => (entry ? renderEntry(entry) : renderAbsentEntry()) }),
  ];
}
