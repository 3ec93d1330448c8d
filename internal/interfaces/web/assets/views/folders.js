// Lists, adds and removes the synced folders of this computer, and answers what they hold back.

import { commitChange, createButton, showDialog } from '../actions.js';
import { getJson, sendJson } from '../api.js';
import { renderActions, renderBadge, renderEmptyState, renderField, renderHeading, renderHint, renderListItem, renderNotice, renderSelect } from '../components.js';
import { html } from '../dom.js';
import { formatCount, formatSize, formatTime, getBaseName, getProjectName } from '../format.js';
import { formatSentence } from '../messages.js';
import { createRegion } from '../region.js';
import { formatRoute } from '../router.js';
import { state } from '../state.js';
import { createLocalPicker } from './directory-picker.js';
import { renderDrive } from './drive.js';

const maxListedProblems = 10;
const folderStates = { synced: ['success', 'Up to date'], syncing: ['info', 'Syncing'], blocked: ['warning', 'Needs attention'], paused: ['danger', 'Paused'] };

function describeAddition({ local, remote, storage }) {
  const heldPart = storage?.keeps_project ? `the whole project, ${formatSize(storage.project_bytes)}` : storage && `only that folder, ${formatSize(storage.directory_bytes)}`;
  return `“${local}” now syncs with “${remote}”.${heldPart ? ` This device also stores ${heldPart}.` : ''}`;
}

/** remotePath is optional. */
export function showAddFolderDialog(remotePath = '') {
  const names = state.projects.filter((project) => project.role !== 'none').map((project) => project.name);
  if (names.length === 0) throw new Error('there is no project to sync yet: create one first');
  const picker = createLocalPicker('Folder on this computer', getBaseName(remotePath) || names[0]);
  showDialog({
    title: 'Sync a folder',
    content: [
      renderField('Project', renderSelect('project', Object.fromEntries(names.map((name) => [name, name])), getProjectName(remotePath))),
      renderField('Folder in the project (optional)', html.input({ name: 'path', value: remotePath.split('/').slice(1).join('/'), autocomplete: 'off' })),
      picker.element,
      renderHint('Either folder is created if it does not exist. What is already in it is shared with everybody who has the project.'),
    ],
    submitLabel: 'Sync',
    submit: ({ project, path }) => commitChange(sendJson('POST', '/v1/folders', { remote: `${project}/${path.trim()}`, local: picker.getPath() }), describeAddition),
  });
}

function showRemoveDialog({ local }) {
  showDialog({
    title: `Stop syncing “${local}”?`,
    content: html.p('Its files stay on this computer and in the project. Changes that have not been sent stay only here.'),
    submitLabel: 'Stop syncing',
    isDestructive: true,
    submit: () => commitChange(sendJson('POST', '/v1/folders/remove', { local }), () => `“${local}” no longer syncs.`),
  });
}

function showHeldChangesDialog({ local, reason }) {
  const confirmFolder = (restore) => commitChange(sendJson('POST', '/v1/folders/confirm', { local, restore }), () => (restore ? 'The files are written again.' : 'The changes are sent.'));
  showDialog({
    title: `Were the changes in “${local}” intended?`,
    content: html.p(formatSentence(reason)),
    alternatives: [{ label: 'No, restore the files', submit: () => confirmFolder(true) }],
    submitLabel: 'Yes, send them',
    isDestructive: true,
    submit: () => confirmFolder(false),
  });
}

const renderStaleSave = (save) =>
  renderNotice('warning', `A save of ${formatTime(save.time)} may have removed changes by ${save.members.join(', ')} from `, html.a({ href: formatRoute('folders', { item: save.path }) }, save.path), '.');

function renderFolder(folder) {
  const { local, remote, reason, problems, problem_count: problemCount } = folder;
  const [tone, label] = folderStates[folder.state];
  const rescanFolder = () => commitChange(sendJson('POST', '/v1/folders/rescan', { local }), () => `Checked “${local}”.`);
  return html.li(
    { class: 'card stack' },
    html.div({ class: 'row' }, html.h2({ class: 'grow' }, local), renderBadge(tone, label)),
    renderHint('Syncs with ', html.a({ class: 'link', href: formatRoute('files', { path: remote }) }, remote)),
    reason && renderNotice(tone, formatSentence(reason)),
    folder.watch_warning && renderNotice('info', formatSentence(folder.watch_warning)),
    folder.stale_saves?.map(renderStaleSave),
    html.ul({ class: 'list' }, problems.slice(0, maxListedProblems).map((problem) => renderListItem(problem.path, formatSentence(problem.reason)))),
    problemCount > maxListedProblems && renderHint(`And ${formatCount(problemCount - maxListedProblems, 'more item')}.`),
    renderActions(
      folder.held_delete_count > 0 && createButton('Review the changes', () => showHeldChangesDialog(folder), { class: 'primary', 'data-key': `review ${local}` }),
      createButton('Check now', rescanFolder, { 'aria-label': `Check ${local} now` }),
      createButton('Stop syncing', () => showRemoveDialog(folder), { 'aria-label': `Stop syncing ${local}` }),
    ),
  );
}

export function renderFolders() {
  return [
    renderHeading('Folders and drive', 'A synced folder mirrors a project on this computer, in both directions.', createButton('Sync a folder', () => showAddFolderDialog(), { icon: 'plus', class: 'primary' })),
    createRegion({
      unknownText: 'The folders do not sync while pmesh is not answering.',
      load: async (signal) => (await getJson('/v1/folders', signal)).folders,
      render: (folders) =>
        folders.length > 0 ? html.ul({ class: 'stack' }, folders.map(renderFolder)) : renderEmptyState('directory', 'No synced folders', 'Sync a folder to work on a project with your own programs.'),
    }),
    renderDrive(),
  ];
}
