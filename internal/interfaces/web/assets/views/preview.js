// Shows a version of a file in an img, video or audio element, or as text. None of these runs script from the file.

import { commitChange, createButton, downloadUrl } from '../actions.js';
import { buildUrl, sendJson, sendRequest, signUrl } from '../api.js';
import { renderActions, renderError, renderHint, renderNotice } from '../components.js';
import { html, replaceContent } from '../dom.js';
import { formatSize } from '../format.js';
import { renderIcon } from '../icons.js';
import { getEntryKind, getMediaType } from '../media.js';
import { describeAvailability } from '../messages.js';
import { announceMutation } from '../state.js';

const maxTextBytes = 64_000;
const encodingsByMark = { '255,254': 'utf-16le', '254,255': 'utf-16be' };

const renderPlaceholder = (kind, explanation) => html.div({ class: 'empty' }, renderIcon(kind), renderHint(explanation));
// With version, all ranges of a video come from the same content, even if the file is replaced meanwhile.
const buildVersionUrl = (entry, options) => buildUrl('files', entry.path, { version: entry.version, sidecars: 'ignore', ...options });

/** Stops waiting when the route changes, which frees the browser's connection. The peer continues the transfer. */
async function fetchFile(path) {
  const controller = new AbortController();
  addEventListener('hashchange', () => controller.abort(), { once: true });
  // This request is never aborted, because the peer might not have recorded it yet.
  await sendJson('POST', '/v1/fetch?background=true', { path });
  announceMutation();
  return sendJson('POST', '/v1/fetch', { path }, controller.signal);
}

function renderImage(attributes) {
  const image = html.img({ ...attributes, draggable: 'false' });
  const toggleFullScreen = () => (document.fullscreenElement ? document.exitFullscreen() : image.requestFullscreen());
  return createButton(image, toggleFullScreen, { title: 'Show full screen' });
}

function renderIncomplete(entry) {
  const { tone, explanation } = describeAvailability(entry);
  const isAwaited = !['elsewhere', 'evicted'].includes(entry.availability);
  return renderNotice(
    tone,
    html.p(explanation),
    renderActions(
      createButton('Fetch now', () => commitChange(fetchFile(entry.path), () => `“${entry.name}” is on this device.`)),
      isAwaited && createButton('Download last complete version', () => downloadUrl(buildUrl('files', entry.path, { previous: true, sidecars: 'apply' }), entry.name)),
    ),
  );
}

/** Returns up to maxBytes of a version, decoded as UTF-16 if it starts with that byte order mark and else as UTF-8. */
async function readText(entry, maxBytes) {
  const response = await sendRequest(buildVersionUrl(entry), { headers: entry.size > maxBytes ? { Range: `bytes=0-${maxBytes - 1}` } : {} });
  const bytes = new Uint8Array(await response.arrayBuffer());
  return new TextDecoder(encodingsByMark[bytes.subarray(0, 2).join()]).decode(bytes);
}

/** A browser plays the sound of a clip whose video codec it lacks, and reports no error. */
function explainMissingPicture({ target }) {
  if (target.videoWidth > 0) return;
  target.classList.add('sound-only');
  target.before(renderPlaceholder('video', 'The browser cannot show the picture of this clip, only play its sound. Download it to watch it in another program.'));
}

async function loadPreview(entry) {
  const kind = getEntryKind(entry);
  if (kind === 'file' || kind === 'directory') return renderPlaceholder(kind, 'There is no preview for this kind of file.');
  if (kind === 'text') {
    return html.pre({ tabindex: 0 }, await readText(entry, maxTextBytes), entry.size > maxTextBytes && `\n\n[Only the first ${formatSize(maxTextBytes)} are shown.]`);
  }
  // A media element would report absent content as a format that it cannot show.
  if (!entry.complete) await (await sendRequest(buildVersionUrl(entry))).body.cancel();
  const src = await signUrl(buildVersionUrl(entry, { media_type: getMediaType(entry.name) }));
  const onerror = ({ target }) => target.closest('.preview')?.replaceChildren(renderPlaceholder(kind, 'The browser cannot show this file. Download it to open it in another program.'));
  if (kind === 'image') return renderImage({ src, onerror, alt: `Preview of ${entry.name}` });
  const media = html[kind]({ src, onerror, controls: true, preload: 'metadata', 'aria-label': entry.name });
  if (kind === 'video') media.addEventListener('loadedmetadata', explainMissingPicture, { once: true });
  return media;
}

/** Shows the version entry.version of entry.path, and fetches it if necessary. */
export function renderVersionPreview(entry) {
  const container = html.div({ class: 'preview' }, html.p({ class: 'loading muted' }, 'Loading…'));
  loadPreview(entry).catch(renderError).then((content) => replaceContent(container, content));
  return container;
}

/** Shows a listed entry, and fetches it only on request. */
export const renderPreview = (entry) => (entry.complete ? renderVersionPreview(entry) : renderIncomplete(entry));
