// Shows the progress of the upload queue, and then the verdict of each of its uploads.

import { createButton, createIconButton, showDialog } from '../actions.js';
import { renderActions, renderHint, renderListItem } from '../components.js';
import { html, replaceContent } from '../dom.js';
import { formatCount, formatDuration, formatSize, getBaseName } from '../format.js';
import { describeError } from '../messages.js';
import { announceMutation } from '../state.js';
import { uploadQueue } from '../upload-queue.js';
import { installDropHandler, renderPathList } from './upload-start.js';
import { renderUploadVerdict } from './verdict.js';

const maxListedFailures = 5;
// An estimate from a shorter time would mostly measure the browser's buffers.
const minEstimateSeconds = 5;

function describeQueue({ isActive, failedItems, total, saved }) {
  if (isActive) return `Uploading ${formatCount(total.fileCount, 'file')}`;
  return failedItems.length > 0 ? `${formatCount(failedItems.length, 'file')} not uploaded` : `${formatCount(saved.fileCount, 'file')} saved on this device`;
}

function describeFailure({ error, occupantRef }) {
  if (occupantRef) return 'A different file with this name arrived meanwhile. It was not replaced.';
  return error.code === 'not_found' ? 'Its folder was deleted or moved to another project, or this upload was dismissed.' : describeError(error);
}

function renderBatch([batch, { sentBytes }]) {
  return renderListItem(getBaseName(batch[0].path), batch.length > 1 && `and ${batch.length - 1} more`, html.small({ class: 'muted nowrap' }, formatSize(sentBytes)));
}

const countSentBytes = ({ running, saved }) => [...running.values()].reduce((sum, { sentBytes }) => sum + sentBytes, saved.byteCount);

/** start is the time and the sent bytes when the queue became active. */
function renderProgress({ running, failedItems, total, saved, isActive }, start) {
  const sentBytes = countSentBytes(uploadQueue);
  const seconds = isActive ? (performance.now() - start.time) / 1000 : 0;
  const rate = seconds > minEstimateSeconds && (sentBytes - start.sentBytes) / seconds;
  return [
    html.progress({ value: sentBytes + saved.fileCount, max: total.byteCount + total.fileCount, 'aria-label': 'Upload progress' }),
    renderHint(
      `${saved.fileCount.toLocaleString()} of ${formatCount(total.fileCount, 'file')} · ${formatSize(sentBytes)} of ${formatSize(total.byteCount)}`,
      rate > 0 && ` · ${formatDuration((total.byteCount - sentBytes) / rate)} left`,
    ),
    html.ul({ class: 'list' }, [...running].map(renderBatch), failedItems.slice(0, maxListedFailures).map((item) => renderListItem(getBaseName(item.path), describeFailure(item)))),
  ];
}

function retryFailures() {
  const blockedItems = uploadQueue.failedItems.filter((item) => item.occupantRef);
  if (blockedItems.length === 0) return uploadQueue.retryFailures();
  showDialog({
    title: `Replace ${formatCount(blockedItems.length, 'file')} that arrived meanwhile?`,
    content: [renderPathList(blockedItems), renderHint('They may be from a different card. Replaced files keep their earlier versions in the history.')],
    alternatives: [{ label: 'Do not replace', submit: () => uploadQueue.retryFailures() }],
    submitLabel: 'Replace',
    isDestructive: true,
    submit: () => uploadQueue.retryFailures(blockedItems),
  });
}

/** Accepts drops on the whole page, and shows the queue in panel. */
export function installUploads(panel) {
  const title = html.h2({ class: 'grow', 'aria-live': 'polite' });
  const progress = html.div({ class: 'stack' });
  const verdicts = html.div({ class: 'stack' });
  const cancelButton = createButton('Cancel upload', () => uploadQueue.cancelItems());
  const retryButton = createButton('Try again', retryFailures, { class: 'primary' });
  const closeButton = createIconButton('close', 'Close', () => uploadQueue.clearResults());
  uploadQueue.addEventListener('clear', () => {
    replaceContent(verdicts);
    panel.hidden = true;
  });
  let start;
  const updatePanel = () => {
    const { isActive, failedItems, uploads } = uploadQueue;
    start = isActive ? (start ?? { time: performance.now(), sentBytes: countSentBytes(uploadQueue) }) : undefined;
    panel.hidden = false;
    cancelButton.hidden = !isActive;
    closeButton.hidden = isActive;
    retryButton.hidden = isActive || failedItems.length === 0;
    const description = describeQueue(uploadQueue);
    if (title.textContent !== description) title.textContent = description;
    replaceContent(progress, renderProgress(uploadQueue, start));
    replaceContent(verdicts, !isActive && failedItems.length === 0 && uploads.map((upload) => renderUploadVerdict(upload.id)));
  };
  replaceContent(panel, html.div({ class: 'card stack' }, html.div({ class: 'row' }, title, closeButton), progress, verdicts, renderActions(cancelButton, retryButton)));
  uploadQueue.addEventListener('progress', updatePanel);
  uploadQueue.addEventListener('idle', updatePanel);
  uploadQueue.addEventListener('idle', announceMutation);
  installDropHandler();
  addEventListener('beforeunload', (event) => uploadQueue.isActive && event.preventDefault());
}
