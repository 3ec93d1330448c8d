// Shows two versions of a file side by side: the lines that differ for text, and otherwise both previews.

import { buildUrl, getJson } from '../api.js';
import { renderError, renderHint } from '../components.js';
import { html, replaceContent } from '../dom.js';
import { formatCount } from '../format.js';
import { getEntryKind } from '../media.js';
import { renderVersionPreview } from './preview.js';

const maxComparedBytes = 16 * 2 ** 20;
const maxShownLines = 20_000;

/** The peer decides whether a file of an unknown kind is text. */
export const isComparableText = (...entries) => entries.every((entry) => ['text', 'file'].includes(getEntryKind(entry)) && !entry.bundle && entry.size <= maxComparedBytes);

/** Returns the rows of a hunk, each with a left and a right line. A removed line shares its row with an added one, or with none. */
function pairLines(hunk) {
  const rows = [];
  const sides = [hunk.old_start, hunk.new_start].map((number) => ({ number, rowIndex: 0 }));
  for (const line of hunk.lines) {
    const [marker, rowCount] = [line[0], rows.length];
    for (const index of { ' ': [0, 1], '-': [0], '+': [1] }[marker]) {
      const side = sides[index];
      if (marker === ' ') side.rowIndex = rowCount;
      rows[side.rowIndex] ??= [null, null];
      rows[side.rowIndex++][index] = { marker, text: line.slice(1), number: side.number++ };
    }
  }
  return rows;
}

function renderLine(line) {
  if (!line) return html.div();
  const className = { '-': 'removed', '+': 'added' }[line.marker];
  return html.div({ class: className }, html.span({ class: 'line-number' }, line.number), html.span(line.marker), html.span(line.text));
}

function renderHunks(diff, [oldLabel, newLabel]) {
  if (diff.identical) return renderHint('The two versions are identical.');
  if (diff.not_compared) return renderHint(`The two versions differ, and one is ${diff.not_compared}.`);
  if (diff.hunks.length === 0) return renderHint('The two versions differ only in line endings or encoding.');
  let nextNumber = 1;
  const rows = diff.hunks.map((hunk) => {
    const skippedCount = hunk.old_start - nextNumber;
    nextNumber = hunk.old_start + hunk.lines.filter((line) => line[0] !== '+').length;
    return [skippedCount > 0 && html.div({ class: 'gap' }, formatCount(skippedCount, 'unchanged line')), pairLines(hunk).map((row) => html.div({ class: 'line-pair' }, row.map(renderLine)))];
  });
  return [
    html.div(
      { class: 'diff-legend' },
      html.span({ class: 'removed' }, `- ${oldLabel}: ${formatCount(diff.removed_count, 'line')}`),
      html.span({ class: 'added' }, `+ ${newLabel}: ${formatCount(diff.added_count, 'line')}`),
    ),
    html.div({ class: 'diff', tabindex: 0, role: 'group', 'aria-label': 'Differences' }, rows, diff.truncated && html.div({ class: 'gap' }, 'Further differences are not shown.')),
  ];
}

/** versions has the parameters of GET /v1/diff that select the two sides, and labels their names. */
export function renderDifferences(path, versions, labels) {
  const container = html.div({ class: 'stack' }, html.p({ class: 'loading muted' }, 'Comparing…'));
  getJson(buildUrl('diff', path, { ...versions, limit: maxShownLines }))
    .then((diff) => renderHunks(diff, labels), renderError)
    .then((content) => replaceContent(container, content));
  return container;
}

/** left and right are entries, each with a label. Both are in the history of the path of left. */
export function renderComparison(left, right) {
  if (isComparableText(left, right)) return renderDifferences(left.path, { version: left.version, new_version: right.version }, [left.label, right.label]);
  return html.div({ class: 'side-by-side' }, [left, right].map((entry) => html.div({ class: 'stack' }, html.h3(entry.label), renderVersionPreview(entry))));
}
