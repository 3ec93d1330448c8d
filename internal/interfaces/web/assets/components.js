// Presentational elements that several views use.

import { html } from './dom.js';
import { renderIcon } from './icons.js';
import { describeError, describeProjectState } from './messages.js';

const toneIcons = { success: 'check', info: 'info', neutral: 'info', warning: 'warning', danger: 'warning' };

export const renderBadge = (tone, label) => html.span({ class: `badge ${tone}` }, label);
export const renderStateBadge = (state) => renderBadge(describeProjectState(state).tone, describeProjectState(state).label);
export const renderNotice = (tone, ...children) => html.div({ class: `notice ${tone}` }, renderIcon(toneIcons[tone]), html.div(children));
export const renderHint = (...children) => html.p({ class: 'muted' }, children);
export const renderCard = (title, ...children) => html.section({ class: 'card stack' }, html.h2(title), children);
export const renderActions = (...buttons) => html.div({ class: 'actions' }, buttons);
export const renderField = (label, control) => html.label({ class: 'field' }, html.span(label), control);

export const renderCheckbox = (name, label, checked = false) => html.label({ class: 'row' }, html.input({ type: 'checkbox', name, checked }), label);

export function renderError(error) {
  const isTransient = ['catching_up', 'incomplete', 'not_subscribed'].includes(error.code);
  return html.div({ role: 'alert', title: error.code && error.message }, renderNotice(isTransient ? 'info' : 'danger', describeError(error)));
}

export function renderEmptyState(icon, title, explanation, ...actions) {
  return html.div({ class: 'empty' }, renderIcon(icon), html.h2(title), renderHint(explanation), actions);
}

export function renderHeading(title, explanation, ...buttons) {
  return html.div({ class: 'heading' }, html.div(html.h1(title), explanation && renderHint(explanation)), renderActions(buttons));
}

/** labels maps each option's value to its label. */
export function renderSelect(name, labels, selectedValue) {
  return html.select({ name }, Object.entries(labels).map(([value, label]) => html.option({ value, selected: value === selectedValue }, label)));
}

/** Each column has a label, a render function for a row's cell and, optionally, a className and its ariaSort. */
export function renderTable(label, columns, rows, getRowAttributes = () => ({})) {
  return html.table(
    { 'aria-label': label },
    html.thead(html.tr(columns.map((column) => html.th({ scope: 'col', class: column.className, 'aria-sort': column.ariaSort }, html.span(column.label))))),
    html.tbody(rows.map((row) => html.tr(getRowAttributes(row), columns.map((column) => html.td({ class: column.className }, column.render(row)))))),
  );
}

export function renderListItem(title, subtitle, ...trailing) {
  return html.li(html.div({ class: 'grow' }, html.div(title), subtitle && html.small({ class: 'muted' }, subtitle)), trailing);
}
