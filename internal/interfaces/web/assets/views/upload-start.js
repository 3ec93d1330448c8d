// Takes files from drops and file pickers, asks what to do about names that are in use, and declares the upload.

import { createButton, showDialog, showToast } from '../actions.js';
import { buildUrl, findEntry, isPathInUse, sendJson } from '../api.js';
import { renderHint, renderListItem } from '../components.js';
import { html } from '../dom.js';
import { formatCount, getStemLength } from '../format.js';
import { describeError } from '../messages.js';
import { splitSecretItems } from '../peer-directory.js';
import { parseRoute } from '../router.js';
import { announceMutation } from '../state.js';
import { uploadQueue } from '../upload-queue.js';

const maxListedPaths = 5;

const getTopName = (item) => item.path.split('/')[0];

export function renderPathList(items) {
  const remainingCount = items.length - maxListedPaths;
  return html.ul({ class: 'list' }, items.slice(0, maxListedPaths).map(({ path }) => renderListItem(path)), remainingCount > 0 && renderListItem(`and ${remainingCount.toLocaleString()} more`));
}

function describeSource(items) {
  const names = [...new Set(items.map(getTopName))];
  return names.length === 1 ? names[0] : `${names[0].slice(0, 200)} and ${names.length - 1} more`;
}

/** Keeps the verdict of the colliding names unsafe, because it describes another original. Returns the record's id. */
async function declarePlaceholder(directory, items, collisions) {
  const names = [...new Set(collisions.map(getTopName))];
  const { id } = await sendJson('POST', '/v1/uploads', { path: names.length === 1 ? `${directory}/${names[0]}` : directory, source: describeSource(items), placeholder: true });
  await announceMutation();
  return id;
}

/** Each of items is { path, file, replaces }, without file for an empty directory. */
function declareUpload(directory, items, isDryRun) {
  return sendJson('POST', '/v1/uploads', {
    path: directory,
    source: describeSource(items),
    files: items.filter((item) => item.file).map(({ path, file, replaces }) => ({ path, size: file.size, mtime: new Date(file.lastModified), replaces })),
    directories: items.filter((item) => !item.file).map((item) => item.path),
    dry_run: isDryRun,
  });
}

/** repeatedId is an unfinished upload of the same files. Its record and the placeholder are deleted only once the new record exists. */
async function startUpload(directory, items, { placeholderId, repeatedId } = {}) {
  const { id } = await declareUpload(directory, items, false);
  const files = items.filter((item) => item.file).map(({ path, file }) => ({ path, file }));
  uploadQueue.removeUpload(repeatedId);
  if (files.length === 0) showToast(`Created ${formatCount(items.length, 'empty folder')}. There were no files to upload.`, 'info');
  else uploadQueue.addUpload({ id, fileCount: files.length, byteCount: files.reduce((sum, { file }) => sum + file.size, 0) }, files);
  // If this fails, the old record only keeps the verdict of the directory unsafe.
  for (const oldId of [repeatedId, placeholderId].filter(Boolean)) await sendJson('DELETE', buildUrl('uploads', oldId)).catch(() => {});
  await announceMutation();
}

/** Gives each top-level name that has a collision the same unused suffix, such as " (2)", so that sidecar files still match. */
async function renameItems(directory, items, collisions) {
  const collidingNames = new Set(collisions.map(getTopName));
  const topNames = new Set(items.map(getTopName));
  for (let number = 2; ; number++) {
    const renameItem = (item) => {
      const name = getTopName(item);
      const stemLength = name === item.path && item.file ? getStemLength(name) : name.length;
      return collidingNames.has(name) ? { ...item, path: `${name.slice(0, stemLength)} (${number})${item.path.slice(stemLength)}`, isRenamed: true } : item;
    };
    const renamed = items.map(renameItem);
    const changed = renamed.filter((item) => item.isRenamed);
    if (changed.some((item) => topNames.has(getTopName(item))) || (await declareUpload(directory, changed, true)).collisions.length > 0) continue;
    const newDirectories = [...new Set(changed.filter((item) => item.path.includes('/')).map(getTopName))];
    if (!(await Promise.all(newDirectories.map((name) => isPathInUse(`${directory}/${name}`)))).includes(true)) return renamed;
  }
}

async function showCollisionDialog(directory, items, { collisions, unfinished_id: unfinishedId }) {
  const placeholderId = await declarePlaceholder(directory, items, collisions);
  const refs = new Map(collisions.map(({ path, ref }) => [path, ref]));
  const hasContent = collisions.some((collision) => collision.ref);
  const replaceFiles = () => startUpload(directory, items.map((item) => ({ ...item, replaces: refs.get(item.path) })), { placeholderId });
  showDialog({
    title: `${formatCount(collisions.length, 'name is', 'names are')} already in use`,
    content: [
      renderPathList(collisions),
      collisions.some((collision) => !collision.type) && html.p('An upload that has not finished is going to use some of these names.'),
      unfinishedId && html.p('If this is the same card again, continue that upload. Files that differ are then not replaced.'),
      renderHint('If this is a different card, keep both: it gets a new name.', hasContent && !unfinishedId && ' Replaced files keep their earlier versions in the history.'),
    ],
    alternatives: [
      unfinishedId ? { label: 'Continue upload', submit: () => startUpload(directory, items, { placeholderId, repeatedId: unfinishedId }) } : { label: hasContent ? 'Replace' : 'Upload anyway', submit: replaceFiles },
    ],
    submitLabel: 'Keep both',
    submit: async () => startUpload(directory, await renameItems(directory, items, collisions), { placeholderId }),
  });
}

function showPeerDirectoryDialog(directory, secretItems, otherItems) {
  showDialog({
    title: `${formatCount(secretItems.length, 'item is', 'items are')} left out`,
    content: [renderPathList(secretItems), renderHint('The folders and files with the secret keys of a pmesh peer are never uploaded. "Safe to erase" will not cover them.')],
    submitLabel: 'Upload the rest',
    submit: () => uploadItems(directory, otherItems),
  });
}

/** Uploads items, whose paths are relative to directory, after asking if a name is in use. */
async function uploadItems(directory, chosenItems) {
  // The verdict of the previous upload must not appear to describe this selection.
  uploadQueue.clearFinishedUploads();
  if (chosenItems.length === 0) throw new Error('the selection has no files');
  const { secretItems, otherItems } = await splitSecretItems(chosenItems);
  if (otherItems.length === 0) throw new Error('the selection holds secret keys of a pmesh peer');
  if (secretItems.length > 0) return showPeerDirectoryDialog(directory, secretItems, otherItems);
  const destination = await findEntry(directory).catch((error) => error.code === 'catching_up' || Promise.reject(error));
  if (!destination) throw new Error('this folder no longer exists');
  if (destination.bundle || destination.bundle_path) throw new Error('this folder is part of a bundle, which is only valid as a whole; change it in a synced folder');
  const items = chosenItems.map((item) => ({ ...item, path: item.path.normalize() }));
  const result = await declareUpload(directory, items, true);
  if (result.collisions.length === 0) await startUpload(directory, items);
  else await showCollisionDialog(directory, items, result);
}

const reportFailure = (error) => showToast(`Nothing was uploaded. ${describeError(error)}`, 'danger');

export function createUploadButtons(directory) {
  const handleSelection = ({ target }) => {
    const items = [...target.files].map((file) => ({ path: file.webkitRelativePath || file.name, file }));
    target.value = '';
    uploadItems(directory, items).catch(reportFailure);
  };
  const filePicker = html.input({ type: 'file', multiple: true, hidden: true, onchange: handleSelection });
  const directoryPicker = html.input({ type: 'file', webkitdirectory: true, hidden: true, onchange: handleSelection });
  return [
    createButton('Upload folder', () => directoryPicker.click()),
    createButton('Upload files', () => filePicker.click(), { icon: 'upload', class: 'primary' }),
    filePicker,
    directoryPicker,
  ];
}

/** Appends the items at and below a FileSystemEntry. Only an empty directory needs an item of its own. */
async function collectItems(entry, path, items) {
  if (entry.isFile) {
    items.push({ path, file: await new Promise((resolve, reject) => entry.file(resolve, reject)) });
    return;
  }
  const reader = entry.createReader();
  const readChildren = () => new Promise((resolve, reject) => reader.readEntries(resolve, reject));
  let children = await readChildren();
  if (children.length === 0) items.push({ path });
  // Chromium returns at most 100 children for each call.
  for (; children.length > 0; children = await readChildren()) {
    for (const child of children) await collectItems(child, `${path}/${child.name}`, items);
  }
}

function getDropDirectory() {
  const { view, options } = parseRoute();
  return view === 'files' && !options.deleted && options.path;
}

async function uploadDrop(dataTransfer) {
  const directory = getDropDirectory();
  if (!directory) throw new Error('open a folder first, then drop the files there');
  // dataTransfer is readable only until the first await.
  const entries = [...dataTransfer.items].filter((item) => item.kind === 'file').map((item) => item.webkitGetAsEntry() ?? item.getAsFile());
  const items = [];
  for (const entry of entries) {
    if (entry instanceof File) items.push({ path: entry.name, file: entry });
    else await collectItems(entry, entry.name, items);
  }
  await uploadItems(directory, items);
}

export function installDropHandler() {
  let dragTarget;
  const handleDrag = (event) => {
    if (!event.dataTransfer.types.includes('Files')) return;
    // A drop can follow a dragenter directly, and is discarded unless that was canceled too.
    event.preventDefault();
    const isInside = event.type === 'dragenter' || event.type === 'dragover';
    if (isInside) dragTarget = event.target;
    // The dragleave of one element follows the dragenter of the next.
    if (event.type === 'dragleave' && event.target !== dragTarget) return;
    document.body.classList.toggle('dragging', isInside && Boolean(getDropDirectory()));
    if (event.type === 'drop') uploadDrop(event.dataTransfer).catch(reportFailure);
  };
  for (const type of ['dragenter', 'dragover', 'dragleave', 'drop']) addEventListener(type, handleDrag);
}
