// Shows the pending purges, and what uses the space of this device.

import { createButton } from '../actions.js';
import { buildUrl, getJson } from '../api.js';
import { renderEmptyState, renderHeading, renderHint, renderNotice, renderTable } from '../components.js';
import { html } from '../dom.js';
import { formatCount, formatSize, getBaseName, getParentPath } from '../format.js';
import { createRegion } from '../region.js';
import { formatRoute } from '../router.js';
import { renderDisks } from './disks.js';
import { reclaimCache } from './freeing.js';
import { renderPurgeList } from './purges.js';

const renderPathLink = (path, label) => html.a({ class: 'link', href: formatRoute('space', { path: path || undefined }) }, label);

function renderUsage(usage) {
  const columns = [
    { label: 'Name', render: ({ path }) => (path === usage.path ? getBaseName(path) : renderPathLink(path, getBaseName(path))) },
    { label: 'Current', className: 'numeric optional', render: (entry) => formatSize(entry.current_bytes) },
    { label: 'Old versions', className: 'numeric', render: (entry) => formatSize(entry.old_bytes) },
    { label: 'Stored here', className: 'numeric', render: (entry) => formatSize(entry.stored_bytes) },
  ];
  const current = `${formatCount(usage.file_count, 'current file')} (${formatSize(usage.current_bytes)})`;
  const old = `${formatCount(usage.old_version_count, 'old version')} (${formatSize(usage.old_bytes)})`;
  return [
    usage.skipped_projects && renderNotice('warning', `These projects are not counted, because they are catching up or need an upgrade: ${usage.skipped_projects.join(', ')}.`),
    html.p(`This device stores ${formatSize(usage.stored_bytes)} for ${current} and ${old}.`, usage.purged_bytes > 0 && ` Purged versions of ${formatSize(usage.purged_bytes)} are not erased yet.`),
    usage.entries.length > 0 ? html.div({ class: 'card flush' }, renderTable('Space', columns, usage.entries)) : renderEmptyState('space', 'No files', 'Nothing here uses space.'),
    usage.entry_count > usage.entries.length && renderHint(`${formatCount(usage.entry_count - usage.entries.length, 'smaller item is', 'smaller items are')} not shown.`),
    usage.old_version_count > 0 && renderHint('An administrator can erase old versions with “pmesh prune”.'),
  ];
}

export function renderSpace({ path = '' }) {
  return [
    renderHeading('Space', path ? `What uses the space in “${path}”.` : 'What uses the space of this device.', path ? renderPathLink(getParentPath(path), 'Up one level') : createButton('Free cached files', reclaimCache)),
    renderPurgeList(),
    createRegion({ intervalMs: 3000, unknownText: 'The use of space is unknown while pmesh is not answering.', load: (signal) => getJson(buildUrl('du', path), signal), render: renderUsage }),
    !path && renderDisks(),
  ];
}
