// Lists, previews, downloads and restores the versions of a file or bundle.

import { commitChange, createButton, createIconButton, explainStaleEntry, showDialog } from '../actions.js';
import { buildUrl, getJson, getPreconditions, sendJson } from '../api.js';
import { renderBadge, renderListItem } from '../components.js';
import { html } from '../dom.js';
import { formatExactTime, formatSize, getBaseName } from '../format.js';
import { createRegion } from '../region.js';
import { formatDetailsRoute, parseRoute } from '../router.js';
import { isComparableText, renderComparison } from './compare.js';
import { downloadEntries } from './edit.js';
import { renderVersionPreview } from './preview.js';

const pageSize = 20;

/** old is an earlier version as an entry. current is the entry that the page shows at its path, if there is one. */
function restoreVersion(old, current) {
  const request = sendJson('POST', '/v1/restore', { path: old.path, version: old.claim, ...(current ? getPreconditions(current) : { deleted: true }) });
  return commitChange(request.catch(explainStaleEntry(old)), ({ claim, entry }) => {
    if (!claim) return ['The file already has the content of that version.', 'info'];
    if (!entry || entry.name === old.name) return `Restored the version of ${old.time}.`;
    // A conflict copy's name is derived from its content.
    if (parseRoute().options.item === old.path) location.replace(formatDetailsRoute(`${old.path.slice(0, -old.name.length)}${entry.name}`));
    return `Restored the version of ${old.time} as “${entry.name}”.`;
  });
}

function showVersionDialog(old, current) {
  const hasDifferences = current?.complete && isComparableText(old, current);
  showDialog({
    title: `“${old.name}” on ${old.time}`,
    isWide: true,
    content: [renderVersionPreview(old), hasDifferences && [html.h3('Changes since then'), renderComparison({ ...old, label: 'This version' }, { ...current, label: 'Current version' })]],
    submitLabel: 'Restore this version',
    submit: () => restoreVersion(old, current),
  });
}

function renderVersion(path, version, current) {
  const time = formatExactTime(version.timestamp);
  if (!version.ref) return renderListItem(time, `${version.deleted ? 'Deleted' : 'Created'} by ${version.author_name}`);
  const old = { path, name: getBaseName(path), type: version.bundle ? 'directory' : 'file', bundle: version.bundle, claim: version.claim, version: version.claim, ref: version.ref, size: version.size, time };
  const isCurrent = [current?.claim, current?.version].includes(version.claim);
  const getKey = (action) => ({ 'data-key': `${action} ${version.claim}` });
  return renderListItem(
    time,
    `${version.author_name} · ${formatSize(version.size)}`,
    isCurrent ? renderBadge('success', 'Current') : createButton('Restore', () => restoreVersion(old, current), { 'aria-label': `Restore the version of ${time}`, ...getKey('restore') }),
    !isCurrent && !old.bundle && createIconButton('eye', `Preview the version of ${time}`, () => showVersionDialog(old, current), getKey('preview')),
    createIconButton('download', `Download the version of ${time}`, () => downloadEntries([old]), getKey('download')),
  );
}

/** current is the entry at path, or undefined if it is deleted. */
export function renderHistory(path, current) {
  let limit = pageSize;
  const showMore = () => {
    limit *= 2;
    return region.reloadData();
  };
  const region = createRegion({
    intervalMs: 5000,
    async load(signal) {
      const { versions } = await getJson(buildUrl('history', path), signal);
      return { versions: versions.slice(0, limit), hasMore: versions.length > limit };
    },
    render: ({ versions, hasMore }) => [
      html.ol({ class: 'list' }, versions.map((version) => renderVersion(path, version, current))),
      hasMore && createButton('Show older versions', showMore),
    ],
  });
  return region;
}
