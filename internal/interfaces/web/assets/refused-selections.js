// Remembers the selections that were chosen for an upload, and of which the peer has no record: it was stopped, or
// there was no destination. The verdict of an earlier upload with the same name must not appear to describe them.

const storageKey = 'pmesh-refused-selections';
const maxRememberedCount = 100;

/** Returns { name, time } for each top-level name. */
const listRefusals = () => JSON.parse(localStorage.getItem(storageKey) ?? '[]');
const saveRefusals = (refusals) => localStorage.setItem(storageKey, JSON.stringify(refusals.slice(-maxRememberedCount)));
const omitNames = (names) => listRefusals().filter(({ name }) => !names.includes(name));

export const recordRefusal = (names) => saveRefusals([...omitNames(names), ...names.map((name) => ({ name, time: Date.now() }))]);
export const forgetRefusal = (names) => saveRefusals(omitNames(names));

/** Returns the refused names that one of uploads may have. The source of an upload of several names has only the first. */
export function listRefusedNames(uploads) {
  const mayHaveName = (upload, name) => upload.source === name || / and \d+ more$/.test(upload.source);
  const isAffected = ({ name, time }) => uploads.some((upload) => mayHaveName(upload, name) && Date.parse(upload.declared_at) <= time);
  return listRefusals().filter(isAffected).map(({ name }) => name);
}
