// The entries that are checked in a table, and the commands on them.

import { createButton, createIconButton } from '../actions.js';
import { html, replaceContent } from '../dom.js';
import { formatCount } from '../format.js';
import { findProject } from '../state.js';
import { downloadEntries, pinEntries, showDeleteDialog, showMoveDialog, showTagDialog } from './edit.js';

// Another entry that takes the path of a selected one is not selected.
const getKey = (entry) => `${entry.permanode} ${entry.path}`;

export class Selection {
  #keys = new Set();
  #entries = [];
  /** Maps the key of each entry to its checkbox. */
  #checkboxes = new Map();
  #headerCheckbox;
  /** The last clicked entry, from which a click with Shift selects a range. */
  #anchorKey;
  toolbar = html.div({ class: 'selection-bar', role: 'toolbar', 'aria-label': 'Selected items', hidden: true });

  /** Starts a new table. Entries that it does not have leave the selection. */
  setEntries(entries) {
    this.#entries = entries;
    this.#keys = new Set(entries.map(getKey).filter((key) => this.#keys.has(key)));
    this.#checkboxes = new Map(entries.map((entry) => [getKey(entry), this.#createCheckbox(`Select ${entry.name}`, (event) => this.#handleClick(getKey(entry), event))]));
    this.#headerCheckbox = this.#createCheckbox('Select all', ({ target }) => this.#selectKeys(entries.map(getKey), target.checked));
    this.#updateControls();
  }

  /** Returns the column of renderTable with the checkboxes. */
  buildColumn() {
    return { label: html.label(this.#headerCheckbox), className: 'selector', render: (entry) => html.label(this.#checkboxes.get(getKey(entry))) };
  }

  #createCheckbox(label, onclick) {
    return html.input({ type: 'checkbox', 'aria-label': label, onclick });
  }

  #handleClick(key, { target, shiftKey }) {
    const keys = this.#entries.map(getKey);
    const indexes = [keys.indexOf(key), keys.indexOf(shiftKey ? this.#anchorKey : key)].filter((index) => index >= 0);
    this.#anchorKey = key;
    this.#selectKeys(keys.slice(Math.min(...indexes), Math.max(...indexes) + 1), target.checked);
  }

  #selectKeys(keys, isSelected) {
    for (const key of keys) {
      if (isSelected) this.#keys.add(key);
      else this.#keys.delete(key);
    }
    this.#updateControls();
  }

  #updateControls() {
    const entries = this.#entries.filter((entry) => this.#keys.has(getKey(entry)));
    for (const [key, checkbox] of this.#checkboxes) checkbox.checked = this.#keys.has(key);
    this.#headerCheckbox.checked = entries.length > 0;
    this.#headerCheckbox.indeterminate = entries.length > 0 && entries.length < this.#entries.length;
    this.toolbar.hidden = entries.length === 0;
    const createCommand = (label, icon, command) => createButton(label, () => command(entries), { icon, class: 'quiet', 'aria-label': `${label} selected` });
    const isOutsideBundles = entries.every((entry) => !entry.bundle_path);
    replaceContent(
      this.toolbar,
      html.strong({ class: 'grow nowrap', role: 'status' }, `${formatCount(entries.length, 'item')} selected`),
      html.div(
        { class: 'actions' },
        isOutsideBundles && createCommand('Tag', 'tag', showTagDialog),
        createCommand('Move', 'move', showMoveDialog),
        createCommand('Download', 'download', downloadEntries),
        isOutsideBundles && entries.every((entry) => findProject(entry.path)?.mode === 'follow') && createCommand('Pin', 'pin', pinEntries),
        createCommand('Delete', 'trash', showDeleteDialog),
      ),
      createIconButton('close', 'Clear selection', () => this.#selectKeys([...this.#keys], false)),
    );
  }
}
