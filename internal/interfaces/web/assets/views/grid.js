// Shows entries as tiles, with a thumbnail for each clip, image and image sequence.

import { buildUrl, getJson } from '../api.js';
import { html, replaceContent } from '../dom.js';
import { formatCount, formatSize } from '../format.js';
import { renderIcon } from '../icons.js';
import { createLimiter } from '../limiter.js';
import { getEntryKind } from '../media.js';
import { formatDetailsRoute, formatRoute } from '../router.js';

const layoutKey = 'pmesh-layout';
const mediaPattern = /\.(aiff?|avi|bmp|dpx|dv|exr|flac|gif|jpe?g|m2ts|m4[av]|mkv|mov|mp[34g]|mts|mxf|png|psd|tiff?|wav|webm|webp|wmv)$/i;
// Cameras number their photos too, so JPEG files are never taken for frames.
const framePattern = /^(.*?)\d{3,}(\.(?:dpx|exr|png|tiff?))$/i;
const limitRequests = createLimiter(2);

export const isGridChosen = () => localStorage.getItem(layoutKey) === 'grid';
export const chooseGrid = (isChosen) => localStorage.setItem(layoutKey, isChosen ? 'grid' : 'list');

const getSequenceKey = (entry) => entry.type === 'file' && framePattern.exec(entry.path)?.slice(1).join('#');

function formatRunningTime(seconds) {
  const time = new Date(Math.round(seconds) * 1000).toISOString().slice(11, 19);
  return time.replace(/^00:/, '').replace(/^0/, '');
}

/** Returns the file that stands for entry, and for a directory of frames their number. */
async function findPicturedFile(entry) {
  if (entry.type !== 'directory') return mediaPattern.test(entry.name) && { path: entry.path };
  const { entries, file_count: fileCount } = await getJson(buildUrl('listing', entry.path, { limit: 2 }));
  const isSequence = entries.length === 2 && getSequenceKey(entries[0]) && getSequenceKey(entries[0]) === getSequenceKey(entries[1]);
  return isSequence && { path: entries[0].path, fileCount };
}

async function drawPicture(jpeg) {
  const bitmap = await createImageBitmap(new Blob([Uint8Array.from(atob(jpeg), (character) => character.charCodeAt(0))]));
  const canvas = html.canvas({ width: bitmap.width, height: bitmap.height });
  canvas.getContext('bitmaprenderer').transferFromImageBitmap(bitmap);
  return canvas;
}

async function loadThumbnail(entry, frame, caption) {
  const file = frame.isConnected && (await findPicturedFile(entry));
  if (!file) return;
  const thumbnail = await getJson(buildUrl('thumbnails', file.path));
  const properties = [
    file.fileCount && formatCount(file.fileCount, 'file'),
    thumbnail.duration_seconds && formatRunningTime(thumbnail.duration_seconds),
    thumbnail.codec,
    thumbnail.width && `${thumbnail.width}×${thumbnail.height}`,
    thumbnail.timecode && `TC ${thumbnail.timecode}`,
  ];
  replaceContent(caption, properties.filter(Boolean).join(' · '));
  if (thumbnail.jpeg) replaceContent(frame, await drawPicture(thumbnail.jpeg));
}

/** frames has one entry, or the consecutive frames of a sequence. */
function renderTile(frames) {
  const [entry] = frames;
  const frame = html.div({ class: 'frame' }, renderIcon(getEntryKind(entry)));
  const caption = html.small({ class: 'muted' });
  const observer = new IntersectionObserver((changes) => {
    if (!changes.some((change) => change.isIntersecting)) return;
    observer.disconnect();
    limitRequests(() => loadThumbnail(entry, frame, caption)).catch((error) => {
      frame.title = error.message;
      replaceContent(caption, 'No thumbnail');
    });
  });
  observer.observe(frame);
  const href = entry.type === 'directory' ? formatRoute('files', { path: entry.path }) : formatDetailsRoute(entry.path);
  const size = frames.length > 1 ? `${formatCount(frames.length, 'frame')}, to ${frames.at(-1).name}` : entry.claim && formatSize(entry.size);
  return html.li(html.a({ class: 'tile', href, 'aria-label': entry.name }, frame, html.strong({ class: 'truncate' }, entry.name), html.small({ class: 'muted truncate' }, size), caption));
}

export function renderGrid(entries) {
  const groups = [];
  for (const entry of entries) {
    const key = getSequenceKey(entry);
    if (key && groups.length > 0 && key === getSequenceKey(groups.at(-1)[0])) groups.at(-1).push(entry);
    else groups.push([entry]);
  }
  return html.ul({ class: 'tiles', 'aria-label': 'Files' }, groups.map(renderTile));
}
