// An item is { upload, path, file }: a file and its declared path in the upload with the id upload.id. A batch is the
// items of one request: several small files of one upload, which then share the peer's fsyncs, or any one item.

import { ApiError, buildUrl, limitSlowRequests, putBody } from './api.js';
import { buildArchive } from './tar.js';

// Browsers open six connections to one host. The rest stay free for browsing.
const maxParallelUploads = 3;
const maxBatchLength = 100;
const maxBatchedFileSize = 1_000_000;

function splitIntoBatches(items) {
  const isBatched = (item) => item.file.size <= maxBatchedFileSize && !item.replaces;
  const batches = [];
  for (const smallFiles of Map.groupBy(items.filter(isBatched), (item) => item.upload).values()) {
    for (let index = 0; index < smallFiles.length; index += maxBatchLength) batches.push(smallFiles.slice(index, index + maxBatchLength));
  }
  return batches.concat(items.filter((item) => !isBatched(item)).map((item) => [item]));
}

function countFiles(items, counters = { fileCount: 0, byteCount: 0 }) {
  for (const { file } of items) {
    counters.fileCount++;
    counters.byteCount += file.size;
  }
  return counters;
}

/** Sends items, and dispatches "progress", "idle" and "clear". It only reports progress: the peer decides what is safe. */
class UploadQueue extends EventTarget {
  #queuedBatches = [];
  /** Maps each running batch to { sentBytes, controller }. */
  running = new Map();

  constructor() {
    super();
    this.clearResults();
  }

  /** Resets the counters and the failures. The queue must be idle. */
  clearResults() {
    /** Each has its error and, if different content is in its way, that content's occupantRef. */
    this.failedItems = [];
    this.uploads = [];
    this.total = countFiles([]);
    this.saved = countFiles([]);
    this.dispatchEvent(new Event('clear'));
  }

  /** Clears the results, unless an item is running or has failed. */
  clearFinishedUploads() {
    if (!this.isActive && this.failedItems.length === 0) this.clearResults();
  }

  get isActive() {
    return this.running.size > 0;
  }

  addUpload(upload, items) {
    this.clearFinishedUploads();
    this.uploads.push(upload);
    countFiles(items, this.total);
    this.#enqueueItems(items.map((item) => ({ ...item, upload })));
  }

  /** Sends the failed items again. Each of replacingItems may replace its occupantRef, and no other content. */
  retryFailures(replacingItems = []) {
    const isReplacing = new Set(replacingItems);
    this.#enqueueItems(this.failedItems.splice(0).map((item) => ({ ...item, replaces: isReplacing.has(item) ? item.occupantRef : item.replaces })));
  }

  /** Cancels the items for which isSelected is true. They become failures. */
  cancelItems(isSelected = () => true) {
    const error = new Error('the upload was canceled');
    this.#recordFailure(this.#queuedBatches.flat().filter(isSelected), error);
    this.#queuedBatches = this.#queuedBatches.filter(([item]) => !isSelected(item));
    for (const [[item], { controller }] of this.running) if (isSelected(item)) controller.abort(error);
  }

  /** Drops the upload with this id, which a later one repeats. */
  removeUpload(id) {
    const upload = this.uploads.find((candidate) => candidate.id === id);
    if (!upload) return;
    upload.isRemoved = true;
    this.cancelItems((item) => item.upload === upload);
    this.failedItems = this.failedItems.filter((item) => item.upload !== upload);
    this.uploads = this.uploads.filter((other) => other !== upload);
    for (const counter of ['fileCount', 'byteCount']) {
      this.total[counter] -= upload[counter];
      this.saved[counter] -= upload.saved?.[counter] ?? 0;
    }
  }

  #enqueueItems(items) {
    this.#queuedBatches = this.#queuedBatches.concat(splitIntoBatches(items));
    this.#startBatches();
  }

  #recordFailure(items, error, occupantRef) {
    for (const item of items) if (!item.upload.isRemoved) this.failedItems.push({ ...item, error, occupantRef });
  }

  #startBatches() {
    while (this.running.size < maxParallelUploads && this.#queuedBatches.length > 0) this.#runBatch(this.#queuedBatches.shift());
    this.dispatchEvent(new Event(this.isActive ? 'progress' : 'idle'));
  }

  async #runBatch(batch) {
    const request = { sentBytes: 0, controller: new AbortController() };
    const { signal } = request.controller;
    this.running.set(batch, request);
    try {
      this.#recordResult(batch, await limitSlowRequests(() => this.#sendBatch(batch, request)));
    } catch (error) {
      // One unreadable file fails its whole batch. Sent singly, the others succeed and the error names the right file.
      if (batch.length > 1 && !signal.aborted) this.#queuedBatches.push(...batch.map((item) => [item]));
      else this.#recordFailure(batch, signal.reason ?? error);
    }
    this.running.delete(batch);
    this.#startBatches();
  }

  #sendBatch(batch, request) {
    const [{ upload, replaces }] = batch;
    const { byteCount } = countFiles(batch);
    return putBody({ url: buildUrl('uploads', upload.id, { replaces }), body: buildArchive(batch) }, request.controller.signal, (sentBytes) => {
      request.sentBytes = Math.min(sentBytes, byteCount);
      this.dispatchEvent(new Event('progress'));
    });
  }

  #recordResult(batch, { failures }) {
    for (const item of batch.filter(({ upload }) => !upload.isRemoved)) {
      const failure = failures.find(({ path }) => path === item.path);
      if (failure) this.#recordFailure([item], new ApiError(failure.error), failure.ref);
      else {
        countFiles([item], this.saved);
        item.upload.saved = countFiles([item], item.upload.saved);
      }
    }
  }
}

export const uploadQueue = new UploadQueue();
