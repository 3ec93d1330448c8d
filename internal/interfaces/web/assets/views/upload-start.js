// Takes files from drops and file pickers, asks what to do about names that are in use, and declares the upload.

import { createButton, showDialog, showToast } from '../actions.js';
import { buildUrl, isPathInUse, requireDirectory, sendJson } from '../api.js';
import { renderHint, renderListItem } from '../components.js';
import { html } from '../dom.js';
import { formatCount, getStemLength } from '../format.js';
import { describeError } from '../messages.js';
import { splitSecretItems } from '../peer-directory.js';
import { forgetRefusal, recordRefusal } from '../refused-selections.js';
import { parseRoute } from '../router.js';
import { announceMutation } from '../state.js';
import { getModTime } from '../tar.js';
import { uploadQueue } from '../upload-queue.js';
import { omissionPrefix } from './verdict.js';

const maxListedPaths = 5;
const maxFallbackListingLength = 1000;

const getTopName = (item) => item.path.split('/')[0];
const listTopNames = (items) => [...new Set(items.map(getTopName))];
const describeFiles = (items) => items.filter((item) => item.file).map(({ path, file, replaces }) => ({ path, size: file.size, mtime: getModTime(file), replaces }));
// If this fails, the record only keeps the verdict of the directory unsafe.
const deleteRecord = (id) => sendJson('DELETE', buildUrl('uploads', id)).catch(() => {});

export function renderPathList(items) {
  const remainingCount = items.length - maxListedPaths;
  return html.ul({ class: 'list' }, items.slice(0, maxListedPaths).map(({ path }) => renderListItem(path)), remainingCount > 0 && renderListItem(`and ${remainingCount.toLocaleString()} more`));
}

function describeSource(items) {
  const names = listTopNames(items);
  return names.length === 1 ? names[0] : `${names[0].slice(0, 200)} and ${names.length - 1} more`;
}

/** Keeps the verdict of names unsafe while items are not declared, because it describes another original. Returns the record's id. */
async function declarePlaceholder(directory, items, names = listTopNames(items), source = describeSource(items)) {
  const sendPlaceholder = (path, listing) => sendJson('POST', '/v1/uploads', { path, source, placeholder: true, listing });
  const { id } = await sendPlaceholder(names.length === 1 ? `${directory}/${names[0]}` : directory, describeFiles(items)).catch((error) => {
    if (error.code !== 'invalid' && error.code !== 'too_large') throw error;
    // The peer refuses the name, an mtime or the length of the listing.
    return sendPlaceholder(directory, items.slice(0, maxFallbackListingLength).map(({ path, file }) => ({ path, size: file?.size })));
  });
  forgetRefusal(names);
  await announceMutation();
  return id;
}

/** Each of items is { path, file, replaces }, without file for an empty directory. */
function declareUpload(directory, items, isDryRun) {
  return sendJson('POST', '/v1/uploads', {
    path: directory,
    source: describeSource(items),
    files: describeFiles(items),
    directories: items.filter((item) => !item.file).map((item) => item.path),
    dry_run: isDryRun,
  });
}

/** repeatedId is an unfinished upload of the same files. Its record and the placeholder are deleted only once the new record exists. */
async function startUpload(directory, items, { placeholderId, repeatedId } = {}) {
  // The verdict stays unsafe until the member dismisses this placeholder.
  if (items.some((item) => item.mayHaveOmissions)) await declarePlaceholder(directory, items, listTopNames(items), `${omissionPrefix} ${describeSource(items).slice(0, 200)}`);
  const { id } = await declareUpload(directory, items, false);
  const files = items.filter((item) => item.file).map(({ path, file }) => ({ path, file }));
  uploadQueue.removeUpload(repeatedId);
  if (files.length === 0) showToast(`Created ${formatCount(items.length, 'empty folder')}. There were no files to upload.`, 'info');
  else uploadQueue.addUpload({ id, fileCount: files.length, byteCount: files.reduce((sum, { file }) => sum + file.size, 0) }, files);
  for (const oldId of [repeatedId, placeholderId].filter(Boolean)) await deleteRecord(oldId);
  await announceMutation();
}

/** Returns the result of a dry run. A top-level directory that exists is a collision too, even if none of its files is. */
async function findCollisions(directory, items) {
  const { collisions, unfinished_id: unfinishedId } = await declareUpload(directory, items, true);
  const collidingNames = new Set(listTopNames(collisions));
  for (const name of listTopNames(items.filter((item) => item.path.includes('/')))) {
    if (!collidingNames.has(name) && (await isPathInUse(`${directory}/${name}`))) collisions.push({ path: name, type: 'directory' });
  }
  return { collisions, unfinishedId };
}

/** Gives each top-level name in the set names the same suffix, such as " (2)", so that sidecar files still match. */
function renameItems(items, names, number) {
  return items.map((item) => {
    const name = getTopName(item);
    const stemLength = name === item.path && item.file ? getStemLength(name) : name.length;
    return names.has(name) ? { ...item, path: `${name.slice(0, stemLength)} (${number})${item.path.slice(stemLength)}`, originalName: name } : item;
  });
}

/**
 * Returns as renamed the items with the first unused suffix on their colliding names. If an upload of the same files with
 * a lower suffix has not finished, unfinished is its { id, items }.
 */
async function searchSuffixes(directory, items, collisions) {
  const topNames = new Set(listTopNames(items));
  let unfinished;
  for (let number = 2; ; number++) {
    const renamed = renameItems(items, new Set(listTopNames(collisions)), number);
    const changed = renamed.filter((item) => item.originalName);
    if (changed.some((item) => topNames.has(getTopName(item)))) continue;
    const usedNames = new Set(listTopNames((await findCollisions(directory, changed)).collisions));
    if (usedNames.size === 0) return { renamed, unfinished };
    // That upload has renamed only the names that collided at its start.
    const candidates = renameItems(items, new Set(changed.filter((item) => usedNames.has(getTopName(item))).map((item) => item.originalName)), number);
    const { unfinished_id: id } = await declareUpload(directory, candidates, true);
    if (id) unfinished ??= { id, items: candidates };
  }
}

async function showCollisionDialog(directory, items, { collisions, unfinishedId }, placeholderId) {
  // A name may be too long for a suffix, which only "Keep both" needs to report.
  const ignoreInvalidName = (error) => (error.code === 'invalid' ? {} : Promise.reject(error));
  const unfinished = unfinishedId ? { id: unfinishedId, items } : (await searchSuffixes(directory, items, collisions).catch(ignoreInvalidName)).unfinished;
  const refs = new Map(collisions.map(({ path, ref }) => [path, ref]));
  const hasContent = collisions.some((collision) => collision.ref);
  const replaceFiles = () => startUpload(directory, items.map((item) => ({ ...item, replaces: refs.get(item.path) })), { placeholderId });
  showDialog({
    title: `${formatCount(collisions.length, 'name is', 'names are')} already in use`,
    content: [
      renderPathList(collisions),
      collisions.some((collision) => !collision.type) && html.p('An upload that has not finished is going to use some of these names.'),
      unfinished && html.p(`If this is the same card again, continue the upload to “${describeSource(unfinished.items)}”. Files that differ are then not replaced.`),
      renderHint('If this is a different card, keep both: it gets a new name.', hasContent && !unfinished && ' Replaced files keep their earlier versions in the history.'),
    ],
    alternatives: [
      unfinished
        ? { label: 'Continue upload', submit: () => startUpload(directory, unfinished.items, { placeholderId, repeatedId: unfinished.id }) }
        : { label: hasContent ? 'Replace' : 'Upload anyway', submit: replaceFiles },
    ],
    submitLabel: 'Keep both',
    submit: async () => startUpload(directory, (await searchSuffixes(directory, items, collisions)).renamed, { placeholderId }),
  });
}

function showPeerDirectoryDialog(secretItems, uploadOtherItems) {
  showDialog({
    title: `${formatCount(secretItems.length, 'item is', 'items are')} left out`,
    content: [renderPathList(secretItems), renderHint('The folders and files with the secret keys of a pmesh peer are never uploaded. "Safe to erase" will not cover them.')],
    submitLabel: 'Upload the rest',
    submit: uploadOtherItems,
  });
}

/** Uploads items, whose paths are relative to directory, after asking if a name is in use. */
async function uploadItems(directory, items, chosenItems, placeholderId) {
  const result = await findCollisions(directory, items);
  if (result.collisions.length === 0) return startUpload(directory, items, { placeholderId });
  // After Cancel, the verdicts of the directory's other names still describe their own originals.
  const narrowedId = await declarePlaceholder(directory, chosenItems, listTopNames(result.collisions));
  await deleteRecord(placeholderId);
  await showCollisionDialog(directory, items, result, narrowedId);
}

/** Declares a placeholder before any check of chosenItems, so that a refusal or Cancel leaves the verdict unsafe. */
async function uploadSelection(directory, chosenItems) {
  // The verdict of the previous upload must not appear to describe this selection.
  uploadQueue.clearFinishedUploads();
  recordRefusal(listTopNames(chosenItems).map((name) => name.normalize()));
  if (!directory) throw new Error('open a folder first, then drop the files there');
  if (chosenItems.length === 0) throw new Error('the selection has no files');
  const destination = await requireDirectory(directory);
  if (destination.bundle || destination.bundle_path) throw new Error('this folder is part of a bundle, which is only valid as a whole; change it in a synced folder');
  const items = chosenItems.map((item) => ({ ...item, path: item.path.normalize() }));
  const placeholderId = await declarePlaceholder(directory, items);
  const unreadable = items.find((item) => item.isUnreadable);
  if (unreadable) throw new Error(`the browser cannot read all of “${unreadable.path}”, where a name may not be valid Unicode; check it, or use “pmesh offload”`);
  const { secretItems, otherItems } = await splitSecretItems(items);
  if (otherItems.length === 0) throw new Error('the selection holds secret keys of a pmesh peer');
  const uploadOtherItems = () => uploadItems(directory, otherItems, items, placeholderId);
  return secretItems.length > 0 ? showPeerDirectoryDialog(secretItems, uploadOtherItems) : uploadOtherItems();
}

/** Chromium replaces each backslash of webkitRelativePath by a slash, but keeps those of the name. */
const getChosenPath = ({ webkitRelativePath, name }) => webkitRelativePath.slice(0, -name.length) + name;

/** Other systems allow names that are not valid UTF-8, which Chromium's directory picker omits without any sign. */
const hasUnicodeFileNames = () => /^(Mac|iP|Win)/.test(navigator.platform);

function reportFailure(error) {
  showToast(`Nothing was uploaded. ${describeError(error)}`, 'danger');
  return announceMutation();
}

export function createUploadButtons(directory) {
  const handleSelection = ({ target }) => {
    const items = [...target.files].map((file) => ({ path: getChosenPath(file), file, mayHaveOmissions: target.webkitdirectory && !hasUnicodeFileNames() }));
    target.value = '';
    uploadSelection(directory, items).catch(reportFailure);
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

/** Appends the items at and below a FileSystemEntry. Only an empty or unreadable directory needs an item of its own. */
const collectItems = (entry, path, items) => readEntry(entry, path, items).catch(() => items.push({ path, isUnreadable: true }));

async function readEntry(entry, path, items) {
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
    for (const child of children) {
      // Chromium lists a name that is not valid UTF-8 as an empty one, which resolves to the directory itself.
      if (!child.name || child.fullPath === entry.fullPath) items.push({ path, isUnreadable: true });
      else await collectItems(child, `${path}/${child.name}`, items);
    }
  }
}

function getDropDirectory() {
  const { view, options } = parseRoute();
  return view === 'files' && !options.deleted && options.path;
}

async function uploadDrop(dataTransfer) {
  const directory = getDropDirectory();
  // dataTransfer is readable only until the first await.
  const entries = [...dataTransfer.items].filter((item) => item.kind === 'file').map((item) => item.webkitGetAsEntry() ?? item.getAsFile());
  const items = [];
  for (const entry of entries) {
    if (entry instanceof File) items.push({ path: entry.name, file: entry });
    else await collectItems(entry, entry.name, items);
  }
  await uploadSelection(directory, items);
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
