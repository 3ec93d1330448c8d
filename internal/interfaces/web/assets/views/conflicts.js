// Lists and resolves the outcomes of concurrent changes. It offers only the resolutions that the peer lists.

import { commitChange, createButton, explainStaleEntry, showDialog } from '../actions.js';
import { findEntry, getJson, getPreconditions, sendJson } from '../api.js';
import { renderActions, renderEmptyState, renderHeading, renderHint, renderListItem } from '../components.js';
import { html } from '../dom.js';
import { formatCount, formatSize, formatTime, getBaseName, getParentPath } from '../format.js';
import { createRegion } from '../region.js';
import { formatDetailsRoute } from '../router.js';
import { isComparableText, renderComparison } from './compare.js';
import { showMoveDialog, showRenameDialog } from './edit.js';
import { renderOmittedProjects } from './scope.js';

const maxListedConflicts = 20;
const describeValues = (conflict) => conflict.other_values.map(({ value, author_name: author }) => `“${value}” on ${author}`).join(', and ');
// keep and discard label the resolutions. A kind without them is resolved by a move.
const kinds = {
  attribute: {
    explain: (conflict) => `“${conflict.attribute}” is now “${conflict.attributes[conflict.attribute]}”, but at the same time it was set to ${describeValues(conflict)}.`,
    keep: 'Use other value',
    discard: 'Keep current value',
  },
  copy: {
    explain: () => 'Two devices saved this file without seeing each other’s change. The version that you do not choose stays in the history.',
    keep: 'Keep other',
    discard: 'Keep current',
  },
  cycle: { explain: () => 'Two folders were moved into each other at the same time, so this one is at the top of the project. Move or rename it to settle that.' },
  deleted: { explain: () => 'One device deleted this while another moved its folder.', keep: 'Restore', discard: 'Leave deleted' },
  depth: { explain: () => 'Moves on two devices have put this deeper than a path can be. Move it to a higher folder.' },
  location: { explain: (conflict) => `Two devices moved this at the same time. The other one moved it to “${conflict.other_path}”.`, keep: 'Move there', discard: 'Leave here' },
  lost_delete: {
    explain: (conflict) =>
      conflict.other_path
        ? `Files in this bundle, such as “${conflict.other_path}”, were deleted on ${conflict.author_name} while another device saved it, so they may still be here.`
        : `This was deleted on ${conflict.author_name} while another device changed it, so it is still here.`,
    keep: 'Delete it',
    discard: 'Keep the file',
  },
  lost_metadata: {
    explain: (conflict) => `This was deleted while “${conflict.tag ?? conflict.attribute}” was set on ${conflict.author_name}.`,
    keep: 'Restore',
    discard: 'Leave deleted',
  },
  lost_unset: { explain: (conflict) => `“${conflict.attribute}” was removed on ${conflict.author_name} while another device set it.`, keep: 'Remove it', discard: 'Keep the value' },
  lost_untag: { explain: (conflict) => `The tag “${conflict.tag}” was removed on ${conflict.author_name} while another device set it.`, keep: 'Remove the tag', discard: 'Keep the tag' },
  moved: {
    explain: (conflict) =>
      conflict.change === 'move'
        ? `Two devices moved this out of the project, so there is a second copy at “${conflict.other_path}”. Both copies stay.`
        : `This was ${conflict.change === 'delete' ? 'deleted' : 'changed'} here while another device moved it to “${conflict.other_path}”.`,
    keep: 'Apply there',
    discard: 'Drop the change',
  },
  orphan: { explain: () => 'The folder that this belongs in has not arrived yet. That usually resolves itself once the other devices are online.' },
  partial_copy: { explain: (conflict) => `A synced folder had this in place of “${conflict.other_path}”, of which it may be a partial copy. Delete or rename one of them.` },
  reverted: { explain: () => 'This change arrived after the changes of its device had been reverted.', keep: 'Keep the change', discard: 'Revert it too' },
};

export async function loadConflicts(signal) {
  return (await getJson('/v1/conflicts', signal)).conflicts;
}

/** Loads the first conflicts, each copy with the primary version that it competes with. */
async function loadPage(signal) {
  const [conflicts, { devices }] = await Promise.all([loadConflicts(signal), getJson('/v1/devices', signal)]);
  const addPrimary = async (conflict) => {
    const primary = conflict.kind === 'copy' && (await findEntry(conflict.real_path, signal));
    const author = primary && devices.find((device) => device.id === primary.author);
    return { ...conflict, primary: primary && { ...primary, author_name: author?.name } };
  };
  conflicts.sort((left, right) => left.path.localeCompare(right.path));
  return { totalCount: conflicts.length, conflicts: await Promise.all(conflicts.slice(0, maxListedConflicts).map(addPrimary)) };
}

function createResolveButton(conflict, resolution) {
  const { path, kind, attribute, tag, primary } = conflict;
  const label = kinds[kind]?.[resolution];
  const name = getBaseName(conflict.real_path);
  const resolveConflict = () => {
    const request = sendJson('POST', '/v1/resolve', { path, kind, attribute, tag, resolution, primary_base: primary?.version, ...getPreconditions(conflict) });
    return commitChange(request.catch(explainStaleEntry({ name })), ({ claim }) => (claim ? `Resolved the conflict of “${name}”.` : ['This conflict was already resolved.', 'info']));
  };
  // With its own key, the focus does not pass to the same button of the next conflict.
  return label && conflict.resolutions?.includes(resolution) && createButton(label, resolveConflict, { 'data-key': [path, kind, attribute ?? tag, resolution].join(' ') });
}

function renderCandidate(entry, button) {
  const summary = entry.claim ? [entry.author_name, formatSize(entry.size), formatTime(entry.mtime)].filter(Boolean).join(' · ') : 'A folder';
  return renderListItem(html.a({ class: 'link', href: formatDetailsRoute(entry.path) }, entry.label), summary, button);
}

function renderVersions(conflict) {
  const [current, other] = [{ ...conflict.primary, label: 'Current version' }, { ...conflict, label: 'Other version' }];
  const isFilePair = current.type === 'file' && other.type === 'file';
  // Content that is not here is fetched only on request.
  const showsDifferences = isComparableText(current, other) && current.complete && other.complete;
  const showComparison = () => showDialog({ title: `Versions of “${current.name}”`, isWide: true, content: renderComparison(current, other) });
  const keepBoth = () => showRenameDialog(conflict, { title: 'Keep both', hint: 'The other version becomes a separate file with this name.' });
  return [
    showsDifferences && renderComparison(current, other),
    html.ul({ class: 'list' }, renderCandidate(current, createResolveButton(conflict, 'discard')), renderCandidate(other, createResolveButton(conflict, 'keep'))),
    renderActions(isFilePair && !showsDifferences && createButton('Compare', showComparison, { icon: 'eye' }), createButton('Keep both', keepBoth)),
  ];
}

function renderChoices(conflict) {
  if (conflict.primary) return renderVersions(conflict);
  if (kinds[conflict.kind]?.keep) return renderActions(createResolveButton(conflict, 'keep'), createResolveButton(conflict, 'discard'));
  return renderActions(createButton('Move', () => showMoveDialog([conflict]), { icon: 'move' }), ['cycle', 'partial_copy'].includes(conflict.kind) && createButton('Rename', () => showRenameDialog(conflict), { icon: 'edit' }));
}

function renderConflict(conflict) {
  return html.section(
    { class: 'card stack' },
    html.div(html.h2(getBaseName(conflict.real_path)), html.small({ class: 'muted' }, getParentPath(conflict.path))),
    html.p(kinds[conflict.kind]?.explain(conflict)),
    renderChoices(conflict),
  );
}

function renderPage({ conflicts, totalCount }) {
  if (totalCount === 0) return renderEmptyState('check', 'No conflicts', 'When two people change the same file at once, both versions are kept and listed here.');
  return [conflicts.map(renderConflict), totalCount > conflicts.length && renderHint(`${formatCount(totalCount - conflicts.length, 'more conflict')} will appear as you resolve these.`)];
}

export function renderConflicts() {
  return [
    renderHeading('Conflicts', 'Changes that need a decision. Nothing has been lost.'),
    renderOmittedProjects(),
    createRegion({ load: loadPage, render: renderPage, intervalMs: 3000 }),
  ];
}
