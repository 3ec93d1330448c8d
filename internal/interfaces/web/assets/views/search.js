// Finds entries by name, tag, type, size and date.

import { buildUrl, getJson } from '../api.js';
import { renderEmptyState, renderField, renderHeading, renderSelect } from '../components.js';
import { html } from '../dom.js';
import { formatCount, formatStartOfDay } from '../format.js';
import { createRegion } from '../region.js';
import { formatRoute } from '../router.js';
import { parseOrder, renderEntries } from './entries.js';
import { renderOmittedProjects } from './scope.js';
import { Selection } from './selection.js';

const maxResults = 200;
const collator = new Intl.Collator(undefined, { numeric: true });

function renderForm(path, filters) {
  const renderInput = (name, attributes) => html.input({ name, value: filters[name], autocomplete: 'off', ...attributes });
  const submitSearch = (event) => {
    event.preventDefault();
    const values = [...new FormData(event.target)].map(([name, value]) => [name, value.trim()]);
    location.hash = formatRoute('search', { path, ...Object.fromEntries(values) });
  };
  return html.form(
    { class: 'card search-form', onsubmit: submitSearch },
    renderField('Words of the path, tags or attributes', renderInput('name', { placeholder: 'interview or *.mov' })),
    renderField('Exact tag', renderInput('tag')),
    renderField('Type', renderSelect('type', { '': 'Anything', file: 'Files', directory: 'Folders' }, filters.type)),
    renderField('At least', renderInput('min_size', { placeholder: '500 MB' })),
    renderField('Modified since', renderInput('after', { type: 'date' })),
    html.button({ class: 'primary' }, 'Search'),
  );
}

/** Merges the results of two requests in the order of the peer. */
function sortEntries(entries, { sort, descending }) {
  if (sort === 'relevance') return entries;
  const getValue = { name: () => 0, size: (entry) => entry.size, mtime: (entry) => Date.parse(entry.mtime) || 0 }[sort];
  const compareEntries = (left, right) => getValue(left) - getValue(right) || collator.compare(left.name, right.name) || collator.compare(left.path, right.path);
  const getGroup = (entry) => (entry.type === 'directory' ? 0 : 1);
  return entries.sort((left, right) => getGroup(left) - getGroup(right) || (descending ? -1 : 1) * compareEntries(left, right));
}

function createResults(path, { name = '', ...filters }) {
  const selection = new Selection();
  const loadResults = async (signal) => {
    const findEntries = (field) => getJson(buildUrl('find', path, { ...filters, after: formatStartOfDay(filters.after), [field]: name, ...parseOrder(), limit: maxResults + 1 }), signal);
    // A wildcard may also be a character of a tag.
    const results = await Promise.all((/[*?]/.test(name) ? ['name', 'text'] : ['text']).map(findEntries));
    const entries = sortEntries([...new Map(results.flatMap((result) => result.entries).map((entry) => [entry.path, entry])).values()], parseOrder());
    await selection.checkHiddenEntries(entries.slice(0, maxResults), entries.length > maxResults, signal);
    return { entries: entries.slice(0, maxResults), hasMore: entries.length > maxResults, order: parseOrder() };
  };
  const renderResults = ({ entries, hasMore, order }) => {
    selection.setEntries(entries);
    if (entries.length === 0) return renderEmptyState('search', 'Nothing found', 'Try fewer words or fewer filters. The filter “Exact tag” needs the whole tag.');
    const summary = hasMore ? `Showing ${maxResults} results, the first in this order. There are more, so narrow the search.` : formatCount(entries.length, 'result');
    return [html.p({ class: 'muted', role: 'status' }, summary), renderEntries(entries, { order, selection, showsLocation: true })];
  };
  const region = createRegion({ load: loadResults, render: renderResults, intervalMs: 5000, followsRoute: true });
  return [region, selection.toolbar];
}

export function renderSearch({ path, name, tag, type, min_size: minSize, after }) {
  const filters = { name, tag, type, min_size: minSize, after };
  return [
    renderHeading('Search', path ? `In ${path}` : 'In every project that this device keeps or follows.'),
    renderForm(path, filters),
    !path && renderOmittedProjects(),
    Object.values(filters).some(Boolean) ? createResults(path, filters) : renderEmptyState('search', 'What are you looking for?', 'Enter words of a path, a tag or an attribute, or another filter.'),
  ];
}
