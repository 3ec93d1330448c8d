// The commands on entries. Each names the version that the page has shown, and reports what the peer did.

import { commitChange, downloadUrl, explainStaleEntry, showDialog, showToast } from '../actions.js';
import { buildUrl, getJson, getPreconditions, isPathInUse, requireDirectory, sendJson } from '../api.js';
import { renderField, renderHint } from '../components.js';
import { html } from '../dom.js';
import { containsPath, formatCount, formatEntries, formatSize, getBaseName, getParentPath, getProjectName, getStemLength } from '../format.js';
import { describeError } from '../messages.js';
import { formatRoute, parseRoute } from '../router.js';
import { announceMutation } from '../state.js';
import { createDirectoryPicker } from './directory-picker.js';

function renderNameField(value, selectedLength = value.length) {
  const selectName = ({ target }) => target.value === value && target.setSelectionRange(0, selectedLength);
  return renderField('Name', html.input({ name: 'name', value, required: true, autocomplete: 'off', onfocus: selectName }));
}

function parseName(typedName) {
  const name = typedName.trim().normalize();
  if (name === '' || name.includes('/')) throw new Error('a name cannot be empty or contain “/”');
  return name;
}

const createNameInUseError = (path) => new Error(`“${getBaseName(path)}” already exists in “${getBaseName(getParentPath(path))}”`);

/** Updates the route after the entry at oldPath has moved to newPath, or has been deleted if that is undefined. */
function replaceRoutePath(oldPath, newPath) {
  const { view, options } = parseRoute();
  if (options.path === oldPath) location.replace(formatRoute(view, { ...options, path: newPath ?? getParentPath(oldPath), item: options.item && newPath }));
  else if (options.item === oldPath) location.replace(formatRoute(view, { ...options, item: newPath }));
}

/** Omits the entries below another one, which a command on that one includes. */
const selectTopEntries = (entries) => entries.filter((entry) => !entries.some((other) => other !== entry && containsPath(other.path, entry.path)));

/**
 * Calls changeEntry for each of entries, and reports the outcome as verb, in the past tense, the entries and getComplement().
 * changeEntry may return a remark on a result that is not the expected one. If no entry succeeds, the first error is thrown.
 * It stops before the next entry once signal, which is optional, is aborted.
 */
async function changeEntries(entries, changeEntry, verb, { getComplement = () => '', signal } = {}) {
  const changed = [];
  const errors = [];
  const remarks = [];
  for (const entry of entries) {
    if (signal?.aborted) break;
    try {
      const remark = await changeEntry(entry);
      if (remark) remarks.push(remark);
      else changed.push(entry);
    } catch (error) {
      errors.push(error);
    }
  }
  await announceMutation();
  if (errors.length === entries.length) throw errors[0];
  const skippedCount = entries.length - changed.length - remarks.length - errors.length;
  const sentences = [
    changed.length > 0 && `${verb} ${formatEntries(changed)}${getComplement()}.`,
    remarks[0],
    remarks.length > 1 && `The same is true of ${formatCount(remarks.length - 1, 'other item')}.`,
    skippedCount > 0 && `Canceled before ${formatCount(skippedCount, 'item')}.`,
    errors.length > 0 && `${formatCount(errors.length, 'item')} failed: ${describeError(errors[0])}`,
  ];
  const tone = remarks.length + skippedCount > 0 ? 'warning' : 'success';
  showToast(sentences.filter(Boolean).join(' '), errors.length > 0 ? 'danger' : tone);
}

export function showCreateDirectoryDialog(directory) {
  const createDirectory = async (path) => {
    await requireDirectory(directory);
    if (await isPathInUse(path)) throw createNameInUseError(path);
    return sendJson('PUT', buildUrl('directories', path));
  };
  showDialog({
    title: 'New folder',
    content: renderNameField(''),
    submitLabel: 'Create',
    submit: ({ name }) => commitChange(createDirectory(`${directory}/${parseName(name)}`), ({ claim }) => (claim ? 'Folder created.' : ['That folder already exists.', 'info'])),
  });
}

/** Moves entry without replacing anything. A conflict copy that is moved to its own path becomes a file of that name. */
async function moveEntry(entry, destination) {
  if (destination !== entry.path && (await isPathInUse(destination))) throw createNameInUseError(destination);
  await sendJson('POST', '/v1/move', { source: entry.path, destination, exclusive: true, ...getPreconditions(entry) }).catch(explainStaleEntry(entry));
  replaceRoutePath(entry.path, destination);
}

export function showRenameDialog(entry, { title = 'Rename', hint } = {}) {
  const renameEntry = async (name) => {
    if (name === entry.name && !entry.conflict) return;
    await commitChange(moveEntry(entry, `${getParentPath(entry.path)}/${name}`), () => (entry.conflict ? `Kept this version as “${name}”.` : `Renamed to “${name}”.`));
  };
  showDialog({
    title,
    content: [renderNameField(entry.name, entry.claim ? getStemLength(entry.name) : entry.name.length), hint && renderHint(hint)],
    submitLabel: title,
    submit: ({ name }) => renameEntry(parseName(name)),
  });
}

export function showMoveDialog(selectedEntries) {
  const entries = selectTopEntries(selectedEntries);
  const picker = createDirectoryPicker(getParentPath(entries[0].path), (path) => entries.some((entry) => entry.path === path));
  const moveEntries = ({ subdirectory }, signal) => {
    if (!picker.getPath()) throw new Error('choose a project first');
    const directory = subdirectory.trim() ? `${picker.getPath()}/${parseName(subdirectory)}` : picker.getPath();
    const parentPath = picker.getPath();
    const moveIntoDirectory = async (entry) => {
      if (getParentPath(entry.path) === directory) throw new Error(`“${entry.name}” is already in this folder`);
      await requireDirectory(parentPath);
      return moveEntry(entry, `${directory}/${entry.name}`);
    };
    return changeEntries(entries, moveIntoDirectory, 'Moved', { getComplement: () => ` to “${directory}”`, signal });
  };
  showDialog({
    title: `Move ${formatEntries(entries)}`,
    content: [picker.element, renderField('Into a new folder there (optional)', html.input({ name: 'subdirectory', autocomplete: 'off' }))],
    submitLabel: 'Move here',
    submit: moveEntries,
  });
}

/** A directory has no version, so the fingerprint of its descendants, or the version of its bundle, is its precondition. */
async function loadDeletePreconditions(entry) {
  if (entry.claim) return getPreconditions(entry);
  if (entry.bundle_path) return { base: (await requireDirectory(`${getProjectName(entry.path)}/${entry.bundle_path}`)).claim };
  const { fingerprint } = await getJson(buildUrl('subtrees', entry.path)).catch(explainStaleEntry(entry));
  return { ...getPreconditions(entry), fingerprint };
}

async function deleteEntry(entry, preconditions) {
  const url = buildUrl('files', entry.path, { recursive: entry.type === 'directory', ...preconditions });
  const { entry: remaining } = await sendJson('DELETE', url).catch(explainStaleEntry(entry));
  // The response has no entry for a member of a bundle.
  if (remaining || (entry.bundle_path && (await isPathInUse(entry.path)))) return `“${entry.name}” is still there, because it has another version than the one that you deleted.`;
  replaceRoutePath(entry.path, undefined);
}

export async function showDeleteDialog(selectedEntries) {
  // The peer refuses to delete a log or a journal before its database.
  const hasSidecarName = (entry) => Number(/-(wal|journal)$/.test(entry.name));
  const entries = selectTopEntries(selectedEntries).sort((a, b) => hasSidecarName(a) - hasSidecarName(b));
  const preconditions = new Map();
  for (const entry of entries) preconditions.set(entry, await loadDeletePreconditions(entry));
  const contents = entries.some((entry) => entry.type === 'directory') ? ', with everything inside,' : '';
  showDialog({
    title: `Delete ${formatEntries(entries)}?`,
    content: html.p(`This deletes ${entries.length === 1 ? 'it' : 'them'}${contents} for every member. “Deleted files” can restore ${entries.length === 1 ? 'it' : 'them'}.`),
    submitLabel: 'Delete',
    isDestructive: true,
    submit: (_, signal) => changeEntries(entries, (entry) => deleteEntry(entry, preconditions.get(entry)), 'Deleted', { signal }),
  });
}

/** Tags belong to an entry, not to one of its versions, so only its permanode is a precondition. */
export function updateTag(entries, tag, isAdded, signal) {
  const updateEntry = async (entry) => {
    // The peer writes a claim even for the removal of an absent tag.
    if (!isAdded && entry.tags?.includes(tag.normalize()) === false) return `“${entry.name}” does not have the tag “${tag}”.`;
    const update = { [isAdded ? 'add_tags' : 'remove_tags']: [tag], permanode: entry.permanode };
    const { claim } = await sendJson('PATCH', buildUrl('entries', entry.path), update).catch(explainStaleEntry(entry));
    if (!claim) return `“${entry.name}” already has the tag “${tag}”.`;
  };
  return changeEntries(entries, updateEntry, isAdded ? `Added the tag “${tag}” to` : `Removed the tag “${tag}” from`, { signal });
}

export function showTagDialog(entries) {
  showDialog({
    title: `Tag ${formatEntries(entries)}`,
    content: renderField('Tag', html.input({ name: 'tag', required: true, autocomplete: 'off' })),
    alternatives: [{ label: 'Remove tag', submit: ({ tag }, signal) => updateTag(entries, tag.trim(), false, signal) }],
    submitLabel: 'Add tag',
    submit: ({ tag }, signal) => updateTag(entries, tag.trim(), true, signal),
  });
}

export function pinEntries(selectedEntries) {
  const entries = selectTopEntries(selectedEntries);
  let missingBytes = 0;
  const pinEntry = async (entry) => {
    missingBytes += (await sendJson('POST', '/v1/pin', { path: entry.path })).missing_bytes;
  };
  return changeEntries(entries, pinEntry, 'Pinned', { getComplement: () => (missingBytes > 0 ? `; ${formatSize(missingBytes)} must still arrive for offline use` : '') });
}

/** Downloads one file or bundle as the version that entry describes, and anything else as one tar file for each project. */
export async function downloadEntries(selectedEntries) {
  for (const entries of Map.groupBy(selectTopEntries(selectedEntries), (entry) => getProjectName(entry.path)).values()) {
    const [first] = entries;
    if (entries.length === 1 && first.claim) {
      const url = first.bundle ? buildUrl('trees', first.path, { version: first.version }) : buildUrl('files', first.path, { version: first.version, sidecars: 'apply' });
      await downloadUrl(url, first.bundle ? `${first.name}.tar` : first.name);
      continue;
    }
    let directory = first.path;
    while (!entries.every((entry) => containsPath(directory, entry.path))) directory = getParentPath(directory);
    await downloadUrl(buildUrl('trees', directory, { include: entries.map((entry) => entry.path.slice(directory.length + 1)) }), `${getBaseName(directory)}.tar`);
  }
}
