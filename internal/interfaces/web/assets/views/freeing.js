// The commands that free space on this device. The peer refuses each unless other devices confirm their copies.

import { commitChange, showDialog } from '../actions.js';
import { buildUrl, sendJson } from '../api.js';
import { html } from '../dom.js';
import { formatSize } from '../format.js';
import { formatSentence } from '../messages.js';

function describeEviction({ freed_bytes: freedBytes, reclaim_error: reclaimError, notices = [] }) {
  const remarks = [reclaimError, ...notices].filter(Boolean).map(formatSentence);
  return [[`Freed ${formatSize(freedBytes)}.`, ...remarks].join(' '), remarks.length > 0 ? 'warning' : 'success'];
}

export function showEvictDialog(entry) {
  showDialog({
    title: `Free the space of “${entry.name}”?`,
    content: html.p('It stays in the project, and is fetched again when you open it. This device gives up its copy only after other devices have verified theirs.'),
    submitLabel: 'Free space',
    submit: () => commitChange(sendJson('POST', '/v1/evict', { path: entry.path }), describeEviction),
  });
}

export function showDropDialog(projectName) {
  showDialog({
    title: `Remove “${projectName}” from this device?`,
    content: html.p('The project stays on the other devices. Nothing is removed unless they verify that they have all of it.'),
    submitLabel: 'Remove from this device',
    isDestructive: true,
    submit: () => commitChange(sendJson('POST', buildUrl('drop', projectName)), describeEviction),
  });
}

export const reclaimCache = () => commitChange(sendJson('POST', buildUrl('reclaim', '', { cache: true })), describeEviction);
