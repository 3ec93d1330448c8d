// The entries that are checked in a table, and the commands on them.

import { createButton, createIconButton } from '../actions.js';
import { findEntry } from '../api.js';
import { html, replaceContent } from '../dom.js';
import { formatCount } from '../format.js';
import { findProject } from '../state.js';
import { downloadEntries, pinEntries, showDeleteDialog, showMoveDialog, showTagDialog } from './edit.js';

// Another entry that takes the path of a selected one is not selected.
const getKey = (entry) => `${entry.permanode} ${entry.path}`;

export class Selection {
  /** Maps the key of each selected entry to its latest state. */
  #selected = new Map();
  #entries = [];
  /** Maps the key of each entry to its checkbox. */
  #checkboxes = new Map();
  #headerCheckbox;
  /** The last clicked entry, from which a click with Shift selects a range. */
  #anchorKey;
  toolbar = html.div({ class: 'selection-bar', role: 'toolbar', 'aria-label': 'Selected items', hidden: true });

  /**
   * Checks the selected entries that the next table, which has entries, does not show. With keepsHidden those that are
   * still at their paths stay selected, because other entries have only displaced them. The rest leave the selection.
   */
  async checkHiddenEntries(entries, keepsHidden, signal) {
    const shownKeys = new Set(entries.map(getKey));
    for (const entry of [...this.#selected.values()].filter((selected) => !shownKeys.has(getKey(selected)))) {
      if (!keepsHidden || (await findEntry(entry.path, signal))?.permanode !== entry.permanode) this.#selectEntries([entry], false);
    }
  }

  /** Starts a new table. */
  setEntries(entries) {
    this.#entries = entries;
    for (const entry of entries) if (this.#selected.has(getKey(entry))) this.#selected.set(getKey(entry), entry);
    this.#checkboxes = new Map(entries.map((entry) => [getKey(entry), this.#createCheckbox(`Select ${entry.name}`, (event) => this.#handleClick(getKey(entry), event))]));
    this.#headerCheckbox = this.#createCheckbox('Select all', ({ target }) => this.#selectEntries([...this.#selected.values(), ...entries], target.checked));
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
    this.#selectEntries(this.#entries.slice(Math.min(...indexes), Math.max(...indexes) + 1), target.checked);
  }

  #selectEntries(entries, isSelected) {
    for (const entry of entries) {
      if (isSelected) this.#selected.set(getKey(entry), entry);
      else this.#selected.delete(getKey(entry));
    }
    this.#updateControls();
  }

  #updateControls() {
    const shownEntries = this.#entries.filter((entry) => this.#selected.has(getKey(entry)));
    const hiddenEntries = [...this.#selected.values()].filter((entry) => !this.#checkboxes.has(getKey(entry)));
    const entries = [...shownEntries, ...hiddenEntries];
    for (const [key, checkbox] of this.#checkboxes) checkbox.checked = this.#selected.has(key);
    this.#headerCheckbox.checked = entries.length > 0;
    this.#headerCheckbox.indeterminate = entries.length > 0 && shownEntries.length < this.#entries.length;
    this.toolbar.hidden = entries.length === 0;
    const createCommand = (label, icon, command) => createButton(label, () => command(entries), { icon, class: 'quiet', 'aria-label': `${label} selected` });
    const isOutsideBundles = entries.every((entry) => !entry.bundle_path);
    replaceContent(
      this.toolbar,
      html.strong({ class: 'grow nowrap', role: 'status' }, `${formatCount(entries.length, 'item')} selected`, hiddenEntries.length > 0 && `, ${hiddenEntries.length} not on this page`),
      html.div(
        { class: 'actions' },
        isOutsideBundles && createCommand('Tag', 'tag', showTagDialog),
        createCommand('Move', 'move', showMoveDialog),
        createCommand('Download', 'download', downloadEntries),
        isOutsideBundles && entries.every((entry) => findProject(entry.path)?.mode === 'follow') && createCommand('Pin', 'pin', pinEntries),
        createCommand('Delete', 'trash', showDeleteDialog),
      ),
      createIconButton('close', 'Clear selection', () => this.#selectEntries(entries, false)),
    );
  }
}
