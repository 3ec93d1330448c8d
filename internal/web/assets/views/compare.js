// Shows two versions of a file: the lines that differ for text, and otherwise both previews.

import { renderError, renderHint } from '../components.js';
import { compareLines } from '../diff.js';
import { html, replaceContent } from '../dom.js';
import { formatCount } from '../format.js';
import { getEntryKind } from '../media.js';
import { readText, renderVersionPreview } from './preview.js';

const maxComparedBytes = 4_000_000;
const contextLineCount = 2;
const maxShownLines = 2000;
const markers = { same: ' ', removed: '−', added: '+' };

export const isComparableText = (...entries) => entries.every((entry) => getEntryKind(entry) === 'text' && entry.size <= maxComparedBytes);

function renderLine({ kind, text, number }) {
  return html.div({ class: kind }, html.span({ class: 'line-number' }, number), html.span(markers[kind]), html.span(text));
}

function renderLines(lines, left, right) {
  if (lines.every((line) => line.kind === 'same')) return renderHint(left.ref === right.ref ? 'The two versions are identical.' : 'The two versions differ only in line endings or encoding.');
  const isShown = (index) => lines.slice(Math.max(0, index - contextLineCount), index + contextLineCount + 1).some((line) => line.kind !== 'same');
  const shownIndexes = [...lines.keys()].filter(isShown);
  const rows = shownIndexes.slice(0, maxShownLines).map((index, position) => {
    const skippedCount = index - (shownIndexes[position - 1] ?? -1) - 1;
    return [skippedCount > 0 && html.div({ class: 'gap' }, formatCount(skippedCount, 'unchanged line')), renderLine(lines[index])];
  });
  const renderLegend = (kind, { label }) => html.span({ class: kind }, `${markers[kind]} ${label}: ${formatCount(lines.filter((line) => line.kind === kind).length, 'line')}`);
  return [
    html.div({ class: 'diff-legend' }, renderLegend('removed', left), renderLegend('added', right)),
    html.div({ class: 'diff', tabindex: 0, role: 'group', 'aria-label': 'Differences' }, rows, shownIndexes.length > maxShownLines && html.div({ class: 'gap' }, 'Further differences are not shown.')),
  ];
}

/** left and right are entries, each with a label. */
export function renderComparison(left, right) {
  if (!isComparableText(left, right)) {
    return html.div({ class: 'side-by-side' }, [left, right].map((entry) => html.div({ class: 'stack' }, html.h3(entry.label), renderVersionPreview(entry))));
  }
  const container = html.div({ class: 'stack' }, html.p({ class: 'loading muted' }, 'Comparing…'));
  Promise.all([readText(left), readText(right)])
    .then((texts) => renderLines(compareLines(...texts), left, right), renderError)
    .then((content) => replaceContent(container, content));
  return container;
}
